"""PyO3 lets go of the GIL while it makes a value on first use. A child that is forked just then
would wait for that value for ever, so the import must leave none to be made."""

import json
import re
import subprocess

from skyweave import _native
from tests.embedded import child

PROGRAM = """
    import ctypes, json
    import pyarrow as pa

    places = json.loads(arguments[1])
    entry = ctypes.CDLL(skyweave._native.__file__).PyInit__native
    base = ctypes.cast(entry, ctypes.c_void_p).value - int(arguments[2])

    def look():
        return [ctypes.string_at(base + offset, size) for offset, size, _ in places]

    def refused(ask):
        try:
            ask()
        except skyweave.Error:
            return
        raise AssertionError("it was not refused")

    before = look()
    star = pa.table({"id": [1], "ra": [10.0], "dec": [20.0]})
    with skyweave.open(arguments[0]) as sky:
        sky.ingest("stars", star.to_pydict(), key="first")
        sky.ingest("night", star.to_reader(), match="stars", radius=1, associate=1).matches["stars"]
        sky.submit("stars", star, key="second").result()
        sky.receipt("stars", "first"), sky.batches("stars"), sky.catalogs()
        next(sky.follow("stars", since=0))
        sky.match(star, "stars", radius=1, region=skyweave.Cone(10, 20, 1)).to_arrow()
        list(sky.search("stars", where="id > 0").batches())
        sky.sql("SELECT * FROM stars").to_arrow()
        sky.group(["stars", "night"], radius=1).to_arrow()
        sky.export("stars", arguments[0] + "-export")
        refused(lambda: sky.search("nothing").count())
        refused(lambda: sky.sql("nonsense").count())
        refused(lambda: sky.ingest("stars", star.slice(0, 0), key="first"))
    print([name for (*_, name), old, new in zip(places, before, look()) if old != new])
"""


def test_no_call_makes_a_value_that_a_forked_child_could_wait_for(tmp_path):
    listed = subprocess.check_output(["nm", "--demangle", "-S", _native.__file__], text=True)
    lazy = re.findall(r"^(\w+) (\w+) [bdBD] (.*::(?:INTERNED|TYPE|TYPE_OBJECT))\b", listed, re.M)
    places = [(int(offset, 16), int(size, 16), name) for offset, size, name in lazy]
    assert len(places) > 40
    entry = int(re.search(r"^(\w+) \w+ T PyInit__native$", listed, re.M)[1], 16)
    assert child.run(PROGRAM, tmp_path / "sky", json.dumps(places), entry) == "[]\n"
