"""A file that is written again keeps its readers, and each of them gets the new rows."""

import os
import stat
import struct

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skyweave

STARS = {"id": [1, 2], "ra": [10.0, 20.0], "dec": [5.0, 6.0]}
ACCESS_LIST, DEFAULT_LIST = "system.posix_acl_access", "system.posix_acl_default"


@pytest.fixture
def stars(sky, name):
    sky.ingest(name, STARS)
    usual = os.umask(0o022)
    yield sky.search(name)
    os.umask(usual)


def mode(path):
    return stat.S_IMODE(path.stat().st_mode)


def list_for(user):
    """An access control list that lets only the owner and `user` read."""
    entries = [(1, 6, -1), (2, 4, user), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *each) for each in entries)


def set_list(path, name, user):
    try:
        os.setxattr(path, name, list_for(user))
    except OSError:
        pytest.skip("this file system has no access control lists")


@pytest.mark.parametrize("file", ["a.parquet", "a.fits", "a.csv.gz"])
@pytest.mark.parametrize("before", [0o600, 0o640, 0o664])
def test_a_file_keeps_its_mode(stars, tmp_path, file, before):
    stars.write(path := tmp_path / file)
    assert mode(path) == 0o644
    path.chmod(before)
    stars.write(path)
    assert mode(path) == before


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_file_keeps_its_owner_and_its_group(stars, tmp_path):
    (path := tmp_path / "a.csv").touch(0o640)
    os.chown(path, 1234, 5678)
    stars.write(path)
    assert (path.stat().st_uid, path.stat().st_gid, mode(path)) == (1234, 5678, 0o640)


def test_a_file_keeps_its_own_access_list_and_gets_no_other(stars, tmp_path):
    for path in (listed := tmp_path / "a.csv"), (plain := tmp_path / "b.csv"):
        path.touch(0o640)
    set_list(listed, ACCESS_LIST, 1234)
    set_list(tmp_path, DEFAULT_LIST, 4321)
    for path in listed, plain:
        stars.write(path)
    assert os.getxattr(listed, ACCESS_LIST) == list_for(1234)
    assert ACCESS_LIST not in os.listxattr(plain)


@pytest.mark.parametrize("through", ["hats", "link", "link/"])
def test_an_empty_folder_keeps_its_mode(sky, name, stars, tmp_path, through):
    (folder := tmp_path / "hats").mkdir(0o700)
    (tmp_path / "link").symlink_to("hats")
    sky.export(name, f"{tmp_path}/{through}")
    assert mode(folder) == 0o700 and (folder / "catalog").is_dir()
    assert (tmp_path / "link").is_symlink()


@pytest.mark.parametrize("exists", [True, False])
def test_a_link_leads_to_the_new_rows(stars, tmp_path, exists):
    (shared := tmp_path / "shared").mkdir()
    if exists:
        (shared / "rows.parquet").touch(0o600)
    (shared / "latest.parquet").symlink_to("rows.parquet")
    (link := tmp_path / "mine.parquet").symlink_to("shared/latest.parquet")
    stars.write(link)
    assert link.is_symlink() and len(pq.read_table(shared / "rows.parquet")) == 2
    assert mode(link) == (0o600 if exists else 0o644)


def test_a_pipe_or_a_loop_of_links_is_refused_and_left_alone(stars, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe.csv")
    (tmp_path / "link.csv").symlink_to(pipe)
    (tmp_path / "loop.csv").symlink_to("loop.csv")
    for file in "pipe.csv", "link.csv", "loop.csv":
        with pytest.raises(skyweave.Error, match=f"cannot write .*{file}"):
            stars.write(tmp_path / file)
    assert pipe.is_fifo() and (tmp_path / "loop.csv").is_symlink()


def test_pandas_reads_long_ids_beside_nulls_exactly(sky, tmp_path):
    table = pa.table(
        {
            "signed": [5853498713190525697, None],
            "unsigned": pa.array([None, 2**64 - 1], pa.uint64()),
            "small": pa.array([None, 7], pa.int16()),
            "whole": [1, 2],
            "flux": pa.array([1.5, None], pa.float32()),
            "word": ["a", None],
            "seen": pa.array([0, None], pa.timestamp("us", "UTC")),
            "bands": [[1.0], None],
        }
    )
    result = sky.sql("SELECT * FROM t ORDER BY whole", tables={"t": table})
    result.write(path := tmp_path / "a.parquet")
    frame = pd.read_parquet(path)
    assert (frame["signed"][0], frame["unsigned"][1]) == (5853498713190525697, 2**64 - 1)
    assert list(map(str, frame.dtypes[:5])) == ["Int64", "UInt64", "Int16", "int64", "float32"]
    pd.testing.assert_frame_equal(frame.iloc[:, 3:], table.to_pandas().iloc[:, 3:])
    assert pq.read_table(path).equals(result.to_arrow())


@pytest.mark.parametrize("first", [[], [4295806720], [5853498713190525696]])
def test_pandas_keeps_long_ids_in_a_folder_whose_first_file_has_no_null(sky, tmp_path, first):
    for night, ids in enumerate([first, [5853498713190525697, None]]):
        table = pa.table({"partner": pa.array(ids, "int64")})
        sky.sql("SELECT * FROM t", tables={"t": table}).write(tmp_path / f"{night}.parquet")
    assert pd.read_parquet(tmp_path)["partner"].dropna().tolist() == [*first, 5853498713190525697]


def test_pandas_is_told_of_no_type_that_would_spoil_a_column(sky, tmp_path):
    """Its other engine, fastparquet, makes each column the NumPy type that the note gives."""
    times = {
        "seen": pa.array([1, None], pa.timestamp("ns")),
        "night": pa.array([1, 2], pa.date32()),
    }
    table = pa.table({"id": [1, None], "flag": [True, None]} | times)
    sky.sql("SELECT * FROM t", tables={"t": table}).write(path := tmp_path / "a.parquet")
    noted = [column["numpy_type"] for column in pq.read_schema(path).pandas_metadata["columns"]]
    assert noted == ["Int64", "object", "datetime64[ns]", "datetime64[ms]"]


def test_a_link_to_a_read_only_file_is_refused_and_left_alone(stars, tmp_path):
    (cached := tmp_path / "0cc175b9").write_text("the only copy")
    cached.chmod(0o444)
    (link := tmp_path / "a.csv").symlink_to(cached)
    with pytest.raises(skyweave.InvalidInput, match="delete the link"):
        stars.write(link)
    assert link.read_text() == "the only copy"


def test_a_votable_holds_an_array_with_the_least_integer_of_its_type(select, tmp_path):
    pixels = [[-32768, None, 32767]]
    select({"pixels": pa.array(pixels, pa.list_(pa.int16(), 3))}).write(tmp_path / "a.vot")
    assert select(tmp_path / "a.vot").to_arrow()["pixels"].to_pylist() == pixels
