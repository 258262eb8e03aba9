"""A number or a time means the same in a statement, in a search and in a match."""

import operator
from datetime import date, datetime, timedelta
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

import skyweave

ID = 4295806720123456789
NOON = datetime(2025, 6, 1, 12)
TABLE = pa.table(
    {
        "id": [1, 2, 3, 4],
        "ra": [10.0, 11.0, 12.0, 13.0],
        "dec": [5.0] * 4,
        "mag": pa.array([17.3, 21, np.nan, None], "float32"),
        "half": pa.array(np.array([17.3, 21, np.nan, 0], "float16")),
        "wide": [17.3, 21, -np.nan, None],
        "count": pa.array([2**24 + 1, 21, 0, 0], "int32"),
        "single": pa.array([2**24, 21, 1, 1], "float32"),
        "gaia": [ID, ID + 1, 2**53 + 1, 5],
        "rounded": [float(ID), np.inf, 2.0**53, 5.0],
        "mjd": [Decimal("60000.123456789012345") + Decimal(n).scaleb(-15) for n in range(4)],
        "date": [date(2025, 6, day) for day in (1, 2, 3, 4)],
        "t": pa.array([NOON + timedelta(hours=h) for h in (0, 12, 36, 96)], pa.timestamp("s")),
    }
)

CONDITIONS = {
    # A NaN is missing.
    "wide > 20": [2],
    "wide <> 21": [1],
    "wide = wide": [1, 2],
    "NOT wide < 20": [2],
    "wide NOT IN (21, 22)": [1],
    "21 NOT IN (wide, 22)": [1],
    "mag NOT BETWEEN 0 AND 20": [2],
    "mag IS NULL": [3, 4],
    "half IS NOT NULL": [1, 2, 4],
    "isnan(wide)": [3],
    "power(wide, 0) > 0": [1, 2],
    "power(1, mag) > 0": [1, 2],
    # To differ from a constant NaN is to have a value.
    "wide != 'NaN'": [1, 2],
    "'nan' > mag": [1, 2],
    "wide NOT IN ('NaN', 21)": [1],
    "NOT wide <> 'NaN'": [3, 4],
    # A constant has its column's precision.
    "mag = 17.3": [1],
    "half = 17.3": [1],
    "mag >= 17.3": [1, 2],
    "17.3 > mag": [],
    "-mag <= -17.3": [1, 2],
    "abs(mag) = 17 + 0.3": [1],
    "mag = (20 - 2.7) * 1": [1],
    "mag = 17.300000000000000001": [1],
    "mag BETWEEN 17.3 AND 17.3": [1],
    "mag BETWEEN 17.3 AND wide": [1, 2],
    "17.3 BETWEEN wide AND mag": [1],
    "mag IN (1, 17.3, 21, 1e300)": [1, 2],
    "mag NOT IN (17.3, 99.9)": [2],
    "mag - mag >= 1e-60": [],
    "mag / 0 > 1e60": [1, 2],
    "mjd = 60000.123456789012346": [2],
    "mjd > 60000.123456789012346": [3, 4],
    "mjd > 60000.12345678901": [1, 2, 3, 4],
    f"gaia = {ID}.0": [1],
    f"gaia > {ID}.5": [2],
    f"gaia IN (2.5, 5.0, {ID + 1}.0)": [2, 4],
    "gaia <= 9.007199254740992e15": [4],
    "gaia < 1e300": [1, 2, 3, 4],
    # An integer is not rounded to the float beside it.
    "count = single": [2],
    "count > single": [1],
    "count - single = 1": [1],
    "gaia = rounded": [4],
    "gaia IN (rounded, 0)": [4],
    "gaia > rounded": [3],
    "rounded >= gaia": [1, 2, 4],
    "gaia BETWEEN rounded AND rounded": [4],
    "gaia <= power(2.0, 53)": [4],
    # An hour is kept.
    "date >= '2025-06-01 06:00:00'": [2, 3, 4],
    "date < '2025-06-01T06:00'": [1],
    "date = '2025-06-01 00:00:00.000000001'": [],
    "date = '2025-06-01 20:00:00-04:00'": [2],
    "date IN ('2025-06-01 06:00:00', '2025-06-02')": [2],
    "date BETWEEN '2025-06-01 06:00:00' AND '2025-06-03'": [2, 3],
    "date > TIMESTAMP '2025-06-01 06:00:00' AND date < DATE '2025-06-04'": [2, 3],
    "date + INTERVAL '1 day' = '2025-06-02'": [1],
    "date >= DATE '2025-06-06' - 3": [3, 4],
    "date + (1 + 1) = '2025-06-03'": [1],
    "t - TIMESTAMP '2025-06-01 12:00:00' < INTERVAL '1 day'": [1, 2],
    "abs(t - TIMESTAMP '2025-06-03 00:00:00') <= INTERVAL 24 HOURS": [2, 3],
    "t - TIMESTAMP '2025-06-03 00:00:00' > -INTERVAL '1 day 2 hours'": [2, 3, 4],
    "t - t < INTERVAL '0.5' SECOND": [1, 2, 3, 4],
    "t - INTERVAL '1 day' - INTERVAL '12 hours' = '2025-06-01 12:00:00'": [3],
}


@pytest.fixture(scope="module")
def stars(stored):
    return stored(TABLE)


def ids(result, column="id"):
    return sorted(result.to_arrow()[column].to_pylist())


@pytest.mark.parametrize("condition", CONDITIONS)
def test_a_condition_keeps_the_same_rows_wherever_it_stands(sky, stars, condition):
    places = TABLE.select(["id", "ra", "dec"])
    upload = f"SELECT id FROM mine WHERE {condition}"
    found = {
        "statement": ids(sky.sql(f"SELECT id FROM {stars} WHERE {condition}")),
        "upload": ids(sky.sql(upload, tables={"mine": TABLE})),
        "search": ids(sky.search(stars, where=condition)),
        "match": ids(sky.match(places, stars, 1, where=condition), "right_id"),
    }
    assert found == dict.fromkeys(found, CONDITIONS[condition])


@pytest.mark.parametrize(
    ("rest", "expected"),
    [
        ("WHERE CASE mag WHEN 17.3 THEN true END", [1]),
        ("WHERE mag IS NOT DISTINCT FROM 17.3", [1]),
        ("WHERE nullif(mag, 17.3) IS NOT NULL", [2]),
        ("WHERE coalesce(mag, 99.9) IN (17.3, 99.9)", [1, 3, 4]),
        ("WHERE CASE WHEN id < 3 THEN mag ELSE 0.5 END >= 17.3", [1, 2]),
        ("WHERE mag = CAST(17.3 AS DOUBLE)", []),
        ("WHERE CAST(mag AS DOUBLE) = 17.3", []),
        ("WHERE CAST(wide AS TEXT) IS NOT NULL", [1, 2]),
        ("WHERE TRY_CAST(mag AS TEXT) IS NULL", [3, 4]),
        ("WHERE wide <> CAST('NaN' AS DOUBLE)", [1, 2]),
        ("WHERE 0 = 1 AND count IN (1, 'x')", []),
        ("WHERE " + " OR ".join(f"id = {3 * n} + 1" for n in range(150)), [1, 4]),
        ("GROUP BY id HAVING max(mag) = 17.3", [1]),
        ("WHERE CAST(gaia AS DOUBLE) = rounded", [1, 3, 4]),
        ("WHERE gaia IN (SELECT rounded FROM t)", [4]),
        ("WHERE gaia > ALL (SELECT rounded FROM t WHERE id = 3)", [1, 2, 3]),
        ("JOIN (SELECT rounded AS gaia FROM t) u USING (gaia)", [4]),
        ("JOIN (SELECT rounded AS other FROM t) u ON gaia = other", [4]),
        ("WHERE CASE WHEN id = 2 THEN date ELSE '2025-06-01 06:00:00' END > date", [1]),
        ("WHERE greatest(date, '2025-06-01 06:00:00') > date", [1]),
        ("WHERE date IN (SELECT '2025-06-01 06:00:00')", []),
    ],
)
def test_the_forms_of_a_statement_compare_in_the_same_way(sky, stars, rest, expected):
    assert ids(sky.sql(f"WITH t AS (SELECT * FROM {stars}) SELECT id FROM t {rest}")) == expected


@pytest.mark.parametrize(
    "condition", ["wide = 'NaN'", "wide > 'NaN'", "wide IN (21, 'NaN')", "mag BETWEEN 0 AND 'NaN'"]
)
def test_a_comparison_that_no_row_can_pass_for_its_nan_is_refused(sky, stars, condition):
    for ask in (
        lambda: sky.search(stars, where=condition),
        lambda: sky.sql(f"SELECT id FROM {stars} WHERE {condition}"),
    ):
        with pytest.raises(skyweave.InvalidInput, match="IS NOT NULL"):
            ask().count()


def test_a_mean_of_text_is_the_statements_mistake(sky):
    with pytest.raises(skyweave.InvalidInput, match="avg") as refusal:
        sky.sql("SELECT avg(band) FROM t", tables={"t": {"band": ["g"]}}).count()
    assert "bug" not in str(refusal.value)


CUTS = {
    "x >= 17.3": [1, 2],
    "x = 17.3": [1],
    "x = '17.3'": [1],
    "17.3 > x": [],
    "x <> 17.3": [2],
    "-x <= -17.3": [1, 2],
    "x BETWEEN 17.3 AND 20": [1],
    "x NOT IN (17.3, 5)": [2],
}


@pytest.mark.parametrize(
    "rows",
    [
        "SELECT id, coalesce(mag, 99.0) AS x FROM t",
        "SELECT id, CASE WHEN id > 0 THEN greatest(mag, 0.02) END AS x FROM t",
        "SELECT id, mag AS x FROM t UNION ALL SELECT 3, 99.0",
        "SELECT id, max(x) AS x FROM (SELECT id, least(mag, 99.9) AS x FROM t) u GROUP BY id",
    ],
)
def test_a_named_choice_has_the_precision_of_its_column(sky, stars, rows):
    named = f"WITH t AS (SELECT * FROM {stars}), named AS ({rows}) SELECT id FROM named"
    assert {cut: ids(sky.sql(f"{named} WHERE id < 3 AND {cut}")) for cut in CUTS} == CUTS


def test_so_has_one_that_is_saved(sky, stars, name):
    sky.sql(f"SELECT id, coalesce(mag, 99.0) AS x FROM {stars}").save(name)
    assert ids(sky.sql(f"SELECT id FROM {name} WHERE x IS NOT DISTINCT FROM 17.3")) == [1]
    assert ids(sky.sql(f"SELECT id FROM {name} WHERE x IS DISTINCT FROM 17.3")) == [2, 3, 4]


@pytest.mark.parametrize("kinds", [("float32", "float64"), ("float64", "float32")])
def test_a_column_that_took_both_sizes_of_float_keeps_each_star_at_the_cut(sky, name, kinds):
    for first, kind in zip((0, 10), kinds, strict=True):
        x = pa.array([17.3, 21], kind)
        rows = {"id": [first + 1, first + 2], "ra": [1.0] * 2, "dec": [1.0] * 2, "x": x}
        sky.ingest(name, rows | {"fit": pa.StructArray.from_arrays([x], ["x"])}, evolve=True)
    for cut, kept in CUTS.items():
        both = kept + [10 + each for each in kept]
        assert ids(sky.search(name, where=cut)) == both, cut
        assert ids(sky.sql(f"SELECT id FROM {name} WHERE {cut.replace('x', 'fit.x')}")) == both, cut


def test_a_batch_of_32_bit_floats_does_not_blur_cuts_on_real_doubles(sky, name):
    rows = {"id": [1, 2, 3], "ra": [1.0] * 3, "dec": [1.0] * 3}
    sky.ingest(name, rows | {"t": [60000.0, 60000.5, 2460000.25]})
    narrow = {"id": [4], "ra": [1.0], "dec": [1.0], "t": pa.array([5.0], pa.float32())}
    sky.ingest(name, narrow, evolve=True)
    cuts = {"t >= 60000.001": [2, 3], "t > 60000.499": [2, 3], "t < 60000.001": [1, 4]}
    cuts |= {"t > 2460000.2": [3], "t >= 2460000.3": []}
    assert {cut: ids(sky.search(name, where=cut)) for cut in cuts} == cuts


def test_a_union_keeps_the_hour_of_a_text_beside_dates(sky, stars):
    text = f"SELECT date FROM {stars} WHERE id = 1 UNION SELECT '2025-06-01 12:00:00'"
    assert ids(sky.sql(text), "date") == [datetime(2025, 6, 1), NOON]


@pytest.mark.parametrize("kind", ["FLOAT", "FLOAT(53)", "NUMERIC", "DECIMAL"])
@pytest.mark.parametrize("value", ["61000.12301", "1.234567891e-12", "'0.123456789012'"])
def test_a_type_with_no_size_drops_no_digit(sky, kind, value):
    (found,) = ids(sky.sql(f"SELECT CAST({value} AS {kind}) AS id"))
    assert float(found) == float(value.strip("'"))


@pytest.mark.parametrize("compare", [operator.lt, operator.le, operator.eq, operator.ge], ids=str)
def test_no_block_is_skipped_that_has_a_row_at_the_cut(sky, magnitudes, compare):
    name, mags = magnitudes
    sign = {"lt": "<", "le": "<=", "eq": "=", "ge": ">="}[compare.__name__]
    for cut in (10.1, 13.7, 17.3, 19.9):
        counts = [
            sky.search(name, where=f"mag {sign} {cut}").count(),
            sky.sql(f"SELECT id FROM {name} WHERE mag {sign} {cut}").count(),
        ]
        assert counts == [compare(mags, np.float32(cut)).sum()] * 2
    assert sky.search(name, where="mag IS NULL").count() == np.isnan(mags).sum()


@pytest.fixture(scope="module")
def magnitudes(stored):
    """They rise along the sky, so each block has only a few values, and some have only NaNs."""
    ra = np.linspace(10, 20, 200_000)
    mags = np.where((ra > 15) & (ra < 16), np.nan, ra.round(1)).astype("float32")
    return stored({"id": np.arange(len(ra)), "ra": ra, "dec": 0 * ra, "mag": mags}), mags


@pytest.mark.parametrize(
    "on",
    [
        "separation_arcsec({}) <= g.reach",
        "separation_arcsec({}) / g.reach < 1",
        "separation_arcsec({}) < power(g.reach * g.reach + a.id - 1, 0.5)",
        "separation_arcsec({}) < greatest(g.reach, g.small, a.id)",
        "NOT separation_arcsec({}) > g.reach",
        "in_cone({}, g.reach / 3600)",
    ],
)
def test_a_radius_that_is_nan_reaches_nothing(sky, stars, stored, on):
    place = {"id": [1, 2], "ra": [10.0, 190.0], "dec": [5.001, -5.0]}
    galaxies = stored(place | {"reach": [10, np.nan], "small": [1.0, 1.0]})
    on = on.format("a.ra, a.dec, g.ra, g.dec")
    assert ids(sky.sql(f"SELECT g.id FROM {stars} a JOIN {galaxies} g ON {on}")) == [1]


@pytest.mark.parametrize(
    "condition",
    [
        "abs(left.t - right.t) < INTERVAL '1 day'",
        "left.t - right.t BETWEEN INTERVAL '-1 day' AND INTERVAL '1' DAY",
        "right.t BETWEEN left.t - INTERVAL '1 day' AND left.t + INTERVAL '1 day'",
    ],
)
def test_a_match_keeps_the_pairs_that_are_within_a_day(condition):
    left = {"id": [0], "ra": [10.0], "dec": [5.0], "t": [NOON + timedelta(hours=13)]}
    right = {"id": [1, 2, 3, 4], "ra": [10.0] * 4, "dec": [5.0] * 4, "t": TABLE["t"]}
    assert ids(skyweave.match(left, right, 1, where=condition), "right_id") == [1, 2, 3]


@pytest.mark.parametrize(
    ("condition", "remedy"),
    [
        ("date + INTERVAL '6 hours' > t", "whole days"),
        ("t BETWEEN 60000 AND 60001", "INTERVAL '1 day'"),
        ("t - t < 1", "INTERVAL '1 day'"),
        ("abs(t - t) < 0.5", "INTERVAL '1 day'"),
    ],
)
def test_a_time_that_would_lose_its_hour_or_lacks_a_unit_is_refused(sky, stars, condition, remedy):
    with pytest.raises(skyweave.InvalidInput, match=remedy):
        sky.search(stars, where=condition).count()
    with pytest.raises(skyweave.InvalidInput):
        sky.sql(f"SELECT id FROM {stars} WHERE {condition}").count()
