"""A ledger that has been put back to an older copy is found out, whatever starts first."""

import shutil
import signal
import subprocess

import pytest

import skyweave
from tests.local_cluster import Cluster, eventually, is_still
from tests.skies import all_sky


def refusal(call):
    try:
        call()
    except skyweave.Unavailable as error:
        return str(error)
    return ""


def test_a_gateway_that_starts_before_the_nodes_adds_nothing_to_an_old_ledger(tmp_path):
    with Cluster(tmp_path, "--nodes=5", "--gateways=1", "--collect-after=6") as cluster:
        members, nodes, gateways = (
            cluster.processes(role=role) for role in ("ledger", "node", "gateway")
        )
        with cluster.connect() as sky:
            sky.ingest("stars", all_sky(1, 1000))
            sky.ingest("spare", all_sky(2, 10))
            cluster.send(members, signal.SIGSTOP)
            eventually(lambda: all(map(is_still, members)))
            for member in members:
                subprocess.run(["cp", "-a", member["dir"], member["dir"] + ".old"], check=True)
            cluster.send(members, signal.SIGCONT)
            sky.ingest("stars", all_sky(3, 1000))
        cluster.health()  # This greets every node, and tells it how far the ledger is.
        cluster.send(cluster.processes())
        for member in members:
            shutil.rmtree(member["dir"])
            shutil.move(member["dir"] + ".old", member["dir"])

        cluster.start(members + gateways)
        with cluster.connect() as sky:
            eventually(lambda: not refusal(sky.catalogs))
            with pytest.raises(skyweave.Unavailable, match="too few nodes have answered"):
                sky.drop("spare")
            cluster.start(nodes)
            eventually(lambda: "a node has seen" in refusal(sky.catalogs))
