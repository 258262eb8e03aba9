"""What a small batch leaves in its gateway's log, and what it takes on the wire."""

import json
from pathlib import Path

import pyarrow as pa

from tests.local_cluster import Cluster, eventually


def wide(number, name_letters=1):
    columns = {f"{'x' * name_letters}{column}": [float(column)] for column in range(100)}
    return pa.table({"id": [number], "ra": [10 + number / 1000], "dec": [20.0], **columns})


def test_the_log_names_each_batch_with_its_user_in_one_line_for_its_group(tmp_path):
    keys = [f"k{number}" for number in range(300)]
    with Cluster(tmp_path, "--nodes=5", "--gateways=1") as cluster, cluster.connect() as sky:
        sky.ingest("stars", wide(0), key=keys[0], timeout=120)
        sent = [sky.submit("stars", wide(at), key=key, timeout=120) for at, key in enumerate(keys)]
        assert all(future.result().rows == 1 for future in sent)
        groups = cluster.counter("skyweave_groups_total")
        log = Path(cluster.folder, "logs", "gateway-0.log")

        def lines():
            whole = (json.loads(line) for line in log.read_text().split("\n")[:-1])
            return [line for line in whole if line["message"].startswith("ingested")]

        def named():
            return [key for line in lines() for key in line.get("keys", line.get("key")).split()]

        eventually(lambda: {*named()} == {*keys})
        assert all(line.get("users", line.get("user")) and line["timings"] for line in lines())
        # Only a batch that had no group, or was sent again, has a further line.
        repeats = cluster.counts("skyweave_requests_total")['kind="ingest"'] - len(keys) + 1
        assert len(lines()) <= groups + repeats


def test_the_names_of_the_columns_cross_the_wire_once_with_each_batch(tmp_path):
    with Cluster(tmp_path, "--nodes=5", "--gateways=1") as cluster, cluster.connect() as sky:

        def bytes_of(number):
            before = cluster.counts("skyweave_network_bytes_total")[""]
            sky.ingest("stars", wide(number, name_letters=200), key=str(number), timeout=120)
            return cluster.counts("skyweave_network_bytes_total")[""] - before

        least = min(bytes_of(number) for number in range(5))
        assert 100 * 200 < least < 1.5 * 100 * 200
