"""The default of `lag` or `lead` comes back as it was written, or the statement is refused."""

from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import pyarrow as pa
import pytest

import skyweave

NOON, LONG_ID = datetime(2021, 1, 2, 12), 2**62 + 1
HALF_PAST = datetime(2021, 1, 1, 6, 0, 0, 500_000)
COLUMNS = {
    "seconds": pa.scalar(NOON, pa.timestamp("s")),
    "zoned": pa.scalar(NOON.replace(tzinfo=UTC), pa.timestamp("s", "America/Santiago")),
    "nanos": pa.scalar(NOON, pa.timestamp("ns")),
    "day": pa.scalar(NOON.date()),
    "long_day": pa.scalar(NOON.date(), pa.date64()),
    "clock": pa.scalar(NOON.time(), pa.time32("s")),
    "span": pa.scalar(timedelta(hours=1), pa.duration("s")),
    "single": pa.scalar(1.5, pa.float32()),
    "wide": pa.scalar(1.5),
    "places": pa.scalar(Decimal("1.5"), pa.decimal128(3, 1)),
    "small": pa.scalar(7, pa.uint8()),
    "big": pa.scalar(LONG_ID),
    "unsigned": pa.scalar(2 * LONG_ID, pa.uint64()),
    "flag": pa.scalar(True),
}
TABLE = pa.table({"id": [1, 2]} | {name: pa.repeat(value, 2) for name, value in COLUMNS.items()})


@pytest.fixture(scope="module")
def lagged(tmp_path_factory):
    def lagged(column, default):
        text = f"SELECT lag({column}, 1, {default}) OVER (ORDER BY id) FROM t ORDER BY id"
        return sky.sql(text, tables={"t": TABLE}).to_arrow()[0]

    with skyweave.open(tmp_path_factory.mktemp("defaults")) as sky:
        yield lagged


@pytest.mark.parametrize(
    ("column", "default", "expected"),
    [
        ("seconds", f"TIMESTAMP '{HALF_PAST}'", HALF_PAST),
        ("seconds", f"'{HALF_PAST}'", HALF_PAST),
        ("zoned", f"TIMESTAMP '{HALF_PAST}'", HALF_PAST.replace(tzinfo=UTC)),
        ("day", f"'{HALF_PAST}'", HALF_PAST),
        ("long_day", f"TIMESTAMP '{HALF_PAST}'", HALF_PAST),
        ("clock", "TIME '06:00:00.5'", time(6, 0, 0, 500_000)),
        ("clock", "'06:00:00.5'", time(6, 0, 0, 500_000)),
        ("span", "INTERVAL '0.5 seconds'", timedelta(seconds=0.5)),
        ("single", "1e300", 1e300),
        ("single", "'99.9'", 99.9),
        ("single", "16777217", 16777217),
        ("places", "'17.355'", Decimal("17.355")),
        ("places", "1000", 1000),
        ("small", "-1", -1),
        ("unsigned", "-1.0", -1),
        ("big", "1e19", 10**19),
        ("small + 16777210", "CAST(1.5 AS REAL)", 1.5),
    ],
)
def test_a_column_is_widened_for_a_default_that_it_would_change(lagged, column, default, expected):
    first, second = lagged(column, default).to_pylist()
    own = lagged(column, "NULL")[1].as_py()
    assert first == expected
    assert second == (datetime.combine(own, time()) if type(own) is date else own)


@pytest.mark.parametrize("default", [1.5, 1e30])
def test_a_default_that_needs_doubles_does_not_round_a_long_id(lagged, default):
    assert lagged("id", default).to_pylist() == [default, 1.0]
    for column in "big", "unsigned", "CAST(big AS DECIMAL(20, 0))":
        with pytest.raises(skyweave.InvalidInput, match="give lag a whole default"):
            lagged(column, default)


@pytest.mark.parametrize(
    ("column", "default", "expected"),
    [
        ("big", "-0.0", 0),
        ("big", "CAST(0 AS DOUBLE)", 0),
        ("big", "CAST(-1 AS REAL)", -1),
        ("big", "CAST(NULL AS DOUBLE)", None),
        ("big", "1.5 * 2", 3),
        ("big", "'5'", 5),
        ("single", "-99", -99),
        ("places", "17.3", Decimal("17.3")),
        ("places", "'17.30'", Decimal("17.3")),
        ("day", "'2500-01-01'", date(2500, 1, 1)),
        ("seconds", "'2500-01-01 06:00:00'", datetime(2500, 1, 1, 6)),
        ("zoned", "DATE '2021-01-01'", datetime(2021, 1, 1, tzinfo=UTC)),
        ("zoned", "'2021-01-01 06:00:00-04:00'", datetime(2021, 1, 1, 10, tzinfo=UTC)),
        ("span", "INTERVAL '25 hours'", timedelta(hours=25)),
        ("flag", "0", False),
    ],
)
def test_a_default_that_fits_leaves_its_column_as_it_is(lagged, column, default, expected):
    answer = lagged(column, default)
    assert answer[0].as_py() == expected
    assert answer[1] == COLUMNS[column]


@pytest.mark.parametrize(
    ("column", "default"),
    [
        ("wide", LONG_ID),
        ("flag", 2),
        ("clock", f"TIMESTAMP '{HALF_PAST}'"),
        ("big", f"TIMESTAMP '{HALF_PAST}'"),
        ("nanos", "DATE '2500-01-01'"),
        ("small", "'1.5'"),
    ],
)
def test_a_default_for_which_there_is_no_room_is_refused(lagged, column, default):
    with pytest.raises(skyweave.InvalidInput):
        lagged(column, default)
