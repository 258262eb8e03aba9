"""A bad table is refused whole, with an error that says where it is bad."""

import astropy.units as u
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import MaskedColumn, Table

from skyweave import InvalidInput
from tests.skies import all_sky, exists, rows_of, with_column, with_value

GOOD = all_sky(1, 1000)


@pytest.fixture
def refusal(sky, name):
    """The error of a table sent to a catalog that is then seen to be unchanged."""
    sky.ingest(name, GOOD[:10])

    def send(table):
        with pytest.raises(InvalidInput) as raised:
            sky.ingest(name, table, key="bad")
        assert rows_of(sky, name) == GOOD[:10]
        assert sky.receipt(name, "bad") is None
        assert sky.ingest(name, GOOD, key="bad").rows == len(GOOD)
        assert "; " in str(raised.value), "a remedy follows the problem"
        return str(raised.value)

    return send


@pytest.mark.parametrize(
    ("column", "value"),
    [
        ("ra", float("nan")),
        ("ra", float("inf")),
        ("ra", None),
        ("dec", float("nan")),
        ("dec", 90.0000001),
        ("dec", -91.0),
        ("id", None),
    ],
)
def test_a_bad_value_is_named_by_row_and_column(sky, refusal, column, value):
    bad = pa.Table.from_batches(with_value(GOOD, column, 777, value).to_batches(100))
    assert f"row 777: column '{column}'" in refusal(bad)
    with pytest.raises(InvalidInput, match=f"row 777: column '{column}'"):
        sky.match(GOOD, bad, radius=1).count()


def test_a_bad_last_row_undoes_a_large_batch(refusal):
    table = pa.concat_tables([all_sky(2, 1_500_000), with_value(GOOD, "dec", 999, 100.0)])
    assert "row 1500999" in refusal(table)


@pytest.mark.parametrize(
    ("table", "named"),
    [
        (GOOD.drop_columns("dec"), "'dec'"),
        (GOOD.drop_columns("mag"), "'mag'"),
        (GOOD.append_column("flux", GOOD["mag"]), "'flux'"),
        (GOOD.append_column("mag", GOOD["mag"]), "'mag'"),
        (with_column(GOOD, "mag", ["bright"] * 1000), "'mag'"),
        (with_column(GOOD, "id", ["a"] * 1000), "'id'"),
        (with_column(GOOD, "id", [1.5] * 1000), "'id'"),
        (Table({"id": [1], "ra": [1] * u.m, "dec": [1.0], "mag": [1.0]}), "'ra'"),
        (Table({"id": MaskedColumn([1], mask=True), "ra": [1], "dec": [1], "mag": [1.0]}), "'id'"),
        ({"id": [1, "a"], "ra": [1, 2], "dec": [1, 2], "mag": [1.0, 2.0]}, "'id'"),
        ({"id": [1, 2], "ra": [1], "dec": [1, 2], "mag": [1.0, 2.0]}, "ra"),
    ],
)
def test_a_wrong_or_changed_column_is_named(refusal, table, named):
    assert named in refusal(table)


def test_a_refused_first_batch_creates_no_catalog(sky, name):
    with pytest.raises(InvalidInput, match="no column 'ra'"):
        sky.ingest(name, GOOD.drop_columns("ra"))
    with pytest.raises(InvalidInput, match="row 3"):
        sky.ingest(name, with_value(GOOD, "id", 3, None))
    assert not exists(sky, name)


def test_values_that_no_row_refers_to_may_not_unpack_to_petabytes(sky, name):
    nulls = pa.Array.from_buffers(pa.null(), 1 << 50, [None])
    lists = pa.ListViewArray.from_arrays([0], [1], nulls)
    column = pa.DictionaryArray.from_arrays(pa.array([0], pa.int32()), lists)
    table = GOOD[:1].append_column("x", column)
    with pytest.raises(InvalidInput, match="unpack"):
        sky.ingest(name, table)
    with pytest.raises(InvalidInput, match="unpack"):
        sky.sql("SELECT * FROM t", tables={"t": table}).count()


@pytest.mark.parametrize("nest", [pa.ListArray, pa.LargeListArray])
def test_a_slice_is_not_refused_for_the_lists_of_the_rest_of_its_table(sky, name, nest):
    items = pa.array(np.arange(40_000_000))
    lists = nest.from_arrays(np.arange(0, len(items) + 1, 4, dtype="int32"), items)[1000:1002]
    sky.ingest(name, GOOD[:2].append_column("x", pa.StructArray.from_arrays([lists], ["y"])))
    assert [each["y"] for each in rows_of(sky, name)["x"].to_pylist()] == lists.to_pylist()


def test_a_bad_row_in_a_folder_is_named_with_its_file(refusal, tmp_path):
    pq.write_table(GOOD, tmp_path / "a.parquet")
    pq.write_table(with_value(GOOD, "dec", 17, 95.0), tmp_path / "b.parquet")
    message = refusal(tmp_path)
    assert "row 17 of " in message
    assert "b.parquet" in message


@pytest.mark.parametrize("line", ["2,oops,2,2.5", "2,2", "2,2,95,2.5"])
def test_a_bad_line_of_text_is_named(refusal, tmp_path, line):
    (tmp_path / "a.csv").write_text(f"id,ra,dec,mag\n1,1,1,1.5\n{line}\n3,3,3,3.5\n")
    message = refusal(tmp_path / "a.csv")
    assert "line 3" in message
    assert "a.csv" in message


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: b"",
        lambda data: data[: len(data) // 2],
        lambda data: data[:9000] + bytes(64) + data[9064:],
        lambda data: data[:-300] + b"\xff" * 292 + data[-8:],
    ],
    ids=["empty", "truncated", "corrupt page", "corrupt footer"],
)
def test_a_damaged_file_is_named(refusal, tmp_path, damage):
    pq.write_table(GOOD, tmp_path / "a.parquet", write_page_checksum=True)
    (tmp_path / "b.parquet").write_bytes(damage((tmp_path / "a.parquet").read_bytes()))
    assert "b.parquet" in refusal(tmp_path)


def test_a_missing_file_is_named(refusal, tmp_path):
    assert "nowhere.parquet" in refusal(tmp_path / "nowhere.parquet")


@pytest.mark.parametrize(("column", "value"), [("mag\0_error", 3), ("fit", [{"a\0b": 3}])])
def test_a_name_from_python_is_not_cut_at_a_nul(sky, name, column, value):
    with pytest.raises(InvalidInput, match="NUL character"):
        sky.ingest(name, GOOD[:1].append_column(column, [[value]]))


@pytest.mark.parametrize(("column", "value"), [("flux\0\0", 3), ("candidate", [{"flux\0": 3}])])
def test_a_name_with_a_nul_is_refused(sky, name, tmp_path, column, value):
    pq.write_table(GOOD[:1].append_column(column, [[value]]), path := tmp_path / "visit.parquet")
    for _ in "as a new catalog", "as a new column":
        with pytest.raises(InvalidInput, match="NUL character"):
            sky.ingest(name, path, evolve=True)
        sky.ingest(name, GOOD[:1])
