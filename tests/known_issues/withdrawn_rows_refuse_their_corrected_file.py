"""A corrected file without a key is refused, though every earlier row has been withdrawn."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import skyweave
from tests.known_issues._processes import all_sky
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    rows = all_sky(5000)
    pq.write_table(pa.table(rows), "old.parquet")
    rows["mag"] = rows["mag"] + (np.arange(5000) % 50 == 0)
    pq.write_table(pa.table(rows), "new.parquet")
    with skyweave.open("sky") as sky:
        sky.ingest("t", "./old.parquet")
        sky.withdraw("t", rows["id"])
        try:
            return seen(False, f"{sky.ingest('t', './new.parquet').rows} rows were stored")
        except skyweave.Conflict as refusal:
            return seen(True, refusal)


if __name__ == "__main__":
    play(stands)
