"""An `ORDER BY n` sorts by a selected `(SELECT n ...)` that has no `AS`, and not by the column."""

import skyweave
from tests.known_issues._scene import play

TABLES = {"t": {"id": [1, 2, 3], "n": [9, 8, 7]}}
STATEMENT = "SELECT (SELECT n FROM t ORDER BY id LIMIT 1), id FROM t ORDER BY n, id"


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        ids = sky.sql(STATEMENT, tables=TABLES).to_arrow()["id"].to_pylist()
    print(f"the ids came in the order {ids}")
    return ids != [3, 2, 1]


if __name__ == "__main__":
    play(stands)
