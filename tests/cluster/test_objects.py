"""Objects equal a replay even when servers are killed while senders race."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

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
