"""A result is saved whole or not at all, and then lasts as a batch does."""

import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy.spatial import KDTree

import skyweave
from tests.brute_force import vectors
from tests.cluster.conftest import racks
from tests.cluster.test_upkeep import total
from tests.local_cluster import Cluster, eventually
from tests.skies import crowds, exists

LEFT, RIGHT = (crowds(seed, 150_000, spread_arcsec=60) for seed in (1, 2))
RADIUS_ARCSEC = 8


@pytest.fixture(scope="module")
def expected():
    left, right = (KDTree(vectors(rows)) for rows in (LEFT, RIGHT))
    chord = 2 * np.sin(np.radians(RADIUS_ARCSEC / 3600) / 2)
    pairs = left.sparse_distance_matrix(right, chord, output_type="ndarray")
    return numbered(LEFT["id"].to_numpy()[pairs["i"]], RIGHT["id"].to_numpy()[pairs["j"]])


def numbered(left_ids, right_ids):
    return np.sort(left_ids * len(RIGHT) + right_ids)


def assert_whole(sky, expected):
    pairs = sky.search("pairs", timeout=120).to_arrow()
    assert np.array_equal(numbered(*(pairs[side].to_numpy() for side in (0, 1))), expected)


@pytest.fixture
def cluster(tmp_path):
    options = ["--nodes=10", "--rows-per-cell=2000", "--collect-after=6", "--repair-after=5"]
    with Cluster(tmp_path, *options) as cluster:
        with cluster.connect() as sky:
            sky.ingest("left", LEFT)
            sky.ingest("right", RIGHT)
        yield cluster


def stored_files(cluster):
    return sum(1 for _ in cluster.folder.glob("node*/**/*.pack"))


def save_and_strike(cluster, sky, strike):
    """Strikes once some pieces are on disk, and gives the result and the future of its saving."""
    pairs, before = sky.match("left", "right", RADIUS_ARCSEC), stored_files(cluster)
    with ThreadPoolExecutor() as threads:
        saving = threads.submit(pairs.save, "pairs", timeout=120)
        while stored_files(cluster) <= before + 3 and not saving.done():
            pass
        strike()
    return pairs, saving


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_saving_finishes_though_a_rack_and_a_node_are_lost_on_the_way(
    cluster, sky, expected, fault
):
    first, second = racks(cluster)[:2]
    lost = cluster.processes(rack=first) + cluster.processes(rack=second, role="node")[:1]
    _, saving = save_and_strike(cluster, sky, lambda: cluster.send(lost, fault))
    saving.result()
    assert_whole(sky, expected)


def test_when_every_gateway_dies_on_the_way_it_is_whole_or_absent(cluster, sky, expected):
    gateways = cluster.processes(role="gateway")
    pairs, saving = save_and_strike(cluster, sky, lambda: cluster.send(gateways))
    assert isinstance(saving.exception(), skyweave.OutcomeUnknown | None)
    cluster.start(gateways)
    if exists(sky, "pairs"):
        assert_whole(sky, expected)
    pairs.save("pairs")
    assert_whole(sky, expected)


def test_it_survives_losing_a_rack_and_a_node_at_once_and_again_when_healed(cluster, sky, expected):
    sky.match("left", "right", RADIUS_ARCSEC).save("pairs")
    for rack, other in [racks(cluster)[:2], racks(cluster)[2:4]]:
        lost = cluster.processes(rack=rack, role="node")
        lost += cluster.processes(rack=other, role="node")[:1]
        cluster.send(lost)
        assert_whole(sky, expected)
        cluster.start(lost, wiped=True)
        eventually(lambda: cluster.status()["healthy"])


def test_its_rows_stay_off_the_gateway_and_are_freed_with_it(cluster, sky, expected):
    def spent():
        names = "skyweave_network_bytes_total", "skyweave_rows_staged_total"
        return np.array([cluster.counter(name) for name in names])

    def copies_sent():
        before = spent()
        sky.match("left", "right", RADIUS_ARCSEC).save("pairs")
        sent_bytes, rows_from_gateways = spent() - before
        sky.expire(before=sky.drop("pairs"))
        assert rows_from_gateways < len(expected) / 10
        copies = sent_bytes / (11 * len(expected))
        assert copies > 2
        return copies

    stored_before = total(cluster, "stored_bytes")
    # Two copies cross the network, at just over 11 bytes a pair. By way of a gateway, four would.
    # A node that is slow has its pieces made again, which can only add to that.
    eventually(lambda: copies_sent() < 2.5)
    eventually(lambda: total(cluster, "stored_bytes") < stored_before + 24 * len(expected) / 10)


def test_neither_a_partial_answer_nor_part_of_a_table_passes_for_whole(cluster, sky):
    sky.match("left", "right", RADIUS_ARCSEC).save("pairs")
    cluster.send(cluster.processes(role="node")[2:])
    partial = sky.match("left", "right", RADIUS_ARCSEC, allow_partial=True)
    with pytest.raises(skyweave.InvalidInput, match="only a whole answer"):
        partial.save("some")
    with pytest.raises(skyweave.Unavailable):
        sky.match("left", "right", RADIUS_ARCSEC).save("some")
    assert not exists(sky, "some")
    for allow_partial in [False, True]:
        with pytest.raises(skyweave.Unavailable):
            sky.search("pairs", allow_partial=allow_partial).to_arrow()
