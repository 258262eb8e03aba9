"""A catalog that 5aa71dc began from pyarrow's reading of an astropy file refuses the next one."""

import pyarrow.parquet as pq
from astropy.table import MaskedColumn, Table

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    stars = Table(rows(2) | {"mag": MaskedColumn([1.0, 2.0], mask=[False, True])})
    stars.write(folder / "stars.parquet")
    table = pq.read_table(folder / "stars.parquet")
    with skyweave.open(folder / "sky") as sky:
        # That build ignored astropy's notes, and so stored just what this does.
        sky.ingest("stars", table.replace_schema_metadata())
        return fails("the next batch", lambda: sky.ingest("stars", table))


if __name__ == "__main__":
    play(stands)
