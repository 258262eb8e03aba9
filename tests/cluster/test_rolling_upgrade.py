"""Old and new servers serve together, and the upgrade is finished only once all are new.

The old ones are this build too, acting as if it were the release before.
"""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import count, takewhile
from pathlib import Path
from threading import Event

from tests.backup.commands import CONFLICT
from tests.cluster.conftest import racks
from tests.local_cluster import BINARY, Cluster, eventually

ACT_OLDER = "SKYWEAVE_ACT_OLDER"


def status(cluster):
    return json.loads(cluster.operate("upgrade", "status", "--json").stdout)


def restart(cluster, rack):
    cluster.command("restart", "--rack", rack)
    cluster.description = cluster.status()
    eventually(lambda: cluster.health()["healthy"])


def refusal_to_finish(cluster):
    finishing = cluster.operate("upgrade", "finish", check=False)
    assert finishing.returncode == CONFLICT
    return finishing.stderr


def send_until(sky, done):
    """Each visit has the same star, so its receipt has a pair with every earlier visit."""
    for number in takewhile(lambda _: not done.wait(0.05), count()):
        star = {"id": [number], "ra": [10.0], "dec": [20.0]}
        receipt = sky.ingest("night", star, key=f"v{number}", match={"night": 1.0}, timeout=180)
        assert sorted(receipt.matches["night"]["right_id"].to_pylist()) == list(range(number))


def test_an_upgrade_is_finished_only_when_every_server_is_new(tmp_path, monkeypatch):
    monkeypatch.setenv(ACT_OLDER, "1")
    with Cluster(tmp_path, "--nodes=5") as cluster, ThreadPoolExecutor(1) as pool:
        monkeypatch.delenv(ACT_OLDER)
        old, done = status(cluster)["level"], Event()
        sending = pool.submit(send_until, cluster.connect(), done)
        try:
            *others, last = racks(cluster)
            for rack in others:
                restart(cluster, rack)
            [node] = cluster.processes(rack=last, role="node")
            [gateway] = cluster.processes(rack=last, role="gateway")
            named = [f"node {node['name']}", f"gateway {gateway['name']}", "ledger 127.0.0.1"]
            eventually(lambda: all(name in refusal_to_finish(cluster) for name in named))

            restart(cluster, last)
            eventually(lambda: status(cluster)["can_finish"])
            cluster.send([node := cluster.processes(name=node["name"])[0]])
            assert f"may be too old: node {node['name']};" in refusal_to_finish(cluster)
            monkeypatch.setenv(ACT_OLDER, "1")
            cluster.start([node])
            eventually(lambda: f"for level {old + 1}: node" in refusal_to_finish(cluster))
            monkeypatch.delenv(ACT_OLDER)
            cluster.send(cluster.processes(name=node["name"]))
            cluster.start([node])
            eventually(lambda: cluster.operate("upgrade", "finish", check=False).returncode == 0)
        finally:
            done.set()
        sending.result()
        assert {server["level"] for server in status(cluster)["servers"]} == {old + 1}
        assert (status(cluster)["level"], status(cluster)["finished"]) == (old + 1, True)

        eventually(lambda: Path(node["dir"], "level").read_text() == f"{old + 1}\n")
        cluster.send(cluster.processes(name=node["name"]))
        monkeypatch.setenv(ACT_OLDER, "1")
        line = [BINARY, "node", "--name", node["name"], "--rack", last, "--listen", node["address"]]
        line += ["--dir", node["dir"], "--secrets", tmp_path / "secrets"]
        for _ in ["by its note", "by the first greeting"]:
            ended = subprocess.run(line, capture_output=True, text=True, timeout=180, check=False)
            assert ended.returncode != 0 and "upgrade this Skyweave" in ended.stderr
            Path(node["dir"], "level").unlink(missing_ok=True)


def test_health_names_a_member_that_is_started_on_the_release_before(tmp_path, monkeypatch):
    with Cluster(tmp_path, "--nodes=5") as cluster:
        cluster.send(member := cluster.processes(role="ledger")[:1])
        monkeypatch.setenv(ACT_OLDER, "1")
        cluster.start(member)
        monkeypatch.delenv(ACT_OLDER)

        def names_only_that():
            health = cluster.health()
            named = health["absent_ledger_members"], health["outdated_ledger_members"]
            return named == ([], [member[0]["address"]]) and not health["healthy"]

        eventually(names_only_that)
        cluster.send(cluster.processes(name=member[0]["name"]))
        cluster.start(member)
        eventually(lambda: cluster.health()["healthy"])
