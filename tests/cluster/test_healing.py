"""Lost copies are made again unasked, and the cluster calls itself healthy only once they are."""

import time

import pytest

import skyweave
from tests import brute_force
from tests.audit.nemesis import HEALING_SECONDS
from tests.cluster.conftest import INFRARED, OPTICAL, racks

PAIRS = brute_force.match(OPTICAL, INFRARED, 3)
REPAIR_AFTER_SECONDS = 2

pytestmark = pytest.mark.parametrize(
    "cluster", [[f"--repair-after={REPAIR_AFTER_SECONDS}"]], indirect=True, ids=["eager"]
)


def nodes_in(cluster, *numbers):
    names = [racks(cluster)[number] for number in numbers]
    return [node for node in cluster.processes(role="node") if node["rack"] in names]


def wipe(cluster, nodes):
    cluster.send(nodes)
    cluster.start(nodes, wiped=True)


def heals(cluster, within_seconds=HEALING_SECONDS):
    deadline = time.monotonic() + within_seconds
    while time.monotonic() < deadline:
        if cluster.status()["healthy"]:
            return True
        time.sleep(0.02)
    return False


def assert_whole(sky):
    brute_force.assert_same(sky.match("optical", "infrared", radius=3).to_arrow(), PAIRS)


def test_nodes_that_come_back_empty_give_no_short_answer_and_are_filled_again(cluster, sky):
    wipe(cluster, nodes_in(cluster, 0, 1))
    assert_whole(sky)
    assert heals(cluster)
    cluster.send(nodes_in(cluster, 2) + nodes_in(cluster, 3)[:1])
    assert_whole(sky)


def test_every_disk_can_be_lost_in_turn_if_health_is_awaited_between(cluster, sky):
    # Nothing is read meanwhile, for a read could make the copies that the steward should.
    for number in range(5):
        wipe(cluster, nodes_in(cluster, number) + nodes_in(cluster, (number + 1) % 5)[:1])
        assert heals(cluster)
    assert_whole(sky)


def test_nodes_that_stay_dead_are_replaced_by_the_living(cluster, sky):
    for number in range(5):
        cluster.send(nodes_in(cluster, number)[:1])
        assert heals(cluster)
    cluster.send(nodes_in(cluster, 0)[1:] + nodes_in(cluster, 1)[1:])
    assert_whole(sky)


def test_a_cluster_that_has_lost_every_copy_never_calls_itself_healthy(cluster, sky):
    wipe(cluster, cluster.processes(role="node"))
    assert not heals(cluster, within_seconds=5 * REPAIR_AFTER_SECONDS)
    with pytest.raises(skyweave.Unavailable):
        sky.search("optical", timeout=5).to_arrow()
