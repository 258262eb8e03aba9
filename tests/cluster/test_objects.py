"""Objects equal a replay even when servers are killed while senders race."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pyarrow as pa
import pytest

import skyweave
from tests.cluster.conftest import racks
from tests.local_cluster import Cluster
from tests.object_replay import check_night, make_until_settled, night
from tests.test_objects import FIELDS, check, visit


def send_until_stored(sky, tables, number):
    while True:
        try:
            return sky.ingest("night", tables[number], key=f"v{number}", associate=1.0)
        except (skyweave.Unavailable, skyweave.OutcomeUnknown):
            continue


def test_objects_equal_a_replay_when_a_rack_and_a_node_are_killed(cluster, sky):
    # The first row chooses the gateway, so all of them work on the one field.
    tables = [
        pa.concat_tables([visit(2 * n, (n % 12 * 30, 45), rows=2), visit(2 * n + 1, (0, 90))])
        for n in range(150)
    ]
    lost = cluster.processes(role="gateway")[0]["rack"]
    other = next(rack for rack in racks(cluster) if rack != lost)
    victims = cluster.processes(rack=lost) + cluster.processes(rack=other, role="node")[:1]

    def send(number):
        if number == 70:
            cluster.send(victims)
        return send_until_stored(sky, tables, number)

    with ThreadPoolExecutor(30) as senders:
        receipts = list(senders.map(send, range(len(tables))))
    check(sky, "night", tables, receipts)


def test_objects_equal_a_replay_through_restarts_and_a_restore(cluster, sky, tmp_path_factory):
    fields = list(FIELDS.values())
    tables = [
        pa.concat_tables([visit(2 * n, (n % 12 * 30, 45), 2), visit(2 * n + 1, fields[n % 4], 10)])
        for n in range(121)
    ]
    receipts, gateways = [], [each["name"] for each in cluster.processes(role="gateway")]
    with ThreadPoolExecutor(30) as senders:
        for turn, gateway in enumerate(gateways[:3]):
            numbers = range(40 * turn, 40 * turn + 40)
            sent = [senders.submit(send_until_stored, sky, tables, number) for number in numbers]
            sent[5].result()
            victims = [*cluster.processes(name=gateway), cluster.processes(role="node")[turn]]
            cluster.send(victims)
            receipts += [future.result() for future in sent]
            if turn < 2:
                cluster.start(victims)
    vault = tmp_path_factory.mktemp("vault")
    cluster.operate("backup", vault)
    check(sky, "night", tables[:-1], receipts)

    options = "--nodes=5", "--gateways=1"
    with Cluster(tmp_path_factory.mktemp("restored"), *options) as new, new.connect() as restored:
        new.operate("restore", vault)
        last = send_until_stored(restored, tables, 120)
        check(restored, "night", tables, [*receipts, last], leap=last.version - 1)


def test_seeds_merges_withdrawals_and_upserts_equal_a_replay_while_servers_die(cluster, sky):
    rule, calls = skyweave.Associate(1.0, found_where="snr > 5", time="mjd"), night(100, seed=2)
    lost = cluster.processes(role="gateway")[0]["rack"]
    other = next(rack for rack in racks(cluster) if rack != lost)
    victims = cluster.processes(rack=lost) + cluster.processes(rack=other, role="node")[:1]

    def make(number):
        if number == 40:
            cluster.send(victims)
        return make_until_settled(sky, "night", calls, number, rule)

    first = [make(0), make(1)]
    with ThreadPoolExecutor(16) as senders:
        outcomes = [*first, *senders.map(make, range(2, len(calls)))]
    cluster.start(victims)
    check_night(sky, "night", calls, outcomes, rule)


def test_a_gateway_that_lags_gives_no_id_to_a_second_object(cluster):
    rule, token = skyweave.Associate(1, new_id="id"), cluster.description["token"]

    def star(id_, ra):
        return {"id": [id_], "ra": [float(ra)], "dec": [0.0]}

    def found(sky, id_, ra):
        sky.ingest("night", star(id_, ra), key=f"{id_} at {ra}", associate=rule)

    def found_and_retract(sky, id_, ra):
        found(sky, id_, ra)
        sky.retract("night", f"{id_} at {ra}")

    def seed(sky, id_, ra):
        sky.ingest("night@objects", star(id_, ra))

    def race(sky, id_, ra):
        with suppress(skyweave.Conflict):
            (found if ra % 3 else seed)(sky, id_, ra)

    with ExitStack() as stack:
        urls = [f"grpc://{each['address']}" for each in cluster.processes(role="gateway")]
        skies = [stack.enter_context(skyweave.connect(url, token)) for url in urls]
        ahead, behind = skies[:2]
        found(ahead, 0, 0)
        for id_, take in enumerate([found_and_retract, found, seed] * 4, 1):
            # A commit brings a gateway up to date. If idle, it hears nothing for half a second.
            found(behind, -id_, 0)
            take(ahead, id_, id_)
            with pytest.raises(skyweave.Conflict, match="another object"):
                found(behind, id_, 180 + id_)
        with ThreadPoolExecutor(len(skies)) as senders:
            for id_ in range(13, 20):
                places = [id_ + 20 * at for at in range(len(skies))]
                list(senders.map(race, skies, [id_] * len(skies), places))
        ids = ahead.search("night@objects").to_arrow()["object_id"].to_pylist()
        assert sorted(ids) == list(range(20))
