"""`associate` refuses a batch of a million rows and 45 MiB, and says that its limit is 64 MiB."""

import numpy as np
import pyarrow as pa

import skyweave
from tests.known_issues._scene import fails, play, rows

ROWS = 1_000_000


def stands(folder):
    visit = pa.table(rows(ROWS, 3) | dict.fromkeys(["flux", "flux_err", "mjd"], np.ones(ROWS)))
    with skyweave.open(folder / "sky") as sky:
        what = f"a batch of {visit.nbytes >> 20} MiB"
        return fails(what, lambda: sky.ingest("sources", visit, key="1", associate=1.0))


if __name__ == "__main__":
    play(stands)
