"""Rare layouts of lines, names and units are not misread, and their usual neighbours are read."""

import duckdb
import polars as pl
import pytest

import skyweave
from skyweave import InvalidInput


def count(table, **options):
    return len(skyweave.match(table, {"ra": [12.0], "dec": [22.0]}, 1, **options))


@pytest.mark.parametrize("mark", ",;| ")
@pytest.mark.parametrize(
    "between", ['------\n2,x,6\n3,5,"', '==,==,===\n2,5,"', '  # note\n2,5,"', '2,x,6\n#in,"']
)
def test_no_line_that_is_left_out_lets_lone_quotes_swallow_rows(read, mark, between):
    with pytest.raises(InvalidInput, match="takes in other rows"):
        read("a.txt", f'a,b,c\n0,0,0\n1,5,"\n{between}\n4,5,y\n'.replace(",", mark))


@pytest.mark.parametrize("value", ["Title\n-----\nwords", "words\n# heading", "\n-----\n"])
def test_a_quoted_value_may_have_a_rule_or_a_heading(read, value):
    assert read("a.txt", f'a|b|c\n0|0|x\n1|2|"{value}"\n')["c"].to_pylist() == ["x", value]


@pytest.mark.parametrize(
    ("names", "row"),
    [
        ("ra,ra_mm,ra_ss,dec,dec_mm,dec_ss", "12,30,0,-10,30,20.5"),
        ("ra,ra_mm,ra_ss,dec,dec_mm,dec_ss", "02,30,0,05,30,20.5"),
        ("ra,ra_m,ra_s,dec,dec_m,dec_s", "12.0,30.0,0.0,-10.0,30.0,20.5"),
        ("RA,m,s,Dec,dm,ds", "12,30,0,-10,30,20.5"),
    ],
)
@pytest.mark.parametrize("skip_invalid", [False, True])
def test_the_first_part_of_an_angle_is_not_the_whole(tmp_path, names, row, skip_invalid):
    (path := tmp_path / "a.csv").write_text(f"id,{names}\n1,{row}\n")
    with pytest.raises(InvalidInput, match="only the hours or the degrees"):
        count(path, skip_invalid=skip_invalid)
    assert count({"ra": [12], "dec": [22], "m": [9.5], "s": [1.5]}) == 1


@pytest.mark.parametrize(
    ("ra", "dec", "unit"),
    [("rad_target_ra", "rad_target_dec", "rad"), ("ra_hours_obj", "dec_obj", "hour")],
)
def test_any_word_of_a_name_may_be_its_unit(ra, dec, unit):
    with pytest.raises(InvalidInput, match=f"set unit to '{unit}'"):
        count({ra: [1.0], dec: [1.0]}, ra=ra, dec=dec)
    assert count({"h_obj_ra": [12.0], "h_obj_dec": [22.0]}, ra="h_obj_ra", dec="h_obj_dec") == 1


@pytest.mark.parametrize("names", ["BD RA DEC", "BD RA DEC VMAG", "NAME RA DEC MAG_APER"])
def test_a_name_of_two_numbers_does_not_shift_numbered_columns(read, names):
    header = "".join(f"# {number} {name}\n" for number, name in enumerate(names.split(), 1))
    with pytest.raises(InvalidInput, match="fields where the header has"):
        read("a.cat", header + "+20 307" + " 1.5" * names.count(" ") + "\n")
    assert read("a.cat", "# 1 NUMBER\n# 2 MAG_APER\n1 2.5 3.5\n").num_columns == 3


def test_a_detection_does_not_lose_to_a_neighbour_for_lying_deep():
    detection = {"candidate": {"ra": 12.0, "dec": 22.0}}
    alert = {"gaia_ra": [5.0], "gaia_dec": [5.0], "alert": [detection]}
    with pytest.raises(InvalidInput, match="set ra to"):
        count(alert)
    assert count(alert, ra="alert.candidate.ra", dec="alert.candidate.dec") == 1


def test_a_name_above_names_with_digits_is_not_taken_for_a_header(read):
    with pytest.raises(InvalidInput, match=r"line 2 of .* may be a row"):
        read("a.csv", "# star kind\nVega,A\nHD1,B\nHD2,B\n")
    assert len(read("a.csv", "# Bright ones\nstar,kind\nHD1,B\nHD2,B\n")) == 2


@pytest.mark.parametrize(
    "lines",
    [
        ["HIP ra   dec  plx rv", "    deg  deg  mas km s-1", "1   10.5 20.5 1.5 3.0"],
        ["HIP ra dec plx rv", "deg deg mas km s-1", "------------", "1 10.5 20.5 1.5 3.0"],
        ["ra  dec n  sb", "deg deg    mag arcsec-2", "1.5 2.5 15 3.0"],
        ["HIP\tra\tdec\tplx", "deg\tdeg\tmas", "--\t--\t---\t---", "1\t10.5\t20.5\t1.5"],
        ["n|ra|dec", "hour|deg", "---|---|---", "1|10.5|20.5"],
    ],
)
def test_units_do_not_slide_under_a_first_column_of_any_name(read, lines):
    with pytest.raises(InvalidInput, match="which column each is for"):
        read("a.txt", "\n".join(lines) + "\n")


@pytest.mark.parametrize(
    "lines",
    [
        ["ra  dec flux rate", "deg deg mJy  s-1", "1.5 2.5 3.5  4.5"],
        [" ra dec mag rate  n", "deg deg mag s-1    ", "--- --- --- ---- --", "1.5 2.5 3.5 4.5  1"],
        ["l\tb\tra\tdec\trate\tn", "deg\tdeg\tdeg\tdeg\ts-1", "-----", "1\t2\t3\t4\t5\t6"],
    ],
)
def test_units_that_cannot_have_slid_are_read(read, lines):
    schema = read("a.txt", "\n".join(lines) + "\n").schema
    assert [schema.field(name).metadata[b"unit"] for name in ("dec", "rate")] == [b"deg", b"s-1"]


def test_the_null_rows_of_a_single_column_are_not_dropped(select, read, tmp_path):
    frame = pl.DataFrame({"mag": [1.5, None, 2.5]})
    frame.write_csv(tmp_path / "polars.csv")
    duckdb.connect().from_arrow(frame.to_arrow()).write_csv(str(tmp_path / "duck.csv"))
    for name in ("polars.csv", "duck.csv"):
        with pytest.raises(InvalidInput, match=r"line 3 of .* is blank"):
            select(tmp_path / name).to_arrow()
    assert read("a.csv", 'mag\n1.5\n""\n2.5\n\n\n')["mag"].to_pylist() == [1.5, None, 2.5]
    assert read("a.csv", 'note\n"a\n\nb"\nc\n')["note"].to_pylist() == ["a\n\nb", "c"]
    assert len(read("a.csv", "id\n1\n\n# south\n2\n")) == 2
    assert len(read("a.txt", "name\nVega\n\nCanopus\n")) == 2


def test_a_blank_row_is_noticed_at_the_end_of_a_block(read):
    rows = ("x" * 1023 + "\n") * 2047 + "x" * 1022 + "\n\n"
    with pytest.raises(InvalidInput, match=r"line 2050 of .* is blank"):
        read("a.csv", f"name\n{rows}last\n")
