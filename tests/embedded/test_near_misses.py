"""Work that takes too long for one piece is handed back in parts, and no row is lost by that."""

import numpy as np
import pyarrow as pa
import pytest

import skyweave

ROWS = 20_000


def circle(arcsec, rows=ROWS, first_id=0):
    """Rows all round one place on the equator."""
    turn = np.linspace(0, 2 * np.pi, rows, endpoint=False)
    ra, dec = 10 + arcsec / 3600 * np.cos(turn), arcsec / 3600 * np.sin(turn)
    return pa.table({"id": first_id + np.arange(rows), "ra": ra, "dec": dec})


@pytest.fixture(scope="module")
def sky(tmp_path_factory):
    """Every row of the ring just misses every row of the crowd, but for a few that stand apart."""
    with skyweave.open(tmp_path_factory.mktemp("ring")) as sky:
        sky.ingest("ring", circle(1.000_001))
        sky.ingest("crowd", pa.concat_tables([circle(1e-7), circle(0.5, 40, first_id=ROWS)]))
        yield sky


@pytest.mark.parametrize("find", ["all", "nearest", "mutual"])
def test_each_row_of_a_crowd_inside_a_ring_of_near_misses_is_answered(sky, find):
    pairs = sky.match("crowd", "ring", 1, find=find, keep="left").to_arrow()
    left, is_alone = pairs["left_id"].to_numpy(), pairs["right_id"].is_null().to_numpy()
    assert sorted(left[is_alone]) == list(range(ROWS))
    assert set(left[~is_alone]) == set(range(ROWS, ROWS + 40))


def test_a_statement_that_asks_whether_they_have_partners_is_answered_too(sky):
    text = """SELECT id FROM crowd c WHERE NOT EXISTS (
                SELECT 1 FROM ring r
                WHERE separation_arcsec(c.ra, c.dec, r.ra, r.dec) <= 1 AND r.id <> c.id)"""
    assert sorted(sky.sql(text).to_arrow()["id"].to_pylist()) == list(range(ROWS))
