"""Joins, subqueries and set operations have DuckDB's rows, or are refused with a remedy."""

from collections import Counter
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pytest

import skyweave


def table(seed, rows):
    random = np.random.default_rng(seed)

    def with_nulls(values):
        return pa.array(values, mask=random.random(rows) < 0.15)

    return pa.table(
        {
            "id": random.permutation(60)[:rows],
            "ra": np.full(rows, 10.0),
            "dec": random.integers(0, 40, rows) / 100,
            "mag": with_nulls(random.integers(60, 100, rows) / 4),
            "n": with_nulls(random.integers(0, 12, rows).astype("int32")),
            "band": with_nulls(random.choice(list("ugrizy"), rows)),
        }
    )


CATALOGS, UPLOADS = {"a": table(1, 50), "b": table(2, 30)}, {"c": table(3, 12)}
CASES = Path(__file__).with_suffix(".sql").read_text().split("\n\n")[1:]


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("joins"), rows_per_cell=20) as sky:
        for name, rows in CATALOGS.items():
            sky.ingest(name, rows)
        yield lambda text: sky.sql(text, tables=UPLOADS).to_arrow()


@pytest.fixture(scope="module")
def duck():
    with duckdb.connect() as duck:
        # All the rows are on one meridian.
        duck.execute("CREATE MACRO distance(ra1, dec1, ra2, dec2) AS abs(dec1 - dec2)")
        for name, rows in (CATALOGS | UPLOADS).items():
            duck.from_arrow(rows).create(name)
        yield duck


@pytest.mark.parametrize("text", CASES, ids=lambda text: " ".join(text.split()))
def test_the_rows_are_those_of_duckdb(ask, duck, text):
    found = zip(*(column.to_pylist() for column in ask(text).columns), strict=True)
    assert Counter(found) == Counter(duck.sql(text).fetchall())


def nested(depth):
    return f"SELECT n FROM a WHERE n NOT IN ({nested(depth - 1)})" if depth else "SELECT n FROM b"


REFUSALS = {
    "SELECT id FROM a EXCEPT ALL SELECT mag FROM c": "CAST one",
    "SELECT id FROM a FULL JOIN b USING (id)": "write 'ON",
    "SELECT id FROM a NATURAL RIGHT JOIN b": "write 'ON",
    "SELECT n FROM a RIGHT JOIN b USING (n) WHERE n > 2": "write 'ON",
    "SELECT 1 FROM a JOIN b USING (n) JOIN c ON c.id = a.id WHERE n > 2": "Ambiguous",
    """SELECT id FROM c WHERE EXISTS (
         SELECT 1 FROM a JOIN b USING (n) JOIN a AS x ON x.id = n)""": "table's name",
    "SELECT x.id FROM a, LATERAL (SELECT id FROM b WHERE b.n = a.n) x": "no LATERAL",
    "SELECT (SELECT count(*) FROM b WHERE distance(a.ra, a.dec, b.ra, b.dec) < 0.015) FROM a": (
        "LEFT JOIN"
    ),
    "SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.id = a.id)": "outermost WHERE",
    "SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.n = a.n LIMIT 1 OFFSET 2)": (
        "outermost WHERE"
    ),
    "SELECT id FROM a WHERE 1 IN (SELECT rank() OVER (ORDER BY id) FROM b WHERE b.n = a.n)": (
        "outermost WHERE"
    ),
    """SELECT id FROM a WHERE EXISTS (
         SELECT 1 FROM b WHERE EXISTS (SELECT 1 FROM c WHERE c.n = b.n AND c.id = a.id))""": (
        "just around it"
    ),
    "SELECT a.id FROM a LEFT JOIN b ON a.n IN (SELECT n FROM c)": "move it to the WHERE",
    "SELECT n IN (SELECT 1) FROM a GROUP BY 1, n ORDER BY n IN (SELECT 2)": "select list",
    "SELECT sum(n) OVER (w ORDER BY id) FROM a WINDOW w AS (PARTITION BY band)": "build on",
    "SELECT sum(n) OVER v FROM a WINDOW w AS (PARTITION BY band), v AS (w ORDER BY id)": "build on",
    "SELECT count(b.*) FROM a LEFT JOIN b ON a.id = b.id": "count.b.id.",
    "SELECT DISTINCT ON (1) band, id FROM a": "write its name",
    "SELECT corr(DISTINCT n, mag) FROM a": "SELECT DISTINCT",
    "SELECT round(avg(mag), 1) FILTER (WHERE n > 2) FROM a": "only an aggregate",
    "SELECT round(avg(mag), 1) OVER () FROM a GROUP BY band": "only an aggregate",
    "SELECT id FROM a TABLESAMPLE SYSTEM (1)": "no TABLESAMPLE",
    "SELECT * FROM a WITH ORDINALITY": "no WITH ORDINALITY",
    "SELECT id FROM a START WITH n = 1 CONNECT BY n = id": "no CONNECT BY",
    "SELECT n * 1_000 FROM a": "not a number",
    "SELECT count(DISTINCT *) FROM a": "SELECT DISTINCT",
    """SELECT sum(n) OVER w, (SELECT max(s) FROM (
         SELECT sum(n) OVER w AS s FROM b WINDOW w AS (PARTITION BY id)))
       FROM a WINDOW w AS (ORDER BY dec)""": "write the window out",
    "SELECT * FROM (SELECT id FROM a ORDER BY mag) LIMIT 5": "same query",
    "SELECT * FROM (SELECT * FROM (SELECT id FROM a ORDER BY mag) WHERE id > 3) OFFSET 5": (
        "same query"
    ),
    "WITH t AS (SELECT id FROM a ORDER BY mag), u AS (SELECT * FROM t) SELECT * FROM u LIMIT 5": (
        "same query"
    ),
    "SELECT lag(n, NULL) OVER (ORDER BY id) FROM a": "must be a number",
    "SELECT LEAD(n, CAST(NULL AS INT), 0) OVER (ORDER BY id) FROM a": "must be a number",
    "SELECT DISTINCT ON ((1)) band, id FROM a": "write its name",
    "SELECT NOT EXISTS (SELECT 1 FROM b) IS NULL": "needs brackets",
    "SELECT id FROM ada~pairs": "private table in double quotes",
    "SELECT a.id FROM a POSITIONAL JOIN b": "no POSITIONAL",
    "SELECT DATE '2020-01-01' + INTERVAL '12 hours'": "CAST it to TIMESTAMP",
    "SELECT DATE '2020-01-01' + CASE WHEN n > 0 THEN INTERVAL '1 hour' END FROM a": "TIMESTAMP",
    "SELECT CAST(n AS DATE) - INTERVAL '1 day 1 second' FROM a": "CAST it to TIMESTAMP",
    "SELECT 18446744073709551615 = 18446744073709551616": "64 bits",
    "SELECT -9223372036854775808 = -9223372036854775809": "64 bits",
    "SELECT n | 1 & 2 FROM a": "needs brackets",
    nested(12): "nested too deeply",
}


@pytest.mark.parametrize("text", REFUSALS)
def test_what_cannot_be_answered_rightly_is_refused(ask, text):
    with pytest.raises(skyweave.InvalidInput, match=REFUSALS[text]):
        ask(text)
