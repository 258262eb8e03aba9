"""Objects equal a replay even when servers are killed while senders race."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa

import skyweave
from tests.cluster.conftest import racks
from tests.test_objects import check, visit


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
        while True:
            try:
                return sky.ingest("night", tables[number], key=f"v{number}", associate=1.0)
            except (skyweave.Unavailable, skyweave.OutcomeUnknown):
                continue

    with ThreadPoolExecutor(30) as senders:
        receipts = list(senders.map(send, range(len(tables))))
    check(sky, "night", tables, receipts)
