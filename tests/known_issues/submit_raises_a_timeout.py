"""`submit` raises a timeout itself, where its future should."""

import time

import pyarrow as pa

import skyweave
from tests.known_issues._scene import play

STAR = pa.table({"id": [1], "ra": [1.0], "dec": [1.0]})


def slowly():
    time.sleep(0.5)
    yield from STAR.to_batches()


def stands(folder):
    rows = pa.RecordBatchReader.from_batches(STAR.schema, slowly())
    with skyweave.open(folder / "sky") as sky:
        try:
            sky.submit("stars", rows, key="one", timeout=0.05)
        except (skyweave.Unavailable, skyweave.OutcomeUnknown) as error:
            print("submit itself raised", repr(error))
            return True
    return False


if __name__ == "__main__":
    play(stands)
