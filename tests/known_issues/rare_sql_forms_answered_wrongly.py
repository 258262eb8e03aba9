"""A few rare statements get another order, or another default of `lag`, than they ask for."""

from datetime import datetime

import pyarrow as pa

import skyweave
from tests.known_issues._scene import play

SEEN = pa.array([datetime.fromisoformat("2021-01-02")] * 3, pa.timestamp("s"))
TABLES = {"t": {"id": [1, 2, 3], "n": [9, 8, 7], "seen": SEEN}}
FIRST = "(SELECT n FROM t ORDER BY id LIMIT 1)"
TIME = "2021-01-01 06:00:00.5"
# Each statement, with the first value of its column `x`.
EXPECTED = {
    f"(SELECT {FIRST}, id AS x FROM t) ORDER BY n, x": 3,
    f"SELECT +{FIRST}, id AS x FROM t ORDER BY n, x": 3,
    f"SELECT lag(seen, 1, TIMESTAMP '{TIME}') OVER (ORDER BY id) AS x FROM t ORDER BY id": (
        datetime.fromisoformat(TIME)
    ),
}


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        answers = {
            text: sky.sql(text, tables=TABLES).to_arrow()["x"][0].as_py() for text in EXPECTED
        }
    print(*answers.items(), sep="\n")
    return answers != EXPECTED


if __name__ == "__main__":
    play(stands)
