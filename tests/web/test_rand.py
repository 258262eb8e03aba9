"""ADQL's RAND() draws one number for each row, and is refused where it could not."""

import numpy as np
import pytest

from tests.web.sites import CATALOGS
from tests.web.test_tap import sync

ROWS = len(CATALOGS["optical"])


def numbers(site, adql):
    answer = sync(site, adql, RESPONSEFORMAT="csv")
    assert answer.ok, answer.text
    return [float(line) for line in answer.text.splitlines()[1:]]


def test_each_row_draws_its_own_number(site):
    drawn = numbers(site, "SELECT RAND() AS r FROM optical ORDER BY r")
    assert len(drawn) == ROWS
    assert drawn == sorted(drawn)
    assert 0 <= drawn[0] < 0.5 < drawn[-1] < 1
    assert numbers(site, "SELECT COUNT(*) FROM optical WHERE RAND() < 2") == [ROWS]
    assert 0 < numbers(site, "SELECT COUNT(*) FROM optical WHERE RAND() < 0.5")[0] < ROWS
    sample = "SELECT TOP 30 id FROM optical ORDER BY RAND()"
    assert set(numbers(site, sample)) != set(numbers(site, sample))


@pytest.mark.parametrize(
    ("adql", "reason"),
    [
        ("SELECT RAND(7) FROM optical", "no seed"),
        ("SELECT a.id FROM optical a JOIN infrared b USING (id) WHERE RAND() < 1", "with a join"),
        ("SELECT r, r FROM (SELECT RAND() AS r FROM optical) AS t", "a subquery"),
        ("SELECT id FROM optical WHERE RAND() BETWEEN 0.1 AND 0.2", "more than once"),
        ("SELECT RAND() AS r FROM optical GROUP BY r", "GROUP BY"),
    ],
)
def test_it_is_refused_where_a_row_could_draw_twice(anonymous, adql, reason):
    answer = sync(anonymous, adql)
    assert answer.status_code == 400
    assert reason in answer.text


def test_a_sample_takes_no_more_from_empty_cells_than_their_share(guarded, name):
    crowded, random = 20_000, np.random.default_rng(1)
    ra = np.r_[np.full(crowded, 266.0), random.uniform(0, 360, 1000)]
    dec = np.r_[np.full(crowded, -29.0), random.uniform(-80, 80, 1000)]
    guarded.sky.ingest(name, {"id": np.arange(len(ra)), "ra": ra, "dec": dec})
    samples = [
        numbers(guarded, f"SELECT TOP 200 id FROM {name} ORDER BY {key}")
        for key in ["RAND()", "2 * RAND() DESC, id"]
    ]
    guarded.sky.drop(name)
    # A fair sample has about ten of the scattered rows, and has 40 less than once in 10^12 tries.
    assert [len(set(sample)) for sample in samples] == [200, 200]
    assert all(sum(id >= crowded for id in sample) < 40 for sample in samples)
