"""A relation of DuckDB that hides a stream is acknowledged with no rows if it is sent again."""

import duckdb
import polars as pl

import skyweave
from tests.known_issues._scene import play, rows


def stands(folder):
    relation = duckdb.connect().from_arrow(pl.DataFrame(rows(6)).lazy().collect_batches())
    with skyweave.open(folder / "sky") as sky:
        first = sky.ingest("first", relation).rows
        try:
            second = sky.ingest("second", relation).rows
        except skyweave.InvalidInput as refusal:
            print(f"the second was refused: {refusal}")
            return False
    print(f"it was stored with {first} rows, and then with {second}")
    return second != first


if __name__ == "__main__":
    play(stands)
