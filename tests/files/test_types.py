"""Every type that can be stored is written so that other tools read the same values."""

import datetime as dt
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

from skyweave import InvalidInput
from tests.files.samples import values_of

MOMENT = dt.datetime(2026, 1, 2, 3, 4, 5)
SECONDS, DAYS = pa.timestamp("s"), pa.date64()
TIMES = {
    **{pa.timestamp(unit): MOMENT for unit in ["s", "ms", "us", "ns"]},
    **dict.fromkeys([pa.date32(), DAYS], MOMENT.date()),
    **dict.fromkeys([pa.time32("s"), pa.time32("ms"), pa.time64("us")], MOMENT.time()),
}
NESTED_TIMES = {
    pa.list_(SECONDS): [MOMENT, None],
    pa.struct({"day": DAYS, "inner": pa.struct({"time": pa.time32("s")})}): {
        "day": MOMENT.date(),
        "inner": {"time": MOMENT.time()},
    },
}
OTHERS = {
    pa.timestamp("s", "America/Santiago"): MOMENT.replace(tzinfo=dt.UTC),
    pa.list_(DAYS, 2): [MOMENT.date(), None],
    pa.map_(pa.string(), SECONDS): [("start", MOMENT)],
    **dict.fromkeys(map(pa.duration, ["s", "ms", "us", "ns"]), dt.timedelta(seconds=90)),
    **{of(9, 3): Decimal("-1.234") for of in [pa.decimal32, pa.decimal64, pa.decimal256]},
    pa.decimal128(38, 0): Decimal(10**37 + 1),
    pa.float16(): 1.5,
    pa.uint64(): 2**64 - 1,
    pa.binary(): b"\0\xff",
    pa.binary(2): b"\0\xff",
    pa.null(): None,
}
EVERY = TIMES | NESTED_TIMES | OTHERS


def with_column(values, of):
    return pa.table({"id": [1, 2], "ra": [1.0, 2.0], "dec": [0.0, 0.0], "x": pa.array(values, of)})


@pytest.mark.parametrize("of", EVERY, ids=str)
def test_pyarrow_reads_each_type_from_our_parquet(load, tmp_path, of):
    values = [EVERY[of], None]
    load(with_column(values, of)).write(path := tmp_path / "a.parquet")
    assert pq.read_table(path)["x"].to_pylist() == values
    assert load(path).to_arrow()["x"].to_pylist() == values


@pytest.mark.parametrize("of", TIMES | NESTED_TIMES, ids=str)
def test_a_reader_that_knows_nothing_of_arrow_sees_times_in_our_parquet(load, tmp_path, of):
    load(with_column([EVERY[of], None], of)).write(path := tmp_path / "a.parquet")
    assert duckdb.sql(f"SELECT x FROM '{path}'").fetchall() == [(EVERY[of],), (None,)]


@pytest.mark.parametrize(
    ("of", "value"),
    [(SECONDS, 2**62), (DAYS, 1), (pa.month_day_nano_interval(), (1, 2, 3))],
    ids=str,
)
def test_a_time_that_parquet_cannot_hold_is_refused(load, tmp_path, of, value):
    with pytest.raises(InvalidInput, match="Parquet cannot hold"):
        load(with_column([value, None], of)).write(tmp_path / "a.parquet")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("name", ["a.fits", "a.vot", "a.ecsv", "a.csv"])
@pytest.mark.parametrize("of", TIMES, ids=str)
def test_the_other_formats_hold_times_as_iso_text(load, tmp_path, of, name):
    load(with_column([TIMES[of], None], of)).write(tmp_path / name)
    text, null = values_of(Table.read(tmp_path / name))["x"]
    kind = dt.datetime if of == DAYS else type(TIMES[of])
    found = kind.fromisoformat(text)
    assert (found.date() if of == DAYS else found, null) == (TIMES[of], None)


@pytest.mark.parametrize("name", ["a.fits", "a.vot", "a.ecsv"])
def test_a_decimal_is_written_as_a_double_only_if_it_keeps_its_whole_digits(load, tmp_path, name):
    whole = pa.decimal128(20, 0)
    load(with_column([2**53 - 1, None], whole)).write(tmp_path / name)
    assert values_of(Table.read(tmp_path / name))["x"] == [2**53 - 1, None]
    rounded = whole if name == "a.ecsv" else pa.decimal128(20, 1)
    for value, of in [(2**53 + 1, rounded), ([-(2**53) - 1], pa.list_(rounded))]:
        with pytest.raises(InvalidInput, match=r"`x`.* a double would round"):
            load(with_column([value, None], of)).write(tmp_path / name)


@pytest.mark.parametrize("name", ["a.fits", "a.vot"])
def test_a_decimal_with_no_places_is_written_as_an_integer_if_it_fits(load, tmp_path, name):
    load(with_column([2**62 + 1, None], pa.decimal128(20, 0))).write(tmp_path / name)
    assert values_of(Table.read(tmp_path / name))["x"] == [2**62 + 1, None]
    with pytest.raises(InvalidInput, match="cannot hold the column `x`"):
        load(with_column([2**63, None], pa.decimal128(20, 0))).write(tmp_path / name)


def test_what_numpy_cannot_hold_still_becomes_a_column_of_pandas(select):
    codes = pa.array([[b"a", None], None], pa.list_(pa.binary(1)))
    table = pa.table({"codes": codes, "time": pa.array([5, None], pa.time64("ns"))})
    found = select(table).to_pandas()
    assert pa.Table.from_pandas(found, preserve_index=False).equals(table)
