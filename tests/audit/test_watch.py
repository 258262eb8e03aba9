"""A watch checks a cluster that has other catalogs, and that someone else stops for a while."""

import csv
import subprocess
import sys
import time
from pathlib import Path

import pytest

import skyweave
from tests.audit.console import HEALTH_SECONDS, Console
from tests.audit.load import Load
from tests.audit.record import Query, Retract
from tests.audit.watch import BROKEN, INCOMPLETE, Watched, watch
from tests.local_cluster import Cluster
from tests.skies import crowds


def check_again(folder):
    line = [sys.executable, "-m", "tests.audit", "check", folder]
    code = subprocess.run(line, cwd=Path(__file__).parents[2], check=False).returncode
    return code, (folder / "summary.txt").read_text()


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
    summary = (tmp_path / "summary.txt").read_text()
    assert "not healthy from" in summary

    (tmp_path / "summary.txt").unlink()
    assert check_again(tmp_path) == (0, summary)

    watched = Watched.kept_in(tmp_path)
    search = watched.record.only(Query)[-2]
    search.answer = search.answer[1:]
    watched.keep(tmp_path)
    assert check_again(tmp_path)[0] == BROKEN

    watched.record.calls.append(Retract(catalog="c", key="k", ended=0, error="OutcomeUnknown"))
    watched.keep(tmp_path)
    code, summary = check_again(tmp_path)
    assert code == INCOMPLETE
    assert "INCOMPLETE RECORD: retractions still in doubt: 1" in summary
    assert "'exact': 1" in summary


def test_a_record_is_kept_before_its_final_reading_and_after_one_that_breaks(tmp_path, monkeypatch):
    counts = []

    def break_off(load):
        counts.append(len(Watched.kept_in(tmp_path).record.calls))
        assert counts == [len(load.record.calls)]
        load.recorder.look_up(catalog=load.survey.optical, key="first")
        raise InterruptedError

    monkeypatch.setattr(Load, "_settle_removals", break_off)
    with Cluster(tmp_path / "cluster", "--nodes=5") as cluster, pytest.raises(InterruptedError):
        console = Console(cluster.binary, cluster.description["url"], cluster.description["token"])
        watch(console, tmp_path, 1, 1, 300, is_promised=False, is_direct=False)
    assert len(Watched.kept_in(tmp_path).record.calls) == counts[0] + 1
    code, summary = check_again(tmp_path)
    assert code == INCOMPLETE
    assert "the final reading is not in it" in summary
