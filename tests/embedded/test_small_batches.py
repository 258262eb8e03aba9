"""Batches that have not been merged are matched together, and give the same answers."""

import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.skies import crowds, knot

BATCHES = [crowds(seed, rows=35, first_id=100 * seed) for seed in range(30)]
KEPT = pa.concat_tables(BATCHES[:3] + BATCHES[4:])


@pytest.fixture(scope="module")
def sky(tmp_path_factory):
    """These batches are too few for an embedded store to merge them while it is open."""
    with skyweave.open(tmp_path_factory.mktemp("small")) as sky:
        for key, batch in enumerate(BATCHES):
            sky.ingest("night", batch, key=str(key))
        sky.retract("night", "3")
        yield sky


@pytest.mark.parametrize("keep", ["matched", "left", "unmatched"])
@pytest.mark.parametrize(("find", "k"), [("all", None), ("nearest", 3), ("mutual", None)])
@pytest.mark.parametrize("radius", [2, 11])
def test_a_self_match_of_many_small_batches_is_exact(sky, radius, find, k, keep):
    pairs = sky.match("night", "night", radius, find=find, k=k, keep=keep, where="mag < 23")
    bright = KEPT.filter(KEPT["mag"].to_numpy() < 23)
    brute_force.assert_same(
        pairs.to_arrow(), brute_force.match(bright, bright, radius, find, k or 1, keep)
    )


def test_small_batches_whose_pairs_fill_many_pieces_give_each_pair_once(sky):
    rows = knot(2400)
    for first in range(0, len(rows), 100):
        sky.ingest("knot", rows.slice(first, 100))
    pairs = sky.match("knot", "knot", 10).to_arrow()
    left, right = (pairs[side].to_numpy() for side in ("left_id", "right_id"))
    assert (left < right).all()
    assert len(pairs) == len(set((left * len(rows) + right).tolist())) == 2400 * 2399 // 2
