"""Light curves are gathered into lists with `array_agg`, and taken apart again with `unnest`."""

import duckdb
import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests.skies import all_sky

RANDOM = np.random.default_rng(0)
POINTS = (
    all_sky(1, 3000)
    .append_column("star", pa.array(RANDOM.integers(0, 200, 3000)))
    .append_column("mjd", pa.array(60_000 + RANDOM.permutation(3000) / 8))
    .append_column("band", pa.array(RANDOM.choice(["g", "r", None], 3000), pa.string()))
    .append_column("fluxes", pa.array([[1.5, None, 3.0], [], None, [4.0]] * 750))
)
CURVES = """SELECT star, array_agg(mjd ORDER BY mjd) AS times, array_agg(mag ORDER BY mjd) AS mags
    FROM t GROUP BY star"""


@pytest.fixture(scope="module")
def points(stored):
    return stored(POINTS)


@pytest.mark.parametrize(
    "statement",
    [
        CURVES,
        "SELECT array_agg(band ORDER BY mjd DESC) AS a, array_agg(id ORDER BY mag) AS b FROM t",
        "SELECT star, array_agg(id ORDER BY id) FILTER (WHERE mag < 16) AS a FROM t GROUP BY star",
        "SELECT array_agg(id) AS a FROM t WHERE id < 0",
        "SELECT star, unnest(a) AS id FROM (SELECT star, array_agg(id) AS a FROM t GROUP BY star)",
        f"SELECT star, UNNEST(times) AS mjd, unnest(mags) AS mag FROM ({CURVES})",
        "SELECT id, unnest(fluxes) AS flux FROM t",
        "SELECT id, unnest(fluxes) AS flux FROM t ORDER BY flux DESC NULLS LAST, id LIMIT 800",
        "SELECT DISTINCT unnest(fluxes) AS fluxes FROM t",
        "SELECT count(*) AS n FROM (SELECT unnest(fluxes) FROM t)",
        "SELECT count(*) AS n FROM (SELECT unnest(fluxes) AS f FROM t LIMIT 7)",
        "SELECT * FROM (SELECT id, fluxes, unnest(fluxes) AS f FROM t) WHERE f > 2 AND id < 50",
        "SELECT b.id FROM (SELECT unnest(fluxes) AS f FROM t) a JOIN t b ON b.id = a.f",
        "SELECT id FROM t WHERE id IN (SELECT unnest(fluxes) FROM t)",
    ],
)
def test_lists_are_made_and_taken_apart_as_in_duckdb(sky, points, statement):
    statement = f"WITH t AS (SELECT * FROM {points}) {statement}"
    expected = pa.table(duckdb.connect().register(points, POINTS).sql(statement)).to_pylist()
    found = sky.sql(statement).to_arrow().to_pylist()
    assert sorted(found, key=str) == sorted(expected, key=str)


@pytest.mark.parametrize(
    ("selected", "remedy"),
    [
        ("unnest(fluxes) + 1", "as a subquery"),
        ("max(unnest(fluxes))", "as a subquery"),
        ("array_agg(id) OVER ()", "GROUP BY"),
        ("array_agg(DISTINCT id)", "SELECT DISTINCT"),
    ],
)
def test_other_forms_are_refused_with_a_remedy(sky, points, selected, remedy):
    with pytest.raises(skyweave.InvalidInput, match=remedy):
        sky.sql(f"SELECT {selected} FROM {points}")


def test_a_long_list_cannot_multiply_a_long_text(sky):
    table = {"text": ["x" * 1_000_000], "items": [list(range(100_000))]}
    with pytest.raises(skyweave.InvalidInput, match="single row"):
        sky.sql("SELECT text, unnest(items) FROM t", tables={"t": table}).head()
