"""Three rare but honest kinds of statement are refused."""

from datetime import date

import skyweave
from tests.known_issues._scene import fails, play

TABLES = {"t": {"id": [1, 2], "day": [date(2021, 1, 2)] * 2, "fit": [{"mag": 1}, {"mag": 2}]}}
STATEMENTS = [
    "SELECT EXISTS (SELECT 1 FROM t b WHERE b.id = t.id + 1) AS m, count(*) FROM t GROUP BY ALL",
    "SELECT day + 1 FROM (SELECT day FROM t UNION ALL VALUES ('2021-01-01'))",
    "SELECT rank() OVER (ORDER BY fit) FROM t",
]


def stands(folder):
    with skyweave.open(folder / "store") as sky:

        def is_refused(text):
            return fails(text, lambda: sky.sql(text, tables=TABLES).to_arrow())

        return sum(map(is_refused, STATEMENTS)) > 0


if __name__ == "__main__":
    play(stands)
