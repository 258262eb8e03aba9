"""A FITS table of many batches has the same rows, whether it is read in order or side by side."""

import numpy as np
import pytest
from astropy.table import Table

import skyweave

ROWS = 140_001


@pytest.mark.parametrize("name", ["a.fits", "a.fits.gz"])
def test_every_value_stays_in_its_row(tmp_path, name):
    ids = np.arange(ROWS)
    columns = {"id": ids, "byte": ids.astype("u1"), "short": ids.astype("u2"), "x": ids / 7}
    columns |= {f"text{width}": ids.astype(f"U{width}") for width in (1, 2, 5, 8)}
    columns["triple"] = np.arange(3 * ROWS, dtype="f4").reshape(ROWS, 3)
    Table(columns).write(tmp_path / name)
    with skyweave.open(tmp_path / "sky") as sky:
        read = sky.sql("SELECT * FROM t ORDER BY id", tables={"t": tmp_path / name}).to_arrow()
    for column, values in columns.items():
        assert np.array_equal(read[column].to_pylist(), values), column
