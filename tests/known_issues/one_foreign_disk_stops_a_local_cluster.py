"""`cluster up` stops the whole cluster if one node has another node's disk."""

import shutil
import subprocess

from tests.known_issues._scene import fails, play, rows
from tests.known_issues._watched import Watched
from tests.local_cluster import BINARY


def stands(folder):
    with Watched(folder, "--gateways=1") as cluster:
        cluster.connect().ingest("stars", rows(1))
    shutil.rmtree(folder / "data/node-0")
    shutil.copytree(folder / "data/node-1", folder / "data/node-0")
    try:
        subprocess.run([BINARY, "cluster", "up", "--dir", folder], check=False, capture_output=True)
        return fails("a query", lambda: cluster.connect().search("stars", timeout=15).count())
    finally:
        cluster.command("down")


if __name__ == "__main__":
    play(stands)
