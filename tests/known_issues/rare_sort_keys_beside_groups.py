"""Beside a `GROUP BY`, one rare sort key is refused, and another passes over an `AS`."""

import skyweave
from tests.known_issues._scene import fails, play

TABLES = {"t": {"n": [1, 3, 2]}}
AFTER_STAR = "SELECT *, count(*) + 1 FROM t GROUP BY n ORDER BY 2"
HIDDEN = "SELECT -n AS n, n + 1 FROM t GROUP BY ALL ORDER BY n + 1"


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        is_refused = fails(AFTER_STAR, lambda: sky.sql(AFTER_STAR, tables=TABLES).to_arrow())
        order = sky.sql(HIDDEN, tables=TABLES).to_arrow()["n"].to_pylist()
    print(HIDDEN, "gives", order)
    return is_refused or order != [-3, -2, -1]


if __name__ == "__main__":
    play(stands)
