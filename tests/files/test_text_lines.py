"""Comments, lines of units and rules are not rows, in any text format."""

import pytest
from astropy.table import Table

import skyweave
from skyweave import InvalidInput

VIZIER = """#
#   VizieR Astronomical Server
#Coosys\tJ2000:\teq_FK5 J2000

#RESOURCE=yCat_0000
#Column\t_RAJ2000\t(F10.6)\tRight ascension\t[ucd=pos.eq.ra]
"""
LINES = [
    ["_RAJ2000", "_DEJ2000", "Name", "Dist", "logM", "n"],
    ["deg", "deg", " ", "kpc", "[Msun]", ""],
    ["-" * 10, "-" * 10, "-" * 4, "-" * 5, "---", "-"],
    ["150.000000", "+20.000000", "A 1 ", "  9.5", "1.5", "1"],
    ["030.000000", "-10.000000", "B,22", "119.1", "2.5", " "],
    ["300.000000", "+05.000000", "C 3 ", "     ", "3.5", "3"],
]
COLUMNS = {
    "_RAJ2000": [150, 30, 300],
    "_DEJ2000": [20, -10, 5],
    "Name": ["A 1", "B,22", "C 3"],
    "Dist": [9.5, 119.1, None],
    "logM": [1.5, 2.5, 3.5],
    "n": [1, None, 3],
}
ECSV = """# %ECSV 1.0
# ---
# datatype:
# - {name: name, datatype: string}
# - {name: mag, datatype: float64}
name mag
"""


def vizier(mark="\t", lines=LINES):
    return VIZIER + "".join(mark.join(line) + "\n" for line in lines) + "\n#END#\n"


def units_of(table):
    noted = {field.name: (field.metadata or {}).get(b"unit") for field in table.schema}
    return {name: unit.decode() for name, unit in noted.items() if unit}


@pytest.mark.parametrize("name", ["asu.tsv", "asu.tsv.gz", "asu.csv"])
@pytest.mark.parametrize("mark", "\t;|")
@pytest.mark.parametrize("ending", ["\n", "\r\n"])
def test_a_table_of_vizier_has_its_rows_and_its_units(read, name, mark, ending):
    found = read(name, vizier(mark).replace("\n", ending))
    assert found.to_pydict() == COLUMNS
    assert units_of(found) == {
        "_RAJ2000": "deg",
        "_DEJ2000": "deg",
        "Dist": "kpc",
        "logM": "[Msun]",
    }


def test_a_table_of_vizier_may_have_no_units_no_rows_or_one_narrow_column(read):
    assert read("a.tsv", vizier(lines=LINES[:3])).shape == (0, 6)
    assert read("a.tsv", vizier(lines=[LINES[0], [" "] * 6, *LINES[2:]])).to_pydict() == COLUMNS
    assert read("a.tsv", vizier(lines=[line[5:] for line in LINES[:4]])).to_pydict() == {"n": [1]}


def test_a_second_table_of_vizier_is_refused(read):
    with pytest.raises(InvalidInput, match=r"line 20 of .* a second table"):
        read("a.tsv", vizier() * 2)


@pytest.mark.parametrize(
    ("between", "unit"),
    [
        (",mag\n", "mag"),
        ("-,[mag]\n", "mag"),
        ("# note\n,(ABmag)\n\n----,---\n", "ABmag"),
        ("====,===\n", None),
        ("--------\n", None),
        ('# in magnitudes, "roughly\n', None),
    ],
)
def test_units_and_rules_under_the_names_are_not_rows(read, between, unit):
    found = read("a.csv", f"--------\nname,v\n{between}vega,0.5\ndeneb,1.5\n--------\n")
    assert found.to_pydict() == {"name": ["vega", "deneb"], "v": [0.5, 1.5]}
    assert units_of(found).get("v") == unit


def test_a_first_row_of_words_or_of_missing_values_stays_a_row(read):
    assert read("a.csv", "a,b\n--,--\n1,2\n").to_pydict() == {"a": [None, 1], "b": [None, 2]}
    assert read("a.csv", "key,unit\nra,deg\nv,mag\n")["unit"].to_pylist() == ["deg", "mag"]
    assert read("a.csv", "name,class\nvega,K\nx,5\n")["class"].to_pylist() == ["K", "5"]


def test_the_files_of_a_folder_must_agree_on_their_units(select, tmp_path):
    (tmp_path / "a.tsv").write_text(vizier())
    (tmp_path / "b.tsv").write_text(vizier(lines=[line[::-1] for line in LINES]))
    assert select(tmp_path, "count(*) AS n, max(Dist) AS d").to_arrow().to_pylist() == [
        {"n": 6, "d": 119.1}
    ]
    (tmp_path / "b.tsv").write_text(vizier().replace("kpc", "pc"))
    with pytest.raises(InvalidInput, match=r"`Dist` of .*b.tsv is pc there but kpc in"):
        select(tmp_path).to_arrow()


@pytest.mark.parametrize("comment", ["#name|mag", "#a note", '# 5|"wide'])
@pytest.mark.parametrize(
    ("name", "head", "mark", "form"),
    [
        ("a.ecsv", ECSV, " ", "ecsv"),
        ("a.csv.gz", ECSV, " ", "ecsv"),
        ("a.tsv", "name\tmag\n", "\t", "tab"),
    ],
)
def test_a_commented_line_is_left_out_as_astropy_does(read, name, head, mark, form, comment):
    text = head + f"vega|0.5\n{comment}\ndeneb|1.5\n# end\n".replace("|", mark)
    assert list(Table.read(text, format=f"ascii.{form}")["name"]) == ["vega", "deneb"]
    assert read(name, text).to_pydict() == {"name": ["vega", "deneb"], "mag": [0.5, 1.5]}


@pytest.mark.parametrize("first", ["#12", "#A12", "####"])
@pytest.mark.parametrize("mark", ",;|\t")
def test_under_numbers_a_hash_that_may_start_a_row_is_refused(read, first, mark):
    with pytest.raises(InvalidInput, match=r"line 3 of .* may be a comment or a row"):
        read("a.csv", f"a,b\n11,5\n{first},6\n13,7\n".replace(",", mark))
    assert len(read("a.csv", f'a,b\n11,5\n"{first}",6\n'.replace(",", mark))) == 2


def test_in_a_csv_a_hash_starts_a_name_and_a_hash_and_a_space_start_a_comment(read):
    assert read("a.dat", "a b\n1 5\n#2 6\n").to_pydict() == {"a": [1], "b": [5]}
    assert read("a.csv", "a,b\n1,5\n#faint,x\n# 3,7\n#N/A,8\n").to_pydict() == {
        "a": [1, None],
        "b": [5, 8],
    }
    assert read("a.csv", "a,b\nvega,5\n#2,6\n# end\n")["a"].to_pylist() == ["vega", "#2"]
    assert read("a.tsv", "a\tb\n#1\t5\n#2\t6\n")["a"].to_pylist() == ["#1", "#2"]
    with pytest.raises(InvalidInput, match=r"line 3 of .* may be a comment or a row"):
        read("a.csv", "a,b\nvega,5\n# deneb,6\n")


def test_comments_with_quotes_do_not_upset_the_blocks_of_a_large_file(read):
    rows = "".join(f'{n},"a\n#b"\n#{n},"open\n# {n},c\n' for n in range(200_000))
    found = read("a.csv", f"n,note\n{rows}")
    assert sorted(found["n"].to_pylist()) == list(range(200_000))
    assert found["note"].unique().to_pylist() == ["a\n#b"]


def test_a_bad_row_is_named_by_its_line_whatever_was_left_out(load, tmp_path):
    (tmp_path / "a.csv").write_text("id,ra,dec\n,deg,deg\n1,1,1\n# 2,2,2\n3,3,99\n")
    with pytest.raises(InvalidInput, match="line 5 of"):
        load(tmp_path / "a.csv")


def test_a_header_among_the_rows_is_refused(read):
    with pytest.raises(InvalidInput, match=r"line 3 of .* repeats the names"):
        read("a.csv", "name,v\nvega,0.5\n" * 2)
    assert read("a.csv", "a\na\nb\n").to_pydict() == {"a": ["a", "b"]}


@pytest.mark.parametrize(
    ("head", "line"),
    [("Targets,,\n,,\nname,a,b", 3), ("Star,Values,\nname,mag,b", 2), ("name,a,b\n,K,Lsun", 2)],
)
def test_a_title_or_a_line_that_may_give_units_is_refused(read, head, line):
    with pytest.raises(InvalidInput, match=rf"line {line} of .* only words above"):
        read("a.csv", f"{head}\nvega,1,2\ndeneb,3,4\n")


def test_the_delimiter_that_is_noted_for_a_spreadsheet_is_not_the_header(read):
    assert read("a.csv", "sep=;\na;b\n1;2\n").to_pydict() == {"a": [1], "b": [2]}


def test_decimal_commas_are_refused(read):
    with pytest.raises(InvalidInput, match=r"line 2 of .* `0,5`.* decimal comma"):
        read("a.csv", "name;v\nvega;0,5\n")


def test_a_comma_between_semicolons_spoils_only_its_column(sky, name, tmp_path):
    (path := tmp_path / "a.csv").write_text("id;ra;dec;ngc_id\n1;10.5;1;5183,5184\n")
    assert len(skyweave.match(path, {"ra": [10.5], "dec": [1.0]}, 1)) == 1
    with pytest.raises(InvalidInput, match=r"decimal comma.* as_text"):
        sky.ingest(name, path)
    sky.ingest(name, path, as_text="ngc_id")
    assert sky.search(name).to_arrow()["ngc_id"].to_pylist() == ["5183,5184"]


@pytest.mark.parametrize("rows", ["1;10;1\n2;10,5;1", "1;1:0:0;1\n2;1:0:0,5;1"])
def test_a_position_with_a_decimal_comma_is_not_skipped(tmp_path, rows):
    (path := tmp_path / "a.csv").write_text(f"id;ra;dec\n{rows}\n")
    with pytest.raises(InvalidInput, match="decimal comma"):
        len(skyweave.match(path, {"ra": [10.5], "dec": [1.0]}, 1, skip_invalid=True))


@pytest.mark.parametrize(
    "last", ["Total,30.5,3,", "Grand total:,,,7\n,,,", ",Sum,3,7", "Mean,15.3,1.5,3.5"]
)
def test_a_line_of_totals_is_not_read_as_a_row(read, last):
    with pytest.raises(InvalidInput, match=r"last row of .* totals"):
        read("a.csv", f"name,x,y,n\na,10.5,1,3\nb,20,2,4\n{last}\n")


def test_a_last_row_may_be_called_total(read):
    assert len(read("a.csv", "eclipse,year,n\npartial,2025,0\nannular,2026,1\ntotal,2027,1\n")) == 3


def test_an_empty_catalog_of_sextractor_need_not_show_how_long_its_last_array_is(select, tmp_path):
    for name, rows in {"a": "", "b": "1 2 3 4\n", "c": ""}.items():
        (tmp_path / f"{name}.cat").write_text(f"# 1 RA\n# 2 DEC\n# 3 MAG_APER\n{rows}")
    assert select(tmp_path).to_arrow()["MAG_APER_1"].to_pylist() == [4]


def test_only_a_position_accounts_for_a_frame_that_vizier_declares(load, tmp_path):
    (tmp_path / "a.tsv").write_text(
        "#Coosys\tB1950:\teq_FK4 B1950\n"
        "#Column\tName\t(A9)\tName, from the B1950 position\t[ucd=meta.id;meta.main]\n"
        "Name\tRA\tDec\n----\t---\t---\nA\t1.5\t2.5\n"
    )
    with pytest.raises(InvalidInput, match="B1950"):
        load(tmp_path / "a.tsv")


@pytest.mark.parametrize(
    "text",
    [
        "# name\nvega\nsirius\n",
        "# star name\nvega\nsirius\n",
        "# star name, kind (MK)\nvega,A0V\nsirius,A1V\n",
    ],
)
def test_a_table_of_text_under_what_may_be_its_header_is_refused(read, text):
    with pytest.raises(InvalidInput, match=r"line 2 of .* may be a row"):
        read("a.csv", text)
    assert len(read("a.csv", text[1:])) == 2


@pytest.mark.parametrize(
    "head", ["#star,V\nvega,sat", "# star name,V\nvega,sat", "# star name, V\nvega,<0.1"]
)
def test_a_word_or_a_limit_among_numbers_does_not_make_the_first_row_a_header(read, head):
    with pytest.raises(InvalidInput, match=r"line 2 of .* may be a row"):
        read("a.csv", f"{head}\nsirius,-1.4\ndeneb,1.2\n")


@pytest.mark.parametrize(
    "text",
    [
        "# star name, V\nvega, sat\nsirius, -1.4\n",
        "# star, V (mag)\nvega,sat\nsirius,-1.4\n",
        "# V\nsat\n-1.4\n",
        "# name   V    B\nvega    0.0  0.1\nsirius -1.4 -1.5\n",
        "# star V\nvega,0.0\nsirius,-1.4\n",
        '# star,"V, mag"\nvega,0.0\nsirius,-1.4\n',
        "# star,kind\nsource_1,qso\nsource_2,agn\n",
        "# star,kind\nstar,A\ngalaxy,B\n",
    ],
)
def test_a_comment_that_reads_like_a_sentence_or_a_title_may_still_be_the_header(read, text):
    with pytest.raises(InvalidInput, match=r"line 2 of .* may be a row"):
        read("a.csv", text)


@pytest.mark.parametrize("comment", ["# Bright stars", "#,mag"])
def test_units_or_a_comment_of_another_width_may_stand_above_any_header(read, comment):
    assert read("a.csv", f"{comment}\nstar,V\nvega,0\n").to_pydict() == {"star": ["vega"], "V": [0]}


@pytest.mark.parametrize("text", ["name\nvega\n", "source_id\nx\n", "id\n1\n", "star\n----\nx\n"])
def test_a_comment_may_stand_above_a_line_that_is_plainly_the_header(read, text):
    assert read("a.csv", f"# targets\n{text}").shape == (1, 1)


@pytest.mark.parametrize("name", ["a.csv", "a.tsv", "a.ecsv"])
@pytest.mark.parametrize(
    "columns",
    [{"a|b": ["x|y", "# z"]}, {"a": ["---", "x"], "b": ["---", "y"]}, {"a": ["x", "==="]}],
)
def test_what_is_written_is_not_read_as_a_rule_or_a_comment(select, tmp_path, name, columns):
    select(columns).write(tmp_path / name)
    assert select(tmp_path / name).to_arrow().to_pydict() == columns


@pytest.mark.parametrize("name", ["a.csv", "a.fits"])
def test_a_file_beside_its_gzip_is_refused(select, tmp_path, name):
    for written in name, f"{name}.gz":
        select({"n": [1]}).write(tmp_path / written)
    with pytest.raises(InvalidInput, match=rf"{name} and .*{name}\.gz seem to be copies"):
        select(tmp_path)
    assert select(tmp_path / "*.gz").count() == 1
    respelt = (tmp_path / name).rename(tmp_path / name.replace("fits", "fit").replace("csv", "CSV"))
    with pytest.raises(InvalidInput, match="seem to be copies"):
        select(tmp_path)
    respelt.rename(tmp_path / f"other_{name}")
    assert select(tmp_path).count() == 2


@pytest.mark.parametrize(
    "rows",
    [
        "good,1,1,1\naverage,5,5,5\npoor,3,3,3\naverage,2,2,2",
        "good,1,1,1\npoor,3,2,5\naverage,2,3,9",
    ],
)
def test_a_last_row_may_be_of_the_class_average(read, rows):
    assert len(read("a.csv", f"seeing,n,id,x\n{rows}\n")) == len(rows.split())
