"""What a match does not use never stops it, and options settle what a file leaves open."""

import csv
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from astropy.io import fits, votable
from astropy.table import Table
from astropy.time import TimeDelta

import skyweave
from skyweave import InvalidInput

STARS = {"id": [1, 2, 3], "ra": [150.0, 30.0, 300.0], "dec": [20.0, -10.0, 5.0]}
GAPS = "ra,dec,mag\n150,20,9.5\n,,8.5\n-999,-999,7.5\n300,5,-999.0\n"


@pytest.fixture(autouse=True)
def in_a_new_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Table(STARS).write("stars.csv")


def save(name, text):
    Path(name).write_bytes(text.encode("latin-1"))
    return name


def ids(result):
    return sorted((pair["left_id"], pair["right_id"]) for pair in result.to_arrow().to_pylist())


def run(*words):
    command = [Path(sys.executable).with_name("skyweave"), *words]
    return subprocess.run(command, capture_output=True, text=True, check=True)


def document(kind, value, after=""):
    fields = [("ra", "double"), ("dec", "double"), ("m", kind)]
    fields = "".join(f'<FIELD name="{name}" datatype="{kind}"/>' for name, kind in fields)
    data = f"<DATA><TABLEDATA><TR><TD>30</TD><TD>-10</TD><TD>{value}</TD></TR></TABLEDATA></DATA>"
    return f"<VOTABLE><RESOURCE><TABLE>{fields}{data}</TABLE>{after}</RESOURCE></VOTABLE>"


@pytest.mark.parametrize(
    ("table", "flaw"),
    [
        (lambda: save("a.csv", "ra,dec,m,m\n30,-10,1,2\n"), "two columns named `m`"),
        (lambda: save("a.csv", "ra,dec,m\n30,-10,5° off\n"), "line 2 .* UTF-8"),
        (lambda: save("a.vot", document("int", "bright")), "`bright` in `m`"),
        (lambda: save("a.vot", document("quaternion", "1")), "datatype"),
        (lambda: pd.DataFrame({"ra": [30.0], "dec": [-10.0], "m": [object()]}), "'m'"),
        (lambda: Table({"ra": [30.0], "dec": [-10.0], "m": TimeDelta([1], format="jd")}), "'m'"),
    ],
)
def test_a_flawed_column_stops_only_a_match_that_uses_it(table, flaw):
    assert ids(skyweave.match(table(), STARS, 1)) == [(0, 2)]
    with pytest.raises(InvalidInput, match=flaw):
        skyweave.match(table(), STARS, 1, columns="*").to_arrow()


def test_a_votable_may_have_the_word_null_and_an_empty_second_table(select):
    path = save(
        "a.vot", document("unsignedInt", "NULL", '<TABLE><FIELD name="ra" datatype="int"/></TABLE>')
    )
    assert select(path).to_arrow().to_pylist() == [{"ra": 30, "dec": -10, "m": None}]


@pytest.mark.parametrize("form", ["fits", "tabledata", "binary2"])
def test_hdu_chooses_one_of_a_files_tables(form):
    tables = {"ALL": Table(STARS), "SOME": Table(STARS)["ra", "dec"][1:]}
    if form == "fits":
        extensions = [fits.BinTableHDU(table, name=name) for name, table in tables.items()]
        fits.HDUList([fits.PrimaryHDU(), *extensions]).writeto("both")
    else:
        both = votable.from_table(tables["ALL"], "ALL")
        both.resources.extend(votable.from_table(tables["SOME"], "SOME").resources)
        both.to_xml("both", tabledata_format=form)
    assert ids(skyweave.match("both", "both", 1, hdu="SOME", right_hdu=1)) == [(0, 2), (1, 3)]
    assert run("match", "both", "both", "-r1", "--hdu=1", "--left-hdu=2", "--count").stdout == "2\n"
    for hdu, advice in [(None, "set hdu"), (3, r"one of 1.*, 2")]:
        with pytest.raises(InvalidInput, match=advice):
            len(skyweave.match("both", STARS, 1, hdu=hdu))


@pytest.mark.parametrize("table", [str, pd.read_csv])
def test_rows_with_no_position_are_counted_and_the_others_keep_their_numbers(table):
    gaps = table(save("gaps.csv", GAPS + "lost,lost,1\n"))
    pairs = skyweave.match(gaps, STARS, 1, skip_invalid=True)
    assert (ids(pairs), pairs.skipped) == ([(0, 1), (3, 3)], {"left": 3, "right": 0})


def test_a_filter_can_leave_out_a_row_with_no_position_but_hides_no_other():
    gaps = save("gaps.csv", GAPS)
    assert ids(skyweave.match(gaps, STARS, 1, where="dec > -90 AND id > 0")) == [(0, 1), (3, 3)]
    for right, where, line in [(STARS, "ra IS NOT NULL", 4), (gaps, {"left": "dec > -90"}, 3)]:
        with pytest.raises(InvalidInput, match=f"line {line} of"):
            len(skyweave.match(gaps, right, 1, where=where))


def test_a_batch_is_stored_without_its_bad_rows_and_with_its_nulls():
    rows = Table.read(save("gaps.csv", GAPS))
    rows["id"], rows["n"], rows["flux"] = range(4), [-999, 0, 0, 99], np.float32([99.9, 0, 0, 99])
    rows.write("gaps.fits")
    options = "--store=sky", "--key=k", "--skip-invalid", "--null", "-999.0", "--null=flux=99.9"
    printed = json.loads(run("ingest", "t", "gaps.fits", *options).stdout)
    with skyweave.open("sky") as sky:
        null = {"mag": -999, "n": [-999], "flux": 99.9}
        again = sky.ingest("t", rows, key="k", skip_invalid=True, null=null)
        assert (again.version, again.skipped, printed["skipped"]) == (printed["version"], 2, 2)
        stored = sky.sql("SELECT mag, n, flux FROM t ORDER BY id").to_arrow().to_pydict()
    assert stored == {"mag": [9.5, None], "n": [None, 99], "flux": [None, 99]}


@pytest.mark.parametrize("stray", ["n.d.", "1,200", "<20.5", "unknown"])
def test_one_stray_value_does_not_make_numbers_compare_as_text(stray):
    path = save("a.csv", f'id,ra,dec,n\n1,150,20,95\n2,30,-10,"{stray}"\n3,300,5,100\n')
    assert len(skyweave.match(path, STARS, 1)) == 3
    with skyweave.open("sky") as sky:
        with pytest.raises(InvalidInput, match=f"`n`.* line 3 .*`{stray}`"):
            sky.sql("SELECT max(n) FROM t", tables={"t": path}).to_arrow()
        greatest = sky.sql("SELECT max(n) AS n FROM t", tables={"t": path}, null=stray)
        assert greatest.to_arrow().to_pylist() == [{"n": 100}]
        sky.ingest("t", path, as_text="n")
        sky.ingest("t", path, key="again")
        assert sky.search("t", where=f"n = '{stray}'").count() == 2
    printed = run("sql", "SELECT n FROM t WHERE id = 2", "--table=t=a.csv", "--as-text=n").stdout
    assert list(csv.reader(printed.splitlines())) == [["n"], [stray]]


def test_codes_that_are_mostly_digits_stay_text(read):
    assert read("a.csv", "part\n1\n2\n3\n4\n12A\nB\n")["part"][-2].as_py() == "12A"
    assert read("a.csv", 'parts\n"1,2,3"\n')["parts"].to_pylist() == ["1,2,3"]


@pytest.mark.parametrize(("name", "form"), [("a.tsv", "ascii.tab"), ("a.ecsv", "ascii.ecsv")])
def test_a_row_that_starts_as_a_comment_does_is_not_dropped(name, form):
    Table({"name": ["A", "#12", "C"]} | STARS).write(name, format=form)
    with pytest.raises(InvalidInput, match="may be a comment or a row"):
        len(skyweave.match(name, STARS, 1))
    assert (
        len(skyweave.match(save(name, Path(name).read_text().replace("#12", '"#12"')), STARS, 1))
        == 3
    )


def test_a_plus_is_never_lost_from_a_column_of_text():
    signed, text = (save(f"{n}.csv", f"id,ra,dec,zone\n1,1,1,{n}\n") for n in ("+12", "north"))
    with skyweave.open("sky") as sky:
        for catalog, path in [("a", text), ("a", signed), ("b", signed)]:
            sky.ingest(catalog, path)
        assert sorted(sky.search("a").to_arrow()["zone"].to_pylist()) == ["+12", "north"]
        with pytest.raises(InvalidInput, match="'zone'"):
            sky.ingest("b", text, evolve=True)


def test_a_result_that_is_stored_again_with_its_key_gets_its_receipt():
    random, rows = np.random.default_rng(0), 200_000
    stars = {
        "id": np.arange(rows),
        "ra": random.uniform(0, 359, rows),
        "dec": random.uniform(-80, 80, rows),
    }
    with skyweave.open("sky", rows_per_cell=2000) as sky:
        sky.ingest("stars", stars)
        moved = sky.sql("SELECT id, ra + 0.001 AS ra, dec FROM stars")
        assert len({sky.ingest("moved", moved, key="k").version for _ in range(4)}) == 1
        assert sky.search("moved").to_arrow().sort_by("id") == moved.to_arrow().sort_by("id")
