"""Tables of CDS and IPAC lose nothing that lies outside their columns or their types."""

import pytest

from skyweave import InvalidInput

RULE = "-" * 80 + "\n"
README = f"""File Summary:
{RULE} FileName Lrecl Records Explanations
{RULE}a.dat 20 2 The stars
{RULE}Byte-by-byte Description of file: a.dat
{RULE}   Bytes Format Units Label Explanations
{RULE}   1-  6 A6   --- Name  Name
   8- 13 F6.2 deg RAdeg Right ascension
  15- 20 F6.2 deg DEdeg Declination
{RULE}"""
ROW = " a Men 123.45 -12.34\n"


@pytest.fixture(autouse=True)
def readme(tmp_path):
    (tmp_path / "ReadMe").write_text(README)


@pytest.mark.parametrize("name", ["\u03c0 Men ", " \u03c0 Men ", " \u03c0 Men|"])
def test_a_row_may_line_up_by_its_bytes_or_by_its_letters(read, name):
    found = read("a.dat", f"{name}123.45 -12.34\n{ROW}").to_pylist()[0]
    assert found == {"Name": "\u03c0 Men", "RAdeg": 123.45, "DEdeg": -12.34}


@pytest.mark.parametrize(
    ("text", "refusal"),
    [
        (ROW + ROW.lstrip(), "line 2 of .* has `1` outside the columns"),
        (ROW + ROW.replace("34\n", "345\n"), "line 2 of .* has `5` outside the columns"),
        (ROW + (ROW * 2).replace("\n", "\r"), "CR alone"),
    ],
)
def test_nothing_outside_the_columns_is_dropped(read, text, refusal):
    with pytest.raises(InvalidInput, match=refusal):
        read("a.dat", text)


def test_text_may_not_run_past_the_last_bar(read):
    with pytest.raises(InvalidInput, match="has `253` outside the columns"):
        read("a.tbl", "|obj|\n|c  |\n NGC 253\n")


@pytest.mark.parametrize(
    ("name", "head", "row"),
    [("a.dat", "", ROW), ("a.tbl", "\\RowsRetrieved = 2\n|n|\n|i|\n", " 1\n")],
)
def test_a_table_must_have_the_rows_that_it_counts(read, name, head, row):
    assert len(read(name, head + row * 2)) == 2
    with pytest.raises(InvalidInput, match=r"has 1 rows, but .* says 2"):
        read(name, head + row + "\n")


@pytest.mark.parametrize("ids", [["007", "07", "7"], [2**63 + 1, 2**63 + 2], ["1.1", "1.10"]])
def test_ipac_without_types_keeps_its_ids(read, ids):
    text = f"|{'id':20}|\n" + "".join(f" {each:<20} \n" for each in ids)
    assert read("a.tbl", text)["id"].to_pylist() == ids


def test_nor_does_it_change_an_id_beyond_the_rows_that_gave_the_type(read):
    with pytest.raises(InvalidInput, match="`id` would change as numbers"):
        read("a.tbl", "|id |\n" + " 123 \n" * 400_000 + " 007 \n")
