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
    "SELECT band FROM a INTERSECT ALL SELECT band FROM c": "leave out the ALL",
    "SELECT band FROM a EXCEPT ALL SELECT band FROM c": "leave out the ALL",
    "SELECT id FROM a FULL JOIN b USING (id)": "write 'ON",
    "SELECT id FROM a NATURAL RIGHT JOIN b": "write 'ON",
    "SELECT * FROM b LEFT JOIN a USING (id)": "write 'ON",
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
    """SELECT m FROM (SELECT n AS m FROM a UNION ALL SELECT mag FROM b) t
       WHERE EXISTS (SELECT 1 FROM b WHERE b.id = t.m)""": "CAST them",
    nested(12): "nested too deeply",
}


@pytest.mark.parametrize("text", REFUSALS)
def test_what_cannot_be_answered_rightly_is_refused(ask, text):
    with pytest.raises(skyweave.InvalidInput, match=REFUSALS[text]):
        ask(text)
