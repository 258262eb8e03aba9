"""A thread that ends never takes its process with it."""

import subprocess

import pytest

from tests.local_cluster import BINARY, Cluster, is_alive
from tests.sharing.crowd import preloadable


@pytest.fixture
def slow_detach(tmp_path):
    return preloadable("slow_detach", tmp_path)


def test_a_gateway_detaches_no_thread_that_is_ending(tmp_path, slow_detach, monkeypatch):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
    with Cluster(tmp_path / "cluster", *options) as cluster:
        cluster.send(gateway := cluster.processes(role="gateway"))
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", slow_detach)
            cluster.start(gateway)
        # Each statement ends the threads of the user before, and each list has a thread of its own.
        for user in ["ada", "bob", "eve", "vera"]:
            with cluster.connect(user) as sky:
                assert sky.sql("SELECT 1").count(timeout=60) == 1
                assert not sky.catalogs()
        assert all(map(is_alive, cluster.processes()))


def test_nor_does_a_client(tmp_path, slow_detach, monkeypatch):
    (tmp_path / "star.csv").write_text("id,ra,dec\n1,2,3\n")
    monkeypatch.setenv("LD_PRELOAD", slow_detach)
    for verb in [("ingest", "stars", tmp_path / "star.csv"), ("catalogs",)]:
        subprocess.run([BINARY, *verb, "--store", tmp_path / "store"], check=True)
