"""Just after a relation of DuckDB is refused, its connection is still busy."""

from contextlib import suppress

import duckdb
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq

import skyweave
from tests.known_issues._scene import play

STARS = pa.table({"id": range(100), "ra": [1.0] * 100, "dec": [1.0] * 100})


def stands(folder):
    pq.write_table(STARS, folder / "stars.parquet")
    stars = ds.dataset(folder / "stars.parquet")
    with skyweave.open(folder / "sky") as sky:
        # It is a race, which the next relation loses most of the time.
        for _ in range(200):
            connection = duckdb.connect()
            refused = connection.from_arrow(stars)
            with suppress(skyweave.InvalidInput):
                sky.ingest("stars", refused, key="all", ra="misspelt")
            try:
                sky.ingest("stars", connection.from_arrow(stars), key="all")
            except duckdb.Error as error:
                print("the next relation:", repr(error))
                return True
    return False


if __name__ == "__main__":
    play(stands)
