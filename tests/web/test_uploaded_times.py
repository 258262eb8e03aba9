"""A column that an upload to TAP declares as a timestamp is compared as one."""

import pytest

from tests.web.test_tap_formats import ask


def select(site, times, rest):
    rows = "".join(f"<TR><TD>{time}</TD></TR>" for time in times)
    table = f"""<VOTABLE><RESOURCE><TABLE>
        <FIELD name="t" datatype="char" arraysize="*" xtype="timestamp"/>
        <DATA><TABLEDATA>{rows}</TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>"""
    return ask(site, "csv", f"SELECT t FROM TAP_UPLOAD.t {rest}", upload=table)


@pytest.mark.parametrize(
    ("condition", "count"),
    [
        ("t < '2024-01-02 12:00:00'", 2),
        ("t >= '2024-01-02T06:00:00Z'", 2),
        ("t = '2024-01-02T06:00:00.000'", 1),
        ("t IS NOT NULL", 3),
    ],
)
def test_any_spelling_of_a_time_selects_the_same_rows(anonymous, condition, count):
    times = ["2024-01-02", "2024-01-02T06:00:00", "9999-12-31T00:00:00Z", ""]
    answer = select(anonymous, times, f"WHERE {condition}")
    assert answer.ok, answer.text
    assert len(answer.text.splitlines()) == 1 + count


def test_nanoseconds_are_kept(anonymous):
    time = "2024-01-02T06:00:00.123456789"
    assert select(anonymous, [time], "").text.split() == ["t", time]


def test_a_value_that_is_no_time_is_named(anonymous):
    answer = select(anonymous, ["last night"], "")
    assert answer.status_code == 400
    assert "last night" in answer.text
