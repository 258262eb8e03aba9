"""A long condition takes seconds to compile, but that work ends with its call."""

import subprocess
import sys
import time

from tests.local_cluster import Cluster, eventually
from tests.sharing.crowd import processor_seconds
from tests.skies import knot

SEARCH = """import sys, skyweave
url, token, where = sys.argv[1:]
skyweave.connect(url, token=token).search("knot", where=where).count(timeout=600)"""


def test_a_gateway_and_a_node_stop_compiling_when_their_caller_has_gone(tmp_path):
    with Cluster(tmp_path, "--gateways=1", "--nodes=1", "--accept-weaker-promise") as cluster:
        with cluster.connect() as sky:
            sky.ingest("knot", knot(2))
        servers = [*cluster.processes(role="gateway"), *cluster.processes(role="node")]

        def search(least):
            address = cluster.description["url"], cluster.token("ada")
            where = f"id{'+1' * 250} > {least}"
            return subprocess.Popen([sys.executable, "-c", SEARCH, *address, where])

        began = list(map(processor_seconds, servers))
        assert search(0).wait() == 0
        wholes = [processor_seconds(one) - then for one, then in zip(servers, began, strict=True)]
        for number, server in enumerate(servers):
            late = seconds_spent_after_a_kill(search(1 + number), server, min(wholes) / 5)
            assert late < min(wholes) / 2


def seconds_spent_after_a_kill(client, server, work_seconds):
    """Kills `client` once `server` has worked for so long. Time is counted on its processor."""

    def is_idle():
        before = processor_seconds(server)
        time.sleep(0.3)
        return processor_seconds(server) - before < 0.05

    began = processor_seconds(server)
    with client:
        eventually(lambda: processor_seconds(server) - began > work_seconds, every_seconds=0.02)
        client.kill()
    killed = processor_seconds(server)
    eventually(is_idle)
    return processor_seconds(server) - killed
