"""Every way of reading a result gives the same rows, with nothing rounded or invented."""

import astropy.units as u
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import skyweave
from tests import brute_force
from tests.brute_force import assert_same
from tests.skies import crowds, rows_of, with_column

# A float cannot tell neighbouring ids of this size apart.
LEFT, RIGHT = crowds(1), crowds(2, first_id=6_917_529_027_641_081_857)
EXPECTED = brute_force.match(LEFT, RIGHT, 2, keep="left")


@pytest.fixture(scope="module")
def sides(stored):
    return stored(LEFT), stored(RIGHT)


@pytest.fixture(scope="module")
def pairs(sky, sides):
    return sky.match(*sides, radius=2, keep="left")


def test_a_result_describes_itself(pairs, sides):
    assert pairs.schema == pairs.to_arrow().schema
    assert pairs.missing is None
    assert f"{sides[0]} x {sides[1]} at version {pairs.version}" in repr(pairs)


def test_a_partial_answer_from_a_sound_store_is_whole(sky, sides):
    pairs = sky.match(*sides, radius=2, keep="left", allow_partial=True)
    assert pairs.missing is None
    assert pairs.missing_moc is None
    assert_same(pairs.to_arrow(), EXPECTED)


def test_other_libraries_read_it_as_a_stream(pairs):
    assert_same(pa.Table.from_batches(pairs.batches()), EXPECTED)
    assert_same(pa.table(pairs), EXPECTED)
    assert_same(pl.DataFrame(pairs).to_arrow(), EXPECTED)


def test_pandas_keeps_every_digit_of_ids_with_nulls(pairs):
    frame = pairs.to_pandas()
    assert frame.dtypes.astype(str).tolist() == ["int64", "Int64", "float64"]
    assert_same(pa.Table.from_pandas(frame), EXPECTED)


def test_astropy_masks_nulls_and_has_the_unit(pairs):
    table = pairs.to_astropy()
    assert table["sep_arcsec"].unit == u.arcsec
    assert_same(pa.table({name: table[name].tolist() for name in table.colnames}), EXPECTED)


def test_astropy_masks_null_text(sky):
    named = with_column(RIGHT, "id", [f"star {id}" for id in RIGHT["id"].to_pylist()])
    table = sky.match(LEFT, named, radius=2, keep="left").to_astropy()
    found = pa.table({name: table[name].tolist() for name in table.colnames})
    assert_same(found, brute_force.match(LEFT, named, 2, keep="left"))


def test_an_empty_result_keeps_its_columns(sky, sides):
    nothing = sky.match(*sides, radius=0)
    assert nothing.to_arrow().shape == nothing.to_pandas().shape == (0, 3)
    assert nothing.to_astropy().colnames == nothing.schema.names


@pytest.mark.parametrize(
    ("file", "read"), [("pairs.parquet", pq.read_table), ("pairs.csv", pyarrow.csv.read_csv)]
)
def test_a_written_file_has_every_row(pairs, tmp_path, file, read):
    assert pairs.write(tmp_path / file) == len(EXPECTED)
    assert_same(read(tmp_path / file), EXPECTED)


@pytest.mark.parametrize("source", ["stars.parquet", "*.parquet", "."])
def test_a_write_never_replaces_its_own_input(sky, sides, tmp_path, source):
    file, source = tmp_path / "stars.parquet", tmp_path / source
    pq.write_table(LEFT, file)
    for result in (
        sky.match(sides[1], source, 2),
        sky.sql("SELECT id FROM t", tables={"t": source}),
    ):
        with pytest.raises(skyweave.InvalidInput, match="overwrite the input"):
            result.write(file)
    assert pq.read_table(file) == LEFT


def test_a_write_never_replaces_a_file_that_its_input_folder_links_to(sky, sides, tmp_path):
    pq.write_table(LEFT, file := tmp_path / "stars.parquet")
    (folder := tmp_path / "links").mkdir()
    (link := folder / "link.parquet").symlink_to(file)
    for output in (file, link):
        with pytest.raises(skyweave.InvalidInput, match="overwrite the input"):
            sky.match(folder, sides[1], 2).write(output)
    assert pq.read_table(link) == LEFT


@pytest.mark.parametrize("option", ["margin", "rows_per_partition"])
def test_an_export_to_one_file_refuses_the_options_of_a_collection(sky, sides, tmp_path, option):
    with pytest.raises(skyweave.InvalidInput, match="is one file"):
        sky.export(sides[0], tmp_path / "stars.parquet", **{option: 10})
    assert list(tmp_path.iterdir()) == []


def test_a_write_that_times_out_leaves_no_file(pairs, tmp_path):
    with pytest.raises(skyweave.Unavailable, match="timed out"):
        pairs.write(tmp_path / "pairs.parquet", timeout=0)
    assert list(tmp_path.iterdir()) == []


def test_a_result_can_be_ingested(sky, sides, name):
    sky.ingest(name, sky.search(sides[0]))
    assert rows_of(sky, name) == LEFT.sort_by("id")
