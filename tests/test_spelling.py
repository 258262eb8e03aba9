"""A bare name finds the nearest column that has it in any case, or is refused as ambiguous."""

import pyarrow as pa
import pytest

import skyweave

TABLES = {
    "targets": {"ID": [1], "RA": [10.0], "DEC": [0.0]},
    "twins": {"id": [1, 2], "b": [1, 2], "B": [2, 1]},
    "fits": pa.table({"fit": [{"Mag": 3}]}),
}


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("spelling")) as sky:
        sky.ingest("stars", {"id": [1, 2, 3], "ra": [10.0, 20.0, 30.0], "dec": [0.0] * 3})
        yield lambda text: sky.sql(text, tables=TABLES).to_arrow().column(0).to_pylist()


CONDITIONS = {
    "id IN (SELECT id FROM targets)": [1],
    "ID NOT IN (SELECT Id FROM targets)": [2, 3],
    "EXISTS (SELECT 1 FROM targets WHERE distance(ra, dec, s.ra, s.dec) < 0.001)": [1],
    "EXISTS (SELECT 1 FROM targets t WHERE t.id = s.ID)": [1],
    "id IN (SELECT s.id FROM targets s)": [1],
    "id IN (SELECT id FROM (SELECT * FROM targets))": [1],
    "id IN (SELECT id FROM (SELECT * EXCLUDE (ra) FROM targets) t)": [1],
    "id IN (WITH w AS (SELECT t.* FROM targets t) SELECT id FROM w)": [1],
    'id IN (SELECT id FROM (SELECT 2 AS "ID") t)': [2],
    'id IN (SELECT id FROM (VALUES (2)) t("Id"))': [2],
    "id = (SELECT max(id) FROM targets)": [1],
    'id IN (SELECT s."id" FROM targets)': [1, 2, 3],
}
STATEMENTS = {
    f"SELECT id FROM stars s WHERE {condition} ORDER BY id": ids
    for condition, ids in CONDITIONS.items()
} | {
    "SELECT s.id FROM stars s NATURAL JOIN targets": [1],
    "SELECT id FROM targets JOIN stars USING (id) WHERE id > 0": [1],
    "SELECT b FROM twins ORDER BY B": [2, 1],
    "SELECT -s.id AS ID FROM stars s, targets ORDER BY id": [-3, -2, -1],
    'SELECT t."ID" FROM stars s JOIN targets t USING (id)': [1],
    "SELECT fit.mag FROM fits": [3],
}


@pytest.mark.parametrize("text", STATEMENTS)
def test_a_name_means_the_nearest_column_in_any_case(ask, text):
    assert ask(text) == STATEMENTS[text]


@pytest.mark.parametrize(
    "text",
    [
        "SELECT Id FROM stars, targets",
        'SELECT 1 FROM stars WHERE id IN (SELECT "id" FROM targets)',
        "SELECT -id AS b FROM twins ORDER BY B",
        "SELECT B FROM (SELECT b FROM twins) t",
        "SELECT 1 FROM stars WHERE EXISTS (SELECT 1 FROM twins x, twins y WHERE id = 3)",
        "SELECT 1 FROM stars NATURAL JOIN (SELECT * FROM targets) t",
        "SELECT * FROM stars UNION ALL BY NAME SELECT * FROM targets",
    ],
)
def test_a_name_whose_meaning_is_in_doubt_is_refused(ask, text):
    with pytest.raises(skyweave.InvalidInput, match=r"is ambiguous|differ only in case"):
        ask(text)


def test_what_is_computed_from_a_subquery_with_no_name_is_named_by_its_columns_alone(sky):
    found = sky.sql("SELECT max(n), n + 1, n FROM (SELECT 1 AS n) GROUP BY n")
    assert found.schema.names == ["max(n)", "n + Int64(1)", "n"]


def test_the_answer_shows_no_name_that_was_made_up_for_planning(sky):
    two = "(SELECT 1 AS n, 2 AS m), (SELECT 3 AS n)"
    assert sky.sql(f"SELECT * FROM {two}").schema.names == ["subquery_1_n", "m", "subquery_2_n"]
    assert sky.sql(f"SELECT max(m) FROM {two}").schema.names == ["max(m)"]
    assert sky.sql("SELECT -n AS n FROM (SELECT 1 AS n) t ORDER BY t.n").schema.names == ["n"]


@pytest.mark.parametrize(
    ("rest", "expected"),
    [
        ("g.id FROM a g WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.ra = g.ra)", [2]),
        ("id FROM a g WHERE id IN (SELECT id - 6 FROM b WHERE G.ra < 40 AND g > 18)", [1]),
        ("(SELECT max(g) FROM b WHERE b.ra = g.ra) FROM a g ORDER BY id", [18.5, None]),
    ],
)
def test_an_outer_table_may_be_called_like_a_column_of_a_subquery(sky, rest, expected):
    tables = {"a": {"id": [1, 2], "ra": [30.0, 31.0]}, "b": {"id": [7], "ra": [30.0], "g": [18.5]}}
    assert sky.sql(f"SELECT {rest}", tables=tables).to_arrow()[0].to_pylist() == expected
