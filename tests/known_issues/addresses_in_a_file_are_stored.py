"""A file that was made of Polars' `to_arrow()` holds addresses in place of objects, unnoticed."""

import polars as pl
import pyarrow.parquet as pq

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    frame = pl.DataFrame(rows(2)).with_columns(name=pl.Series(["Vega", "Deneb"], dtype=pl.Object))
    pq.write_table(frame.to_arrow(), folder / "stars.parquet")
    with skyweave.open(folder / "store") as sky:
        return not fails("the ingest", lambda: sky.ingest("stars", folder / "stars.parquet"))


if __name__ == "__main__":
    play(stands)
