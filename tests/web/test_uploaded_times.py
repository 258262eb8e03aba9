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


def declared(values, kind=None):
    field = pa.field("t", kind or pa.string(), metadata={"xtype": "timestamp"})
    return pa.table([range(len(values)), values], schema=pa.schema([("id", pa.int64()), field]))


# In the order of their times, which is not that of their letters.
TIMES = [
    "1066-10-14",
    "2024-01-02T06:00:00Z",
    "2024-01-02T06:00:00.123456001",
    "2024-01-02 06:00:00.123456789",
    "9999-12-31T00:00",
]


@pytest.mark.parametrize(
    ("statement", "ids"),
    [
        ("SELECT x.id FROM x JOIN y USING (t)", [2]),
        ("SELECT x.id FROM x JOIN y ON x.t = y.t", [2]),
        ("SELECT x.id FROM x JOIN plain USING (t)", [2]),
        ("SELECT x.id FROM x JOIN zoned USING (t)", [2]),
        ("SELECT count(*) FROM x JOIN plain USING (t)", [1]),
        ("SELECT count(*) FROM zoned JOIN x USING (t)", [1]),
        ("SELECT count(*) FROM (SELECT t FROM x EXCEPT SELECT t FROM y)", [4]),
        ("SELECT id FROM x WHERE t IN (SELECT t FROM y)", [2]),
        ("SELECT id FROM x WHERE t IN (SELECT t FROM zoned UNION SELECT t FROM zoned)", [2]),
        ("SELECT id FROM plain WHERE t IN (SELECT t FROM x WHERE x.id > plain.id)", [0]),
        ("SELECT id FROM x WHERE t > ALL (SELECT t FROM y) ORDER BY id", [3, 4]),
        ("SELECT id FROM x WHERE t = '2024-01-02T06:00:00.123456789'", [3]),
        ("SELECT id FROM x WHERE t = (SELECT max(t) FROM x WHERE id < 4)", [3]),
        ("SELECT id FROM x QUALIFY t = min(t) OVER (PARTITION BY id < 2) ORDER BY id", [0, 2]),
        ("SELECT x.id FROM x, y WHERE greatest(x.t, y.t) > y.t ORDER BY 1", [3, 4]),
        ("SELECT id FROM x WHERE coalesce(t, '2000-01-01') > '2024-01-02 07:00'", [4]),
        (
            "SELECT id FROM (SELECT id, CASE WHEN id > 0 THEN t END AS u FROM x) "
            "WHERE u < '2024-01-02 06:00:00.1'",
            [1],
        ),
        ("SELECT id FROM x ORDER BY t", [0, 1, 2, 3, 4]),
        ("SELECT id FROM x ORDER BY t DESC LIMIT 2", [4, 3]),
        ("SELECT DISTINCT ON (id < 4) id FROM x ORDER BY id < 4, t DESC", [4, 3]),
        ("SELECT DISTINCT ON (t) id FROM x WHERE id IN (0, 4) ORDER BY t", [0, 4]),
        ("SELECT rank() OVER (ORDER BY t) FROM x ORDER BY id", [1, 2, 3, 4, 5]),
        ("SELECT first_value(id ORDER BY t) FROM x WHERE id > 0", [1]),
        (
            "SELECT id FROM x QUALIFY t = max(t) OVER "
            "(ORDER BY CASE WHEN t > '2000-01-01' THEN t END) ORDER BY id",
            [1, 2, 3, 4],
        ),
        # Zero has two signs, and NaN has too.
        ("SELECT id FROM x QUALIFY t = max(t) OVER (PARTITION BY (id - 2.5) * 0)", [4]),
        ("SELECT id FROM x QUALIFY t = max(t) OVER (PARTITION BY (id - 2.5) * 0 / 0)", [4]),
    ],
)
def test_declared_times_keep_any_year_and_every_digit(sky, statement, ids):
    one = "2024-01-02 03:00:00.123456001-03:00"
    zoned = pa.array([one]).cast(pa.timestamp("ns", "America/Santiago"))
    tables = {"x": declared(TIMES), "y": declared([one])}
    tables |= {"plain": {"id": [0], "t": [one]}, "zoned": {"t": zoned}}
    assert sky.sql(statement, tables=tables).to_arrow()[0].to_pylist() == ids


@pytest.mark.parametrize("kind", [pa.string(), pa.large_string(), pa.string_view()], ids=str)
def test_what_is_chosen_among_declared_times_is_text_with_every_digit(sky, kind):
    statement = """SELECT min(t), max(t), max(t) FILTER (WHERE id < 4),
        min(coalesce(t, 'not observed')) FILTER (WHERE id = 6) FROM x"""
    found = sky.sql(statement, tables={"x": declared([*TIMES, "", None], kind)}).to_arrow()
    assert [column[0].as_py() for column in found.columns] == [
        "1066-10-14T00:00:00",
        "9999-12-31T00:00:00",
        "2024-01-02T06:00:00.123456789",
        "not observed",
    ]
    assert found.schema.field(0).metadata == {b"xtype": b"timestamp"}
