"""At the epoch of one of its own rows, a pair may be near enough only one way round."""

import subprocess

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from tests.local_cluster import BINARY
from tests.moving_skies import MOTION, check, separations, stars
from tests.vague_skies import AXES, declaring, sigmas, with_errors

ROWS = with_errors(stars(1, 1200, fast=[10_400] * 5))
IDS = ROWS["id"].to_pylist()


def each_pair_once(at_epoch, passes):
    """`passes` says which rows are a pair, with the first on the left. The ids are in order."""
    turned = np.tril(passes & ~passes.T, -1)
    assert turned.any()
    assert np.triu(passes & passes.T, 1).any()
    arcsec = separations(ROWS, ROWS, at_epoch)
    return {(IDS[a], IDS[b]): arcsec[a, b] for a, b in np.argwhere(np.triu(passes, 1) | turned)}


@pytest.fixture(scope="module")
def catalog(sky):
    for part in (ROWS[500:], ROWS[:500]):
        sky.ingest("one_way_round", part, **declaring(AXES))
    yield "one_way_round"
    sky.drop("one_way_round")


@pytest.mark.parametrize("at_epoch", ["left", "right"])
def test_a_pair_that_is_near_either_way_round_comes_once(sky, catalog, at_epoch):
    wanted = each_pair_once(at_epoch, separations(ROWS, ROWS, at_epoch) <= 5)
    for rows, declared in [(catalog, {}), (ROWS, MOTION)]:
        pairs = sky.match(rows, rows, 5, at_epoch=at_epoch, **declared)
        check(pairs.to_arrow(), wanted)
        assert pairs.count() == len(wanted)


@pytest.mark.parametrize("at_epoch", ["left", "right"])
def test_the_same_holds_within_so_many_sigma(sky, catalog, at_epoch):
    wanted = each_pair_once(at_epoch, sigmas(ROWS, ROWS, [AXES] * 2, at_epoch)[0] <= 5)
    check(sky.match(catalog, catalog, sigma=5, at_epoch=at_epoch).to_arrow(), wanted)


def test_a_condition_sees_the_separation_of_each_way_round(sky, catalog):
    arcsec, rho = separations(ROWS, ROWS, "left"), ROWS["rho"].to_numpy()
    for where, passes in [("sep_arcsec > 2", arcsec > 2), ({"left": "rho > 0"}, rho[:, None] > 0)]:
        pairs = sky.match(catalog, catalog, 5, at_epoch="left", where=where)
        check(pairs.to_arrow(), each_pair_once("left", passes & (arcsec <= 5)))


@pytest.mark.parametrize("earlier", [0, 300])
def test_a_receipt_has_each_pair_inside_its_batch_once(sky, name, earlier):
    if earlier:
        sky.ingest(name, ROWS[:earlier], **MOTION)
    receipt = sky.ingest(name, ROWS[earlier:], **MOTION, match=name, radius=5)
    passes = separations(ROWS, ROWS, "left") <= 5
    passes[:earlier] = False
    check(receipt.matches[name], each_pair_once("left", passes))


@pytest.mark.parametrize("at_epoch", ["left", "right"])
def test_verify_wants_a_turned_pair_and_refuses_a_repeated_one(tmp_path, at_epoch):
    def run(command, more):
        question = f"-r 5 --at-epoch {at_epoch} --epoch t --pm east,north a.parquet a.parquet"
        words = [BINARY, command, *question.split(), *more.split()]
        return subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, check=False)

    pq.write_table(ROWS, tmp_path / "a.parquet")
    assert run("verify", "").stdout.startswith("correct")
    assert run("verify", "--error a --completeness 0.8").stdout.startswith("correct")
    assert run("match", "--keep left -o both_ways.parquet").returncode == 0
    both_ways = pq.read_table(tmp_path / "both_ways.parquet").drop_null()
    in_order = both_ways.filter(pc.field("left_id") < pc.field("right_id"))
    wanted = len(each_pair_once(at_epoch, separations(ROWS, ROWS, at_epoch) <= 5))
    for wrong in (in_order, both_ways):
        pq.write_table(wrong, tmp_path / "wrong.parquet")
        verdict = run("verify", "wrong.parquet")
        assert verdict.returncode == 1
        assert f"\n{abs(len(wrong) - wanted)} " in verdict.stdout
