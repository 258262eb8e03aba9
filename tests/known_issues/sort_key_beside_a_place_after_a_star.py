"""With `DISTINCT`, a sort key is refused if it holds a group's key with a subquery after a `*`."""

import skyweave
from tests.known_issues._scene import fails, play

KEY = "n - (SELECT min(n) FROM t)"
STATEMENT = f"SELECT DISTINCT * EXCLUDE (n), {KEY} FROM t GROUP BY 1, 2 ORDER BY -({KEY})"


def stands(folder):
    tables = {"t": {"m": [1, 1, 2], "n": [1, 3, 2]}}
    with skyweave.open(folder / "store") as sky:
        return fails(STATEMENT, lambda: sky.sql(STATEMENT, tables=tables).to_arrow())


if __name__ == "__main__":
    play(stands)
