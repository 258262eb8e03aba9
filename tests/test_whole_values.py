"""Long integers, shifts and sums of times keep every digit, or the statement is refused."""

from datetime import timedelta

import numpy as np
import pyarrow as pa
import pytest

import skyweave

LONG_ID = 2**62 + 1


def first_row(sky, text, **tables):
    return [column[0].as_py() for column in sky.sql(text, tables=tables).to_arrow().columns]


@pytest.fixture(scope="module")
def spans(stored):
    ids = np.arange(2000)
    rows = {"id": ids, "ra": ids / 100, "dec": ids / 100, "seconds": (ids % 2).astype("m8[s]")}
    return stored(rows | {"span": np.full(2000, np.timedelta64(200, "D"), "m8[ns]")})


@pytest.mark.parametrize(
    "text",
    [
        "SELECT avg(span) FROM {}",
        "SELECT avg(span) FROM {} GROUP BY id % 2",
        "SELECT avg(span) OVER () FROM {}",
        "SELECT avg(span) OVER (ORDER BY id ROWS 999 PRECEDING) FROM {} ORDER BY id DESC",
        "SELECT sum(DISTINCT span) FROM {}",
    ],
)
def test_a_mean_of_durations_is_right_though_their_sum_is_too_long(sky, spans, text):
    assert first_row(sky, text.format(spans)) == [timedelta(days=200)]


def test_a_mean_of_whole_seconds_keeps_its_fraction(sky, spans):
    found = first_row(sky, f"SELECT avg(seconds), sum(seconds) FROM {spans}")
    assert found == [timedelta(seconds=0.5), timedelta(seconds=1000)]


@pytest.mark.parametrize("value", ["sum(span)", "sum(span) OVER ()", "sum(INTERVAL '4800 hours')"])
def test_a_sum_of_times_that_is_too_long_is_an_error(sky, spans, value):
    with pytest.raises(skyweave.InvalidInput, match="overflow"):
        first_row(sky, f"SELECT {value} FROM {spans}")


def test_a_sum_of_intervals_keeps_their_parts_apart(sky, spans):
    found = first_row(sky, f"SELECT sum(INTERVAL '-1 month 2 days -3 seconds') FROM {spans}")
    assert found == [(-2000, 4000, -6000 * 10**9)]


@pytest.mark.parametrize("value", ["1 << 64", "1 << 63", "3 << 62", "1 << -1", "8 >> -1"])
def test_a_shift_that_loses_a_bit_at_the_top_is_an_error(sky, value):
    with pytest.raises(skyweave.InvalidInput, match="overflow"):
        first_row(sky, f"SELECT {value}")


def test_the_count_of_a_shift_does_not_wrap_round(sky):
    text = "SELECT 5 >> n, -5 >> n, 0 << n, 1 << (n - 2), -1 << (n - 1), NULL << n FROM t"
    assert first_row(sky, text, t={"n": [64]}) == [0, -1, 0, 2**62, -(2**63), None]


@pytest.mark.parametrize("function", ["trunc", "floor", "ceil"])
@pytest.mark.parametrize("kind", [pa.int64(), pa.uint64()])
def test_rounding_keeps_a_long_id_and_the_fraction_of_a_later_quotient(sky, function, kind):
    inner = f"SELECT {function}(id) AS id, {function}(n) AS n FROM t"
    rows = {"id": pa.array([LONG_ID], kind), "n": pa.array([3], kind)}
    assert first_row(sky, f"SELECT id, n / 2 FROM ({inner})", t=rows) == [LONG_ID, 1.5]


def test_cutting_a_double_off_at_its_own_places_changes_nothing(sky):
    mags = np.arange(-2500, 2500) / 100
    rows = {"mag": mags, "below": np.nextafter(mags, 0)}
    text = "SELECT trunc(mag, 2), trunc(below, 2), trunc(mag, -1) FROM t ORDER BY mag"
    own, below, tens = sky.sql(text, tables={"t": rows}).to_arrow().columns
    assert own.to_pylist() == list(mags)
    assert below.to_pylist() == list((np.arange(-2500, 2500) - np.sign(mags)) / 100)
    assert tens.to_pylist() == list(np.trunc(mags / 10) * 10)


@pytest.mark.parametrize("kind", [pa.uint64(), pa.decimal128(10, 0)])
def test_an_angle_is_not_cut_to_four_places_by_a_division(sky, kind):
    text, rows = "SELECT distance(0, 0, 0, 0.00025) < r / 3600{} FROM t", {"r": pa.array([1], kind)}
    with pytest.raises(skyweave.InvalidInput, match="with a point"):
        first_row(sky, text.format(""), t=rows)
    assert first_row(sky, text.format(".0"), t=rows) == [True]


def test_astropy_gets_every_digit_of_a_time_of_day(sky):
    table = sky.sql("SELECT TIME '02:57:46.666569612' AS clock").to_astropy()
    assert table["clock"].tolist() == ["02:57:46.666569612"]


def test_and_of_one_inside_a_structure_or_a_map(sky):
    clock, text = pa.time64("ns"), "00:00:00.123456789"
    kind = pa.struct({"at": clock, "all": pa.list_(clock, 1), "by": pa.map_(pa.int8(), clock)})
    seen = pa.array([{"at": 123456789, "all": [123456789], "by": [(1, 123456789)]}, None], kind)
    table = sky.sql("SELECT seen FROM t", tables={"t": {"seen": seen}}).to_astropy()
    assert table["seen"][0] == {"at": text, "all": [text], "by": [(1, text)]}


@pytest.mark.parametrize("zone", [None, "America/Santiago"])
@pytest.mark.parametrize("unit", ["s", "us"])
def test_a_time_is_compared_with_a_constant_of_any_year_and_any_digits(sky, unit, zone):
    rows = {"t": pa.array([0], pa.timestamp(unit, zone)), "clock": pa.array([1], pa.time32("s"))}
    tests = """t < '9999-12-31', t BETWEEN '1600-01-01' AND '1970-01-01', clock < '00:00:01.5',
               t = '1970-01-01T01:00:00+01:00', t < '1970-01-01 00:00:00.000000001'"""
    assert first_row(sky, f"SELECT {tests} FROM t", t=rows) == [True] * 5


def test_nanvl_and_a_remainder_keep_every_digit_of_a_long_id(sky):
    text = (
        "SELECT nanvl(id, 0), nanvl(id, 0.5), id % 1e3, id % power(2, 35), nanvl(n, 0) / 2 FROM t"
    )
    table = {"id": [LONG_ID], "ra": [1.0], "dec": [1.0], "n": [3]}
    assert first_row(sky, text, t=table) == [LONG_ID, LONG_ID, LONG_ID % 1000, 1, 1.5]
    assert sky.match(table, dict(table), 1, where=f"left.id % 1e3 = {LONG_ID % 1000}").count() == 1


@pytest.mark.parametrize(
    "text",
    [
        "SELECT coalesce(id, -1.0) FROM t",
        "SELECT nullif(id, -999.0) FROM t",
        "SELECT greatest(id, 0.5) FROM t",
        "SELECT least(id, 1e19) FROM t",
        "SELECT nanvl(mag, id) FROM t",
        "SELECT CASE WHEN id > 0 THEN id ELSE mag END FROM t",
        "SELECT id FROM t UNION ALL SELECT mag FROM t ORDER BY 1",
    ],
)
def test_an_integer_that_is_chosen_among_floats_is_never_changed(sky, text):
    mag = pa.array([np.nan], pa.float32())
    for kind in pa.int32(), pa.int64(), pa.uint64():
        assert first_row(sky, text, t={"id": pa.array([2**24 + 1], kind), "mag": mag}) == [
            2**24 + 1
        ]
    with pytest.raises(skyweave.InvalidInput, match="write -1 and not"):
        first_row(sky, text, t={"id": [LONG_ID], "mag": mag})


@pytest.mark.parametrize(
    "condition, ids",
    [
        ("t < '9999-12-31'", [0, 1, 2]),
        ("t > TIMESTAMP '0001-01-01 00:00:00'", [0, 1, 2]),
        ("t >= DATE '9999-12-31'", []),
        ("t BETWEEN '1970-01-01 00:00:00.000000002' AND '9999-12-31'", [2]),
        ("t NOT BETWEEN '1000-01-01' AND '1970-01-01'", [1, 2]),
        ("t IN ('9999-12-31', '1969-12-31 20:00:00-04:00', NULL)", [0]),
        ("t < until", [1, 2]),
        ("t <= day", [0, 2]),
        ("until > day", [1]),
    ],
)
def test_nanoseconds_are_compared_with_times_of_any_year(sky, condition, ids):
    last_day = 2_932_896
    table = {
        "id": range(4),
        "t": pa.array([0, 1, 2**63 - 1, None], pa.timestamp("ns", "America/Santiago")),
        "until": pa.array([0, *[last_day * 86_400] * 3], pa.timestamp("s")),
        "day": pa.array([0, 0, last_day, last_day], pa.date32()),
    }
    found = sky.sql(
        f"SELECT id FROM t WHERE {condition} ORDER BY id", tables={"t": pa.table(table)}
    )
    assert found.to_arrow()["id"].to_pylist() == ids


def test_a_function_of_what_stands_for_a_double_keeps_the_fraction_of_its_quotient(sky):
    text = "SELECT abs(nanvl(n, 0)) / 2, round(floor(n)) / 2, abs(n) / 2, round(n) / 2 FROM t"
    assert first_row(sky, text, t={"n": [-7]}) == [3.5, -3.5, 3, -3]


def test_what_stands_for_a_double_does_so_after_it_has_been_in_a_list(sky):
    lists = "SELECT floor(min(n)) AS least, array_agg(n) AS p, array_agg(floor(n)) AS l FROM t"
    items = f"SELECT unnest(p) AS plain, least, unnest(l) AS x FROM ({lists})"
    text = f"SELECT plain / 2, least / 2, x / 2 FROM ({items})"
    assert first_row(sky, text, t={"n": [3]}) == [1, 1.5, 1.5]


def test_what_stands_for_a_double_can_be_negative_though_it_was_unsigned(sky):
    table = {"u": pa.array([3], pa.uint64()), "most": pa.array([2**64 - 1], pa.uint64())}
    text = "SELECT -floor(u), -floor(u) / 2, -ceil(most), floor(u) - most, u - floor(most) FROM t"
    assert first_row(sky, text, t=table) == [-3, -1.5, 1 - 2**64, 4 - 2**64, 4 - 2**64]
