"""Catalogs that commit 9d90355 stored keep their positions and their receipts.

That commit made `positions-by-9d90355.tar.xz`. Each catalog of its `store` has the three stars,
under the key `first`. `named` has them in degrees, in `RArad` and `DErad`. The others came from the
Parquet files of their names: `main` has `ra` and `dec` beside a pair in radians whose UCDs mark it
as the main one, `both` has all four in radians, and `half` has an RA in radians and a declination
with no unit.
"""

import subprocess
from pathlib import Path

import numpy as np
import pytest

import skyweave
from skyweave import Conflict, InvalidInput
from tests.files.test_positions import DEC, RA


@pytest.fixture
def sky(tmp_path):
    archive = Path(__file__).with_name("positions-by-9d90355.tar.xz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    with skyweave.open(tmp_path / "store") as sky:
        yield sky


@pytest.mark.parametrize(
    "rows",
    [
        "named",
        "(SELECT * FROM named ORDER BY id LIMIT 3) n",
        "(SELECT RArad, DErad FROM named GROUP BY RArad, DErad) n",
        "(SELECT * FROM named UNION ALL SELECT * FROM named WHERE id = 2) n",
        "named JOIN main m ON separation_arcsec(RArad, DErad, m.ra, m.dec) < 1",
    ],
)
def test_a_catalogs_own_position_is_in_degrees_whatever_its_name(sky, rows):
    assert sky.sql(f"SELECT 1 FROM {rows} WHERE in_cone(RArad, DErad, 150, 20, 1)").count() == 1


def test_such_a_catalog_is_added_to(sky):
    sky.ingest("named", {"id": [4, 5, 6], "RArad": RA, "DErad": DEC})
    assert sky.match("named", "main", 1).count() == 6


def test_it_does_not_vouch_for_a_table_with_the_same_names(sky):
    tables = {"t": {"RArad": np.radians(RA), "DErad": np.radians(DEC)}}
    near = "separation_arcsec(t.RArad, t.DErad, n.RArad, n.DErad) < 1"
    with pytest.raises(InvalidInput, match="radians"):
        sky.sql(f"SELECT 1 FROM t JOIN named n ON {near}", tables=tables).count()


@pytest.mark.parametrize(("name", "version"), [("main", 2), ("both", 3)])
def test_a_misread_batch_keeps_its_receipt_and_is_not_stored_again(sky, tmp_path, name, version):
    with pytest.raises((Conflict, InvalidInput)):
        sky.ingest(name, tmp_path / f"{name}.parquet", key="first")
    assert sky.receipt(name, "first").version == version
    assert sky.search(name).count() == 3


def test_one_that_was_stored_as_it_is_read_today_gets_its_receipt(sky, tmp_path):
    assert sky.ingest("half", tmp_path / "half.parquet", key="first").version == 4
