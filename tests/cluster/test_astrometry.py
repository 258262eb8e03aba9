"""Motions, errors, priors and groups stay exact while nodes fail, and after a restore."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from skyweave import Match, Prior
from tests.backup.commands import run
from tests.cluster.conftest import racks
from tests.local_cluster import BINARY, Cluster
from tests.moving_skies import (
    FIELDS,
    check,
    found,
    groups_found,
    groups_of,
    ring,
    separations,
    stars,
)
from tests.vague_skies import AXES, CIRCLES, declaring, sigmas, with_errors, within

LEFT = with_errors(stars(1, 600, speed=20, fast=[10_400] * 3), 0.2, vague=[30, 8])
RIGHT = with_errors(stars(2, 2000, speed=20, fast=[10_400] * 3), 0.2, vague=[3600, 9])
ASKED = {"sigma": 4, "at_epoch": 2016}


def pairs_of(left):
    return within(left, RIGHT, sigmas(left, RIGHT, [AXES] * 2, 2016)[0], **ASKED)


def likeliest(sky):
    best = sky.match("left", "right", prior=Prior(0.8), find="best", **ASKED)
    return best.to_arrow().sort_by("left_id")


@pytest.mark.parametrize("cluster", [["--repair-after=3600"]], indirect=True, ids=["unrepaired"])
def test_answers_are_exact_or_refused_whichever_nodes_die(cluster, sky, tmp_path_factory):
    sky.ingest("left", LEFT, **declaring(AXES))
    sky.ingest("right", RIGHT, **declaring(AXES))
    pairs, best = pairs_of(LEFT), likeliest(sky)
    groups = groups_of({"left": LEFT, "right": RIGHT}, 8, 2016)

    def ask(sky):
        check(sky.match("left", "right", **ASKED).to_arrow(), pairs)
        assert likeliest(sky).equals(best)
        assert groups_found(sky.group(["left", "right"], 8, at_epoch=2016).to_arrow()) == groups

    def send(seed):
        visit = with_errors(stars(seed, 100), vague=[seed])
        receipt = sky.ingest("night", visit, **declaring(AXES), match={"right": Match(**ASKED)})
        check(receipt.matches["right"], pairs_of(visit))

    folder = tmp_path_factory.mktemp("restored")
    run(cluster, "backup", folder / "vault")
    run(folder / "sky", "restore", folder / "vault")
    with skyweave.open(folder / "sky") as restored:
        ask(restored)

    first, second = (cluster.processes(rack=rack, role="node") for rack in racks(cluster)[:2])
    with ThreadPoolExecutor(2) as senders:
        visits = [senders.submit(send, seed) for seed in range(10, 18)]
        visits[0].result()
        cluster.send(dead := first + second[:1])
        ask(sky)
        for visit in visits:
            visit.result()

    more = [node for node in cluster.processes(role="node") if node not in dead][3:]
    cluster.send(more)
    with pytest.raises(skyweave.Unavailable):
        sky.group(["left", "right"], 8).to_arrow()
    partial = sky.match("left", "right", allow_partial=True, **ASKED)
    reached = found(partial.to_arrow())
    cluster.start(more)
    lost = set(
        sky.search("left", skyweave.MOC(ranges=partial.missing)).to_arrow()["id"].to_pylist()
    )
    assert reached.keys() == {pair for pair in pairs if pair[0] not in lost}


def test_an_error_of_a_degree_among_millions_and_a_chain_round_the_sky_outlast_a_rack(tmp_path):
    many = stars(4, 2_000_002, speed=0, spread_arcsec=30_000, fields=FIELDS[:3])[:-2]
    ids, arcsec = many["id"].to_numpy(), separations(many[:1], many, None)[0]
    partners = ids[arcsec <= 5 * 3600 * np.cos(np.radians(arcsec / 7200))]
    vague = many.append_column("e", [np.where(ids == ids[0], 3600, 1e-5)])
    with (
        Cluster(tmp_path, "--nodes=5", "--rows-per-cell=20000") as cluster,
        cluster.connect() as sky,
    ):
        sky.ingest("sharp", many, error=1e-5)
        sky.ingest("vague", vague, error="e")
        sky.ingest("even", ring(1, 0))
        sky.ingest("odd", ring(2, 0.125))
        doomed = cluster.processes(rack=racks(cluster)[0], role="node")
        answer = pa.RecordBatchReader.from_stream(sky.match("sharp", "vague", sigma=5))
        first = answer.read_next_batch()
        cluster.send(doomed)
        pairs = pa.Table.from_batches([first, *answer])
        groups = groups_found(sky.group(["even", "odd"], 460).to_arrow())
        where = [f"--{name}={cluster.description[name]}" for name in ("url", "token")]
        subprocess.run([BINARY, "verify", "--groups", "even", "odd", "-r460", *where], check=True)
    left, right = (pairs[side].to_numpy() for side in ("left_id", "right_id"))
    assert len(partners) == 50_702
    assert np.array_equal(np.sort(left[right == ids[0]]), partners)
    assert np.array_equal(np.sort(left[left == right]), ids)
    assert len(pairs) == len(ids) + len(partners) - 1
    assert (len(groups), set(groups.values())) == (2880, {(0, 2880)})


def test_a_fast_and_a_vague_row_in_the_middle_of_a_cell_make_no_node_fetch_anything(tmp_path):
    table = stars(3, 6000, speed=2, spread_arcsec=200_000, fast=[10_400]).to_pydict()
    # This is 0.3 degrees from the edge of any cell down to order 5.
    for row in 0, -1:
        table["ra"][row], table["dec"][row] = 45.0, 1.2
    table = with_errors(pa.table(table), 0.02, vague=[30])
    with (
        Cluster(tmp_path, "--nodes=10", "--rows-per-cell=500") as cluster,
        cluster.connect() as sky,
    ):
        for name in "left", "right":
            sky.ingest(name, table, **declaring(CIRCLES))
        assert sky.match("left", "right", **ASKED).count() >= len(table)
        assert cluster.counter("skyweave_rows_fetched_total", gateways=True) == 0
