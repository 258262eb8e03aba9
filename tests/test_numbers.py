"""Values, groups, windows and orders are what DuckDB makes them, if it has a null for each NaN."""

import duckdb
import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests.random_sql.oracle import with_nulls_for_nans
from tests.skies import all_sky

ROWS = 1200
_RANDOM = np.random.default_rng(1)
_ODD = [np.nan, -np.nan, 0.0, -0.0, np.inf, -np.inf, 1.5, -2.0, 19.0, 21.0]


def _with_nulls(values):
    return pa.array(values, mask=_RANDOM.random(ROWS) < 0.1)


TABLE = pa.table(
    {name: all_sky(1, ROWS)[name] for name in ("id", "ra", "dec")}
    | {
        "x": _with_nulls(_RANDOM.choice(_ODD, ROWS)),
        "y": _with_nulls(_RANDOM.choice(_ODD, ROWS).astype("float32")),
        "mag": _with_nulls(_RANDOM.integers(-40, 40, ROWS) / 4),
        "n": _with_nulls(_RANDOM.integers(-3, 9, ROWS).astype("int32")),
        "unsigned": 2**63 + np.arange(ROWS, dtype="uint64"),
        "big": 2**62 + np.arange(ROWS),
    }
)

CONDITIONS = [
    "x < 20",
    "y >= 20",
    "-x > 0",
    "x = y",
    "x = 0",
    "x between -3 and 20",
    "x in (0, 1, 2, 3, 19)",
    "y not in (0, 1, 2, 3, 19)",
    "x <> y",
    "x is null",
    "not y between x and 20",
]
_SLIDING = "OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)"
_CROSSED = "(SELECT n AS k, count(*) AS c FROM t GROUP BY n), (SELECT n AS j FROM t WHERE id < 30)"
_REGROUPED = f"(SELECT k, j, sum(c) AS s FROM {_CROSSED} GROUP BY k, j)"
_COUNTS = "(SELECT count(*) AS c, count(*) AS d FROM t)"
_SORTED = "(SELECT id, mag FROM t ORDER BY mag NULLS LAST, id LIMIT 1190)"
STATEMENTS = [
    *(f"SELECT id FROM t WHERE {condition}" for condition in CONDITIONS),
    "SELECT id, nullif(x, 0), nullif(x, y), greatest(x, y), least(x, 3) FROM t",
    "SELECT id, CASE x WHEN 0 THEN 1 WHEN y THEN 2 END, x IS DISTINCT FROM y FROM t",
    "SELECT id, coalesce(x, y, 99), x IS NOT NULL, CAST(nullif(x, x * 2) AS BOOLEAN) FROM t",
    "SELECT count(x), sum(x), avg(x), stddev(x), corr(x, n) FROM t WHERE x IS NULL OR abs(x) < 99",
    "SELECT n, count(y), last_value(x ORDER BY x NULLS LAST, id) FROM t GROUP BY n",
    "SELECT id FROM t WHERE x NOT IN (SELECT y FROM t WHERE y > 20)",
    "SELECT id, x > ALL (SELECT y FROM t WHERE id < 9 AND (y IS NULL OR y < 20)) FROM t",
    "SELECT x FROM t INTERSECT SELECT y FROM t",
    "SELECT id FROM t ORDER BY x DESC NULLS LAST, id LIMIT 500",
    "SELECT id FROM t ORDER BY x NULLS LAST, id LIMIT 500",
    "SELECT x, count(*) FROM t GROUP BY x",
    "SELECT DISTINCT x, y FROM t",
    "SELECT x FROM t UNION SELECT -x FROM t",
    "SELECT count(DISTINCT x), count(DISTINCT y), min(x), max(y) FROM t",
    "SELECT id % 400, min(x), max(x), min(y), max(y) FROM t GROUP BY 1",
    "SELECT median(x), first_value(id ORDER BY x NULLS LAST, id) FROM t WHERE x > -9 OR x IS NULL",
    "SELECT count(*) FROM t a JOIN t b ON a.x = b.x",
    "SELECT count(*) FROM t a JOIN t b USING (y)",
    "SELECT id FROM t WHERE x IN (SELECT -y FROM t WHERE id < 99)",
    "SELECT id, (SELECT max(b.y) FROM t b WHERE b.x = a.x) FROM t a",
    "SELECT id, (SELECT sum(b.n) + 1 FROM t b WHERE b.id = a.n + 1) FROM t a",
    "SELECT a.id FROM t a JOIN t b ON distance(a.ra, a.dec, b.ra, b.dec) < 1e-6 AND a.x < b.y",
    "SELECT id, rank() OVER (ORDER BY x NULLS LAST), count(*) OVER (PARTITION BY y) FROM t",
    f"SELECT id, min(x) {_SLIDING}, max(y) {_SLIDING} FROM t",
    f"SELECT id, sum(x) {_SLIDING}, avg(y) {_SLIDING}, sum(n) {_SLIDING} FROM t",
    f"SELECT id, var_pop(mag) {_SLIDING}, covar_pop(mag, n) {_SLIDING} FROM t",
    f"SELECT id, bit_xor(n) {_SLIDING}, bool_and(n > 0) {_SLIDING} FROM t",
    "SELECT n, sum(id), sum(DISTINCT n), sum(big * (1 - id % 2 * 2) / 999) FROM t GROUP BY n",
    "SELECT id, sum(unsigned) FROM t GROUP BY id",
    "SELECT sum(CAST(big AS DECIMAL(38, 0))) FROM t",
    # A window's keys may be any expressions.
    "SELECT id, count(*) OVER (ORDER BY id, abs(dec) < 3) FROM t",
    "SELECT id, count(*) OVER (PARTITION BY CASE WHEN ra < 99 THEN n > 2 END ORDER BY id) FROM t",
    # An aggregate of no rows still has a row.
    "SELECT * FROM (SELECT count(*) AS c, 1 AS k FROM t) WHERE k = 2",
    """SELECT * FROM (SELECT 'a' AS k, count(*) FROM t UNION ALL SELECT 'b', count(*) FROM t)
       WHERE k = 'a'""",
    "SELECT count(*) FROM t HAVING (SELECT max(n) FROM t) > 99",
    # Algebra must not forget nulls, NaNs or what a cast drops.
    "SELECT id, n IN (1, 2) AND n IN (3, 4), n NOT IN (1, 2) OR n NOT IN (3, 4) FROM t",
    "SELECT id FROM t WHERE NOT ((n = 1 OR n = 2) AND (n = 3 OR n = 4))",
    "SELECT id FROM t WHERE id IN (1, 2, 3, 4) AND id NOT IN (1, NULL, 7, 8)",
    "SELECT id FROM (SELECT id, coalesce(n, id, 0)::DOUBLE AS v FROM t) WHERE v IN (v, 15e0)",
    "SELECT id FROM t WHERE n IN (id % 5, 1) AND n IN (2, 3)",
    "SELECT id, power(mag, 0), power(2e0, log(2e0, abs(mag) + 1)) > 0 FROM t",
    "SELECT id FROM t WHERE CAST(CAST(mag AS DECIMAL(9, 2)) AS DECIMAL(9, 1)) = 0.3::DECIMAL(9, 1)",
    "SELECT id FROM (SELECT id, n, 1::INT AS k FROM t) WHERE k = n AND n = 1::INT",
    "SELECT id FROM t WHERE (TRY_CAST(id AS TINYINT) > CAST(5 AS TINYINT))",
    "SELECT id, -(n & 3), -(n | 3), n & -n, n | -n, (n >> 1) & 2, n & (1 << 2) FROM t",
    "SELECT sum(DISTINCT mag + 1), sum(mag + 2) FILTER (WHERE n > 2), sum(mag + 3) FROM t",
    # A cast or a bracket makes another value, which must not go by the same name.
    "SELECT min(CAST(n AS DOUBLE)), min(n) FROM t",
    "SELECT sum((n + 1) * 2), sum(n + 1 * 2) FROM t",
    "SELECT CAST(n AS DOUBLE) AS a, n AS b, count(*) FROM t GROUP BY 1, 2",
    "SELECT id FROM t ORDER BY CAST(n AS BOOLEAN) NULLS LAST, n NULLS LAST, id LIMIT 200",
    "SELECT n + 1 * -1 FROM t GROUP BY n ORDER BY (n + 1) * -1 NULLS LAST LIMIT 3",
    "SELECT CAST(max(n) AS TEXT) FROM t GROUP BY n ORDER BY max(n) NULLS LAST LIMIT 2",
    "SELECT n + 1, (n + 1) * 2, count(*) FROM t GROUP BY (n + 1)",
    *(
        f"SELECT id, {one} FROM t GROUP BY 1, 2, n, mag ORDER BY {other} NULLS LAST, id LIMIT 300"
        for one, other in [
            ("n / CAST(4 AS DOUBLE)", "n / 4"),
            ("mag > CAST(2.25 AS INT)", "mag > 2.25"),
            ("coalesce(n, 4) / 4", "coalesce(n, CAST(4 AS DOUBLE)) / 4"),
            ("(n > 2) IN (false) AND mag > 0", "(n > 2) IN (false AND mag > 0)"),
            ("n > (SELECT max(n) FROM t)", "n > (SELECT max(n) FROM t WHERE n < 2)"),
            ("n & (5 | 2)", "(n & 5) | 2"),
            ("(n > 2 OR mag > 0) AND n < 6", "n > 2 OR mag > 0 AND n < 6"),
            ("NOT (n > 2 AND mag > 0)", "NOT n > 2 AND mag > 0"),
            ("(n > 2 AND mag > 0) IS NULL", "n > 2 AND mag > 0 IS NULL"),
        ]
    ),
    "SELECT sum(greatest(mag, CAST(2.25 AS INT))), sum(greatest(mag, 2.25)) FROM t",
    # Nor is a subquery the column that it is named after.
    """SELECT n, avg(mag) FROM t GROUP BY n
       ORDER BY abs(avg(mag) - (SELECT avg(mag) FROM t)), n LIMIT 3""",
    """SELECT id, m FROM (SELECT id, mag AS m FROM t)
       ORDER BY abs(m - (SELECT max(mag) AS m FROM t)) NULLS LAST, id LIMIT 3""",
    "SELECT count(*) FROM t a JOIN t b ON a.y = b.y AND a.x = b.y",
    "SELECT id FROM t WHERE n > 2 IS DISTINCT FROM mag > 0 AND n < 6",
    "SELECT id, ifnull(unsigned, 0) % 2 = 1 FROM t",
    "SELECT id FROM t WHERE n IS NOT DISTINCT FROM 3 OR mag > 0",
    # The key of a group is no longer unique once it has been joined.
    f"SELECT k FROM (SELECT k, j, sum(DISTINCT c) FROM {_CROSSED} GROUP BY k, j)",
    f"SELECT k, count(*) FROM {_REGROUPED} GROUP BY k",
    f"SELECT count(*) FROM {_REGROUPED} GROUP BY k, j",
    f"SELECT DISTINCT k FROM {_REGROUPED}",
    f"SELECT k, j FROM {_REGROUPED} ORDER BY k NULLS LAST, j DESC NULLS LAST LIMIT 3",
    f"SELECT k, count(*) OVER (ORDER BY k NULLS LAST) FROM {_REGROUPED}",
    f"(WITH r AS {_REGROUPED} SELECT k, count(*) OVER (ORDER BY k NULLS LAST) FROM r)",
    # Rows in the order of a value need not be in the order of what is computed from it.
    *(
        f"SELECT id FROM {_SORTED} ORDER BY {key}, id LIMIT 150"
        for key in [
            "-mag DESC NULLS LAST",
            "-mag NULLS FIRST",
            "CAST(mag AS TEXT) NULLS LAST",
            "mag > 0 NULLS LAST",
            "(mag > 0 OR mag < -5) NULLS LAST",
            "sqrt(abs(mag)) NULLS LAST",
            "CAST(floor(mag) AS INT) NULLS LAST",
        ]
    ),
    f"""SELECT a.c, count(*) OVER (ORDER BY a.c, b.c)
        FROM {_COUNTS} a JOIN {_COUNTS} b ON CASE WHEN a.d > 0 THEN a.c END = b.c""",
    """SELECT 2.5e0 AS a, 1.5e0 AS b, false AS c FROM t
       UNION ALL SELECT mag AS d, mag AS e, false FROM t ORDER BY a DESC, b DESC, c""",
    "SELECT id FROM (SELECT id FROM t ORDER BY id LIMIT 3 OFFSET 30) ORDER BY id",
    "SELECT id FROM (SELECT id FROM t ORDER BY id DESC OFFSET 30) ORDER BY id DESC LIMIT 2",
    "SELECT count(*) OVER (ORDER BY id) FROM (SELECT id FROM t LIMIT 3 OFFSET 30)",
    "SELECT id FROM t WHERE n < (SELECT max(n) FROM t) ORDER BY id DESC OFFSET 900",
    """SELECT c, id FROM t LEFT JOIN (SELECT count(*) AS c FROM t WHERE id < 3) ON n = c
       ORDER BY c NULLS LAST, id LIMIT 20""",
    """SELECT c, count(*) FROM t LEFT JOIN (SELECT count(*) AS c FROM t WHERE id < 3) ON n = c
       GROUP BY c""",
]


@pytest.fixture(scope="module")
def catalog(stored):
    return stored(TABLE)


def rows_of(table):
    def cell(value):
        value = None if value != value else value
        return str(round(value, 9) + 0.0 if isinstance(value, float) else value)

    columns = [column.to_pylist() for column in table.columns]
    return sorted(tuple(map(cell, row)) for row in zip(*columns, strict=True))


def expected(text):
    database = duckdb.connect()
    database.register("given", with_nulls_for_nans(TABLE))
    database.execute("""CREATE TABLE t AS FROM given; SET integer_division = true;
        CREATE MACRO distance(a, b, c, d) AS abs(a - c) + abs(b - d)""")
    return database.sql(text.replace("st_value", "st")).to_arrow_table()


@pytest.mark.parametrize("text", STATEMENTS)
def test_a_statement_gives_what_another_engine_does(sky, catalog, text):
    answer = sky.sql(f"WITH t AS (SELECT * FROM {catalog}) {text}").to_arrow()
    assert rows_of(answer) == rows_of(expected(text))


@pytest.mark.parametrize("condition", CONDITIONS)
def test_a_search_keeps_the_rows_that_another_engine_does(sky, catalog, condition):
    found = sky.search(catalog, where=condition).to_arrow().select(["id"])
    assert rows_of(found) == rows_of(expected(f"SELECT id FROM t WHERE {condition}"))


def test_a_column_comes_back_bit_for_bit_though_it_is_tested_and_sorted_by(sky, catalog):
    answer = sky.sql(f"SELECT id, x FROM {catalog} WHERE x >= 0 ORDER BY x").to_arrow()
    given = TABLE["x"].to_numpy()[np.searchsorted(TABLE["id"], answer["id"])]
    assert np.signbit(given).any()
    assert answer["x"].to_numpy().tobytes() == given.tobytes()


@pytest.mark.parametrize(
    "value",
    [
        "big * 2",
        "big + big",
        "-big - big",
        "n * n * CAST(2000000000 AS INT)",
        "-(id - id - 9223372036854775807 - 1)",
        "9223372036854775807 + 1",
        "sum(big)",
        "sum(unsigned)",
        "sum(big) OVER (ORDER BY id)",
    ],
)
def test_an_integer_that_overflows_is_an_error(sky, catalog, value):
    with pytest.raises(skyweave.InvalidInput, match=r"overflow.*DECIMAL"):
        sky.sql(f"SELECT {value} FROM {catalog}").to_arrow()


@pytest.mark.parametrize("value", ["n >> 1 & 2", "n & 1 << 2", "n | 1 << 2"])
def test_a_shift_beside_a_mask_needs_brackets(sky, catalog, value):
    with pytest.raises(skyweave.InvalidInput, match="needs brackets"):
        sky.sql(f"SELECT {value} FROM {catalog}").to_arrow()


def test_an_integer_that_overflows_in_a_search_is_an_error(sky, catalog):
    with pytest.raises(skyweave.InvalidInput, match="overflow"):
        sky.search(catalog, where="big * 2 < 0").count()
