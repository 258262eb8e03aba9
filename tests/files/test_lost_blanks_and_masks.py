"""A unit does not slide to another column, and a mask holds for the elements of an array."""

import pandas as pd
import pytest
from astropy.table import MaskedColumn, Table

import skyweave

NAMES, UNITS, ROW = "id  ra   dec  plx rv", "    deg  deg  mas km s-1", "1   10.5 20.5 1.5 3.0"


@pytest.mark.parametrize(
    "lines",
    [
        [NAMES, UNITS, ROW],
        [NAMES, UNITS, "-" * 24, ROW],
        ["id\tra\tdec\tplx", "deg\tdeg\tmas", "--\t--\t---\t---", "1\t10.5\t20.5\t1.5"],
    ],
)
def test_a_line_of_units_that_gives_one_to_the_id_is_refused(load, tmp_path, lines):
    (path := tmp_path / "a.txt").write_text("\n".join(lines) + "\n")
    with pytest.raises(skyweave.InvalidInput, match="which column each is for"):
        load(path)


def test_the_masked_elements_of_an_array_stay_masked_through_pandas(load, tmp_path):
    mags = MaskedColumn([[99.0, 1.0], [2.0, 99.0]], mask=[[1, 0], [0, 1]])
    table = Table({"id": [1, 2], "ra": [1.0, 2.0], "dec": [1.0, 1.0], "mag": mags})
    table.write(path := tmp_path / "a.parquet")
    assert load(pd.read_parquet(path)).to_arrow()["mag"].to_pylist() == [[None, 1.0], [2.0, None]]


def test_an_angle_and_a_column_density_are_two_units(read):
    rows = read("a.txt", "ra dec err nh\ndeg deg arcsec cm-2\n10.0 20.0 3.0 4.0\n")
    assert [field.metadata[b"unit"] for field in rows.schema][2:] == [b"arcsec", b"cm-2"]


def test_small_words_above_capitals_are_a_header_under_any_title(read):
    rows = read("a.csv", "# observed tiles\ntile,camera\nA,b\nC,d\n")
    assert rows.to_pydict() == {"tile": ["A", "C"], "camera": ["b", "d"]}
