"""A missing number in a text file is null however it is spelt, and numbers stay numbers."""

import pyarrow as pa
import pytest

import skyweave

MISSING = [
    "nan",
    "NaN",
    "-nan",
    "NAN",
    "...",
    "---",
    "-",
    ".",
    "?",
    "***",
    "INDEF",
    r"\nodata",
    "#N/A",
    "#DIV/0!",
    "<NA>",
    "NA",
    "none",
    "masked",
    "—",
    "…",
]
LONG = 105875857291264641


@pytest.fixture
def column(select, tmp_path):
    """The column that a CSV has, with these fields."""

    def column(*fields, name="x"):
        (tmp_path / "a.csv").write_text(f"{name},y\n" + "".join(f"{field},1\n" for field in fields))
        return select(tmp_path / "a.csv").to_arrow()[name]

    return column


@pytest.mark.parametrize("missing", MISSING)
def test_a_missing_value_is_null_and_leaves_the_type_alone(column, missing):
    for value, field, kind in (9.5, "9.5", "double"), (LONG, LONG, "int64"), (True, "true", "bool"):
        found = column(field, missing)
        assert (found.to_pylist(), str(found.type)) == ([value, None], kind)
    assert column("vega", missing).to_pylist() == ["vega", missing]


def test_a_column_of_placeholders_alone_is_text_only_if_they_could_be(column):
    assert column("nan", "nan").type == pa.float64()
    assert column("nan", "INDEF").null_count == 2
    assert column("NA", "Nan").to_pylist() == ["NA", "Nan"]


def test_a_file_or_a_block_with_nothing_but_missing_values_leaves_the_type_alone(select, tmp_path):
    (tmp_path / "a.csv").write_text("n,mag\n" + "nan,INDEF\n" * 500_000 + f"{LONG},9.5\n")
    (tmp_path / "b.csv").write_text("mag,n\n...,NA\n")
    (tmp_path / "c.csv").write_text("mag,n\n15.5,---\n")
    found = select(tmp_path, "max(n) AS n, max(mag) AS mag, count(mag) AS known, count(*) AS rows")
    assert found.to_arrow().to_pylist() == [{"n": LONG, "mag": 15.5, "known": 2, "rows": 500_003}]


@pytest.mark.parametrize(
    ("fields", "numbers"),
    [
        ("009 1200 950", [9, 1200, 950]),
        ("-05 +20 +00", [-5, 20, 0]),
        ("009 12.5", [9, 12.5]),
        ("−28.9 1.5D+03", [-28.9, 1500]),  # noqa: RUF001
    ],
)
def test_numbers_that_are_padded_or_typeset_are_numbers(column, fields, numbers):
    assert column(*fields.split()).to_pylist() == numbers


def test_codes_and_ids_keep_their_zeros(column, sky, name, tmp_path):
    for fields in ["007", "123"], ["007", "7"], ["0012", "1e10"]:
        assert column(*fields).to_pylist() == fields
    assert column("009", "1200", name="objID").to_pylist() == ["009", "1200"]
    (tmp_path / "b.csv").write_text("star,ra,dec\n009,1,1\n1200,2,2\n")
    sky.ingest(name, tmp_path / "b.csv", id="star")
    assert sorted(sky.search(name).to_arrow()["star"].to_pylist()) == ["009", "1200"]


def test_a_number_of_ecsv_may_be_missing_in_the_same_ways(select, tmp_path):
    head = "# %ECSV 1.0\n# ---\n# datatype:\n# - {name: x, datatype: float64}\nx\n"
    (tmp_path / "a.ecsv").write_text(head + "1.5\n-nan\n--\nINDEF\n")
    assert select(tmp_path / "a.ecsv").to_arrow()["x"].to_pylist() == [1.5, None, None, None]


def test_words_that_are_declared_text_are_no_nulls(sky, name, tmp_path):
    rows = {"id": [1, 2], "ra": [1.0, 2.0], "dec": [1.0, 2.0]}
    sky.ingest(name, rows | {"flag": pa.nulls(2, pa.float64())}, key="nulls")
    (path := tmp_path / "a.csv").write_text("id,ra,dec,flag\n1,1.0,1.0,NA\n2,2.0,2.0,-\n")
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, path, key="nulls", as_text="flag")
    sky.ingest(name, rows | {"flag": [1.5, 2.5]}, key="floats")
    with pytest.raises(skyweave.InvalidInput, match="column 'flag'"):
        sky.ingest(name, path, key="words", as_text="flag")
    assert sky.ingest(name, path, key="words").rows == 2


@pytest.mark.parametrize("name", [r"Barnard\'s Star", r"a\\b c"])
def test_what_may_be_an_escape_of_topcats_is_refused_between_spaces(read, name):
    with pytest.raises(skyweave.InvalidInput, match="backslash in quotes"):
        read("a.txt", f'# name ra dec\n  "{name}" 269.45 4.69\n')


def test_other_backslashes_are_characters(read):
    assert read("a.txt", 'name ra dec\n"\\alpha Cen" 1 2\n')["name"].to_pylist() == [r"\alpha Cen"]
    assert read("a.csv", 'name,ra\n"a\\\'b",1\n')["name"].to_pylist() == [r"a\'b"]
