"""A line of a text table that may or may not be a row is never guessed at."""

import pytest

import skyweave
from skyweave import InvalidInput
from tests.files.test_text_lines import ECSV, units_of, vizier


@pytest.mark.parametrize(
    "report",
    [
        "#INFO\tQUERY_STATUS=OVERFLOW\ttruncated result (maxtup=50)",
        "#INFO\tWarning=truncated result (maxtup=50)\t",
        "#++++truncated result (maxtup=50)",
        "#INFO\tError=Request has been interrupted\t",
    ],
)
def test_a_table_of_which_vizier_says_that_it_lacks_rows_is_refused(read, report):
    for text in f"{vizier()}{report}\n", f"{report}\n{vizier()}":
        with pytest.raises(InvalidInput, match=r"only the first rows|query failed"):
            read("a.tsv", text)
    assert len(read("a.tsv", vizier() + "#INFO\tWarning=No center provided++++\n")) == 3


@pytest.mark.parametrize(
    "text",
    [
        "name\nvega\n---\nsirius\n",
        "name,v\nvega,---\n--------\nsirius,1\n",
        "key,value\nunit,deg\nradius,5\n",
    ],
)
def test_a_first_row_is_not_taken_for_units(read, text):
    with pytest.raises(InvalidInput, match=r"line 2 of .* may give units or be a row"):
        read("a.csv", text)


def test_a_row_between_two_rules_is_not_taken_for_units(read):
    assert len(read("a.csv", "name,kind\n---\nvega,A0\n---\nsirius,A1\n---\n")) == 2
    with pytest.raises(InvalidInput, match="may give units or be a row"):
        read("a.csv", "name,v\n---\nvega,saturated\n---\nsirius,1\n---\n")


@pytest.mark.parametrize(
    "between",
    [
        "---,---,---\n,deg,deg\n",
        "===,===,===\n,deg,deg\n===,===,===\n",
        "1,deg,deg\n",
        "1e-17,deg,deg\n---,---,---\n",
    ],
)
def test_units_may_stand_under_a_rule_and_be_a_scale(read, between):
    found = read("a.csv", f"z,x,y\n{between}7,9,1\n8,10,2\n")
    assert found.to_pydict() == {"z": [7, 8], "x": [9, 10], "y": [1, 2]}
    assert units_of(found)["x"] == "deg"


@pytest.mark.parametrize(
    "between",
    [",K\n", "-,erg/s/cm2\n", "---,---\n,K\n", "text,double\n,mag\n", ",mag\nName,Magnitude\n"],
)
def test_words_that_would_turn_a_column_of_numbers_into_text_are_refused(read, between):
    with pytest.raises(InvalidInput, match="only words above"):
        read("a.csv", f"name,x\n{between}vega,9\nsirius,10\n")


def test_a_first_row_of_limits_is_a_row(tmp_path):
    (tmp_path / "a.csv").write_text("name,g,r\nvega,<20.5,>21\nsirius,1,2\ndeneb,3,4\n")
    with skyweave.open(tmp_path / "sky") as sky:
        rows = sky.sql("SELECT * FROM t", tables={"t": tmp_path / "a.csv"}, as_text=["g", "r"])
        assert len(rows) == 3


@pytest.mark.parametrize("rule", ["=====,=====", "========,"])
def test_equals_signs_among_the_rows_are_a_rule(read, rule):
    assert read("a.csv", f"a,b\n9,1\n{rule}\n10,2\n").to_pydict() == {"a": [9, 10], "b": [1, 2]}


@pytest.mark.parametrize(
    "line", ["#units,deg,deg", "#note: a, b, c", "#faint ones,,", '#1,2,"a\nb,3,c"']
)
def test_a_line_with_a_hash_that_is_unlike_the_rows_is_refused(read, line):
    with pytest.raises(InvalidInput, match=r"line 3 of .* may be a comment or a row"):
        read("a.csv", f"name,x,y\nvega,1,2\n{line}\nsirius,3,4\n")


@pytest.mark.parametrize("error", ["#REF!", "#NAME?", "#NULL!", "-nan(ind)", "1.#QNAN"])
def test_an_error_in_the_first_column_is_missing_and_its_row_is_kept(read, error):
    found = read("a.csv", f"a,b\n1.5d+1,1\n{error},2\n")
    assert found.to_pydict() == {"a": [15, None], "b": [1, 2]}
    found = read("a.csv", f"a,b\n15,1\n{error},2\n")
    assert found.to_pydict() == {"a": [15, None], "b": [1, 2]}


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("\ufeffa,b", "\ufeffa,b"),
        ('\ufeff"a","b"', '\ufeff"a","b"'),
        (",b", ",b"),
        ("a,b", "B,A"),
    ],
    ids=["spreadsheet", "quoted", "pandas", "reordered"],
)
def test_files_that_were_joined_are_refused_however_the_second_header_is_spelt(read, first, second):
    with pytest.raises(InvalidInput, match=r"line 3 of .* repeats the names"):
        read("a.csv", f"{first}\n0,9\n{second}\n1,10\n")


def test_joined_files_of_ecsv_are_refused_even_if_they_hold_only_text(read):
    with pytest.raises(InvalidInput, match="starts a second table"):
        read("a.ecsv", (ECSV.replace("float64", "string") + "vega x\n") * 2)
