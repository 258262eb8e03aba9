"""Every row and every column of a folder is read, or else the folder is refused."""

import bz2
import shutil

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

from skyweave import InvalidInput

STARS = pa.table({"id": [1, 2, 3, 4], "ra": [1.0, 2.0, 3.0, 4.0], "dec": [0.5] * 4})
PARTITIONS = {
    "band": ["g", "r/i = 5%", None, ""],
    "night": [20260101, -3, 7, None],
    "_field": ["007", "7", "7", "7"],
}
PARTITIONED = pa.table(STARS.to_pydict() | PARTITIONS)


def partition(folder, format="parquet"):
    ds.write_dataset(
        PARTITIONED, folder, format=format, partitioning=[*PARTITIONS], partitioning_flavor="hive"
    )


def upload(bucket, folder, prefix):
    for path in filter(lambda path: path.is_file(), folder.rglob("*")):
        bucket.upload_file(path, f"{prefix}/{path.relative_to(folder)}")
    return f"s3://vault/{prefix}"


@pytest.mark.parametrize("ending", ["parquet", "csv", "fits", "ecsv"])
def test_hive_partitions_become_columns(load, tmp_path, ending):
    partition(folder := tmp_path / "run=1", "csv" if ending == "csv" else "parquet")
    for path in list(folder.rglob("*.parquet")) if ending in ("fits", "ecsv") else []:
        Table(pq.ParquetFile(path).read().to_pydict()).write(path.with_suffix(f".{ending}"))
        path.unlink()
    for place in [folder, folder / f"**/*.{ending}"]:
        assert load(place).to_arrow().to_pydict() == PARTITIONED.to_pydict()


def test_hive_partitions_in_a_bucket_become_columns(load, bucket, tmp_path):
    partition(tmp_path)
    prefix = upload(bucket, tmp_path, "hive")
    for place in [prefix, f"{prefix}/", f"{prefix}/band=*"]:
        assert load(place).to_arrow().to_pydict() == PARTITIONED.to_pydict()


def test_a_statement_can_read_a_partition_column(sky, tmp_path):
    partition(tmp_path)
    found = sky.sql("SELECT night FROM t ORDER BY 1", tables={"t": tmp_path}).to_arrow()
    assert found["night"].to_pylist() == [-3, 7, 20260101, None]


def test_a_partition_that_the_file_stores_too_is_one_column(load, tmp_path):
    (tmp_path / "dec=0.5").mkdir()
    pq.write_table(STARS, tmp_path / "dec=0.5/a.parquet")
    assert load(tmp_path).to_arrow().to_pydict() == STARS.to_pydict()


def test_a_file_outside_the_partitions_is_refused(load, tmp_path):
    partition(tmp_path)
    pq.write_table(STARS, tmp_path / "stray.parquet")
    with pytest.raises(InvalidInput, match=r"`band` and .*stray\.parquet does not"):
        load(tmp_path)


def test_the_folders_of_hats_are_not_columns(load, tmp_path):
    (leaf := tmp_path / "Norder=0/Dir=0/Npix=4").mkdir(parents=True)
    pq.write_table(STARS, leaf / "a.parquet")
    for place in [tmp_path, tmp_path / "Norder=0"]:
        assert load(place).schema.names == STARS.column_names


@pytest.mark.parametrize("name", ["b.csv.bz2", "b.parquet.gz", "b.txt", "b.h5", "deep/000000_0"])
def test_a_file_of_an_unknown_kind_is_not_skipped(load, bucket, tmp_path, name):
    pq.write_table(STARS, tmp_path / "a.parquet")
    (tmp_path / "deep").mkdir()
    (tmp_path / name).write_bytes(bz2.compress(b"id,ra,dec\n5,5,5\n"))
    for folder in [tmp_path, upload(bucket, tmp_path, tmp_path.name)]:
        for place in [folder, f"{folder}/*"]:
            with pytest.raises(InvalidInput, match=f"{name} may hold rows.*pattern"):
                load(place)
        assert load(f"{folder}/**/*.parquet").count() == 4


def test_documents_and_checksums_are_skipped(load, tmp_path):
    pq.write_table(STARS, tmp_path / "a.parquet")
    for name in ["ReadMe", "MD5SUM.txt", "a.parquet.sha256", "notes.md", "_SUCCESS", ".a.crc"]:
        (tmp_path / name).write_text("not a table")
    (tmp_path / "done").touch()
    assert load(tmp_path).count() == 4


def test_ecsv_is_not_read_as_the_plain_csv_beside_it(load, tmp_path):
    load(STARS).write(tmp_path / "a.csv")
    load(STARS).write(tmp_path / "b.ecsv")
    shutil.move(tmp_path / "b.ecsv", tmp_path / "b.csv")
    with pytest.raises(InvalidInput, match=r"b\.csv is ECSV"):
        load(tmp_path)
