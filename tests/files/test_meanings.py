"""What other programs mean by their files is kept, and what cannot be kept is refused."""

import datetime as dt
import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.io import fits
from astropy.table import Table

import skyweave
from skyweave import InvalidInput

ECSV = "# %ECSV 1.0\n# ---\n# datatype:\n# - {name: a, datatype: string}\n"


@pytest.fixture(scope="module")
def select(tmp_path_factory):
    """Selects from a table or a path, which need have no positions."""
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        yield lambda table, what="*": sky.sql(f"SELECT {what} FROM t", tables={"t": table})


@pytest.fixture
def read(select, tmp_path):
    """The columns of a file that has this name and this text."""

    def read(name, text):
        (tmp_path / name).write_text(text)
        return select(tmp_path / name).to_arrow().to_pydict()

    return read


def indexed(ids):
    ids = pd.RangeIndex(ids.start, ids.stop, ids.step, name="source_id")
    return pd.DataFrame({"twice": 2 * ids.to_numpy(), "part": ids.to_numpy() % 2}, index=ids)


def test_an_index_that_pandas_keeps_as_a_range_is_a_column(select, tmp_path):
    ranges = [range(7, 450_000, 3), range(-1, -9, -2)]
    for number, ids in enumerate(ranges):
        indexed(ids).to_parquet(tmp_path / f"{number}.parquet", row_group_size=100_000)
    indexed(range(2)).to_parquet(tmp_path / "2.parquet", index=True)
    found = select(tmp_path).to_arrow()
    assert found.column_names == ["source_id", "twice", "part"]
    assert np.array_equal(2 * found["source_id"].to_numpy(), found["twice"])
    alone = select(tmp_path, "source_id").to_arrow()["source_id"].to_pylist()
    assert sorted(alone) == sorted([*ranges[0], *ranges[1], 0, 1])


def test_a_range_that_no_longer_fits_its_rows_is_refused(select, tmp_path):
    indexed(range(1, 9)).to_parquet(tmp_path, partition_cols=["part"])
    with pytest.raises(InvalidInput, match=r"`source_id`.*index=True"):
        select(tmp_path).to_arrow()


def test_the_times_of_spark_keep_their_years(select, tmp_path):
    times = [dt.datetime(9999, 12, 31, 23, 59, 59, 999_999), dt.datetime(1, 1, 1), None]
    columns = {"pair": [{"n": 1, "at": at} for at in times], "at": times, "all": [times] * 3}
    path = tmp_path / "a.parquet"
    pq.write_table(
        pa.table(columns), path, use_deprecated_int96_timestamps=True, store_schema=False
    )
    assert select(path).to_arrow().to_pydict() == columns


def test_null_is_null_in_any_column_and_other_placeholders_only_among_numbers(read):
    text = 'null,mag,ok,flag,code\nnull,9.5,NA,NA,NA\n"null",NULL,true,1,NA\nx,\\N,--,a,NA\n'
    assert read("a.csv", text) == {
        "null": [None, "null", "x"],
        "mag": [9.5, None, None],
        "ok": [None, True, None],
        "flag": ["NA", "1", "a"],
        "code": ["NA"] * 3,
    }


def test_null_in_a_text_of_ecsv_is_null_unless_astropy_wrote_it(select, read, tmp_path):
    assert read("a.ecsv", f'{ECSV}a\nnull\n"null"\n') == {"a": [None, "null"]}
    Table({"a": ["null"]}).write(tmp_path / "b.ecsv")
    assert select(tmp_path / "b.ecsv").to_arrow().to_pydict() == {"a": ["null"]}


@pytest.mark.parametrize("name", ["a.csv", "a.tsv", "a.ecsv"])
def test_a_text_that_says_null_is_written_so_that_it_stays_a_text(select, tmp_path, name):
    columns = {"a": ["null", "NULL", None, "x"]}
    select(columns).write(tmp_path / name)
    assert select(tmp_path / name).to_arrow().to_pydict() == columns


def test_an_ecsv_whose_two_lists_of_names_differ_is_refused(read):
    with pytest.raises(InvalidInput, match=r"has `b` in its line of names .* has `a`"):
        read("a.ecsv", ECSV + "# - {name: b, datatype: string}\nb a\n1 2\n")


def test_the_null_of_a_votable_may_be_a_text_or_be_defined_elsewhere(read):
    text = """<VOTABLE><RESOURCE>
        <PARAM name="p" datatype="int" value="0"><VALUES ID="early" null="-1"/></PARAM><TABLE>
        <FIELD name="a" datatype="int"><VALUES ref="early"/></FIELD>
        <FIELD name="b" datatype="double"><VALUES ref="late"/></FIELD>
        <FIELD name="c" datatype="short"><VALUES ID="late" null="-99"/></FIELD>
        <FIELD name="d" datatype="char" arraysize="5"><VALUES null="N/A"/></FIELD>
        <DATA><TABLEDATA>
        <TR><TD>-1</TD><TD>-1</TD><TD>-1</TD><TD>N/A  </TD></TR>
        <TR><TD>-99</TD><TD>-99</TD><TD>-99</TD><TD>N/A?</TD></TR>
        </TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>"""
    expected = {"a": [None, -99], "b": [-1, None], "c": [-1, None], "d": [None, "N/A?"]}
    assert read("a.vot", text) == expected
    with pytest.raises(InvalidInput, match="no VALUES with the ID `early`"):
        read("b.vot", text.replace('ID="early"', ""))


def test_ditto_marks_in_a_tsv_do_not_swallow_the_rows_between_them(read):
    with pytest.raises(InvalidInput, match=r"line 3 of .* takes in other rows"):
        read("a.tsv", 'id\tnote\n1\tnova\n2\t"\n3\tdouble\n4\t"\n')


def test_signs_that_integers_would_lose_are_kept(read):
    found = read("a.csv", "mixed,signed,degrees\n+12,+12,-0\n12,-3,0\n0,0,5\n")
    assert (found["mixed"], found["signed"]) == (["+12", "12", "0"], [12, -3, 0])
    assert list(np.signbit(found["degrees"])) == [True, False, False]


@pytest.mark.parametrize("damaged", [b"ROW", b"HEAP"])
def test_a_fits_table_must_agree_with_its_datasum(select, tmp_path, damaged):
    # Rows of 11 bytes make the runs in which they are read end inside the words of the sum.
    rows, path = 70_001, tmp_path / "a.fits"
    arrays = [np.frombuffer(b"HEAP"[: row % 5], "u1") for row in range(rows)]
    columns = [fits.Column("a", "3A", array=["ROW"] * rows), fits.Column("b", "PB()", array=arrays)]
    fits.BinTableHDU.from_columns(columns).writeto(path, checksum=True)
    assert select(path).count() == rows
    path.write_bytes(path.read_bytes().replace(damaged, damaged.lower(), 1))
    with pytest.raises(InvalidInput, match="does not agree with its DATASUM"):
        select(path, "a").to_arrow()


def test_the_old_datasum_in_a_table_that_astropy_has_rewritten_is_ignored(select, tmp_path):
    fits.table_to_hdu(Table({"a": [1, 2]})).writeto(tmp_path / "a.fits", checksum=True)
    table = Table.read(tmp_path / "a.fits")
    table["a"] += 1
    table.write(tmp_path / "b.fits")
    assert select(tmp_path / "b.fits").to_arrow().to_pydict() == {"a": [2, 3]}


def test_fits_respells_the_usual_signs_of_units_and_refuses_what_it_would_garble(select, tmp_path):
    def write(name, unit):
        schema = pa.schema([pa.field(name, "f8", metadata={"unit": unit})])
        select(pa.table([[1.0]], schema=schema)).write(tmp_path / "a.fits")

    write("flux", "µJy Å⁻¹")
    assert Table.read(tmp_path / "a.fits")["flux"].unit == "uJy / Angstrom"
    for name, unit in [("µ", "mas"), ("mass", "M☉")]:
        with pytest.raises(InvalidInput, match="only in ASCII"):
            write(name, unit)


@pytest.mark.parametrize("name", ["a.fits", "a.vot", "a.ecsv", "a.csv"])
def test_lists_of_strings_are_written_as_text_that_tells_them_apart(select, tmp_path, name):
    lists = [["a, b"], ["a", "b"], [], [""], [None], ["null"], ['"'], None]
    select(pa.table({"x": lists})).write(tmp_path / name)
    texts = select(tmp_path / name).to_arrow()["x"].to_pylist()
    assert [text and json.loads(text) for text in texts] == lists
    assert texts[-1] is None
