"""A part of a statement that is used twice has the same rows both times."""

import numpy as np
import pyarrow as pa
import pytest

ROWS = 30_000


@pytest.fixture(scope="module")
def ask(sky, stored):
    random = np.random.default_rng(1)
    columns = {
        "id": np.arange(ROWS),
        "ra": random.uniform(0, 360, ROWS),
        "dec": random.uniform(-90, 90, ROWS),
        "flux": random.random(ROWS),
        "field": random.integers(0, 50, ROWS),
    }
    name = stored(pa.table(columns))
    return lambda text: sky.sql(text.replace("stars", name)).to_arrow()[0].to_pylist()


SAMPLE = "WITH s AS (SELECT * FROM stars LIMIT 100)"
PAIRS = "SELECT count(*) FROM s a JOIN s b ON a.id = b.id"
MEANS = "SELECT avg(flux) FROM stars GROUP BY field"
COUNTS = {
    f"{SAMPLE} {PAIRS}": 100,
    f"{SAMPLE} SELECT count(*) FROM s a JOIN s b ON distance(a.ra, a.dec, b.ra, b.dec) < 1e-7": 100,
    f"{SAMPLE} SELECT count(*) FROM s WHERE id NOT IN (SELECT id FROM s)": 0,
    f"{SAMPLE} SELECT count(*) FROM (SELECT id FROM s UNION SELECT id FROM s)": 100,
    f"{SAMPLE} SELECT count(*) FROM (SELECT id FROM s EXCEPT SELECT id FROM s)": 0,
    f"""{SAMPLE}, t AS (SELECT id FROM s LIMIT 10)
        SELECT count(*) FROM s JOIN t a ON s.id = a.id JOIN t b ON a.id = b.id""": 10,
    f"WITH s AS (SELECT id FROM stars WHERE id IN (SELECT id FROM stars) LIMIT 9) {PAIRS}": 9,
    f"WITH s AS (SELECT id FROM stars ORDER BY field LIMIT 100) {PAIRS}": 100,
    f"WITH s AS (SELECT DISTINCT ON (field) id FROM stars) {PAIRS}": 50,
    f"WITH s AS (SELECT first_value(id) AS id FROM stars GROUP BY field) {PAIRS}": 50,
    f"WITH s AS (SELECT id, row_number() OVER () AS r FROM stars) {PAIRS} AND a.r = b.r": ROWS,
    f"WITH s(m) AS ({MEANS}) SELECT count(*) FROM s WHERE m = (SELECT max(m) FROM s)": 1,
    f"SELECT count(*) FROM ({MEANS} HAVING avg(flux) >= ALL ({MEANS}))": 1,
}


@pytest.mark.parametrize("text", COUNTS, ids=lambda text: " ".join(text.split()))
def test_a_part_whose_rows_could_vary_is_computed_once(ask, text):
    # Two runs of a part often agree by luck, so the plan is checked as well as the answer.
    assert any("KeptExec" in line for line in ask(f"EXPLAIN {text}"))
    assert ask(text) == [COUNTS[text]]


def test_two_different_parts_are_kept_apart(ask):
    tables = f"{SAMPLE}, t AS (SELECT * FROM stars LIMIT 7)"
    twice = "(SELECT count(*) FROM {0}) + (SELECT count(id) FROM {0})".format
    assert ask(f"{tables} SELECT 1000 * ({twice('s')}) + {twice('t')}") == [200_014]


def test_a_filtered_catalog_is_still_matched_where_it_lies(ask):
    plan = ask("""EXPLAIN WITH s AS (SELECT * FROM stars WHERE flux > 0.5)
        SELECT count(*) FROM s a JOIN s b ON distance(a.ra, a.dec, b.ra, b.dec) < 0.01""")
    assert not any("KeptExec" in line or "fed rows" in line for line in plan)
