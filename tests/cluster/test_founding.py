"""A node can be replaced before a cluster has had its first batch."""

import json
import os
import shutil
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from tests.local_cluster import BINARY, Cluster, eventually
from tests.skies import all_sky


def test_a_new_cluster_takes_batches_after_a_node_is_replaced_at_another_address(tmp_path):
    with Cluster(tmp_path / "cluster", "--gateways=1") as cluster, socket.socket() as reserved:
        cluster.send(cluster.processes(name="node-0"))
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        line = [BINARY, "node", "--name=node-0", "--rack=rack-0", "--listen", address]
        line += ["--dir", tmp_path / "new", "--secrets", tmp_path / "cluster" / "secrets"]
        with subprocess.Popen(line) as node:
            try:
                eventually(lambda: cluster.operate("join", address, check=False).returncode == 0)
                assert address in str(cluster.health()["nodes"])
                cluster.send(gateways := cluster.processes(role="gateway"))
                cluster.start(gateways)
                with cluster.connect() as sky:
                    assert sky.ingest("stars", all_sky(1, 10), timeout=60).rows == 10
            finally:
                node.kill()


def test_a_cluster_whose_first_up_was_killed_keeps_the_batches_that_it_took(tmp_path):
    record = tmp_path / "cluster.json"
    with Cluster(tmp_path, "--gateways=1") as cluster, cluster.connect() as sky:
        # This is what an `up` leaves if it is killed after starting the processes.
        record.write_text(json.dumps(json.loads(record.read_text()) | {"is_founded": False}))
        sky.ingest("stars", {"id": [1], "ra": [1.0], "dec": [1.0]})
    with Cluster(tmp_path) as cluster, cluster.connect() as sky:
        assert len(sky.search("stars").to_arrow()) == 1


def test_a_local_cluster_takes_its_own_nodes_back_though_all_have_new_disks(tmp_path):
    def store_and_count(name):
        with cluster.connect() as sky:
            sky.ingest(name, all_sky(1, 10), timeout=60)
            return len(sky.search(name).to_arrow())

    with Cluster(tmp_path, "--gateways=1") as cluster:
        assert store_and_count("first") == 10
    for node in cluster.processes(role="node"):
        shutil.rmtree(node["dir"])
    with Cluster(tmp_path) as cluster:
        assert store_and_count("second") == 10
        cluster.send(nodes := cluster.processes(role="node"))
        cluster.start(nodes, wiped=True)
        assert store_and_count("third") == 10


def test_an_up_that_is_killed_before_it_has_recorded_a_process_leaves_none_running(tmp_path):
    def running():
        found = []
        for link in Path("/proc").glob("[0-9]*/cwd"):
            with suppress(OSError):
                found += [int(link.parent.name)] * (link.readlink() == tmp_path)
        return found

    # It waits for ever to open this, which is the draft of the first process's record.
    (tmp_path / "pids").mkdir()
    os.mkfifo(tmp_path / "pids" / "ledger-0.new")
    with subprocess.Popen([BINARY, "cluster", "up", "--dir", tmp_path]) as up:
        try:
            eventually(running)
        finally:
            up.kill()
    subprocess.run([BINARY, "cluster", "down", "--dir", tmp_path], check=True)
    try:
        eventually(lambda: not running(), within_seconds=60)
    finally:
        for process in running():
            os.kill(process, signal.SIGKILL)


def test_a_cluster_is_unhealthy_once_a_node_has_moved_out_of_its_fifth_rack(tmp_path):
    with Cluster(tmp_path, "--gateways=1") as cluster:
        cluster.connect().ingest("stars", all_sky(1, 10))
        [process] = cluster.processes(name="node-0")
        cluster.send([process])
        line = [BINARY, "node", "--name=node-0", "--rack=rack-1", "--listen", process["address"]]
        line += ["--dir", process["dir"], "--secrets", tmp_path / "secrets"]
        with subprocess.Popen(line) as node:
            try:
                eventually(lambda: "4 racks" in str(cluster.health()["faulty_disks"]))
                assert not cluster.health()["healthy"]
            finally:
                node.kill()
