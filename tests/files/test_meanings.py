"""What other programs mean by their files is kept, and what cannot be kept is refused."""

import datetime as dt
import json
import subprocess

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.io import fits
from astropy.table import Table

from skyweave import InvalidInput
from tests.local_cluster import BINARY

ECSV = "# %ECSV 1.0\n# ---\n# datatype:\n# - {name: a, datatype: string}\n"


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


def test_the_texts_of_several_lines_in_the_ecsv_of_the_gaia_archive_are_read(select, tmp_path):
    (path := tmp_path / "a.ecsv").write_text(
        "# %ECSV 1.0\n# ---\n# datatype:\n# -\n#   name: a\n#   datatype: int64\n"
        "#   description: \n#   |\n#    Two\n#    lines\n#   unit: mas\n"
        "# meta:\n#   QUERY: \n#   |\n#    SELECT a\n#    FROM t\n#   RELEASE: Gaia DR3\na\n7\n"
    )
    found, expected = select(path).to_astropy()["a"], Table.read(path)["a"]
    assert (list(found), found.unit, found.description) == ([7], "mas", expected.description)


VOTABLE = """<VOTABLE><RESOURCE>{}<TABLE>{}<FIELD name="a" datatype="int"/>
    <DATA><TABLEDATA><TR><TD>1</TD></TR></TABLEDATA></DATA>{}</TABLE>{}</RESOURCE></VOTABLE>"""


@pytest.mark.parametrize("place", range(4))
def test_a_votable_that_reports_missing_rows_anywhere_is_refused(read, place):
    def with_info(attributes):
        return VOTABLE.format(*(f"<INFO {attributes}/>" * (at == place) for at in range(4)))

    assert read("a.vot", with_info('name="Warning" value="No center provided"')) == {"a": [1]}
    for attributes, refusal in {
        'name="QUERY_STATUS" value="OVERFLOW"': "only the first rows",
        'name="Warning" value="truncated result (maxtup=1)"': "only the first rows",
        'name="QUERY_STATUS" value="ERROR"': "failed",
        'ID="Error" name="Error" value="interrupted"': "failed .interrupted",
    }.items():
        with pytest.raises(InvalidInput, match=refusal):
            read("a.vot", with_info(attributes))


def test_votables_that_are_joined_end_to_end_are_refused(read):
    with pytest.raises(InvalidInput, match="more than one TABLE"):
        read("a.vot", VOTABLE.format("", "", "", "") * 2)


def test_a_null_inner_array_is_written_to_ecsv_as_an_array_of_nulls(select, tmp_path):
    stamps = pa.array([[[1, 2], None], None], pa.list_(pa.list_(pa.int32(), 2), 2))
    select({"n": [1, 2], "x": stamps}).write(tmp_path / "a.ecsv")
    assert select(tmp_path / "a.ecsv").to_arrow()["x"].to_pylist() == [[[1, 2], [None] * 2], None]


def test_a_csv_whose_column_happens_to_be_whole_or_empty_joins_its_catalog(sky, name, tmp_path):
    def send(values):
        (tmp_path / "a.csv").write_text(f"id,ra,dec,mag,note,ok\n1,1,1,{values}\n")
        sky.ingest(name, tmp_path / "a.csv")

    for values in ["19.5,nova,true", "20,,", "21,7,", ",,"]:
        send(values)
    for values in [f"{2**53 + 1},,", "20,,1"]:
        with pytest.raises(InvalidInput, match="is Int64, but the catalog's is"):
            send(values)
    found = sky.sql(f"SELECT mag, note, ok FROM {name} ORDER BY mag").to_arrow().to_pydict()
    assert found == {
        "mag": [19.5, 20, 21, None],
        "note": ["nova", None, "7", None],
        "ok": [True, None, None, None],
    }


@pytest.mark.parametrize(
    "text",
    [
        "# name,g,r\nvega,1,2\ndeneb,3,4\n",
        "# name, ra (h), dec\n# from a paper\nvega,18:36:56,+38 47 01\ndeneb,20:41:26,+45 16 49\n",
        "#name,kind\nvega,star\nM31,galaxy\n",
    ],
)
def test_a_row_under_a_header_that_is_a_comment_is_not_taken_for_the_header(read, text):
    with pytest.raises(InvalidInput, match="may be a row"):
        read("a.csv", text)
    mended = text.lstrip("#").replace("# from a paper", "")
    assert len(read("a.csv", mended)["name"]) == 2


@pytest.mark.parametrize(
    "comment", ["Smith, Jones, Wu", "text,deg,deg", "name,ra,dec", "2MASS", ",deg,mag", "no,h,deg"]
)
def test_a_comment_may_have_as_many_commas_as_the_header(read, comment):
    assert read("a.csv", f"# {comment}\n2MASS,ra,dec\nx,1,2\n") == {
        "2MASS": ["x"],
        "ra": [1],
        "dec": [2],
    }


def test_a_csv_of_no_rows_joins_a_catalog_whose_ids_are_text(sky, name, tmp_path):
    star = {"id": ["vega"], "ra": [1.0], "dec": [2.0]}
    sky.ingest(name, star)
    (tmp_path / "a.csv").write_text("id,ra,dec\n")
    assert sky.ingest(name, tmp_path / "a.csv", key="cloudy").rows == 0
    assert sky.ingest(name, tmp_path / "a.csv", key="cloudy").rows == 0
    for kind in (pa.int64(), pa.int32(), pa.uint64()):
        with pytest.raises(InvalidInput, match="but the catalog's is Utf8"):
            sky.ingest(name, star | {"id": pa.array([7], kind)})
    assert sky.search(name).count() == 1


def test_a_csv_of_no_rows_may_begin_a_load_whose_ids_are_text(sky, name, tmp_path):
    (tmp_path / "a.csv").write_text("id,ra,dec\n")
    sky.ingest(name, tmp_path / "a.csv", key="all", part=(0, 2))
    sky.ingest(name, {"id": ["vega"], "ra": [1.0], "dec": [2.0]}, key="all", part=(1, 2))
    assert sky.search(name).to_arrow()["id"].to_pylist() == ["vega"]


def test_verify_tells_an_empty_id_in_a_csv_from_a_missing_partner(tmp_path):
    def run(line):
        words = [BINARY, *line.split(), "--radius=1", "--keep=left"]
        return subprocess.run(words, cwd=tmp_path, capture_output=True, text=True)

    stars = pa.table({"id": ["", "vega"], "ra": [1.0, 2.0], "dec": [0.0, 0.0]})
    pq.write_table(stars, tmp_path / "a.parquet")
    pq.write_table(stars[:1], tmp_path / "b.parquet")
    for format in "csv", "fits", "vot", "ecsv", "parquet":
        run(f"match a.parquet b.parquet -o pairs.{format}")
        verified = run(f"verify a.parquet b.parquet pairs.{format}")
        assert verified.stdout.startswith("correct: 2 rows"), verified
    (tmp_path / "pairs.csv").write_text("left_id,right_id,sep_arcsec\n,,0\nvega,,0\n")
    assert run("verify a.parquet b.parquet pairs.csv").returncode == 1


@pytest.mark.parametrize("ids", [["NA", "1"], ["1.50", "2.5"], ["True", "False"], ["+1", "+2"]])
def test_verify_reads_the_text_ids_of_a_csv_as_they_are_spelt(tmp_path, ids):
    def run(line):
        words = [BINARY, *line.split(), "--radius", "1"]
        return subprocess.run(words, cwd=tmp_path, capture_output=True, text=True)

    for file in ("a.parquet", "b.parquet"):
        pq.write_table(pa.table({"id": ids, "ra": [1.0, 2.0], "dec": [0.0, 0.0]}), tmp_path / file)
    assert run("match a.parquet b.parquet -o pairs.csv").returncode == 0
    verified = run("verify a.parquet b.parquet pairs.csv")
    assert verified.stdout.startswith("correct: 2 rows"), verified
    (tmp_path / "pairs.csv").write_text("left_id,right_id\n{0},{1}\n{1},{0}\n".format(*ids))
    assert run("verify a.parquet b.parquet pairs.csv").returncode == 1
