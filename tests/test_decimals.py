"""A decimal of any width keeps its value beside integers and floats, and in a sum."""

from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pytest

import skyweave

MAGS = [Decimal(hundredths) / 100 for hundredths in range(1700, 1800)]
DATES = [Decimal(246_000_012_345 + 1237 * step) / 100_000 for step in range(100)]
IDS = np.arange(100)
TABLE = pa.table(
    {
        "id": IDS,
        "ra": IDS * 3.5,
        "dec": IDS * 0.5,
        "mag": pa.array(MAGS, pa.decimal128(4, 2)),
        "mag32": pa.array(MAGS, pa.decimal32(4, 2)),
        "mag64": pa.array(MAGS, pa.decimal64(12, 2)),
        "mag256": pa.array(MAGS, pa.decimal256(60, 30)),
        "jd": pa.array(DATES, pa.decimal128(38, 18)),
        "bias": pa.array([Decimal(0)] * 100, pa.decimal128(4, 2)),
        "same": np.array(MAGS, float),
        "flux": np.full(100, 1.5e-17),
        "small": np.full(100, 2.0**-60, "float32"),
        "unsigned": IDS.astype("uint64"),
    }
)


@pytest.fixture(scope="module")
def catalog(stored):
    return stored(TABLE)


def assert_as_in_duckdb(sky, catalog, text):
    def rows_of(answer):
        columns = (map(float, column.to_pylist()) for column in answer.columns)
        return np.array(sorted(zip(*columns, strict=True)))

    with duckdb.connect() as duck:
        duck.register("t", TABLE.drop_columns("mag256"))
        expected = rows_of(duck.sql(text).to_arrow_table())
    found = rows_of(sky.sql(f"WITH t AS (SELECT * FROM {catalog}) {text}").to_arrow())
    np.testing.assert_allclose(found, expected, rtol=1e-14)


@pytest.mark.parametrize("column", ["mag", "mag32", "mag64", "mag256", "jd"])
def test_each_stored_decimal_is_found_by_its_digits(sky, catalog, column):
    values = DATES if column == "jd" else MAGS
    condition = f"{column} IN ({', '.join(f'{value:f}' for value in values)})"
    assert sky.sql(f"SELECT id FROM {catalog} WHERE {condition}").count() == 100
    assert sky.search(catalog, where=condition).count() == 100
    assert sky.search(catalog, where=f"{column} >= {values[35]}").count() == 65


@pytest.mark.parametrize(
    "text",
    [
        "SELECT id FROM t WHERE mag = same AND flux > bias AND bias < small",
        "SELECT id FROM t WHERE mag BETWEEN 17.35 AND 17.72",
        "SELECT id, CASE mag WHEN same THEN 1 ELSE 0 END FROM t",
        "SELECT CASE WHEN id < 0 THEN bias ELSE flux END FROM t",
        "SELECT CASE WHEN id = 1 THEN unsigned WHEN id = 2 THEN 1 ELSE flux END FROM t",
        "SELECT coalesce(flux, bias), greatest(bias, flux), nullif(flux, bias) FROM t",
        "SELECT power(mag, 0.5), power(mag, -3), log(mag), log(2, mag) FROM t",
        "SELECT id FROM t WHERE mag IN (SELECT same FROM t) AND same IN (SELECT mag FROM t)",
        "SELECT id FROM t WHERE flux > ALL (SELECT bias FROM t)",
        "SELECT id FROM t WHERE flux > (SELECT max(bias) FROM t)",
        "SELECT a.id, b.id FROM t a JOIN t b ON a.mag = b.same",
        "SELECT 1 FROM (SELECT mag AS m FROM t) a JOIN (SELECT same AS m FROM t) b USING (m)",
        "SELECT mag FROM t INTERSECT SELECT same FROM t",
        "SELECT bias FROM t UNION SELECT flux FROM t UNION SELECT small FROM t",
        "SELECT coalesce(flux, bias) FROM t UNION ALL BY NAME SELECT coalesce(flux, bias) FROM t",
        "SELECT * FROM (VALUES (CAST(0 AS DECIMAL(4, 2))), (1.5e-17)) v",
        "SELECT id FROM (SELECT id, coalesce(same, mag) AS m, mag32 + 1 AS k FROM t) a"
        " WHERE EXISTS (SELECT 1 FROM t WHERE t.same = a.m AND t.mag < a.k)",
    ],
)
def test_a_decimal_and_a_float_meet_as_doubles(sky, catalog, text):
    assert_as_in_duckdb(sky, catalog, text)


@pytest.mark.parametrize("column", ["mag32", "mag64"])
@pytest.mark.parametrize(
    "text",
    [
        "SELECT id FROM t WHERE {} > 17",
        "SELECT {0} * 2, id - {0}, coalesce({0}, 1), -{0} + 1 FROM t",
        "SELECT sum({0}), max({0}) FROM t",
        "SELECT {} FROM t UNION SELECT id FROM t",
        "SELECT id FROM t WHERE id IN (SELECT {} FROM t WHERE id > 0)",
        "SELECT id FROM t EXCEPT SELECT {} FROM t WHERE id > 0",
    ],
)
def test_a_narrow_decimal_keeps_its_fraction_beside_an_integer(sky, catalog, column, text):
    assert_as_in_duckdb(sky, catalog, text.format(column))


@pytest.mark.parametrize(
    "text",
    [
        "SELECT 1 / mag, mag32 / 7, mag / mag64 / 3 FROM t",
        "SELECT avg(mag), avg(mag32) FROM t WHERE id IN (1, 2, 4)",
        "SELECT avg(mag) OVER (ORDER BY id % 7, id ROWS 6 PRECEDING) FROM t WHERE id < 9",
        "SELECT id FROM t WHERE jd = CAST(2460000.13582 AS DECIMAL(38, 18))",
        "SELECT CAST(1.005 AS DECIMAL(5, 2)), CAST(-1.005 AS DECIMAL(5, 2))",
        "SELECT CAST(+1.005 AS DECIMAL(5, 2))",
        "SELECT CAST(-(1.005) AS DECIMAL(5, 2)), CAST(-(-1.005) AS DECIMAL(5, 2))",
        "SELECT CAST(.5 AS DECIMAL(2, 1)), CAST(5. AS DECIMAL(2, 1)), CAST(-0.25 AS DECIMAL)",
    ],
)
def test_quotients_means_and_constants_keep_their_digits(sky, catalog, text):
    assert_as_in_duckdb(sky, catalog, text)


def test_a_sum_of_decimals_may_stand_beside_a_distinct_aggregate(sky, catalog):
    assert_as_in_duckdb(sky, catalog, "SELECT sum(mag), count(DISTINCT id) FROM t")


def test_a_median_may_lie_between_two_decimals(sky, catalog):
    found = sky.sql(f"SELECT median(mag) FROM {catalog}").to_arrow()
    assert found.column(0).to_pylist() == [pytest.approx(17.495)]


@pytest.mark.parametrize("kind", [pa.decimal64(18), pa.decimal128(38), pa.decimal256(76)])
def test_so_may_that_of_decimals_with_no_places(sky, kind):
    tables = {"t": {"k": pa.array([10**17 + 3, 10**17 + 4], kind)}}
    for text in ["SELECT median(k) FROM t", "SELECT DISTINCT median(k) OVER () FROM t"]:
        found = sky.sql(text, tables=tables).to_arrow().column(0).to_pylist()
        assert found == [10**17 + Decimal("3.5")]
    found = sky.sql("SELECT avg(k) FROM t", tables=tables).to_arrow().column(0).to_pylist()
    assert found == [10**17 + Decimal("3.5")]


@pytest.mark.parametrize("kind", ["int64", "uint64"])
def test_a_float_beside_long_ids_in_a_list_or_a_range_does_not_round_them(sky, kind):
    tables = {"t": {"k": 2**62 + np.arange(4, dtype=kind)}}
    for test, rows in [(f"IN (1, {2**62 + 1}, 2.5)", 1), (f"BETWEEN {2**62 + 1} AND 1e19", 3)]:
        assert sky.sql(f"SELECT k FROM t WHERE k {test}", tables=tables).count() == rows
        assert sky.sql(f"SELECT k FROM t WHERE k NOT {test}", tables=tables).count() == 4 - rows


def test_a_narrow_decimal_that_is_only_selected_keeps_its_type(sky, catalog):
    found = sky.sql(f"SELECT mag32 FROM {catalog} WHERE mag32 > 17 ORDER BY mag32").to_arrow()
    assert found["mag32"] == TABLE["mag32"][1:]
    assert sky.search(catalog, where="mag32 > 17").count() == 99


@pytest.mark.parametrize("rest", ["FROM {}", "FROM {} GROUP BY id % 2", "OVER () FROM {}"])
@pytest.mark.parametrize("digits", [38, 76])
def test_a_sum_of_decimals_that_does_not_fit_is_an_error(sky, catalog, digits, rest):
    def total(value):
        text = f"SELECT sum(CAST('{value}' AS DECIMAL({digits}, 0))) {rest.format(catalog)}"
        return sky.sql(text).to_arrow().column(0)[0].as_py()

    assert total(10**35) in (50 * 10**35, 100 * 10**35)
    with pytest.raises(skyweave.InvalidInput, match=r"overflowed|too large"):
        total(7 * 10 ** (digits - 1))


@pytest.mark.parametrize(
    "value", ["k", "k + 0", "coalesce(k, 0)", "k % 4 + (SELECT min(k) FROM t)"]
)
def test_nor_does_a_float_round_a_long_id_that_is_computed_or_in_a_case(sky, value):
    tables, long = {"t": {"k": 2**62 + np.arange(4)}}, 2**62 + 1
    for test, rows in [
        (f"{value} IN ({long}, 2.5)", 1),
        (f"{value} NOT IN ({long}, 2.5)", 3),
        (f"{long} IN ({value}, 2.5)", 1),
        (f"{value} BETWEEN {long} AND 1e19", 3),
        (f"CASE {value} WHEN 2.5 THEN false WHEN {long} THEN true END", 1),
    ]:
        assert sky.sql(f"SELECT k FROM t WHERE {test}", tables=tables).count() == rows, test


def test_such_tests_within_each_other_are_not_copied_without_end(sky, catalog):
    value = "id"
    for _ in range(9):
        value = f"CAST({value} IN ({2**62}, 2.5) AS BIGINT)"
    with pytest.raises(skyweave.InvalidInput, match="select it in a subquery first"):
        sky.sql(f"SELECT {value} FROM {catalog}").count()


@pytest.mark.parametrize("column", ["mag", "mag32", "mag256"])
def test_text_beside_a_decimal_is_not_rounded_to_its_places(sky, catalog, column):
    for test, rows in [
        ("{} > '17.355'", 64),
        ("{} = '17.354'", 0),
        ("{} = '17.350'", 1),
        ("{} < '1000'", 100),
        ("{} IN ('17.354', '17.36', '-1.5')", 1),
        ("{} BETWEEN '17.344' AND '17.356'", 1),
    ]:
        test = test.format(column)
        assert sky.sql(f"SELECT id FROM {catalog} WHERE {test}").count() == rows, test
        assert sky.search(catalog, where=test).count() == rows, test
    for text in [
        f"SELECT id FROM {catalog} WHERE nullif({column}, '17.355') = 17.36",
        f"SELECT id FROM {catalog} JOIN u ON {column} = s",
        f"SELECT id FROM {catalog} WHERE {column} IN (SELECT s FROM u)",
        f"SELECT {column} FROM {catalog} INTERSECT SELECT s FROM u",
    ]:
        assert sky.sql(text, tables={"u": {"s": ["17.355", "17.5"]}}).count() == 1, text
