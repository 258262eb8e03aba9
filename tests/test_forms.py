"""Each form of SQL that is allowed has DuckDB's answer, and the others are refused by name."""

import re
from datetime import date, datetime
from decimal import Decimal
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

    texts = ["a_b", "a%b", "axb", " Ab ", "éΩz", "", "a\\b", "xxaxx"]
    start, step = np.datetime64("2020-12-25", "us"), np.timedelta64(250, "ms")
    return pa.table(
        {
            "id": random.permutation(60)[:rows],
            "ra": np.full(rows, 10.0),
            "dec": random.integers(0, 40, rows) / 100,
            "mag": with_nulls(random.integers(60, 100, rows) / 4),
            "n": with_nulls(random.integers(0, 12, rows).astype("int32")),
            "band": with_nulls(random.choice(list("ugrizy"), rows)),
            "s": with_nulls(random.choice(texts, rows)),
            "f": with_nulls(random.random(rows) < 0.5),
            "t": with_nulls(start + step * random.integers(0, 20 * 86400 * 4, rows)),
        }
    )


CATALOGS, UPLOADS = {"a": table(1, 50), "b": table(2, 30)}, {"c": table(3, 12)}
CASES = dict(
    re.findall(r"(?m)^([A-Z(].*)(?:\n  -- (.*))?", Path(__file__).with_suffix(".sql").read_text())
)


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("forms"), rows_per_cell=20) as sky:
        for name, rows in CATALOGS.items():
            sky.ingest(name, rows)
        yield lambda text: sky.sql(text, tables=UPLOADS).to_arrow()


@pytest.fixture(scope="module")
def duck():
    with duckdb.connect() as duck:
        duck.execute("""SET integer_division = true;
            SET default_null_order = 'nulls_last_on_asc_first_on_desc'""")
        for name, rows in (CATALOGS | UPLOADS).items():
            duck.from_arrow(rows).create(name)
        yield duck


def cell(value):
    """The two need not agree on a value's type."""
    if type(value) in (int, float, Decimal):
        return f"{float(value) + 0.0:.9g}"
    return str(datetime(value.year, value.month, value.day) if type(value) is date else value)


def rows_of(answer, text):
    columns = (map(cell, column.to_pylist()) for column in answer.columns)
    rows, brackets = list(zip(*columns, strict=True)), 1
    while brackets:
        text, brackets = re.subn(r"\([^()]*\)", "", text)
    return rows if "ORDER BY" in text else sorted(rows)


@pytest.mark.parametrize("text", CASES)
def test_an_allowed_form_has_the_answer_of_duckdb(ask, duck, text):
    expected = duck.sql(CASES[text] or text).to_arrow_table()
    assert rows_of(ask(text), text) == rows_of(expected, text)


@pytest.mark.parametrize(
    ("selected", "names"),
    [
        ("n, * EXCLUDE (ra, dec, mag, band, s, f, t)", ["n", "id", "a_n"]),
        ("n, n, n, -n AS n", ["a_n", "n", "n_", "n__"]),
        ('id, -id AS "a.id"', ["id", "a.id"]),
    ],
)
def test_columns_with_one_name_are_told_apart_in_the_answer(ask, selected, names):
    assert ask(f"SELECT {selected} FROM a").column_names == names


_FRAME = "count(*) OVER (ORDER BY {} PRECEDING)".format
REFUSED_VALUES = {
    "abs(n ORDER BY id)": "no 'ORDER BY id' in abs",
    "abs(n) WITHIN GROUP (ORDER BY id)": "no WITHIN GROUP in abs",
    "abs(n) IGNORE NULLS": "no IGNORE NULLS",
    "avg(n ORDER BY id)": "no 'ORDER BY id' in avg",
    "quantile_cont(mag, 0.25 ORDER BY id)": "no 'ORDER BY id' in percentile_cont",
    "first_value(mag ORDER BY 1)": "a column's name",
    "count(n, mag)": "give it one",
    "named(n)": "no function 'named'",
    "range_key(n)": "no function 'range_key'",
    "sqr(n)": "such as 'sqrt'",
    "position('b', s)": "position('x' IN name)",
    "row_number()": "needs a window",
    "lag(DISTINCT n) OVER (ORDER BY id)": "DISTINCT in lag",
    "first_value(n, 2) OVER (ORDER BY id)": "give it one",
    "nth_value(n, -2) OVER (ORDER BY id)": "from 1 up",
    "count(*) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 18446744073709551615 FOLLOWING)": (
        "write UNBOUNDED"
    ),
    _FRAME("n RANGE INTERVAL '1 day'"): "does not suit",
    _FRAME("CAST(t AS TIME) RANGE INTERVAL '1 hour'"): "does not suit",
    _FRAME("CAST(t AS DATE) RANGE 2"): "does not suit",
    _FRAME("CAST(t AS DATE) RANGE INTERVAL '36 hours'"): "does not suit",
    _FRAME("t RANGE INTERVAL '-2 days'"): "cannot be negative",
    _FRAME("n RANGE '-2'"): "cannot be negative",
    _FRAME("t RANGE 2"): "does not suit",
    _FRAME("band RANGE 1"): "does not suit",
    "f <> true IN (true, false)": "needs brackets",
    "f = true BETWEEN false AND true": "needs brackets",
    "id / (2 ^ 35)": "a whole power of two",
    "mag ^ 2": "write power(x, 2)",
    "10 ^ CAST(mag AS DECIMAL(4, 2))": "write power(x, 2)",
    "CAST(t AS DATE) > 2021-01-01": "write a date in quotes",
    "CAST(t AS DATE) BETWEEN 59000 AND 60000": "write a date in quotes",
    "CAST(t AS DATE) IN (SELECT n FROM b)": "write a date in quotes",
    "CASE WHEN f THEN CAST(t AS DATE) ELSE 2021-01-01 END": "write a date in quotes",
    "lag(CAST(t AS DATE), 1, 2021-01-01) OVER (ORDER BY id)": "write a date in quotes",
    "lead(t, 1, 2021-01-01) OVER (ORDER BY id)": "write a date in quotes",
    "n XOR 3": "cannot use 'XOR'",
    "CAST(mag AS FLOAT(54))": "cannot use 'FLOAT(54)'",
    "CAST(mag AS DECIMAL(261, 2))": "cannot use 'DECIMAL",
    "CAST(mag AS DECIMAL(9, 257))": "cannot use 'DECIMAL",
    "CAST(t AS TIMESTAMPTZ)": "plain string",
    "CAST(n AS TIMESTAMP)": "whole seconds",
    "TRY_CAST(id AS TIMESTAMP)": "whole seconds",
    "t + INTERVAL '1 hour 2' DAY": "INTERVAL '1 day 2 hours'",
    "'a' 'b'": "write them as one",
    "distance(ra, dec, 10, 0) < 1/3600": "write 1.0 / 3600",
    "2 * 1/(3600) >= distance(ra, dec, 10, 0)": "write 2.0 / 3600",
    "separation_arcsec(ra, dec, 10, 0) / 2 BETWEEN 0 AND 3/2": "write 3.0 / 2",
    "in_cone(ra, dec, 10, 0, 90/60)": "write 90.0 / 60",
    "in_box(ra, dec, 10 - 1/2, 11, 0, 1)": "write 1.0 / 2",
    "distance(ra, dec, 10, 0) < n / 3600": "CAST it to DOUBLE",
    "5/60 AS radius": "write 5.0 / 60",
}
REFUSALS = {f"SELECT {value} FROM a": words for value, words in REFUSED_VALUES.items()} | {
    "SELECT id FROM a JOIN b ON a.n = b.n WHERE EXISTS (SELECT 1 FROM a JOIN b USING (id))": (
        "Ambiguous"
    ),
    "SELECT * EXCLUDE (b.mag) FROM b JOIN a USING (id)": "multi-part",
    "SELECT CAST(t AS DATE) FROM a UNION SELECT n FROM b": "write a date in quotes",
    "SELECT *, -id AS id FROM a ORDER BY id": "ambiguous",
    "SELECT id FROM (SELECT *, -id AS id FROM a)": "ambiguous",
    "WITH w AS (SELECT 1) SELECT * FROM (WITH w AS (SELECT 2), w AS (SELECT 3) SELECT * FROM w)": (
        "more than once"
    ),
    "SELECT id FROM a UNION ALL SELECT 1 ORDER BY n": "select the key on every side",
    "SELECT (SELECT min(n) AS n FROM b) FROM a UNION ALL SELECT n FROM b ORDER BY n": "with AS",
    "SELECT band, max(n) - 1 FROM a GROUP BY band ORDER BY 2, 3": "out of bounds",
    "SELECT id FROM a FOR UPDATE": "no FOR UPDATE",
    "SELECT id FROM a FOR JSON AUTO": "no FOR JSON",
    "SELECT id FROM a FETCH FIRST 3 ROWS ONLY": "write LIMIT",
    "SELECT TOP 3 id FROM a": "write LIMIT",
    "SELECT id FROM a WITH (n > 3)": "no hint",
    "SELECT id FROM a DISTRIBUTE BY n": "no DISTRIBUTE BY",
    "SELECT id INTO x FROM a UNION SELECT id FROM b": "only reads",
    "SELECT * FROM (SELECT mag FROM a) x(m INT)": "write a CAST",
    "SELECT a.id FROM a GLOBAL JOIN b ON a.id = b.id": "no GLOBAL JOIN",
    "SELECT a.id FROM a SEMI JOIN b ON a.n = b.n": "or EXISTS",
    "SELECT id FROM a NATURAL LEFT JOIN (SELECT id AS k FROM b WHERE id < 0) x": "write 'ON",
    "SELECT * FROM (a JOIN b USING (id)) j": "write a subquery",
    "SELECT id, mag FROM a ORDER BY (2)": "bare number",
    "SELECT id, mag FROM a ORDER BY 'mag'": "a column's name",
    "SELECT 2, count(*) FROM a WHERE id < 0 GROUP BY ALL": "list the keys",
    "SELECT 1 + 1, count(*) FROM a WHERE id < 0 GROUP BY ALL": "list the keys",
    "SELECT (SELECT max(n) FROM b) m, count(*) FROM a WHERE id < 0 GROUP BY ALL": "list the keys",
    "SELECT n FROM a UNION (SELECT 1 + 1 FROM a WHERE f OR id > 1 GROUP BY ALL)": "list the keys",
    "SELECT (SELECT max(a.n) FROM b a), count(*) FROM a GROUP BY ALL": "list the keys",
    "SELECT n FROM b WHERE EXISTS (SELECT (SELECT b.n), count(*) FROM a GROUP BY ALL)": "the keys",
    "(SELECT DISTINCT ON (n) n, id FROM a ORDER BY n, id DESC) ORDER BY n": "SELECT * FROM (",
    "SELECT DISTINCT ON (band) id FROM (SELECT * FROM a ORDER BY id DESC) x": "same query",
    "SELECT n FROM a GROUP BY n WINDOW w AS () ORDER BY sum(n) OVER w": "write the window out",
    "SELECT (SELECT max(n) OVER w FROM b LIMIT 1) FROM a WINDOW w AS ()": "write the window out",
    'SELECT sum(n) OVER w FROM a WINDOW w AS (), "w" AS (PARTITION BY n)': "rename it",
}
_OF_ROW = "n + (SELECT max(n) FROM b WHERE b.id = a.id)"
REFUSALS[
    f"SELECT (SELECT max(n) FROM b) AS n, id, {_OF_ROW} FROM a GROUP BY ALL ORDER BY {_OF_ROW} DESC"
] = "subquery can only be used in"
_NEAR = "(SELECT *, distance(ra, dec, 10, 0) AS dist, n / 3600 AS r FROM a)"
REFUSALS |= dict.fromkeys(
    [
        'SELECT -max(n) AS "abs(a.n)" FROM a GROUP BY abs(n) ORDER BY abs(n)',
        'SELECT -id AS "rank() ORDER BY [a.id ASC NULLS LAST] RANGE BETWEEN UNBOUNDED PRECEDING'
        ' AND CURRENT ROW" FROM a ORDER BY rank() OVER (ORDER BY id)',
    ],
    "could be taken for",
)
REFUSALS |= dict.fromkeys(
    [
        f"SELECT id FROM {_NEAR} x WHERE dist < n / 3600",
        f"WITH x AS {_NEAR} SELECT id FROM x WHERE in_cone(ra, dec, 10, 0, r)",
        f"SELECT id FROM {_NEAR} x WHERE round(dist, 5) < n / 3600",
        f"SELECT n FROM {_NEAR} GROUP BY n HAVING min(dist) < n / 3600",
        f"SELECT id FROM b WHERE distance(ra, dec, 10, 0) < (SELECT max(r) FROM {_NEAR})",
        f"SELECT id FROM {_NEAR} x WHERE EXISTS (SELECT 1 FROM b WHERE x.dist < b.n / 3600)",
        f"SELECT in_cone(1, 2, 3, 4, k) FROM (SELECT 0.1 AS k UNION SELECT r FROM {_NEAR})",
    ],
    "CAST it to DOUBLE",
)


@pytest.mark.parametrize("text", REFUSALS)
def test_another_form_is_refused_with_a_remedy(ask, text):
    with pytest.raises(skyweave.InvalidInput, match=re.escape(REFUSALS[text])):
        ask(text)
