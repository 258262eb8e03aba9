"""One keyless file is sent twice at once, once with `replaces`. Both are stored.

--control gives both runs the same `replaces`.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq

import skyweave
from tests.known_issues._scene import play, rows


def stands(folder):
    pq.write_table(pa.table(rows(50_000)), path := folder / "stars.parquet")
    with skyweave.open(folder / "sky") as sky, ThreadPoolExecutor(2) as pool:

        def send(name, replaces):
            with suppress(skyweave.Conflict):
                sky.ingest(name, path, replaces=replaces)

        counts = []
        for name in (f"stars{round}" for round in range(8)):
            sky.ingest(name, rows(1), key="draft")
            list(
                pool.map(send, [name] * 2, ["draft", "draft" if "--control" in sys.argv else None])
            )
            counts.append(sky.search(name).count())
    print("rows of 50,000 stars:", counts)
    return max(counts) > 50_001


if __name__ == "__main__":
    play(stands)
