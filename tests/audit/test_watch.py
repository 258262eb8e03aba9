"""A watch checks a cluster that has other catalogs, and that someone else stops for a while."""

import csv
import subprocess
import sys
import time
from pathlib import Path

import skyweave
from tests.audit.console import HEALTH_SECONDS
from tests.local_cluster import Cluster
from tests.skies import crowds


def test_a_watch_sits_out_a_stop_of_everything_and_times_the_return_to_health(tmp_path):
    with Cluster(tmp_path / "cluster", "--tls") as cluster:
        url, token = cluster.description["url"], cluster.description["token"]
        authority = cluster.folder / "secrets" / "authority.pem"
        line = [sys.executable, "-m", "tests.audit", "watch", "--seed=1", "--seconds=12"]
        line += [f"--url={url}", f"--token={token}", f"--authority={authority}"]
        line += [f"--out={tmp_path}"]
        with skyweave.connect(url, token=token, authority=authority) as sky:
            sky.ingest("optical", crowds(1))
            with subprocess.Popen(line, cwd=Path(__file__).parents[2]) as watcher:
                while watcher.poll() is None and len(sky.catalogs()) < 5:
                    time.sleep(0.1)
                cluster.command("down")
                # Longer than any asking for health waits.
                time.sleep(HEALTH_SECONDS + 2)
                cluster.command("up")
            assert watcher.returncode == 0
            assert sky.search("optical").count() == len(crowds(1))
    with (tmp_path / "seconds.csv").open() as file:
        seconds = list(csv.DictReader(file))
    assert seconds[-1]["healthy"] == "True"
    assert any(each["healthy"] != "True" for each in seconds)
    assert any(int(each["ingests"]) for each in seconds)
    assert "not healthy from" in (tmp_path / "summary.txt").read_text()
