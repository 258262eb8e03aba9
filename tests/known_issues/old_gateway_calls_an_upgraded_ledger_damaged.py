"""A gateway of release 0.5 says that an upgraded cluster's ledger is damaged, and should be
restored from a copy.
"""

import os
import subprocess

from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, seen


def stands(folder):
    old = os.environ["SKYWEAVE_OLD_BIN"]
    with Watched(folder, "--gateways=1", binary=old) as cluster:
        (folder / "star.csv").write_text("id,ra,dec\n1,10,20\n")
        for number in range(60):
            cluster.operate("ingest", f"c{number % 6}", folder / "star.csv", "--key", str(number))
    with Watched(folder) as cluster:
        cluster.operate("drop", "c0")
    try:
        subprocess.run([old, "cluster", "up", "--dir", folder], check=False, capture_output=True)
    finally:
        subprocess.run([old, "cluster", "down", "--dir", folder], check=False, capture_output=True)
    said = (folder / "logs/gateway-0.log").read_text()
    return seen("restore it" in said, said[-400:])


if __name__ == "__main__":
    play(stands)
