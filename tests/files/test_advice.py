"""A file whose ids or positions won't do is refused with advice that leads to the right answer."""

import numpy as np
import pytest
from astropy.coordinates import Angle
from astropy.table import Table

from skyweave import InvalidInput

STARS = {"name": ["a", "b"], "ra": [1.0, 2.0], "dec": [3.0, 4.0]}
SEXAGESIMAL = {"ra": ["01:02:03.4", "02:03:04.5"], "dec": ["+05:06:07", "-06:07:08"]}


@pytest.fixture(params=["a.fits", "a.csv"])
def refusal(load, tmp_path, request):
    def send(columns, **options):
        Table(columns, **options).write(tmp_path / request.param)
        with pytest.raises(InvalidInput) as raised:
            load(tmp_path / request.param)
        return str(raised.value)

    return send


def test_a_table_without_ids_is_told_to_number_its_rows(refusal):
    message = refusal({"ra": [1, 2], "dec": [3, 4], "mag": [5.5, 6.5]})
    assert message.endswith("such as the rows' numbers")


def test_only_integers_and_strings_are_offered_as_ids(refusal):
    message = refusal({"ra": [1.5], "dec": [2.5], "mag": [3.5], "star": ["a"], "number": [4]})
    assert message.endswith("set id to it: star, number")


def test_galactic_positions_are_not_offered_without_a_warning(refusal):
    message = refusal({"id": [1], "kind": ["star"], "l": [1.5], "b": [2.5]})
    assert "must be ICRS, in decimal degrees, so convert galactic" in message
    assert message.endswith("holds ICRS degrees, set ra to it: l, b")


@pytest.mark.parametrize("column", SEXAGESIMAL)
def test_a_sexagesimal_position_among_decimal_ones_is_quoted(refusal, column):
    stars = {name: [values[0]] * 3 for name, values in STARS.items()}
    message = refusal(stars | {column: [SEXAGESIMAL[column][0], "1.5", "2.5"]})
    assert f"the text '{SEXAGESIMAL[column][0]}'" in message
    assert "sexagesimal" in message


def test_sexagesimal_positions_with_a_unit_are_converted_once(load, tmp_path):
    table = Table(STARS | SEXAGESIMAL, units={"ra": "hourangle"})
    table.write(tmp_path / "a.ecsv")
    for given in (tmp_path / "a.ecsv", table):
        expected = sorted(Angle(SEXAGESIMAL["ra"], "hourangle").deg)
        assert load(given).to_arrow()["ra"].to_pylist() == pytest.approx(expected)


@pytest.mark.parametrize("column", ["ra", "dec"])
def test_a_nan_position_has_its_row_named_and_a_remedy(refusal, column):
    message = refusal(STARS | {column: [1.0, np.nan]})
    assert message.startswith(("row 1 of ", "line 3 of "))
    assert "NaN" in message
    assert message.endswith("or leave the row out")
