"""The `floor` of a `coalesce` of decimals, as an item of an `IN`, makes DataFusion panic."""

from decimal import Decimal

import skyweave
from tests.known_issues._scene import fails, play

FOUR = "CAST(4 AS DECIMAL(3, 2))"
STATEMENT = f"SELECT mag FROM t WHERE mag IN (floor(coalesce(mag, mag, {FOUR})), {FOUR})"


def stands(folder):
    tables = {"t": {"mag": [Decimal("1.50"), Decimal("2.00"), None]}}
    with skyweave.open(folder) as sky:
        return fails("the statement", lambda: sky.sql(STATEMENT, tables=tables).to_arrow())


if __name__ == "__main__":
    play(stands)
