"""Nulls, masks, units, frames and times that a table or its caller states are never dropped."""

import subprocess

import astropy.units as u
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from astropy.table import MaskedColumn, Table
from astropy.time import Time

import skyweave
from skyweave import InvalidInput
from tests.local_cluster import BINARY

TWO = {"id": [1, 2], "ra": [10.0, 20.0], "dec": [5.0, 6.0]}


def test_null_reaches_the_values_inside_structures_and_lists(sky, name):
    inside = {
        "candidate": [{"mag": -999.0, "note": "-999"}, None],
        "earlier": [[{"mag": 18.0}], [{"mag": -999.0}]],
        "pair": np.array([[1, -999], [2, 3]]),
        "zero": [-0.0, 1.0],
    }
    sky.ingest(name, TWO | inside, null=[-999, 0])
    assert sky.search(name).to_arrow().sort_by("id").select(list(inside)).to_pydict() == {
        "candidate": [{"mag": None, "note": None}, None],
        "earlier": [[{"mag": 18.0}], [{"mag": None}]],
        "pair": [[1, None], [2, 3]],
        "zero": [None, 1.0],
    }


def test_a_mask_holds_after_another_library_has_dropped_its_note(load, tmp_path):
    Table(TWO | {"mag": MaskedColumn([17.0, 99.0], mask=[0, 1])}).write(
        path := tmp_path / "a.parquet"
    )
    pd.read_parquet(path).to_parquet(again := tmp_path / "b.parquet")
    for table in pd.read_parquet(path), pq.read_table(path).rename_columns({"id": "oid"}), again:
        assert load(table).to_arrow()["mag"].to_pylist() == [17.0, None]


def test_a_column_that_a_scanner_computes_does_not_keep_the_old_unit(load, tmp_path):
    Table(TWO | {"flux": [0.0, 1.0] * u.Jy}).write(tmp_path / "a.parquet")
    columns = {name: ds.field(name) for name in [*TWO, "flux"]}
    assert load(ds.dataset(tmp_path).scanner(columns=columns)).to_astropy()["flux"].unit == u.Jy
    with pytest.raises(InvalidInput, match=r"'flux' has other values.*a new name"):
        load(ds.dataset(tmp_path).scanner(columns=columns | {"flux": ds.field("flux") * 1000}))


def test_an_astropy_table_has_the_frame_and_the_nulls_of_its_file(tmp_path):
    old = Table(TWO, meta={"keywords": {"EQUINOX": {"value": "B1950"}}})
    old.write(tmp_path / "a.ecsv")
    for table in old, tmp_path / "a.ecsv":
        with pytest.raises(InvalidInput, match="B1950"):
            len(skyweave.match(table, TWO, 1))
    radians = Table({"ra": [1.0, -1.0] * u.rad, "dec": [1.0, -1.0] * u.rad})
    assert skyweave.match(radians, TWO, 1, null=-1, skip_invalid=True).skipped["left"] == 1


@pytest.mark.parametrize("name", ["a.ecsv", "a.parquet"])
def test_the_epoch_of_an_astropy_table_counts_in_each_of_its_files(load, tmp_path, name):
    moving = TWO | {"pmra": [1.0, 2.0], "pmdec": [1.0, 2.0]}
    Table(moving, meta={"EPOCH": 2016.0}).write(tmp_path / name)
    assert load(tmp_path / name).to_arrow()["epoch_jyear"].to_pylist() == [2016, 2016]


@pytest.mark.parametrize("name", [None, "a.ecsv", "a.parquet"])
def test_a_leap_second_stays_before_the_times_that_follow_it(select, tmp_path, name):
    table = Table(TWO | {"t": Time(["2016-12-31T23:59:60.5", "2017-01-01T00:00:00.2"])})
    if name:
        table.write(table := tmp_path / name)
    first, second = select(table).to_arrow().sort_by("id")["t"].to_pylist()
    assert first == pd.Timestamp("2016-12-31T23:59:59.999999999") < second


def test_the_times_of_impala_keep_their_nanoseconds(select, tmp_path):
    fine = pa.array([1_700_000_000_123_456_789, None], pa.timestamp("ns"))
    times = pa.table({"fine": fine, "far": pa.array([2**57, 0], pa.timestamp("us"))})
    for name, rows in ("a", times[1:]), ("b", times):
        path = tmp_path / f"{name}.parquet"
        pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
    assert select(tmp_path, "DISTINCT *").to_arrow().sort_by("fine") == times


@pytest.mark.parametrize("name", ["a.csv", "a.fits"])
@pytest.mark.parametrize("frequency", "DMQs")
def test_a_period_is_written_as_a_date(select, tmp_path, name, frequency):
    period = pd.Period("1965-07-04 12:30:15", frequency)
    select(pd.DataFrame({"seen": [period]})).write(tmp_path / name)
    assert pd.Period(str(Table.read(tmp_path / name)["seen"][0])) == period


def test_one_repeat_among_millions_of_guessed_ids_is_found():
    ids, nowhere = np.arange(count := 8_500_000) + 10**9, np.zeros(count, "float32")
    ids[-1] = ids[5]
    stars = {"objid": ids, "ra": np.linspace(30, 330, count, dtype="float32"), "dec": nowhere}
    found = skyweave.match(stars, {"ra": [330.0], "dec": [0.0]}, 0.01).to_arrow()
    assert found["left_id"].to_pylist() == [count - 1]


@pytest.mark.parametrize("name", ["a.fits", "a.ecsv"])
def test_astropy_reads_a_long_id_beside_a_missing_one(select, tmp_path, name):
    rows = pa.table({"n": [1, 2], "right_id": pa.array([2**63 + 5, None], "uint64")})
    select(rows).write(tmp_path / name)
    read = Table.read(tmp_path / name)
    assert {name: read[name].tolist() for name in read.colnames} == rows.to_pydict()
    assert select(tmp_path / name).to_arrow() == rows


@pytest.mark.parametrize("unit", [u.Unit(1.23456789 * u.Jy), u.mag(u.Unit(3630.780547 * u.Jy))])
def test_a_unit_keeps_every_digit_of_its_scale(sky, name, tmp_path, unit):
    sky.ingest(name, table := Table(TWO | {"flux": [1.0, 2.0] * unit}))
    table.write(tmp_path / "six_digits.ecsv")
    sky.ingest(name, tmp_path / "six_digits.ecsv", key="later")
    assert sky.search(name).to_astropy()["flux"].unit == unit


def test_one_file_on_both_sides_cannot_have_two_units(tmp_path):
    def match(*units):
        line = [BINARY, "match", "a.csv", "a.csv", "--radius=1", *units]
        return subprocess.run(line, cwd=tmp_path, capture_output=True, text=True)

    (tmp_path / "a.csv").write_text("id,ra,dec\n1,0.1,0.0\n2,0.1,0.0\n")
    for units in ("--left-unit=deg", "--right-unit=rad"), ("--left-unit=deg", "--unit=rad"):
        assert "which have one unit" in match(*units).stderr
    assert len(match("--left-unit=rad", "--right-unit=rad").stdout.splitlines()) == 2


@pytest.mark.parametrize("ticks", [(1001, 2000), (2000, 1001)])
def test_files_of_impala_join_one_catalog_with_or_without_nanoseconds(sky, name, tmp_path, ticks):
    for number, time in enumerate(ticks):
        rows = pa.table(TWO | {"id": [number] * 2, "t": pa.array([time] * 2, "timestamp[ns]")})
        path = tmp_path / "a.parquet"
        pq.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=False)
        sky.ingest(name, path, key=str(number), evolve=time == 1001)

    def times(**options):
        return sky.search(name, **options).to_arrow().sort_by("id")["t"].cast("timestamp[ns]")

    assert times().cast("int64").to_pylist()[::2] == list(ticks)
    assert times(at=sky.receipt(name, "0").version) == times()[:2]


@pytest.mark.parametrize("order", [1, -1])
def test_a_far_time_never_becomes_one_in_nanoseconds(sky, name, order):
    first, second = [pa.array([2**57, 1], f"timestamp[{unit}]") for unit in ("us", "ns")][::order]
    sky.ingest(name, TWO | {"t": first})
    with pytest.raises(InvalidInput, match="column 't' is Timestamp"):
        sky.ingest(name, TWO | {"t": second}, evolve=True)


def test_a_catalog_that_has_astropys_stored_columns_takes_a_table_with_its_notes(
    sky, name, tmp_path
):
    def noted(**more):
        mag = MaskedColumn([17.0, 99.0], mask=[0, 1])
        Table(TWO | {"mag": mag, "t": Time([6e4, 6e4], format="mjd")}, **more).write(
            tmp_path / "a.parquet", overwrite=True
        )
        return pq.read_table(tmp_path / "a.parquet")

    # This is what release 5aa71dc made of such a table.
    sky.ingest(name, noted().replace_schema_metadata())
    assert sky.ingest(name, noted(), key="later") == sky.ingest(name, noted(), key="later")
    stored = sky.search(name).to_arrow().sort_by("id")
    assert stored["mag"].to_pylist() == [17, 17, None, None]
    assert stored["t.jd1"].null_count == 0
    with pytest.raises(InvalidInput, match="FK4"):
        sky.ingest(name, noted(meta={"RADESYS": "FK4"}), key="old")


@pytest.mark.parametrize(
    ("kind", "values"),
    [
        (pa.list_(pa.uint64(), 2), [[2**63 + 1, None], [0, 7]]),
        (pa.list_(pa.uint64(), 1), [[2**63 + 1], [None]]),
        (pa.list_(pa.list_(pa.uint64(), 3), 2), [[[2**63 + 1, None, 1], [None, 2, 3]]]),
    ],
)
def test_astropy_reads_a_null_in_an_array_of_long_ids(select, tmp_path, kind, values):
    select(pa.table({"ids": pa.array(values, kind)})).write(path := tmp_path / "a.fits")
    assert Table.read(path)["ids"].tolist() == values
    assert select(path).to_arrow().to_pydict() == {"ids": values}


def test_the_null_option_reaches_the_values_of_a_map_but_not_its_keys(sky, name):
    kind = pa.map_(pa.int64(), pa.field("value", pa.float64(), nullable=False))
    mags = pa.array([[(0, 0.0)], [(-999, -999.0), (2, 1.5)], None], kind)
    nested = pa.StructArray.from_arrays([mags], ["mags"])
    table = pa.table({"id": range(3), "ra": [1.0] * 3, "dec": [1.0] * 3, "m": mags, "n": nested})
    sky.ingest(name, table.slice(1), null=-999)
    found = sky.search(name).to_arrow().sort_by("id")
    expected = [[(-999, None), (2, 1.5)], None]
    assert found["m"].to_pylist() == expected
    assert [alert["mags"] for alert in found["n"].to_pylist()] == expected
