"""Files, patterns and addresses go through a store and a match, from Python and from the shell."""

import subprocess

import astropy.units as u
import numpy as np
import pyarrow as pa
import pytest
from astropy.table import Table

import skyweave
from tests.files.samples import STARS, stars_in_astropy, values_of
from tests.local_cluster import BINARY


@pytest.mark.parametrize("output", ["pairs.fits", "pairs.vot", "pairs.ecsv"])
def test_units_nulls_and_ids_last_from_file_to_file(sky, name, tmp_path, monkeypatch, output):
    monkeypatch.chdir(tmp_path)
    stars_in_astropy().write("stars.fits")
    stars_in_astropy().write("targets.ecsv")
    sky.ingest(name, "stars.fits")
    sky.match("targets.ecsv", name, 1, columns=["motion"]).write(output)
    pairs = Table.read(output)
    pairs.sort("left_id")
    assert pairs["sep_arcsec"].unit == u.arcsec
    assert pairs["left_motion"].unit == pairs["right_motion"].unit == u.mas / u.yr
    found = values_of(pairs)
    assert found["left_id"] == found["right_id"] == STARS["id"].to_pylist()
    assert found["left_motion"] == found["right_motion"] == STARS["motion"].to_pylist()


def test_a_later_batch_may_respell_a_unit_but_not_change_it(sky, name, tmp_path):
    stars = stars_in_astropy()
    sky.ingest(name, stars)
    sky.search(name).write(tmp_path / "respelt.vot")
    sky.ingest(name, tmp_path / "respelt.vot", key="again")
    stars["motion"].unit = u.arcsec / u.yr
    with pytest.raises(skyweave.InvalidInput, match="'motion' is in 'arcsec / yr'"):
        sky.ingest(name, stars)


def test_a_union_has_a_unit_only_if_all_its_values_do(sky, name):
    for unit in ["Jy", "mJy"]:
        columns = {"id": [1], "ra": [1.0], "dec": [1.0], "flux": [1.0]}
        sky.ingest(f"{name}_{unit.lower()}", Table(columns, units={"ra": "deg", "flux": unit}))
    both = f"SELECT ra, flux FROM {name}_jy UNION ALL SELECT ra, flux FROM {name}_mjy"
    first = f"SELECT ra, flux FROM {name}_jy UNION ALL"
    for statement in [
        both,
        f"SELECT ra, -flux AS flux FROM ({both}) ORDER BY 1",
        f"{first} BY NAME SELECT flux, ra FROM {name}_mjy",
        f"{first} SELECT ra, dec FROM {name}_jy UNION SELECT ra, flux FROM {name}_jy",
    ]:
        with pytest.raises(skyweave.InvalidInput, match="convert it"):
            sky.sql(statement)
    for statement, unit in {
        f"{first} SELECT ra, flux * 1000 FROM {name}_jy": None,
        f"{first} SELECT ra, 1 * dec FROM {name}_jy UNION SELECT ra, flux FROM {name}_jy": None,
        f"{first} SELECT ra, NULL FROM {name}_mjy": u.Jy,
        f"{first} BY NAME SELECT ra FROM {name}_mjy": u.Jy,
    }.items():
        table = sky.sql(statement).to_astropy()
        assert (table["ra"].unit, table["flux"].unit) == (u.deg, unit), statement


def test_a_pattern_names_some_files_of_a_folder(load, tmp_path):
    folder = tmp_path / "night[1]"
    folder.mkdir()
    for row, name in enumerate(["a-1.fits", "a-2.fits.gz", "b-1.fits"]):
        load(STARS[row : row + 1]).write(folder / name)
    assert load(folder / "a-*").to_arrow()["id"] == STARS["id"][:2]
    with pytest.raises(skyweave.InvalidInput, match="holds no table"):
        load(folder / "c-*.fits")


@pytest.mark.parametrize("ending", ["parquet", "fits", "vot", "ecsv", "csv.gz"])
def test_an_object_of_many_requests_is_read_whole(load, bucket, tmp_path, ending):
    random, rows = np.random.default_rng(1), 40_000
    table = pa.table({"id": range(rows), "ra": np.arange(rows) / 200, "dec": random.random(rows)})
    load(table).write(tmp_path / f"a.{ending}")
    bucket.upload_file(tmp_path / f"a.{ending}", f"survey/a.{ending}")
    assert load(f"s3://vault/survey/a.{ending}").to_arrow().to_pydict() == table.to_pydict()


def test_the_partitions_of_a_hats_catalog_come_without_its_thumbnail(load, bucket, tmp_path):
    load(STARS).write(tmp_path / "a.parquet")
    for key in ["Norder=0/Dir=0/Npix=4.parquet", "data_thumbnail.parquet"]:
        bucket.upload_file(tmp_path / "a.parquet", f"hats/dataset/{key}")
    assert load("s3://vault/hats/dataset").count() == STARS.num_rows


@pytest.mark.parametrize("old_sky", [[44.0, 46.0], [200.0, 201.0]])
def test_a_bucket_that_still_has_an_earlier_edition_is_refused(bucket, tmp_path, old_sky):
    with skyweave.open(tmp_path / "sky") as sky:
        for edition, ra, size in ("old", old_sky, 1), ("new", [45.0, 135.0], 2):
            sky.ingest(edition, {"id": [1, 2], "ra": ra, "dec": [40.0, 40.0]})
            sky.export(edition, folder := tmp_path / edition, rows_per_partition=size)
            for file in folder.rglob("*"):
                if file.is_file():
                    bucket.upload_file(file, f"hats/{file.relative_to(folder)}")
        with pytest.raises(skyweave.InvalidInput, match=r"overlap|properties say 2"):
            sky.search("s3://vault/hats", skyweave.Cone(old_sky[0], 40, 3))


def test_a_prefix_or_a_pattern_names_objects_as_it_would_files(load, bucket, tmp_path):
    keys = ["sky/a/1.fits", "sky/b/2.fits", "sky/_old/3.fits", "sky-2/3.fits"]
    for row, key in zip([0, 1, 2, 2], keys, strict=True):
        load(STARS[row : row + 1]).write(tmp_path / "a.fits")
        bucket.upload_file(tmp_path / "a.fits", key)
    for place, rows in [("sky", STARS[:2]), ("sky/*/2.fits", STARS[1:2]), ("sky/[a]/", STARS[:1])]:
        assert load(f"s3://vault/{place}").to_arrow().to_pydict() == rows.to_pydict()
    with pytest.raises(skyweave.InvalidInput, match="holds no table"):
        load("s3://vault/absent.fits")

    line = [BINARY, "match", "s3://vault/sky", "a*.fits", "--radius=1", "-o", "pairs.vot"]
    load(STARS).write(tmp_path / "a.fits")
    subprocess.run(line, cwd=tmp_path, check=True)
    assert sorted(Table.read(tmp_path / "pairs.vot")["left_id"]) == STARS["id"][:2].to_pylist()
