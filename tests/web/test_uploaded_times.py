"""A column that a VOTable declares as a timestamp is compared as one."""

import pyarrow as pa
import pytest

from tests.web.test_tap_formats import ask


def votable(times):
    rows = "".join(f"<TR><TD>1</TD><TD>2</TD><TD>3</TD><TD>{time}</TD></TR>" for time in times)
    return f"""<VOTABLE><RESOURCE><TABLE><FIELD name="id" datatype="long"/>
        <FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>
        <FIELD name="t" datatype="char" arraysize="*" xtype="timestamp"/>
        <DATA><TABLEDATA>{rows}</TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>"""


def select(site, times, rest):
    return ask(site, "csv", f"SELECT t FROM TAP_UPLOAD.t {rest}", upload=votable(times))


@pytest.mark.parametrize(
    ("condition", "count"),
    [
        ("t < '2024-01-02 12:00:00'", 2),
        ("t >= '2024-01-02T06:00:00Z'", 2),
        ("t = '2024-01-02T06:00:00.000'", 1),
        ("t IS NOT NULL", 3),
        ("t <> ''", 3),
        ("t BETWEEN '2024-01' AND '2025'", 2),
    ],
)
def test_any_spelling_of_a_time_selects_the_same_rows(anonymous, condition, count):
    times = ["2024-01-02", "2024-01-02T06:00:00", " 9999-12-31T00:00", ""]
    answer = select(anonymous, times, f"WHERE {condition}")
    assert answer.ok, answer.text
    assert len(answer.text.splitlines()) == 1 + count


def test_nanoseconds_are_kept(anonymous):
    time = "2024-01-02T06:00:00.123456789"
    assert select(anonymous, [time], f"WHERE t = '{time}'").text.split() == ["t", time]


def test_a_value_that_is_no_time_matters_only_if_it_is_compared(anonymous):
    assert select(anonymous, ["last night"], "WHERE t LIKE 'last%'").ok
    answer = select(anonymous, ["last night"], "WHERE t > '2024-01-01'")
    assert answer.status_code == 400
    assert "last night" in answer.text


def test_a_catalog_that_came_from_a_votable_compares_its_times_too(sky, name, tmp_path):
    (path := tmp_path / "visits.vot").write_text(votable(["2024-01-02T06:00:00"]))
    sky.ingest(name, path)
    cut = "t < '2024-01-02 12:00:00'"
    assert sky.search(name, where=cut).count() == 1
    assert sky.sql(f"SELECT 1 FROM (SELECT t FROM {name}) WHERE {cut}").count() == 1


@pytest.mark.parametrize(
    "rest",
    [
        "GROUP BY id HAVING min(t) < '2024-01-02 12:00:00'",
        "QUALIFY max(t) OVER (PARTITION BY id) < '2024-01-02 12:00:00'",
        "WHERE t <= (SELECT max(t) FROM y)",
        "JOIN y USING (t)",
        "WHERE t IN (SELECT t FROM y)",
        "WHERE NOT (t NOT IN (SELECT t FROM y))",
        "WHERE t >= ALL (SELECT t FROM y) AND id = 0",
    ],
)
def test_times_are_compared_as_times_in_aggregates_subqueries_and_joins(sky, rest):
    schema = pa.schema(
        [("id", pa.int64()), pa.field("t", pa.string(), metadata={"xtype": "timestamp"})]
    )
    x = pa.table([[0, 1], ["2024-01-02T06:00:00", "2024-01-02T18:00:00"]], schema=schema)
    y = pa.table([[0], ["2024-01-02T06:00:00.000"]], schema=schema)
    found = sky.sql(f"SELECT x.id FROM x {rest}", tables={"x": x, "y": y})
    assert found.to_arrow()["id"].to_pylist() == [0]
