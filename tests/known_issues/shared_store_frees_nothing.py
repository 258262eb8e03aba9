"""A writer frees no replaced file while another process has the store open, even idly."""

import subprocess
import sys
import time

import skyweave
from tests.known_issues._scene import play, rows

IDLE = "import sys, skyweave; sky = skyweave.open(sys.argv[1]); print(flush=True); sys.stdin.read()"


def stands(folder):
    line, pipe = [sys.executable, "-c", IDLE, folder / "sky"], subprocess.PIPE
    with subprocess.Popen(line, stdin=pipe, stdout=pipe) as other:
        other.stdout.readline()
        with skyweave.open(folder / "sky") as sky:
            for number in range(350):
                sky.ingest("stars", rows(1), key=str(number))
                time.sleep(0.1)
            print(packs := len(list(folder.rglob("*.pack"))), "packs")
    return packs >= 350


if __name__ == "__main__":
    play(stands)
