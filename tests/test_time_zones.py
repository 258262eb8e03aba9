"""A time that names no zone is in UTC, whatever the zone of the column that it meets."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest

HOURS = [datetime(2025, 6, 1, hour, tzinfo=UTC) for hour in range(12)]
SIX = "TIMESTAMP '2025-06-01 06:00:00'"


@pytest.fixture(scope="module")
def visits(stored):
    times = {
        "local": pa.array(HOURS, pa.timestamp("us", "America/Santiago")),
        "plain": pa.array(HOURS, pa.timestamp("s")),
    }
    return stored(pa.table({"id": range(12), "ra": [1.0] * 12, "dec": [1.0] * 12} | times))


@pytest.mark.parametrize(
    "condition",
    [
        f"local = {SIX}",
        "local = TIMESTAMP '2025-06-01 02:00:00-04:00'",
        "local = '2025-06-01 06:00:00'",
        "local = '2025-06-01T15:00:00+09:00'",
        f"local BETWEEN {SIX} AND {SIX}",
        f"local IN (SELECT {SIX})",
        f"local - {SIX} = INTERVAL '0 seconds'",
        "id = 6 AND local = plain AND CAST(local AS TIMESTAMP) = local",
        "extract(hour FROM local) = 2",
    ],
)
def test_a_statement_finds_six_o_clock_in_utc(sky, visits, condition):
    assert sky.sql(f"SELECT id FROM {visits} WHERE {condition}").to_arrow()[0].to_pylist() == [6]


def test_a_union_and_a_default_move_no_time(sky, visits):
    both = sky.sql(f"SELECT local FROM {visits} UNION SELECT plain FROM {visits} ORDER BY 1")
    assert both.to_arrow()[0].to_pylist() == HOURS
    default = sky.sql(f"SELECT DISTINCT lag(local, 20, {SIX}) OVER (ORDER BY id) FROM {visits}")
    assert default.to_arrow()[0].to_pylist() == [HOURS[6]]


def test_the_condition_of_a_search_reads_times_alike(sky, visits):
    found = sky.search(visits, where="local = plain AND local = '2025-06-01 06:00:00'")
    assert found.to_arrow()["id"].to_pylist() == [6]


CHILE = ZoneInfo("America/Santiago")
YEAR = [datetime(2024, 1, 1, 0, 30, tzinfo=UTC) + timedelta(hours=hour) for hour in range(8760)]


@pytest.fixture(scope="module")
def year(stored):
    places = {"id": range(len(YEAR)), "ra": [1.0] * len(YEAR), "dec": [1.0] * len(YEAR)}
    return stored(pa.table(places | {"t": pa.array(YEAR, pa.timestamp("s", CHILE.key))}))


@pytest.mark.parametrize(
    "value, days, seconds",
    [
        ("t + INTERVAL '1 day'", 1, 0),
        ("INTERVAL '7 days 1 hour' + t", 7, 3600),
        ("t - INTERVAL '1 day 0.5 seconds'", -1, -0.5),
        ("t + INTERVAL '24 hours'", 0, 86_400),
    ],
)
def test_a_day_is_added_to_the_local_date_even_where_the_clocks_change(
    sky, year, value, days, seconds
):
    def moved(time):
        local = time.astimezone(CHILE) + timedelta(days)
        # Of the two readings of a skipped or a repeated hour, PostgreSQL takes the later.
        later = max(local.replace(fold=fold).astimezone(UTC) for fold in (0, 1))
        return (later if days else time).timestamp() + seconds

    found = sky.sql(f"SELECT {value} FROM {year} ORDER BY id").to_arrow()[0]
    assert found.type.tz == CHILE.key
    assert [time.timestamp() for time in found.to_pylist()] == list(map(moved, YEAR))


def test_a_frame_of_a_day_is_24_hours_long_where_the_clocks_change(sky, year):
    frame = "ORDER BY t RANGE BETWEEN INTERVAL '1 day' PRECEDING AND CURRENT ROW"
    found = sky.sql(f"SELECT count(*) OVER ({frame}) FROM {year} ORDER BY id").to_arrow()
    assert found[0].to_pylist() == [min(row + 1, 25) for row in range(len(YEAR))]
