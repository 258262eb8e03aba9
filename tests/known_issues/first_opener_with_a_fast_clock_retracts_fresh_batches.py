"""If the first process to open a store of release 0.6, or any store after a restart, has a
clock that is far ahead, it can later retract fresh batches.
"""

import os
import subprocess
import time

import skyweave
from tests.known_issues._processes import ids, line, off_by, run_06, star
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    run_06("sky.ingest('s', star(1)); sky.ingest('o', star(1)); sky.retain('s', days=12 / 86400)")
    reader = subprocess.Popen(
        line("sky.search('o').count(); print(flush=True); input(); sky.search('s').count()"),
        env=off_by(366 * 86400),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    reader.stdout.readline()
    time.sleep(13)
    with skyweave.open("sky") as sky:
        began = time.time()
        sky.ingest("s", star(2))
        sky.ingest("s", star(3))
        reader.communicate("\n")
        assert reader.returncode == 0
        left, age = (ids(sky.search("s")), time.time() - began)
    assert age < 11
    return seen(not {2, 3} <= set(left), f"after {age:.1f} s the catalog has {left}")


play(stands)
