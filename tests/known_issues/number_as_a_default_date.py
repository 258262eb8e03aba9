"""A number that is the default of `lag` for a column of dates is taken for a count of days."""

from datetime import date

import skyweave
from tests.known_issues._scene import fails, play

STATEMENT = "SELECT lag(day, 1, 2021-01-01) OVER (ORDER BY day) AS before FROM t"


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        tables = {"t": {"day": [date(2021, 1, 2)]}}
        return not fails(
            "the statement", lambda: print(sky.sql(STATEMENT, tables=tables).to_arrow().to_pylist())
        )


if __name__ == "__main__":
    play(stands)
