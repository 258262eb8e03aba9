"""If release 0.6 widened a 32-bit column, a cut such as `mag >= 17.3` still drops a stored
17.3.
"""

import os
import subprocess

import skyweave
from tests.known_issues._processes import ids, run_06
from tests.known_issues._scene import play
from tests.known_issues._watched import seen
from tests.local_cluster import BINARY


def stands(folder):
    os.chdir(folder)
    run_06(
        "import numpy as np; sky.ingest('s', star(1) | {'mag': np.array([17.3], 'f4')}); "
        "sky.ingest('s', star(2) | {'mag': [1.123456789012]}, evolve=True)"
    )
    subprocess.run([BINARY, "upgrade", "finish", "--store", "sky"], check=True, capture_output=True)
    with skyweave.open("sky") as sky:
        found = ids(sky.search("s", where="mag >= 17.3"))
    return seen(found != [1], f"it gives {found}")


if __name__ == "__main__":
    play(stands)
