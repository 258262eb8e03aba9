"""Dead and paused processes may cost time, but never a right answer."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path

import pytest

import skyweave
from tests import brute_force
from tests.cluster.conftest import INFRARED, OPTICAL, racks
from tests.local_cluster import eventually
from tests.skies import crowds

PAIRS = brute_force.match(OPTICAL, INFRARED, 3)


@pytest.mark.parametrize("cluster", [["--repair-after=3600"]], indirect=True, ids=["unrepaired"])
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_visits_and_queries_go_on_without_a_rack_and_a_node(cluster, sky, fault):
    first, second = racks(cluster)[:2]
    cluster.send(cluster.processes(rack=first), fault)
    cluster.send(cluster.processes(rack=second, role="node")[:1], fault)
    # Enough visits that every gateway, the lost one too, has its turn.
    for number in range(6):
        visit = crowds(10 + number, first_id=100_000 * (number + 1))
        receipt = sky.ingest("night", visit, match=["optical"], radius=3, timeout=60)
        brute_force.assert_same(receipt.matches["optical"], brute_force.match(visit, OPTICAL, 3))
        brute_force.assert_same(sky.match("optical", "infrared", radius=3).to_arrow(), PAIRS)
    assert sky.search("night").count() == 6 * 700
    assert not cluster.status()["healthy"]


def test_a_visit_taken_while_a_rack_is_down_survives_another_rack_and_a_node(cluster, sky):
    first, second, third = racks(cluster)[:3]
    away = cluster.processes(rack=first, role="node")
    cluster.send(away)
    visit = crowds(3, first_id=20_000)
    sky.ingest("night", visit)
    cluster.start(away)
    assert cluster.status()["healthy"]

    cluster.send(cluster.processes(rack=second) + cluster.processes(rack=third, role="node")[:1])
    pairs = sky.match("night", "optical", radius=3).to_arrow()
    brute_force.assert_same(pairs, brute_force.match(visit, OPTICAL, 3))


def test_unreachable_sky_is_refused_or_marked_exactly(cluster, sky):
    cluster.send(cluster.processes(role="node")[2:])
    with pytest.raises(skyweave.Unavailable, match="the sky at keys"):
        sky.match("optical", "infrared", radius=3).count()

    partial = sky.match("optical", "infrared", radius=3, allow_partial=True)
    assert partial.missing
    pairs = partial.to_arrow()
    cluster.start(cluster.processes(role="node")[2:])
    inside = sky.search("optical", region=skyweave.MOC(ranges=partial.missing)).to_arrow()
    left_out = set(inside["id"].to_pylist())
    assert left_out
    brute_force.assert_same(pairs, [pair for pair in PAIRS if pair[0] not in left_out])


def test_a_batchs_wide_match_can_be_read_without_its_unreachable_sky(cluster, sky):
    sky.ingest("xray", xray := crowds(3)[:1])
    sky.ingest("night", visit := crowds(3), key="visit")
    cluster.send(cluster.processes(role="node")[2:])
    partial = sky.match("night", "xray", 30, batch="visit", allow_partial=True)
    pairs = partial.to_arrow()
    cluster.start(cluster.processes(role="node")[2:])
    inside = sky.search("night", region=skyweave.MOC(ranges=partial.missing)).to_arrow()
    left_out = set(inside["id"].to_pylist())
    wanted = [pair for pair in brute_force.match(visit, xray, 30) if pair[0] not in left_out]
    brute_force.assert_same(pairs, wanted)


def test_a_batch_with_too_few_racks_to_stand_on_is_refused_whole(cluster, sky):
    lost = [node for node in cluster.processes(role="node") if node["rack"] != racks(cluster)[0]]
    cluster.send(lost)
    with pytest.raises(skyweave.Unavailable):
        sky.ingest("optical", crowds(3), key="visit", timeout=5)
    cluster.start(lost)
    assert sky.receipt("optical", "visit") is None
    assert sky.search("optical").count() == len(OPTICAL)
    assert sky.ingest("optical", crowds(3), key="visit").rows == 700


def test_the_ledger_is_whole_as_soon_as_all_its_members_have_been_started(cluster):
    members = cluster.processes(role="ledger")
    cluster.send(members)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda member: cluster.command("start", member["name"]), members))
    logs = Path(cluster.folder).glob("logs/ledger-*")
    assert cluster.status()["healthy"], "\n".join(
        [str(cluster.health()), *map(Path.read_text, logs)]
    )


def test_health_lists_a_dead_node_as_down(cluster):
    dead, *others = cluster.processes(role="node")
    cluster.send([dead])
    lines = cluster.operate("health").stdout.splitlines()[1 : len(others) + 2]
    statuses = {name: status for name, _, status, *_ in map(str.split, lines)}
    assert statuses == {dead["name"]: "down"} | {node["name"]: "serving" for node in others}


def test_a_member_that_returns_again_and_again_keeps_no_old_data(cluster):
    members = cluster.processes(role="ledger")[:1]
    for _ in range(5):
        cluster.send(members)
        cluster.start(members)
        members = cluster.processes(name=members[0]["name"])
    # That is the file that it writes, a spare one, and a few small ones from before.
    files = Path(members[0]["dir"])
    eventually(lambda: sum(path.stat().st_size for path in files.glob("*.log")) < 600 << 10)


def test_a_change_or_a_save_with_a_timeout_outlasts_a_long_fault(cluster, sky):
    sky.ingest("night", crowds(3))
    pairs, gateways = sky.match("optical", "infrared", radius=3), cluster.processes(role="gateway")
    cluster.send(gateways)
    with ThreadPoolExecutor() as pool:
        drop = pool.submit(sky.drop, "night", timeout=120)
        save = pool.submit(pairs.save, "pairs", timeout=120)
        # A query gives up after three seconds of faults.
        assert not wait([drop, save], timeout=6).done
        cluster.start(gateways)
        assert drop.result() != save.result()
    brute_force.assert_same(sky.search("pairs").to_arrow(), PAIRS)


def test_a_retraction_of_nothing_is_not_left_in_doubt_by_a_paused_gateway(cluster):
    cluster.send(cluster.processes(role="gateway")[:1], signal.SIGSTOP)

    # Each connection begins at a gateway of its own choosing, so some meet it at every step.
    def retract(_):
        with cluster.connect() as sky, pytest.raises(skyweave.NotFound):
            sky.retract("optical", "never_sent")

    with ThreadPoolExecutor(30) as pool:
        list(pool.map(retract, range(30)))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_sender_who_has_not_heard_of_a_drop_gets_past_a_lost_gateway(cluster, sky, fault):
    with ExitStack() as stack, ThreadPoolExecutor(12) as pool:
        senders = [stack.enter_context(cluster.connect()) for _ in range(12)]
        visit = OPTICAL.slice(0, 5)
        for sender in senders:
            sender.ingest("night", visit)
        sky.drop("night")
        cluster.send(cluster.processes(role="gateway")[:1], fault)
        list(pool.map(lambda sender: sender.ingest("night", visit), senders))
    assert sky.search("night").count() == 12 * 5


def test_a_loader_who_has_not_heard_of_a_retraction_gets_past_a_paused_gateway(cluster, sky):
    with ExitStack() as stack, ThreadPoolExecutor(12) as pool:
        loaders = [stack.enter_context(cluster.connect()) for _ in range(12)]

        def load(part):
            loaders[part].ingest("loaded", OPTICAL.slice(5 * part, 5), key="all", part=(part, 12))

        list(pool.map(load, range(11)))
        sky.retract("loaded", "all")
        cluster.send(cluster.processes(role="gateway")[:1], signal.SIGSTOP)
        list(pool.map(load, range(12)))
    assert sky.search("loaded").count() == 12 * 5
