"""Every width of vector instructions stores the same bytes, and gives the same bits in answers."""

import os
import subprocess
import sys

SCRIPT = """
import hashlib, pathlib, sys
import numpy as np, pyarrow as pa, skyweave

def stars(seed, rows):
    random = np.random.default_rng(seed)
    centres = np.array([(266.4, -29), (0, 0), (45, 41.8103), (10, 89.97)])[np.arange(rows) % 4]
    ra, dec = (centres + random.uniform(-0.02, 0.02, (rows, 2))).T
    mag = pa.array(random.normal(20, 1, rows).round(3), mask=random.random(rows) < 0.1)
    return pa.table({"id": random.permutation(rows), "ra": ra % 360, "dec": dec, "mag": mag})

folder = pathlib.Path(sys.argv[1])
with skyweave.open(folder / sys.argv[2]) as sky, skyweave.open(folder / "shared") as shared:
    for name, rows in (("a", 3000), ("b", 8000)):
        sky.ingest(name, stars(rows, rows))
        # A batch that is sent again is refused unless its fingerprint is the same.
        print(shared.ingest(name, stars(rows, rows), key="once").version)
    print(sorted(pack.stat().st_size for pack in (folder / sys.argv[2]).rglob("*.pack")))
    for radius, find in ((0.5, "all"), (3, "all"), (30, "nearest")):
        match = sky.match("a", "b", radius, find=find, columns=["right_mag"])
        pairs = match.to_arrow().sort_by([("left_id", "ascending"), ("right_id", "ascending")])
        assert match.count() == len(pairs) > 1000
        print([hashlib.sha256(column.to_numpy().tobytes()).hexdigest() for column in pairs])
"""


def test_every_width_of_vectors_gives_the_same_bits(tmp_path):
    def output(bits):
        environment = os.environ | {"SKYWEAVE_VECTOR_BITS": bits}
        command = [sys.executable, "-c", SCRIPT, tmp_path, bits]
        return subprocess.check_output(command, env=environment, text=True)

    assert output("512") == output("256") == output("128") != ""
