"""A copy that was read once and is then put back gives its own rows for the times of the
batches that it has lost.
"""

import os
import shutil
import subprocess

import skyweave
from tests.known_issues._processes import ids, run
from tests.known_issues._scene import play
from tests.known_issues._watched import seen
from tests.local_cluster import BINARY


def stands(folder):
    os.chdir(folder)
    run("sky.ingest('s', star(1))")
    subprocess.run(["cp", "-a", "sky", "saved"], check=True)
    subprocess.run(
        [BINARY, "search", "s", "--count", "--store", "saved"], check=True, capture_output=True
    )
    lost = run("sky.ingest('s', star(2)); print(sky.batches('s')[-1].time.isoformat())")
    shutil.rmtree("sky")
    subprocess.run(["cp", "-a", "saved", "sky"], check=True)
    with skyweave.open("sky") as sky:
        try:
            found = ids(sky.search("s", at=lost))
        except skyweave.NotFound as error:
            return seen(False, error)
    return seen(found != [1, 2], f"at={lost} gave [1, 2], and now gives {found}")


play(stands)
