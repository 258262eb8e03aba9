"""A store that stays open gets hundreds of one-row batches of a very wide table, all in one cell.

A nearest match that asks for all the columns opens each of them in every batch at once, at some
hundreds of bytes each. Its memory should not grow with the number of batches.
"""

import re
import subprocess
import sys
from pathlib import Path

import pyarrow as pa

import skyweave
from tests.known_issues._scene import play, rows

BATCHES, COLUMNS, MOST_MIB = 1200, 1300, 450
ASK = """
import sys, skyweave
from pathlib import Path
sky = skyweave.open(sys.argv[1])
print(Path("/proc/self/status").read_text())
sky.match({"ra": [10.0], "dec": [0.0]}, "wide", 60, find="nearest", columns=["*"]).to_arrow()
print(Path("/proc/self/status").read_text())
"""


def stands(folder: Path):
    row = pa.table(rows(1, side_deg=0, more_columns=COLUMNS))
    with skyweave.open(folder) as sky:
        for _ in range(BATCHES):
            sky.ingest("wide", row)
        # While this has the store open, the other process does not merge it.
        status = subprocess.check_output([sys.executable, "-c", ASK, folder], text=True)
    before, after = (int(kib) >> 10 for kib in re.findall(r"VmHWM:\s*(\d+)", status))
    print(f"one pair among {BATCHES * row.nbytes >> 20} MiB of rows took {after - before} MiB")
    return after - before > MOST_MIB


if __name__ == "__main__":
    play(stands)
