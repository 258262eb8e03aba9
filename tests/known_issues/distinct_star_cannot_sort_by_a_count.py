"""`SELECT DISTINCT *, count(*) ... ORDER BY count(*)` is told that the count must be selected.

--control names the column in place of the `*`.
"""

import sys

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    first = "id" if "--control" in sys.argv else "*"
    groups = "FROM (SELECT id FROM t) s GROUP BY 1"
    asked = f"SELECT DISTINCT {first}, count(*) AS n {groups} ORDER BY count(*)"
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("t", rows(3))
        return fails(asked, lambda: sky.sql(asked).to_arrow())


if __name__ == "__main__":
    play(stands)
