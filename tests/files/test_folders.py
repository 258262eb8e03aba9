"""Every row and every column of a folder is read, or else the folder is refused."""

import bz2
import os
import shutil
import subprocess
import sys

import astropy.units as u
import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

import skyweave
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


def test_a_key_with_brackets_means_itself_if_it_exists(select, bucket):
    for key in ["t[1].csv", "t1.csv", "t3.csv", "run[2]/a.csv", "run2/a.csv"]:
        bucket.put_object(Key=f"brackets/{key}", Body=f"k\n{key}\n".encode())
    for key, meant in [
        ("t[1].csv", "t[1].csv"),
        ("run[2]/a.csv", "run[2]/a.csv"),
        ("run[2]/*.csv", "run[2]/a.csv"),
        ("t[3].csv", "t3.csv"),
    ]:
        assert select(f"s3://vault/brackets/{key}").to_arrow()["k"].to_pylist() == [meant]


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


@pytest.fixture
def ids_at(load, bucket, tmp_path):
    """The ids that a pattern below `tmp_path` gives, on a disk and in a bucket alike."""

    def ids_at(pattern):
        places = [tmp_path, upload(bucket, tmp_path, tmp_path.name)]
        found = [load(f"{place}/{pattern}").to_arrow()["id"].to_pylist() for place in places]
        assert found[0] == found[1]
        return sorted(found[0])

    return ids_at


def write_stars(folder, *names):
    """One star in each file, with the ids 0, 1, 2 and so on."""
    for number, name in enumerate(names):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(f"id,ra,dec\n{number},{number},0\n")


def test_two_stars_stand_for_any_depth_and_for_none(ids_at, tmp_path):
    write_stars(tmp_path, "survey/a.csv", "survey/old/b.csv", "survey/old/er/a.csv", "other/a.csv")
    for pattern in ["survey/**", "survey/**/", "survey/**/**", "s*/**/*.csv", "survey/*"]:
        assert ids_at(pattern) == [0, 1, 2], pattern
    assert ids_at("**/a.csv") == [0, 2, 3]
    assert ids_at("*/old/*.csv") == [1]


def test_a_pattern_enters_a_hidden_folder_only_if_it_spells_out_the_mark(ids_at, tmp_path):
    write_stars(tmp_path, "run/a.csv", "run/_temporary/0/a.csv", "run/.old/a.csv", "_run/a.csv")
    for pattern in ["**/*.csv", "**", "*/a.csv", "*"]:
        assert ids_at(pattern) == [0], pattern
    assert ids_at("*/_temporary/*/a.csv") == [1]


def test_a_pattern_leaves_out_the_margin_of_a_hats_collection(ids_at, tmp_path_factory, tmp_path):
    rows = 200
    stars = {"id": range(rows), "ra": np.linspace(44.9, 45.1, rows), "dec": np.full(rows, 0.01)}
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        sky.ingest("stars", stars)
        sky.export("stars", tmp_path / "stars", margin=600)
    assert ids_at("stars/margin/**/*.parquet")
    for pattern in ["**/*.parquet", "stars/**/*.parquet", "stars/*/dataset/*/*/*.parquet"]:
        assert ids_at(pattern) == list(range(rows)), pattern


def test_a_file_counts_once_however_many_links_lead_to_it(load, tmp_path):
    write_stars(tmp_path, "v2/a.csv", "v2/b.csv")
    for name, target in {"latest": "v2", "here": ".", "also": ".", "c.csv": "v2/a.csv"}.items():
        (tmp_path / name).symlink_to(target)
    (tmp_path / "d.csv").hardlink_to(tmp_path / "v2/b.csv")
    for place in [tmp_path, tmp_path / "**/*.csv", tmp_path / "*/*.csv"]:
        assert load(place).to_arrow()["id"].to_pylist() == [0, 1]


def test_a_file_that_is_linked_into_two_partitions_counts_in_both(load, tmp_path):
    write_stars(tmp_path, "band=g/a.csv")
    (tmp_path / "band=r").symlink_to("band=g")
    assert sorted(load(tmp_path).to_arrow()["band"].to_pylist()) == ["g", "r"]


def test_a_broken_link_is_refused_only_if_it_is_asked_for(load, tmp_path):
    write_stars(tmp_path, "a.csv")
    (tmp_path / "gone.fits").symlink_to("nowhere")
    assert load(tmp_path / "**/*.csv").count() == 1
    with pytest.raises(InvalidInput, match=r"gone\.fits"):
        load(tmp_path)


@pytest.mark.parametrize(
    ("link", "pattern"),
    [
        ("night2", "*/*.csv"),
        ("night2", "**/*.csv"),
        ("night2", "night[12]/a.csv"),
        ("night2.csv", "*/*.csv"),
        ("night2.csv", "**/a.csv"),
    ],
)
def test_a_pattern_does_not_pass_over_a_broken_link_that_may_be_a_folder(
    load, tmp_path, link, pattern
):
    survey = tmp_path / "survey"
    (survey / "night1").mkdir(parents=True)
    write_stars(survey / "night1", "a.csv")
    (survey / link).symlink_to(tmp_path / "unmounted")
    with pytest.raises(InvalidInput, match=f"{link} is a broken link"):
        load(survey / pattern)


def test_a_broken_link_that_a_pattern_does_not_lead_into_is_no_error(load, tmp_path):
    survey = tmp_path / "survey"
    (survey / "night1").mkdir(parents=True)
    write_stars(survey / "night1", "a.csv")
    for link in "plots", "night1/latest":
        (survey / link).symlink_to(tmp_path / "unmounted")
    assert load(survey / "night*/*.csv").count() == 1


COUNT_WITHOUT_PRIVILEGES = """
import ctypes, sys, skyweave
# Root would be let in anywhere, so this gives up all its capabilities.
assert ctypes.CDLL(None).capset((ctypes.c_uint32 * 2)(0x20080522, 0), bytes(24)) == 0
try:
    print(skyweave.open(sys.argv[1]).ingest("stars", sys.argv[2]).rows)
except skyweave.InvalidInput as error:
    print(error)
"""


def test_a_pattern_does_not_pass_over_a_link_that_it_may_not_follow(tmp_path):
    for night in "survey/night1", "private/night2":
        (tmp_path / night).mkdir(parents=True)
        write_stars(tmp_path / night, "a.csv")
    (tmp_path / "survey/night2").symlink_to("../private/night2")
    line = [sys.executable, "-c", COUNT_WITHOUT_PRIVILEGES, tmp_path / "store"]
    line.append(tmp_path / "survey/*/*.csv")
    assert subprocess.check_output(line, text=True) == "2\n"
    (tmp_path / "private").chmod(0)
    try:
        assert "night2 (Permission denied" in subprocess.check_output(line, text=True)
    finally:
        (tmp_path / "private").chmod(0o700)


def test_a_pattern_reads_names_that_are_not_unicode(load, tmp_path):
    write_stars(tmp_path, "a.csv", os.fsdecode(b"\xe9toile.csv"), os.fsdecode(b"r\xe9sum\xe9.pdf"))
    assert load(tmp_path / "*.csv").count() == 2


def test_a_file_whose_positions_have_no_unit_is_not_lent_that_of_another(load, tmp_path):
    Table({"id": [1], "ra": [150.0], "dec": [1.0]}).write(tmp_path / "a.ecsv")
    Table({"id": [2], "ra": [2.0] * u.hourangle, "dec": [1.0] * u.deg}).write(tmp_path / "b.ecsv")
    with pytest.raises(InvalidInput, match=r"hourangle in .*b\.ecsv but has no unit in .*a\.ecsv"):
        load(tmp_path)
    Table({"id": [2], "ra": [30.0] * u.deg, "dec": [1.0]}).write(
        tmp_path / "b.ecsv", overwrite=True
    )
    assert load(tmp_path).to_arrow()["ra"].to_pylist() == [30, 150]


MEASURE = """
import re, sys, skyweave
peak_mib = lambda: int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10
with skyweave.open(sys.argv[1] + "/sky") as sky:
    for name in ("one.parquet", "survey"):
        before_mib = peak_mib()
        answer = sky.sql("SELECT count(c0) FROM t", tables={"t": f"{sys.argv[1]}/{name}"})
        rows = answer.to_arrow()[0][0]
print(rows, peak_mib() - before_mib)
"""


def test_the_footers_of_a_folder_are_not_all_held_at_once(tmp_path):
    table = pa.table({f"c{number}": [1.0] * 20 for number in range(150)})
    pq.write_table(table, tmp_path / "one.parquet", row_group_size=1, use_dictionary=False)
    (tmp_path / "survey").mkdir()
    for number in range(400):
        shutil.copyfile(tmp_path / "one.parquet", tmp_path / f"survey/{number}.parquet")
    # A reader holds a few footers for each core, and together these 400 take 600 MiB.
    script = f"import os; os.sched_setaffinity(0, [*os.sched_getaffinity(0)][:2]){MEASURE}"
    rows, more_mib = subprocess.check_output([sys.executable, "-c", script, tmp_path]).split()
    assert int(rows) == 8000
    assert int(more_mib) < 300


def test_the_empty_objects_that_mark_folders_are_no_tables(load, bucket, tmp_path):
    partition(tmp_path)
    prefix = upload(bucket, tmp_path, "all/hive.parquet")
    bucket.put_object(Key="all/hive.parquet/", Body=b"")
    for place in [prefix, "s3://vault/all"]:
        assert load(place).to_arrow().to_pydict() == PARTITIONED.to_pydict()


def test_a_key_with_two_slashes_matters_only_if_it_is_meant(select, bucket):
    keys = [f"odd/{name}.csv" for name in "abcdefg"]
    for key in [*keys, "odd/c//1.csv", "odd/c//2.csv", "odd/e//", "odd/z//notes.md"]:
        bucket.put_object(Key=key, Body=f"k\n{key}\n".encode())
    assert sorted(select("s3://vault/odd/*.csv").to_arrow()["k"].to_pylist()) == keys
    with pytest.raises(InvalidInput, match=r"odd/c//1\.csv.* may hold rows"):
        select("s3://vault/odd").count()


def test_partitions_whose_names_only_look_like_one_number_stay_apart(select, tmp_path):
    names = ["1.10", "1.1", "1e3"]
    rows = pa.table({"id": [0, 1, 2], "name": names, "seeing": names})
    pq.write_to_dataset(rows, tmp_path, partition_cols=["name", "seeing"])
    found = select(tmp_path).to_arrow().sort_by("id").to_pydict()
    assert (found["name"], found["seeing"]) == (names, [1.1, 1.1, 1000])
