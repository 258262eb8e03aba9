"""Most rows fit the margin and some do not. No tiling, margin or route then changes any answer."""

import os

import numpy as np
import pyarrow as pa
import pytest
from scipy.spatial import KDTree

import skyweave
from skyweave import Match, Prior
from tests.moving_skies import FIELDS, MAS, directions, found, seen, stars
from tests.vague_skies import CIRCLES, agreements, declaring, with_errors

KINDS = [
    {},
    {"find": "mutual", "keep": "left"},
    {"find": "nearest", "k": 2, "radius": 40},
    {"keep": "unmatched"},
    {"find": "best", "prior": Prior(0.8, order=7)},
]
ORDER = [("left_id", "ascending"), ("right_id", "ascending")]


def scene(seed):
    """Stars round a corner of some faces, and detections of some. A few of each reach far."""
    rng = np.random.default_rng(seed)
    outliers = rng.choice([3, 60, 600])
    fast, vague = 10 ** rng.uniform(2, 4.2, outliers), 10 ** rng.uniform(0, 1.5, outliers // 3)
    table = stars(seed, 60_002, speed=3, spread_arcsec=900, fast=fast, fields=FIELDS[[seed % 4]])
    right = with_errors(table[:-2], 0.03, vague)
    detections = seen(right[:10_000], 2030).to_pydict()
    still = {"t": np.full(10_000, 2030.0), "east": np.zeros(10_000), "north": np.zeros(10_000)}
    return with_errors(pa.table(detections | still), 0.05, vague[: seed % 3 * 5]), right


def true_pairs(left, right):
    """Each pair is within three times the larger of its errors times the root of 2."""
    points, near = [directions(side, 2030) for side in (left, right)], []
    for side, own, other in [(left, *points), (right, *points[::-1])]:
        lists = KDTree(other).query_ball_point(own, 4300 * side["a"].to_numpy() * MAS)
        near.append([(row, partner) for row, partners in enumerate(lists) for partner in partners])
    a, b = np.transpose(near[0] + [pair[::-1] for pair in near[1]])
    passes = agreements(left.take(a), right.take(b), [CIRCLES] * 2, 2030)[0] <= 3
    ids = left["id"].take(a[passes]).to_pylist(), right["id"].take(b[passes]).to_pylist()
    return set(zip(*ids, strict=True))


@pytest.mark.parametrize("seed", range(1, 1 + int(os.environ.get("OUTLIER_SEEDS", "3"))))
def test_every_tiling_and_route_gives_the_same_bits(tmp_path, seed):
    (left, right), answers = scene(seed), {}
    for rows_per_cell, margin in [(1_000_000, 10), (15_000, 10), (2000, [0.5, 3, 10][seed % 3])]:
        with skyweave.open(
            tmp_path / str(rows_per_cell), rows_per_cell=rows_per_cell, margin=margin
        ) as sky:
            for part in right[:20], right[20:-20], right[-20:]:
                sky.ingest("right", part, **declaring(CIRCLES))
            asked = {
                str(n): Match(sigma=3, catalog="right", **kind) for n, kind in enumerate(KINDS)
            }
            receipt = sky.ingest("left", left, **declaring(CIRCLES), match=asked)
            for number, kind in enumerate(KINDS):
                stored = sky.match("left", "right", sigma=3, at_epoch="left", **kind).to_arrow()
                for pairs in stored, receipt.matches[str(number)]:
                    assert pairs.sort_by(ORDER).equals(
                        answers.setdefault(number, pairs.sort_by(ORDER))
                    )
            # So few targets read only the blocks and the rows that are near them.
            few = pa.concat_tables([left[:30], left[-10:]])
            pairs = sky.match(
                few, "right", sigma=3, at_epoch="left", **declaring(CIRCLES)
            ).to_arrow()
            assert pairs.sort_by(ORDER).equals(
                answers[0].filter(np.isin(answers[0]["left_id"], few["id"]))
            )
    assert found(answers[0]).keys() == true_pairs(left, right)


def test_a_vague_row_that_every_star_chooses_has_its_rivals_searched_once():
    """Searching them again for each star would take hours."""
    ra, dec = np.random.default_rng(1).uniform(-0.5, 0.5, (2, 100_000))
    field, source = {"ra": 50 + ra, "dec": dec}, {"ra": [50.0], "dec": [0.0]}
    asked = {"sigma": 3, "find": "mutual", "error": 0.1, "right_error": 1000, "timeout": 100}
    pairs = skyweave.match(field, source, **asked).to_arrow()
    assert pairs["left_id"].to_pylist() == [np.hypot(ra, dec).argmin()]
