"""`max(x) OVER (ORDER BY x)`, where x is a CASE over a declared time, is refused.

--control leaves the column plain text.
"""

import sys

import pyarrow as pa

import skyweave
from tests.known_issues._scene import fails, play, rows

CHOSEN = "CASE WHEN t > '2024-01-01' THEN t END"


def stands(folder):
    field = pa.field(
        "t", pa.string(), metadata={} if "--control" in sys.argv else {"xtype": "timestamp"}
    )
    table = pa.table(rows(2)).append_column(
        field, pa.array(["2024-01-02T03:00:00", "2023-01-02T03:00:00"])
    )
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("seen", table)
        statement = f"SELECT max({CHOSEN}) OVER (ORDER BY {CHOSEN}) FROM seen"
        return fails("the statement", lambda: sky.sql(statement).to_arrow())


if __name__ == "__main__":
    play(stands)
