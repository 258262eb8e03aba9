"""Servers that share a machine share its memory."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

from tests.local_cluster import Cluster, eventually, is_alive
from tests.sharing.crowd import are_nodes_idle, crowded, own_mib, preloadable
from tests.sharing.test_budget import ONE_NODE
from tests.sharing.test_every_entrance import STARS, USERS, Caller, is_served, stock

SMALL = "--gateways=1", "--nodes=1", "--accept-weaker-promise", "--tls"

# The system of a machine of 4 GiB keeps the rest.
USABLE_MIB = 3700


@pytest.fixture
def put_on_machine(tmp_path, monkeypatch):
    """A function that tells servers how much memory there is for them together."""
    machine = tmp_path / "machine"
    monkeypatch.setenv("LD_PRELOAD", preloadable("small_machine", tmp_path))
    monkeypatch.setenv("SMALL_MACHINE", str(machine))

    def put(processes, mib):
        draft = machine.with_suffix(".draft")
        draft.write_text(" ".join(map(str, [mib << 10, *(each["pid"] for each in processes)])))
        draft.rename(machine)

    return put


def test_a_gateway_a_node_and_the_ledger_fit_one_machine_of_4_gib(tmp_path, put_on_machine):
    with crowded(tmp_path / "cluster", *SMALL) as cluster, ExitStack() as held:
        put_on_machine(cluster.processes(), USABLE_MIB)
        stock(cluster)
        calls = [call for user in USERS for call in Caller(cluster, user, held).everything()]
        with ThreadPoolExecutor(len(calls)) as pool:
            under_way, peak_mib = [pool.submit(is_served, call) for call in calls], 0
            while not all(call.done() for call in under_way):
                peak_mib = max(peak_mib, sum(map(own_mib, cluster.processes())))
                time.sleep(0.01)
        print(f"together they reached {peak_mib} MiB")
        assert peak_mib < USABLE_MIB
        assert any([call.result() for call in under_way])
        assert all(map(is_alive, cluster.processes()))


def test_servers_still_work_beside_a_program_that_has_taken_everything(tmp_path, put_on_machine):
    put_on_machine([], 0)
    with Cluster(tmp_path / "cluster", *SMALL) as cluster, cluster.connect() as sky:
        sky.ingest("sky", STARS)
        receipt = sky.ingest("night", STARS, match="sky", radius=0.001)
        assert len(receipt.matches["sky"]) == len(STARS)
        assert len(sky.match("night", "sky", 0.001).to_arrow()) == len(STARS)


def test_a_server_heeds_its_containers_limit(tmp_path, put_on_machine):
    put_on_machine([], 64 << 10)
    group, own = tmp_path / "machine.root/sys/fs/cgroup", tmp_path / "machine.root/proc/self"
    for folder in group, own:
        folder.mkdir(parents=True)
    (own / "cgroup").write_text("0::/\n")
    for name, text in {"max": 64 << 30, "current": 1 << 30, "stat": "active_file 0"}.items():
        (group / f"memory.{name}").write_text(f"{text}\n")
    places, image = 40 + np.arange(300) / 1e6, np.random.default_rng(0).bytes(100_000)
    union = " UNION ALL ".join(["SELECT * FROM cutouts"] * 30)
    with Cluster(tmp_path / "cluster", *ONE_NODE) as cluster, cluster.connect() as sky:
        sky.ingest(
            "cutouts", {"id": range(300), "ra": places, "dec": places, "image": [image] * 300}
        )
        reader = cluster.connect("reader").sql(union).batches(timeout=300)
        next(reader)
        eventually(lambda: are_nodes_idle(cluster))
        assert len(sky.queries()) == 1
        (group / "memory.max").write_text(f"{1 << 30}\n")
        eventually(lambda: not sky.queries())
        assert sky.search("cutouts").count(timeout=60) == 300
