"""Two rare uses of a subquery in a query that has a `GROUP BY` are refused."""

import skyweave
from tests.known_issues._scene import fails, play

TABLES = {"t": {"id": [1, 2], "n": [3, 4]}}
OF_ROW = "(SELECT max(n) FROM t b WHERE b.id = t.id)"
STATEMENTS = [
    "SELECT x.n FROM (SELECT (SELECT n FROM t ORDER BY id LIMIT 1), id FROM t GROUP BY id) x",
    f"SELECT {OF_ROW} AS k, {OF_ROW} AS l, id, count(*) FROM t GROUP BY ALL",
]


def stands(folder):
    with skyweave.open(folder / "store") as sky:

        def is_refused(text):
            return fails(text, lambda: sky.sql(text, tables=TABLES).to_arrow())

        return sum(map(is_refused, STATEMENTS)) > 0


if __name__ == "__main__":
    play(stands)
