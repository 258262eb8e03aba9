"""A server whose disk is read-only, slow or stuck, and which still answers pings."""

import fcntl
import os
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

import skyweave
from tests.local_cluster import Cluster, eventually

STARS = 300_000

# A call that takes a minute gets past a stuck node even without being told of its disk.
TIMEOUT_SECONDS = 55


def rows(count):
    ra, dec = 30 * np.random.default_rng(count).random((2, count))
    return {"id": np.arange(count), "ra": 10 + ra, "dec": dec}


# With so little working memory, this upload has to wait on a gateway's disk.
TWO_SMALL_GATEWAYS, UPLOAD = ["--gateways=2", "--working-memory=30"], rows(600_000)


def build_faulty_disk(folder):
    source, library = Path(__file__).with_name("faulty_disk.c"), folder / "faulty_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return library


@pytest.fixture
def cluster(tmp_path, request):
    """A cluster whose nodes and gateways heed `disk_fault`. A test may give other options."""
    library = build_faulty_disk(tmp_path)
    options = "--nodes=5", *getattr(request, "param", ["--gateways=1"])
    with ExitStack() as stack:
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
            cluster = stack.enter_context(Cluster(tmp_path / "cluster", *options))
        with cluster.connect() as sky:
            sky.ingest("stars", rows(STARS))
        yield cluster


@contextmanager
def disk_fault(cluster, name, fault):
    """Gives the disk of one process one of the faults that `faulty_disk.c` lists."""
    [process] = cluster.processes(name=name)
    marker = Path(f"{process['dir']}.{fault}")
    with marker.with_suffix(".draft").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        Path(lock.name).rename(marker)
        try:
            yield
        finally:
            marker.unlink()


def until_health_blames(cluster, culprit):
    def blamed():
        health = cluster.health()
        return any(culprit in fault for fault in health["faulty_disks"]) and health

    assert not eventually(blamed)["healthy"]


def save(sky, name):
    sky.search("stars").save(name, timeout=TIMEOUT_SECONDS)
    assert sky.search(name).count() == STARS


def match_upload(sky):
    return sky.match(UPLOAD, "stars", 10, timeout=TIMEOUT_SECONDS).count()


def match_upload_at_every_gateway(sky):
    """Calls that are made together go to different gateways."""
    with ThreadPoolExecutor() as pool:
        return set(pool.map(match_upload, [sky] * 3))


def test_saves_go_on_beside_a_read_only_node_and_health_names_it(cluster, sky):
    with disk_fault(cluster, "node-1", "read-only"):
        save(sky, "at_once")
        until_health_blames(cluster, "node node-1")
        save(sky, "once_it_is_known")
    eventually(lambda: cluster.health()["healthy"])


@pytest.mark.parametrize("cluster", [TWO_SMALL_GATEWAYS], indirect=True)
def test_uploads_go_on_beside_a_read_only_gateway_and_health_names_it(cluster, sky):
    pairs = match_upload(sky)
    with disk_fault(cluster, "gateway-0", "read-only"):
        assert match_upload_at_every_gateway(sky) == {pairs}
        until_health_blames(cluster, "gateway-0")
        with disk_fault(cluster, "gateway-1", "read-only"), pytest.raises(skyweave.Unavailable):
            match_upload(sky)
    eventually(lambda: cluster.health()["healthy"])


@pytest.mark.parametrize("cluster", [TWO_SMALL_GATEWAYS], indirect=True)
def test_a_gateway_makes_its_folder_again(cluster, sky):
    pairs = match_upload(sky)
    for gateway in cluster.processes(role="gateway"):
        shutil.rmtree(gateway["dir"])
    assert match_upload(sky) == pairs


def test_a_save_does_not_wait_for_a_node_that_cannot_sync(cluster, sky):
    with disk_fault(cluster, "node-3", "stuck-syncs"):
        save(sky, "copy")
        until_health_blames(cluster, "node node-3")


@pytest.mark.parametrize("cluster", [TWO_SMALL_GATEWAYS], indirect=True)
def test_uploads_leave_a_gateway_whose_disk_is_stuck(cluster, sky):
    pairs = match_upload(sky)
    with disk_fault(cluster, "gateway-0", "stuck"):
        assert match_upload_at_every_gateway(sky) == {pairs}
        until_health_blames(cluster, "gateway-0")


@pytest.mark.parametrize(
    "cluster", [["--gateways=2", "--working-memory=60", "--collect-after=3"]], indirect=True
)
def test_a_gateway_whose_disk_is_dead_no_longer_holds_up_collection(cluster, sky):
    def spill(_):
        return sky.sql("SELECT max(ra) FROM t", tables={"t": rows(1_500_000)}).count()

    with disk_fault(cluster, "gateway-0", "stuck"), ThreadPoolExecutor() as pool:
        assert list(pool.map(spill, range(3))) == [1, 1, 1]
        sky.drop("stars")
        cluster.operate("expire", "--before", str(cluster.health()["version"]))
        eventually(lambda: not any(cluster.folder.rglob("*.pack")), 180, every_seconds=1)


def test_a_query_leaves_a_node_whose_reads_hang_though_it_stores_batches(cluster, sky):
    has_begun, is_over = threading.Event(), threading.Event()

    def send_batches():
        ra, dec = np.random.default_rng(0).uniform([0, -80], [360, 80], (200, 2)).T
        while not is_over.wait(0.3):
            sky.ingest("detections", {"id": np.arange(200), "ra": ra, "dec": dec})
            has_begun.set()

    with disk_fault(cluster, "node-1", "stuck-reads"), ThreadPoolExecutor() as pool:
        sender = pool.submit(send_batches)
        try:
            eventually(lambda: has_begun.is_set() or sender.done())
            assert len(sky.search("stars").to_arrow(timeout=TIMEOUT_SECONDS)) == STARS
        finally:
            is_over.set()
        sender.result()


def test_health_names_a_node_that_waits_for_the_pages_of_a_mapped_file(cluster, sky):
    def search():
        assert len(sky.search("stars").to_arrow(timeout=TIMEOUT_SECONDS)) == STARS

    def is_blamed():
        search()
        return any("node node-1" in fault for fault in cluster.health()["faulty_disks"])

    # A column is read whole the first time. After that, only the query itself touches its pages.
    for _ in range(10):
        search()
    with disk_fault(cluster, "node-1", "stuck-pages"):
        eventually(is_blamed)


def test_no_call_fails_when_every_disk_is_slow(cluster, sky):
    with ExitStack() as stack:
        for node in cluster.processes(role="node"):
            stack.enter_context(disk_fault(cluster, node["name"], "slow-syncs"))
        batch = sky.ingest("visits", rows(100), timeout=180)
        assert sky.search("visits", at=batch.version).count() == 100
        assert sky.search("stars").count() == STARS


def test_starting_a_node_waits_until_it_has_checked_its_disk(cluster, tmp_path, monkeypatch):
    cluster.send(nodes := cluster.processes(name="node-1"))
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "faulty_disk.so"))
    with disk_fault(cluster, "node-1", "slow-check"):
        cluster.start(nodes)
        assert not any(node["unchecked_bytes"] for node in cluster.health()["nodes"])


def test_nodes_that_start_on_disks_whose_syncs_fail_still_serve_their_rows(
    cluster, sky, tmp_path, monkeypatch
):
    def rows_read():
        with suppress(skyweave.Unavailable):
            return len(sky.search("stars").to_arrow())

    nodes = cluster.processes(role="node")
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "faulty_disk.so"))
    with ExitStack() as stack:
        cluster.send(nodes)
        for node in nodes:
            stack.enter_context(disk_fault(cluster, node["name"], "bad-syncs"))
            # This would wait a minute for the node to vouch for its disk.
            line = [cluster.binary, "cluster", "start", "--dir", cluster.folder, node["name"]]
            stack.callback(stack.enter_context(subprocess.Popen(line)).kill)
        assert eventually(rows_read) == STARS


def test_health_names_an_idle_node_whose_syncs_fail(cluster):
    with disk_fault(cluster, "node-1", "bad-syncs"):
        until_health_blames(cluster, "node node-1")
    eventually(lambda: cluster.health()["healthy"])


def test_the_copies_of_a_disk_that_gives_nothing_back_go_to_other_nodes(cluster, sky):
    def is_safe_without_it():
        health = cluster.health()
        return (
            "cannot read back" in str(health["faulty_disks"]) and not health["endangered_segments"]
        )

    [node] = cluster.processes(name="node-1")
    with disk_fault(cluster, "node-1", "bad-reads"):
        # A file that has been touched is checked at once, and not in a minute.
        for pack in Path(node["dir"]).glob("segments/*.pack"):
            pack.touch()
        eventually(is_safe_without_it)
        assert not cluster.health()["healthy"]
        sky.ingest("stars", rows(100), timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("fault", ["stuck-syncs", "bad-syncs", "read-only"])
def test_a_cold_start_ends_though_one_member_cannot_write(cluster, tmp_path, fault):
    members = cluster.processes(role="ledger")
    cluster.send(members)
    # The last start returns only once every member votes.
    with (
        mock.patch.dict(os.environ, LD_PRELOAD=str(tmp_path / "faulty_disk.so")),
        ThreadPoolExecutor() as pool,
        disk_fault(cluster, "ledger-0", fault),
        cluster.connect() as sky,
    ):
        starting = pool.submit(cluster.start, members)
        sky.ingest("stars", rows(10), timeout=TIMEOUT_SECONDS)
        assert sky.search("stars").count() == STARS + 10
    starting.result()
