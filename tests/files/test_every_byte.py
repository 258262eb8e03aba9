"""No row, field or file is dropped or moved without a word."""

import astropy.units as u
import pytest
from astropy.table import Table

from skyweave import InvalidInput
from tests.files.test_alerts import write_alerts
from tests.files.test_text_lines import units_of

STARS = Table(
    {
        "id": [1, 2],
        "ra": [150.25, 30.5] * u.deg,
        "dec": [20.5, -45.25] * u.deg,
        "flag": [7, 8],
        "pmra": [3.5, 12.25] * u.mas / u.yr,
        "parallax": [3.5, 12.25] * u.mas,
    }
)


@pytest.mark.parametrize(
    "names", ["id ra dec parallax", "id ra dec flag pmra", "ra dec pmra", "ra dec flag"]
)
def test_the_units_of_a_printed_table_stay_with_their_columns(read, names):
    table = STARS[names.split()]
    found = read("a.txt", "\n".join(table.pformat()) + "\n")
    assert found.to_pydict() == {name: table[name].tolist() for name in table.colnames}
    assert units_of(found) == {it.name: str(it.unit) for it in table.itercols() if it.unit}


@pytest.mark.parametrize(
    "text",
    [
        "id ra dec plx\ndeg deg mas\n-----------\n1 2 3 4\n",
        "id n ra dec pm\ndeg deg mas / yr\n1 2 3 4 5\n",
        'a;b;ra;dec\n";";deg;rad\n---;---;---;---\n1;2;3;4\n',
    ],
)
def test_units_that_cannot_be_placed_are_refused(read, text):
    with pytest.raises(InvalidInput, match=r"line 2 of .* which column each is for"):
        read("a.txt", text)


@pytest.mark.parametrize("mark", ",;| \t")
@pytest.mark.parametrize("rows", ['1,",5\n2,s,6\n3,",7\n', '1,5,"\n2,6,"\n', '",1,5\n12",2,6\n'])
def test_two_lone_quotes_do_not_swallow_the_rows_between_them(read, mark, rows):
    with pytest.raises(InvalidInput, match=r"line 3 of .* takes in other rows"):
        read("a.txt", f"a,b,c\n0,0,0\n{rows}".replace(",", mark))


@pytest.mark.parametrize("mark", ",;| ")
def test_a_quoted_value_may_still_have_several_lines(read, mark):
    found = read("a.txt", 'a,b,c\n0,0,0\n1,2,"\nbright, red\n"\n'.replace(",", mark))
    assert found["c"].to_pylist() == ["0", f"\nbright{mark} red\n"]


@pytest.mark.parametrize("comment", ["star kind", "star;kind", "star name    spectral kind"])
def test_a_row_of_words_is_not_the_header_under_a_comment_that_may_be(read, comment):
    with pytest.raises(InvalidInput, match=r"line 2 of .* may be a row"):
        read("a.csv", f"# {comment}\nvega,A\nsirius,B\n")
    assert len(read("a.csv", f"# {comment}\nstar,seen\nvega,2026-01-01\n")) == 1


@pytest.mark.parametrize("ending", ["avro", "tbl", "dat", "txt"])
def test_an_empty_table_is_not_left_out_of_its_folder(select, tmp_path, ending):
    if ending == "avro":
        write_alerts(tmp_path / "a.avro", range(2))
    else:
        form = "ascii.ipac" if ending == "tbl" else "ascii.basic"
        STARS.write(tmp_path / f"a.{ending}", format=form)
    (tmp_path / ("done" if ending == "txt" else "done.txt")).touch()
    assert select(tmp_path).count() == 2
    (tmp_path / f"b.{ending}").touch()
    with pytest.raises(InvalidInput, match=rf"b\.{ending} is empty"):
        select(tmp_path)


def test_a_name_with_a_space_does_not_shift_numbered_columns(read):
    with pytest.raises(InvalidInput, match="has 5 fields where the header has 4"):
        read("a.cat", "# 1 NAME\n# 2 RA\n# 3 DEC\n# 4 MAG\nNGC 253 11.8 -25.2 7.1\n")


@pytest.mark.parametrize("header", ["# {} {} {}\n", "# 1 {}\n# 2 {}\n# 3 {}\n"])
@pytest.mark.parametrize("second", ["MAG_AUTO RA DEC", "RA DEC FLUX_AUTO"])
def test_a_second_table_under_other_commented_names_is_refused(read, header, second):
    first = header.format("RA", "DEC", "MAG_AUTO") + "1.5 2.5 3.5\n"
    assert len(read("a.cat", f"{first}# 2 more follow\n{first}")) == 2
    with pytest.raises(InvalidInput, match="starts a second table"):
        read("a.cat", first + header.format(*second.split()) + "1.5 2.5 3.5\n")


@pytest.mark.parametrize("header", ["#,rad,rad\nid,ra,dec\n", "id,ra,dec\n# -,[rad],[rad]\n"])
def test_radians_in_a_comment_are_not_passed_over(load, tmp_path, header):
    for text in f"{header}1,1.0,1.0\n", "# id ra dec\n#    rad rad\n1 1.0 1.0\n":
        (tmp_path / "a.txt").write_text(text)
        with pytest.raises(InvalidInput, match="set unit to 'rad'"):
            load(tmp_path / "a.txt")


@pytest.mark.parametrize("count", [2, 1_000_000])
def test_the_empty_rows_at_the_end_of_a_spreadsheet_are_no_rows(read, count):
    text = "id,ra,dec\r\n1,2.5,3.5\r\n,,\r\n3,2.5,3.5\r\n" + ",,\r\n" * count
    assert read("a.csv", text)["id"].to_pylist() == [1, None, 3]
    assert len(read("a.csv", "a,b\n1,2\n,\n")) == 2
    assert len(read("a.csv", '"id","ra","dec"\r\n"1","2.5","3.5"\r\n"","",""\r\n')) == 1


def test_tabs_may_stand_among_spaces(read):
    found = read("a.txt", "id ra dec\n1\t2.5 3.5\n2 \t 4.5\t5.5\t\n")
    assert found.to_pydict() == {"id": [1, 2], "ra": [2.5, 4.5], "dec": [3.5, 5.5]}


def test_ids_that_look_like_fractions_come_back_as_they_were_written(read):
    found = read("a.csv", "id,name,centroid,host_id\n1.1,1E5,1.10,7.0\n1.10,2E3,2.5,\n")
    assert list(found.to_pydict().values()) == [
        ["1.1", "1.10"],
        ["1E5", "2E3"],
        [1.1, 2.5],
        [7, None],
    ]
    declared = "#Column\tImage\t(A4)\tImage\t[ucd=meta.id]\nImage\n \n----\n1.1 \n1.10\n"
    assert read("a.tsv", declared)["Image"].to_pylist() == ["1.1", "1.10"]


def test_commented_units_with_a_blank_among_them_do_not_slide(read):
    assert units_of(read("a.txt", "# id n ra dec pm\n# deg deg mas / yr\n1 2 3 4 5\n")) == {}


@pytest.mark.parametrize(
    ("name", "text", "values"),
    [
        ("a.csv", "n,host_id\n1,123\n2,123.0\n", [123, 123]),
        ("a.csv", "n,sep_id\n1,9.10\n2,10.25\n", [9.1, 10.25]),
        ("a.csv", "n,id\n1,7.000000\n2,8.0e+00\n", [7, 8]),
        ("a.tbl", "|month|\n 05\n 11\n", [5, 11]),
        ("a.tbl", "\\RowsRetrieved=2\n|n|\n|i|\n 1\n", [1]),
        ("a.txt", "# n ra dec g r\n1 2 3 4 5\n# RA and Dec from SIMBAD\n1 2 3 4 6\n", [5, 6]),
    ],
)
def test_ordinary_numbers_and_remarks_are_not_doubted(read, name, text, values):
    assert read(name, text).columns[-1].to_pylist() == values


@pytest.mark.parametrize(("column", "options"), [("id", {}), ("HIP", {}), ("zone", {"id": "zone"})])
def test_an_id_keeps_its_plus(sky, name, tmp_path, column, options):
    for ids in ("+12", "-13"), ("12", "14"):
        rows = "".join(f"{each},1,1,+5\n" for each in ids)
        (path := tmp_path / "a.csv").write_text(f"{column},ra,dec,flag\n{rows}")
        sky.ingest(name, path, **options)
    stored = sky.search(name).to_arrow().to_pydict()
    assert sorted(stored[column]) == ["+12", "-13", "12", "14"]
    assert stored["flag"] == [5] * 4


@pytest.mark.parametrize(
    "text",
    [
        "# star kind\nvega,name\nsirius,B\n",
        "# star,g,r,i\nvega,sat,bad,edge\nmira,1,2,3\n",
        "# column,type\nid,int\nra,float\n",
        "# column width\nsource_id,8\nra,8\n",
    ],
)
def test_one_usual_name_does_not_make_a_row_of_words_the_header(read, text):
    with pytest.raises(InvalidInput, match=r"line 2 of .* may be a row"):
        read("a.csv", text)


@pytest.mark.parametrize(
    "text",
    [
        "# my light curve\nmjd mag err\n60000.5 18.5 0.1\n",
        "# Bright stars, from Ann\nstar,Vmag\nvega,0.0\n",
        "# my nights\nMJD\n60000\n",
        "# fluxes of Spitzer\nmjd,3.6,4.5\n60000,1,2\n",
        "# my targets\nname,V\nvega,0.0\n",
        "# my targets\nname,kind\nM31,galaxy\n",
        "# Target list\nname,class\nvega,star\n",
        "# my best targets\nname,kind\nvega,star\n",
    ],
)
def test_a_title_may_stand_above_names_that_no_row_would_have(read, text):
    found = read("a.txt", text)
    assert (found.column_names, len(found)) == (text.splitlines()[1].replace(",", " ").split(), 1)


@pytest.mark.parametrize(
    "text",
    [
        "Vega,1.5\nHD1,1.1\n",
        "object_1,1.5\nvega,1.1\n",
        "1 3.4 hello\n2 6.4 world\n",
        "vega,18:36:56,38.8\ndeneb,20:41:25,45.3\n",
    ],
)
def test_a_table_with_no_header_does_not_lose_its_first_row(read, text):
    with pytest.raises(InvalidInput, match=r"line 1 of .* may have no header"):
        read("a.txt", text)


@pytest.mark.parametrize("names", [",0,1", "name,3.6,4.5", "star,z,2026", 'star,"3.6","4.5"'])
def test_columns_may_still_be_named_by_numbers(read, select, tmp_path, names):
    found = read("a.csv", f"{names}\nvega,1,2\n")
    select(found).write(tmp_path / "b.csv")
    assert len(found) == 1
    assert select(tmp_path / "b.csv").to_arrow() == found


@pytest.mark.parametrize(
    "comment",
    ["units: rad, rad", "id, ra [rad], dec [rad]", "RA is in hours", "Coordinates in radians"],
)
def test_a_remark_that_positions_are_not_in_degrees_is_not_passed_over(load, tmp_path, comment):
    (tmp_path / "a.csv").write_text(f"# {comment}\nid,ra,dec\n1,1.5,0.5\n")
    with pytest.raises(InvalidInput, match=r"set unit to|which column each is for"):
        load(tmp_path / "a.csv")


@pytest.mark.parametrize(
    "head",
    [
        "# id,ra,dec,rad",
        "# id,ra,dec,pa[rad]",
        "# deg deg mas\nid,ra,dec,plx",
        "#units,J2000,deg,mas\nid,ra,dec,plx",
    ],
)
def test_other_mentions_of_a_unit_leave_the_positions_alone(load, tmp_path, head):
    (tmp_path / "a.csv").write_text(f"{head}\n007,1.5,0.5,2\n")
    [row] = load(tmp_path / "a.csv").to_arrow().to_pylist()
    assert (row["id"], row["ra"]) == ("007", 1.5)


def test_names_that_were_read_as_fractions_become_text_for_a_later_one(sky, name, tmp_path):
    for image in "1.1", "1.10", "1.2":
        (tmp_path / "a.csv").write_text(f"id,ra,dec,name\n1,1,1,{image}\n")
        sky.ingest(name, tmp_path / "a.csv", key=image)
    assert sorted(sky.search(name).to_arrow()["name"].to_pylist()) == ["1.1", "1.10", "1.2"]


@pytest.mark.parametrize("whole", ["2", "2.0"])
def test_whole_names_that_became_doubles_are_never_respelt(sky, name, tmp_path, whole):
    def send(image):
        (tmp_path / "a.csv").write_text(f"id,ra,dec,name\n1,1,1,{image}\n")
        sky.ingest(name, tmp_path / "a.csv", key=image)

    for image in "1.1", whole, "1.2":
        send(image)
    with pytest.raises(InvalidInput, match="new catalog with as_text"):
        send("1.10")
    assert sky.search(name, where="name = '2'").count() == 1


def test_signed_ids_still_join_a_catalog_whose_ids_are_declared_integers(sky, name, tmp_path):
    sky.ingest(name, {"id": [1], "ra": [1.0], "dec": [1.0]})
    (path := tmp_path / "a.csv").write_text("id,ra,dec\n+3,1,1\n-4,1,1\n")
    assert sky.ingest(name, path, key="k") == sky.ingest(name, path, key="k")
    path.write_text("id,ra,dec\n+5,1,1\n007,1,1\n")
    with pytest.raises(InvalidInput, match="'id' is Utf8, but the catalog's is Int64"):
        sky.ingest(name, path)
    assert sorted(sky.search(name).to_arrow()["id"].to_pylist()) == [-4, 1, 3]
