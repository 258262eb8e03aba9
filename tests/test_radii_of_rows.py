"""A join in SQL whose radius depends on its rows runs on the cells, and is exact."""

import numpy as np
import pyarrow as pa
import pytest

from tests.moving_skies import separations, stars
from tests.vague_skies import with_errors


def with_radii(table):
    """Some radii are null and some negative."""
    row, size = np.arange(len(table)), table["a"].to_numpy()
    radii = pa.array(np.where(row % 11 == 0, -size, size), mask=row % 13 == 1)
    return table.select(["id", "ra", "dec"]).append_column("r", radii)


A = with_errors(stars(1, 900, spread_arcsec=200), 2, vague=[30, 9000, 200])
B = with_errors(stars(2, 2500, spread_arcsec=200), 2, vague=[100_000, 40, 900])
APART = "separation_arcsec(a.ra, a.dec, b.ra, b.dec)"
LIMITS = {
    f"{APART} / b.r < 3 AND {APART} < 4000": lambda a, b: np.where(
        b < 0, 4000, np.minimum(3 * b, 4000)
    ),
    f"{APART} / power(a.r * a.r + b.r * b.r, 0.5) < 3": lambda a, b: 3 * np.hypot(a, b),
    f"{APART} < 3 * a.r": lambda a, b: 3 * a + np.zeros_like(b),
    "b.r / 900 + 0.001 >= distance(b.ra, b.dec, a.ra, a.dec)": lambda a, b: 4 * b + 3.6,
    "in_cone(a.ra, a.dec, b.ra, b.dec, abs(b.r) / 1000)": lambda a, b: 3.6 * abs(b),
    f"{APART} <= 3 * sqrt(a.r * a.r + power(b.r, 2) + 1)": lambda a, b: (
        3 * (a * a + b * b + 1) ** 0.5
    ),
    f"{APART} / 2 < greatest(a.r, b.r) - 0.1": lambda a, b: 2 * (np.fmax(a, b) - 0.1),
}


@pytest.fixture(scope="module")
def catalogs(stored):
    return stored(with_radii(A)), stored(with_radii(B)[:-3], with_radii(B)[-3:])


@pytest.mark.parametrize("condition", LIMITS)
def test_each_kind_of_join_has_the_rows_of_brute_force(sky, catalogs, condition):
    radii = [with_radii(table)["r"].to_numpy() for table in (A, B)]
    is_pair = separations(A, B, None) < LIMITS[condition](radii[0][:, None], radii[1])
    ours, theirs = A["id"].to_pylist(), B["id"].to_pylist()
    pairs = [(ours[a], theirs[b]) for a, b in np.argwhere(is_pair)]
    alone = [(ours[a], 0) for a in np.flatnonzero(~is_pair.any(axis=1))]
    assert len(pairs) > 300
    left, right = catalogs
    for text, wanted in [
        (f"SELECT a.id x, b.id y FROM {left} a JOIN {right} b ON {condition}", pairs),
        (f"SELECT a.id x, b.id y FROM {right} b, mine a WHERE {condition}", pairs),
        (
            f"SELECT a.id x, coalesce(b.id, 0) y FROM {left} a LEFT JOIN {right} b ON {condition}",
            pairs + alone,
        ),
        (
            f"SELECT id x, 0 y FROM mine a WHERE "
            f"NOT EXISTS (SELECT 1 FROM {right} b WHERE {condition})",
            alone,
        ),
    ]:
        tables = {"mine": with_radii(A)} if "mine" in text else {}
        assert "within each row's radius" in sky.explain(text, tables=tables)
        rows = sky.sql(text, tables=tables).to_arrow().to_pydict().values()
        assert sorted(zip(*rows, strict=True)) == sorted(wanted)


@pytest.mark.parametrize(
    "square", ["a.v + b.v", "2 * (b.v + a.v) + 1", "a.v - b.v", "abs(a.v + b.v)"]
)
def test_the_root_of_a_negative_variance_pairs_rows_as_it_does_anywhere_else(sky, stored, square):
    rows = {"id": [0, 1, 2], "ra": [10.0, 100.0, 200.0], "dec": [0.0] * 3, "v": [1.0, -999.0, 4.0]}
    table, limit = stored(pa.table(rows)), f"3 * power({square}, 0.5)"
    tested = sky.sql(f"SELECT a.id, b.id, {APART} < {limit} AS ok FROM {table} a, {table} b")
    expected = {(row["a_id"], row["b_id"]) for row in tested.to_arrow().to_pylist() if row["ok"]}
    found = sky.sql(f"SELECT a.id, b.id FROM {table} a JOIN {table} b ON {APART} < {limit}")
    assert {(row["a_id"], row["b_id"]) for row in found.to_arrow().to_pylist()} == expected
    assert (1, 2) not in expected
