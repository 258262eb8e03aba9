"""In a folder that has a table format's log, only the files that the log lists are rows."""

import json
import os
import shutil
from urllib.parse import quote

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from pyarrow import fs

from skyweave import InvalidInput

PROTOCOL = {"protocol": {"minReaderVersion": 1}}


def write(path, number):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": [number]}), path)


def commit(table, version, *actions):
    (log := table / "_delta_log").mkdir(exist_ok=True)
    (log / f"{version:020}.json").write_text("".join(f"{json.dumps(each)}\n" for each in actions))


def add(path, **more):
    return {"add": {"path": quote(path), "partitionValues": {"band": "g"}} | more}


@pytest.fixture
def table(tmp_path):
    """A Delta table that has the ids 2 and 3. It has lost 1, and 4 was never committed."""
    table = tmp_path / "lake/stars"
    for number in 1, 2, 3, 4:
        write(table / f"band=g/part {number}.parquet", number)
    commit(table, 0, PROTOCOL, add("band=g/part 1.parquet"), add("band=g/part 2.parquet"))
    commit(table, 1, add("band=g/part 3.parquet"), {"remove": {"path": "band=g/part%201.parquet"}})
    return table


@pytest.fixture(params=["disk", "bucket"])
def ids_in(request, select, tmp_path):
    bucket = request.getfixturevalue("bucket") if request.param == "bucket" else None

    def ids_in(path):
        for file in filter(lambda each: bucket and each.is_file(), tmp_path.rglob("*")):
            bucket.put_object(Key=str(file.relative_to(tmp_path)), Body=file.read_bytes())
        rows = select(f"s3://vault/{path}" if bucket else tmp_path / path).to_arrow()
        return sorted(rows["id"].to_pylist())

    return ids_in


def test_a_delta_table_has_the_files_of_its_newest_version_however_it_is_named(table, ids_in):
    for path in "lake", "lake/stars", "lake/stars/band=g", "lake/*/*/*.parquet", "**/*.parquet":
        assert ids_in(path) == [2, 3]
    assert ids_in("lake/stars/band=g/part 1.parquet") == [1]
    with pytest.raises(InvalidInput, match="lists none"):
        ids_in("lake/stars/*/*1.parquet")


def test_a_link_into_it_or_a_relative_path_is_no_different(table, select, tmp_path, monkeypatch):
    (tmp_path / "link").symlink_to(table / "band=g")
    (tmp_path / "links").mkdir()
    (tmp_path / "links/g").symlink_to(table / "band=g")
    monkeypatch.chdir(table / "band=g")
    for path in tmp_path / "link", tmp_path / "links", ".", "*.parquet", "../band=g":
        assert select(path).count() == 2


def test_a_file_that_its_log_lists_must_be_there(table, ids_in):
    (table / "band=g/part 2.parquet").unlink()
    with pytest.raises(InvalidInput, match=r"part 2\.parquet is missing"):
        ids_in("lake/stars")


@pytest.mark.parametrize(
    ("version", "action", "reason"),
    [
        (3, PROTOCOL, "no longer has commit 2"),
        (2, add("band=g/part 2.parquet", deletionVector={"cardinality": 1}), "deletion vectors"),
        (2, add("band=g/part 2.parquet", partitionValues={"night": "1"}), "only in its log"),
        (2, {"add": {"path": "s3://other/a.parquet"}}, "outside its folder"),
        (2, {"metaData": {"configuration": {"delta.columnMapping.mode": "name"}}}, "other names"),
        (2, {"protocol": {"minReaderVersion": 3, "readerFeatures": ["new"]}}, "feature"),
        (2, {"protocol": {"minReaderVersion": 4}}, "unknown version"),
    ],
)
def test_a_delta_table_that_is_more_than_its_files_is_refused(
    table, select, version, action, reason
):
    commit(table, version, action)
    with pytest.raises(InvalidInput, match=reason):
        select(table)


@pytest.mark.parametrize(
    ("sign", "kind"),
    [
        ("metadata/00001-9a0c.metadata.json", "Iceberg"),
        ("metadata/v2.gz.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("_spark_metadata/0", "Spark"),
        ("schema/schema-0", "Paimon"),
        ("data/ducklake-0197.parquet", "DuckLake"),
        ("_delta_log/00000000000000000010.checkpoint.parquet", "Delta"),
    ],
)
def test_any_other_tables_folder_is_refused(ids_in, tmp_path, sign, kind):
    write(tmp_path / "stars/data/a.parquet", 1)
    write(tmp_path / "stars" / sign, 2)
    for path in "stars", "stars/data", "stars/**/*.parquet":
        with pytest.raises(InvalidInput, match=f"table of {kind}"):
            ids_in(path)


def test_folders_that_are_only_named_so_are_no_log(table, ids_in):
    shutil.rmtree(table / "_delta_log")
    for name in "metadata/survey.metadata.json", "schema/stars.sql":
        (table / name).parent.mkdir()
        (table / name).write_text("{}")
    assert ids_in("lake/stars/band=g") == [1, 2, 3, 4]


def linked(folder, files, relative=False):
    folder.mkdir(parents=True)
    for number, file in enumerate(sorted(files)):
        target = os.path.relpath(file, folder) if relative else file
        (folder / f"{number}.pq").symlink_to(target)
    return folder


def ids_of(rows):
    return sorted(rows.to_arrow()["id"].to_pylist())


@pytest.mark.parametrize("relative", [False, True])
def test_links_to_its_files_give_no_deleted_row(table, select, tmp_path, relative):
    links = linked(tmp_path / "links", table.rglob("*.parquet"), relative)
    again = linked(tmp_path / "again", links.iterdir(), relative)
    for path in links, links / "*.pq", again:
        assert ids_of(select(path)) == [2, 3]


@pytest.mark.parametrize("moved", ["band=g", "band=g/*"])
def test_nor_do_they_if_the_table_is_itself_made_of_links(table, select, tmp_path, moved):
    files = list(table.glob("band=g/*"))
    for number, path in enumerate(list(table.glob(moved))):
        path.symlink_to(path.rename(tmp_path / f"cached {number}"))
    assert ids_of(select(table)) == [2, 3]
    assert ids_of(select(linked(tmp_path / "links", files))) == [2, 3]


def test_links_to_an_older_version_are_refused(table, select, tmp_path):
    with pytest.raises(InvalidInput, match="make the links again"):
        select(linked(tmp_path / "old", table.glob("band=g/part [12].parquet")))
    assert ids_of(select(linked(tmp_path / "some", table.glob("band=g/part 3.parquet")))) == [3]


def test_a_link_that_only_passes_through_a_table_is_not_in_it(table, select, tmp_path):
    write(tmp_path / "lake/other.parquet", 7)
    assert ids_of(select(linked(tmp_path / "links", [table / "../other.parquet"]))) == [7]


@pytest.mark.parametrize(
    ("sign", "file"),
    [
        ("metadata/v2.metadata.json", "data/a.parquet"),
        (".hoodie/hoodie.properties", "a.parquet"),
        ("schema/schema-0", "bucket-0/a.parquet"),
        ("notes", "ducklake-0197.parquet"),
    ],
)
def test_links_into_any_other_table_are_refused(select, tmp_path, sign, file):
    for name in sign, file:
        write(tmp_path / "stars" / name, 1)
    with pytest.raises(InvalidInput, match="belongs to a table of"):
        select(linked(tmp_path / "links", [tmp_path / "stars" / file]))


def test_so_is_a_streams_output_in_csv(ids_in, tmp_path):
    write(tmp_path / "stars/_spark_metadata/0", 1)
    (tmp_path / "stars/part-0.csv").write_text("id\n1\n")
    with pytest.raises(InvalidInput, match="table of Spark"):
        ids_in("stars")


@pytest.mark.parametrize("system", [None, "subtree", "mock"])
def test_a_pyarrow_dataset_does_not_bring_back_deleted_rows(table, select, system):
    place, files = str(table), None
    if system == "subtree":
        place, files = "stars", fs.SubTreeFileSystem(str(table.parent), fs.LocalFileSystem())
    elif system == "mock":
        place, files = "stars", fs._MockFileSystem()
        files.create_dir("stars")
        fs.copy_files(str(table), "stars", destination_filesystem=files, use_threads=False)
    dataset = ds.dataset(place, filesystem=files)
    for given in dataset, dataset.scanner():
        with pytest.raises(InvalidInput, match="deleted or never committed"):
            select(given).count()
    live = ds.dataset([str(table / f"band=g/part {number}.parquet") for number in (2, 3)])
    assert select(live).count() == 2
