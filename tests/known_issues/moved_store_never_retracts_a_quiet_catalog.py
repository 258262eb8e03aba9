"""After a store has been moved to another file system, a catalog that gets no batch is never
retracted.
"""

import os
import subprocess
import time

from tests.known_issues._processes import run
from tests.known_issues._scene import play
from tests.known_issues._watched import seen
from tests.local_cluster import BINARY


def stands(folder):
    os.chdir(folder)
    run(
        "sky.ingest('quiet', star(1)); sky.retain('quiet', days=6 / 86400); "
        "time.sleep(3); sky.ingest('quiet', star(2))"
    )
    os.rename("sky", "old")
    subprocess.run(["cp", "-a", "old", "sky"], check=True)
    time.sleep(3.5)
    run("sky.ingest('busy', star(1))")
    time.sleep(8)
    run("sky.ingest('busy', star(2))")
    left = run("print(sky.search('quiet').count())")
    health = subprocess.run(
        [BINARY, "health", "--check", "--store", "sky"], capture_output=True, check=False
    ).returncode
    return seen(
        left != "0", f"{left} rows are left, long after their time; health exits with {health}"
    )


play(stands)
