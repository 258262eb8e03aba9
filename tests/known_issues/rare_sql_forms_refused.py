"""A few honest statements in which two things have one name are refused."""

import skyweave
from tests.known_issues._scene import fails, play, rows

STATEMENTS = [
    "SELECT ra, * FROM a",
    "SELECT *, -id AS id FROM a ORDER BY a.id",
    "SELECT ra AS a, -id AS id FROM a ORDER BY a.id",
    'SELECT -id AS "a.id" FROM a ORDER BY a.id',
    "WITH w AS (SELECT 1 AS n) SELECT * FROM (WITH w AS (SELECT 2 AS n) SELECT n FROM w) q",
    "SELECT sum(id) OVER v, sum(id) OVER w FROM a WINDOW"
    " v AS (PARTITION BY id > (SELECT max(id) FROM a)),"
    " w AS (PARTITION BY id > (SELECT max(id) FROM a WHERE id < 2))",
]


def stands(folder):
    with skyweave.open(folder) as sky:
        sky.ingest("a", rows(4))
        refused = [text for text in STATEMENTS if fails(text, lambda t=text: sky.sql(t).to_arrow())]
    return bool(refused)


if __name__ == "__main__":
    play(stands)
