"""A local cluster whose folder is moved to another file system while it runs."""

import shutil
from contextlib import ExitStack

from tests.local_cluster import Cluster, eventually, is_alive


def test_down_stops_a_cluster_whose_folder_was_copied_and_then_deleted(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    with ExitStack() as afterwards:
        with Cluster(old, "--nodes=5", "--gateways=1") as cluster:
            afterwards.callback(lambda: cluster.send(list(filter(is_alive, cluster.processes()))))
            # The processes' own folders are left out, because their files come and go.
            cluster.folder = shutil.copytree(old, new, ignore=shutil.ignore_patterns("data"))
            eventually(lambda: shutil.rmtree(old, ignore_errors=True) or not old.exists())
        assert not any(map(is_alive, cluster.processes()))
