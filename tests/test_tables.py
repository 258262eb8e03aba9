"""Every kind of table is stored as the same rows."""

import astropy.units as u
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from astropy.coordinates import SkyCoord
from astropy.table import MaskedColumn, QTable, Table

from tests import brute_force
from tests.skies import crowds, exists, rows_of, with_column

STARS = crowds(1, rows=200).append_column("band", pa.array(["g", "r", "i", "z2"] * 50))
COLUMNS = {name: np.array(STARS[name].to_pylist()) for name in STARS.column_names}


class OnlyAStream:
    def __arrow_c_stream__(self, requested_schema=None):
        return STARS.__arrow_c_stream__(requested_schema)


def parquet_file(folder):
    pq.write_table(STARS, folder / "stars.parquet")
    return str(folder / "stars.parquet")


def parquet_folder(folder):
    for part in range(4):
        pq.write_table(STARS.slice(50 * part, 50), folder / f"{part}.parquet")
    return folder


def csv_file(folder):
    pyarrow.csv.write_csv(STARS, folder / "stars.csv")
    return folder / "stars.csv"


def fits_table(folder):
    Table(COLUMNS).write(folder / "stars.fits")
    table = Table.read(folder / "stars.fits")
    assert (table["ra"].dtype.byteorder, table["band"].dtype.kind) == (">", "S")
    return table


KINDS = {
    "chunks": lambda _: pa.Table.from_batches(STARS.to_batches(7)),
    "batch": lambda _: STARS.to_batches()[0],
    "reader": lambda _: STARS.to_reader(33),
    "stream": lambda _: OnlyAStream(),
    "dataset": lambda folder: pyarrow.dataset.dataset(parquet_folder(folder)),
    "narrow ids": lambda _: with_column(STARS, "id", COLUMNS["id"].astype("int16")),
    "pandas": lambda _: STARS.to_pandas().set_axis(np.arange(200)[::-1] ** 2),
    "pandas with a named index": lambda _: STARS.to_pandas().set_index("id"),
    "pandas with categories": lambda _: STARS.to_pandas().astype({"band": "category"}),
    "polars": lambda _: pl.from_arrow(STARS),
    "lazy polars": lambda _: pl.from_arrow(STARS).lazy(),
    "astropy": lambda _: Table(COLUMNS),
    "astropy with units": lambda _: QTable(COLUMNS, units={"ra": u.deg, "dec": u.deg}),
    "fits": fits_table,
    "record array": lambda _: Table(COLUMNS).as_array(),
    "dict of arrays": lambda _: COLUMNS,
    "dict of lists": lambda _: STARS.to_pydict(),
    "parquet file": parquet_file,
    "parquet folder": parquet_folder,
    "csv file": csv_file,
}


@pytest.mark.parametrize("kind", KINDS)
def test_every_kind_stores_the_same_rows_under_the_same_key(sky, name, tmp_path, kind):
    receipt = sky.ingest(name, KINDS[kind](tmp_path), key="stars")
    assert sky.ingest(name, STARS, key="stars") == receipt
    assert rows_of(sky, name) == STARS.sort_by("id")


@pytest.mark.parametrize("kind", KINDS)
def test_every_kind_can_be_matched_without_being_stored(sky, tmp_path, kind):
    others = crowds(2)
    pairs = sky.match(KINDS[kind](tmp_path), others, radius=3)
    brute_force.assert_same(pairs.to_arrow(), brute_force.match(STARS, others, 3))


def test_only_positions_are_converted_to_degrees(sky, name):
    row = {"id": [1], "RAJ2000": [2] * u.hourangle, "DEJ2000": [0.5] * u.rad, "error": [7] * u.mas}
    sky.ingest(name, QTable(row))
    expected = {"id": 1, "RAJ2000": 30, "DEJ2000": np.degrees(0.5), "error": 7}
    assert rows_of(sky, name).to_pylist() == [pytest.approx(expected)]
    assert sky.search(name).to_astropy()["error"].unit == u.mas


def test_a_table_for_a_statement_may_have_units_and_no_positions(sky):
    table = QTable({"error": [7] * u.mas})
    assert sky.sql("SELECT * FROM t", tables={"t": table}).to_astropy()["error"].unit == u.mas


def test_a_later_batch_has_the_catalogs_own_position_columns_converted(sky, name):
    sky.ingest(name, {"id": [1], "x": [1.0], "y": [1.0]}, ra="x", dec="y")
    sky.ingest(name, Table({"id": [2], "x": [60] * u.arcmin, "y": [3600] * u.arcsec}))
    assert sky.match(name, name, radius=0.001).count() == 1


def test_a_skycoord_is_stored_as_icrs(sky, name):
    sky.ingest(name, Table({"id": [1], "where": SkyCoord([0], [0], unit="deg", frame="galactic")}))
    expected = {"id": 1, "ra": 266.405, "dec": -28.936}
    assert rows_of(sky, name).to_pylist() == [pytest.approx(expected, abs=1e-3)]


@pytest.mark.parametrize("kind", [Table, QTable])
def test_masked_values_become_nulls(sky, name, kind):
    table = {"id": [b"a", b"bc"], "ra": [1.0, 2.0], "dec": [1.0, 2.0], "shape": [[1, 2], [3, 4]]}
    table["flux"] = MaskedColumn([5.0, 6.0], mask=[True, False], unit=u.Jy, dtype=">f8")
    sky.ingest(name, kind(table))
    assert rows_of(sky, name, columns=["id", "flux", "shape"]).to_pydict() == {
        "id": ["a", "bc"],
        "flux": [None, 6.0],
        "shape": [[1, 2], [3, 4]],
    }


def test_an_ra_within_a_turn_is_taken_modulo_360(sky, name):
    sky.ingest(name, pd.DataFrame({"id": [1, 2, 3], "ra": [-10, 360, 365], "dec": [0, 90, -90]}))
    assert rows_of(sky, name)["ra"].to_pylist() == [350, 0, 5]


def test_an_empty_table_creates_its_catalog(sky, name):
    assert sky.ingest(name, STARS[:0], match=name, radius=1).matches[name].num_rows == 0
    assert exists(sky, name)
    assert rows_of(sky, name) == STARS[:0]
