"""An astropy table is the same batch in whatever form it is sent, and its blanks are nulls."""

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


def test_it_is_no_repeat_of_a_table_whose_blanks_are_values(sky, name, given):
    sky.ingest(name, dict(stars().columns), key="visit")
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, given(stars()), key="visit")


def test_a_new_key_stores_nulls_and_is_repeated(sky, name, given):
    first = sky.ingest(name, given(stars()), key="visit")
    assert sky.ingest(name, given(stars()), key="visit") == first
    rows = sky.search(name).to_arrow()
    assert (rows["mag"].null_count, rows["note"].null_count) == (ROWS / 2, ROWS / 3)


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
    """A catalog has those if its first table came without astropy's notes."""
    table, path = reshaped(column), tmp_path / "stars.parquet"
    table.write(path)
    sky.ingest(name, pq.read_table(path).replace_schema_metadata(), key="without notes")
    first = sky.ingest(name, pq.read_table(path), key="visit")
    assert sky.ingest(name, read(path), key="visit") == first

    second = sky.ingest(f"{name}_new", read(path), key="visit")
    assert sky.ingest(f"{name}_new", path, key="visit") == second
    assert sky.search(f"{name}_new").schema.types != sky.search(name).schema.types

    table["extra"][1] = table["extra"][2]
    table.write(path, overwrite=True)
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, read(path), key="visit")
    assert sky.search(name).count() == 2 * ROWS
