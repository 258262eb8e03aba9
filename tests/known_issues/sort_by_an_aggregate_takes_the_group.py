"""A sort key made of an aggregate is taken for a group, if the aggregate has a column's name."""

import skyweave
from tests.known_issues._scene import play

TABLES = {"t": {"n": [0, 0, 1, 1, 1, 2]}}
STATEMENT = "SELECT n * 2 AS b, count(*) AS n FROM t GROUP BY n * 2 ORDER BY count(*) * 2"


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        counts = sky.sql(STATEMENT, tables=TABLES).to_arrow()["n"].to_pylist()
    print(STATEMENT, "gives", counts)
    return counts != [1, 2, 3]


if __name__ == "__main__":
    play(stands)
