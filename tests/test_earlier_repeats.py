"""Commit 5aa71dc kept the NaNs and empty strings of an astropy table, which are now nulls.

What it stored under a key must still be a repeat when the same table is sent again. It took such a
table for the dict of its columns, so that is how these tests store one.
"""

import numpy as np
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from astropy.table import MaskedColumn, Table
from astropy.time import Time

import skyweave

# This many rows would go straight to the nodes of a cluster.
ROWS = 1200


def stars():
    ids = np.arange(ROWS)
    mag, note = np.where(ids % 2, 15.0, np.nan), np.where(ids % 3, "seen", "")
    return Table({"id": ids, "ra": ids / 100, "dec": ids / 200, "mag": mag, "note": note})


@pytest.fixture(params=["table", "file", "folder", "arrow", "stream"])
def given(request, tmp_path):
    """Makes one of the forms in which an astropy table can be sent."""

    def form(table):
        table.write(path := tmp_path / "stars.parquet", overwrite=True)
        return {
            "table": lambda: table,
            "file": lambda: path,
            "folder": lambda: tmp_path,
            "arrow": lambda: pq.read_table(path),
            "stream": lambda: ds.dataset(path),
        }[request.param]()

    return form


@pytest.mark.parametrize("part", [None, (0, 1)])
def test_the_same_table_gets_the_first_receipt(sky, name, given, part):
    first = sky.ingest(name, dict(stars().columns), key="visit", part=part)
    assert sky.ingest(name, given(stars()), key="visit", part=part) == first
    assert sky.search(name).to_arrow()["mag"].null_count == 0
    assert sky.search(name).count() == ROWS


def test_any_other_table_is_still_a_conflict(sky, name, given):
    sky.ingest(name, dict(stars().columns), key="visit")
    changed, masked = stars(), stars()
    changed["mag"][1] = 16
    masked["mag"] = MaskedColumn(masked["mag"], mask=np.isnan(masked["mag"]))
    # astropy's Parquet files do not keep a mask unless they are told to.
    masked["mag"].info.serialize_method["parquet"] = "data_mask"
    for other in changed, masked:
        with pytest.raises(skyweave.Conflict):
            sky.ingest(name, given(other), key="visit")


def test_a_new_key_stores_nulls_and_is_repeated(sky, name, given):
    first = sky.ingest(name, given(stars()), key="visit")
    assert sky.ingest(name, given(stars()), key="visit") == first
    rows = sky.search(name).to_arrow()
    assert (rows["mag"].null_count, rows["note"].null_count) == (ROWS / 2, ROWS / 3)


def test_a_table_that_is_refused_is_not_stored_in_its_earlier_form(sky, name, given):
    table = stars()
    table["id"] = ["", *map(str, range(1, ROWS))]
    with pytest.raises(skyweave.InvalidInput, match="id"):
        sky.ingest(name, given(table), key="visit")
    assert sky.receipt(name, "visit") is None
    first = sky.ingest(name, dict(table.columns), key="visit")
    assert sky.ingest(name, given(table), key="visit") == first


def reshaped(column):
    """A table with a column that astropy's notes make into another than its Parquet file has."""
    table = stars()
    table["extra"] = {
        "bytes": np.array([b"a", b"bc"] * (ROWS // 2)),
        "mask": MaskedColumn(np.arange(ROWS), mask=np.arange(ROWS) % 5 == 0),
        "time": Time(60_000 + np.arange(ROWS), format="mjd"),
    }[column]
    return table


@pytest.mark.parametrize("read", [pq.read_table, ds.dataset], ids=["arrow", "stream"])
@pytest.mark.parametrize("column", ["bytes", "mask", "time"])
def test_pyarrows_table_is_a_repeat_of_the_columns_that_its_file_has(
    sky, name, tmp_path, read, column
):
    """That commit ignored astropy's notes in such a table."""
    table, path = reshaped(column), tmp_path / "stars.parquet"
    table.write(path)
    first = sky.ingest(name, pq.read_table(path).replace_schema_metadata(), key="visit")
    assert sky.ingest(name, read(path), key="visit") == first

    second = sky.ingest(f"{name}_new", read(path), key="visit")
    assert sky.ingest(f"{name}_new", path, key="visit") == second
    assert sky.search(f"{name}_new").schema.types != sky.search(name).schema.types

    table["extra"][1] = table["extra"][2]
    table.write(path, overwrite=True)
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, read(path), key="visit")
    assert sky.search(name).count() == ROWS
