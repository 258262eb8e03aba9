"""Of two Parquet files with one schema and INT96 times, the second is refused as a later batch if
only the first has digits finer than a microsecond."""

import pyarrow as pa
import pyarrow.parquet as pq

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    first, second = folder / "1.parquet", folder / "2.parquet"
    for path, nanoseconds in {first: 1001, second: 2000}.items():
        table = pa.table(rows(1) | {"t": pa.array([17 * 10**17 + nanoseconds], pa.timestamp("ns"))})
        pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
    with skyweave.open(folder / "store") as sky:
        sky.ingest("visits", first)
        return fails("the second file", lambda: sky.ingest("visits", second))


if __name__ == "__main__":
    play(stands)
