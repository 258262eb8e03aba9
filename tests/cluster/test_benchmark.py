"""The benchmark's troubles and scripts, on real processes. None of this judges a wait."""

import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.local_cluster import BINARY, Cluster, eventually

ROOT = Path(__file__).parents[2]
SMALL = "--scale 0.001 --detection-scale 0.002 --queries-per-second 2 --light-curves-per-second 5"
LOCAL = "--local-nodes 3 --racks 3"


def run(tmp_path, *line):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    return subprocess.run(
        line, cwd=ROOT, env=environment, capture_output=True, text=True, check=False
    )


def bench(tmp_path, options):
    return run(tmp_path, BINARY, "bench", *f"{options} {SMALL}".split())


def at_cluster(cluster):
    return f"--url {cluster.description['url']} --token {cluster.description['token']}"


def rows_in(sky):
    return sum(catalog.rows for catalog in sky.catalogs())


@pytest.mark.parametrize("role", ["nodes", "ledger"])
def test_a_stall_holds_up_every_batch_and_the_answers_are_still_right(tmp_path, role):
    load = f"visits --batches-per-second 5 --seconds 6 --trouble stall-{role} --trouble-at 1"
    played = bench(tmp_path, f"{load} --trouble-for 3 {LOCAL} --json {tmp_path}/record.json")
    assert played.returncode == 0 and "\ncorrect: " in played.stdout, played
    assert re.search(r"usual waits (were back|did not come back)", played.stdout)
    record = json.loads((tmp_path / "record.json").read_text())
    held = [each for each in record["parts"] if 3 <= each["due_seconds"] < 3.5]
    assert held and all(each["due_seconds"] + each["wait_ms"] / 1000 >= 4 for each in held)
    spent = [seconds for _, seconds in record["cpu_seconds_by_time"]]
    assert spent == sorted(spent) and spent[0] < spent[-1]


def test_only_a_local_cluster_is_stalled(tmp_path):
    refused = bench(tmp_path, f"camera --trouble stall-nodes --store {tmp_path}/sky")
    assert refused.returncode == 2 and "--local-nodes" in refused.stderr


def test_a_cluster_is_kept_to_its_cores_and_the_load_to_the_rest(tmp_path):
    line = [BINARY, "bench", *f"visits --seconds 2 {SMALL} {LOCAL} --server-cores 1".split()]
    first, *rest = sorted(os.sched_getaffinity(0))
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(line, env=environment, stderr=subprocess.PIPE, text=True) as load:
        next(note for note in load.stderr if note.startswith("started"))
        pids = [json.loads(life.read_text())["pid"] for life in tmp_path.glob("*/pids/*.json")]
        assert {core for pid in pids for core in os.sched_getaffinity(pid)} == {first}
        assert sorted(os.sched_getaffinity(load.pid)) == rest
        load.communicate()


def test_a_camera_catches_up_beside_another_user(tmp_path):
    load = "camera --batches-per-second 100 --seconds 5 --columns 5 --trouble catch-up"
    played = bench(tmp_path, f"{load} --trouble-at 1 --trouble-for 3 {LOCAL} --timeout 600")
    assert played.returncode == 0 and "\ncorrect: " in played.stdout, played
    for stream in ["other users' live visits", "of the backlog", "sent again", "small queries"]:
        assert stream in played.stdout


def test_a_record_is_kept_and_says_what_failed_when_the_cluster_goes_away(tmp_path):
    load, record = "visits --batches-per-second 5 --seconds 6 --timeout 5", tmp_path / "record.json"
    with Cluster(tmp_path / "cluster", "--nodes=3", "--accept-weaker-promise") as cluster:
        assert bench(tmp_path, f"{load} {at_cluster(cluster)} --load").returncode == 0
        options = f"{load} {SMALL} {at_cluster(cluster)} --start-at {time.time() + 8}"
        line = [BINARY, "bench", *options.split(), "--json", record]
        with cluster.connect() as sky, subprocess.Popen(line, stderr=subprocess.PIPE) as sender:
            loaded = rows_in(sky)
            eventually(lambda: rows_in(sky) > loaded)
            cluster.send(cluster.processes())
            assert "batches that were due from second" in sender.communicate()[1].decode()
    assert sender.returncode != 0
    report = bench(tmp_path, f"{load} --check {record}")
    assert report.returncode == 1 and "NOT CHECKED: what is stored" in report.stdout, report
    assert "WRONG" not in report.stdout and report.stdout.endswith("p99_ms=inf\n")


def test_a_sweep_of_overloads_gives_each_one_s_goodput_and_cost(tmp_path):
    load = f"visits {SMALL} {LOCAL} --trouble-at 1 --trouble-for 3 --seconds 5 --timeout 600"
    options = ["--capacity=4", "--multiples", "0.5", "8", "--no-plot", f"--out={tmp_path}"]
    swept = run(tmp_path, sys.executable, "-m", "bench.overload", *options, "--", *load.split())
    assert swept.returncode == 0, swept
    light, heavy = json.loads((tmp_path / "overload-visits.json").read_text())
    assert (light["offered_per_second"], heavy["offered_per_second"]) == (2, 32)
    assert light["goodput_per_second"] < heavy["goodput_per_second"] and heavy["cost_ms"] > 0


def test_the_time_table_divides_a_machine_s_time_and_names_the_slow_phase(tmp_path):
    sample = [sys.executable, ROOT / "bench/time_table/sample.py", "--name=n1", "--role=node"]
    with subprocess.Popen(sample, stdout=subprocess.PIPE, text=True) as sampler:
        about, reading = json.loads(next(sampler.stdout)), next(sampler.stdout).split()
        sampler.terminate()
    assert len(reading) == len(about["columns"])

    # For 100 s one core computes for half of the time, and is idle for a fifth.
    rates = {"unix": 1, "own_user": 0.5, "own_system": 0.1, "idle": 0.2, "sent": 3e6}
    lines = [
        " ".join(str(rates.get(name, 0) * at) for name in about["columns"]) for at in range(103)
    ]
    (tmp_path / "n1").write_text("\n".join([json.dumps(about | {"cores": 1}), *lines]))
    parts = [{"due_seconds": at, "wait_ms": 10, "phases_ms": [[0, 4]]} for at in range(99)]
    parts.append({"due_seconds": 99, "wait_ms": 900, "phases_ms": [[0, 4], [1, 800]]})
    record = {"start": {"secs": 0, "nanos": 0}, "phases": ["stage", "match"], "parts": parts}
    (tmp_path / "record").write_text(json.dumps(record))
    files = ["--records", tmp_path / "record", "--samples", tmp_path / "n1"]
    table = run(tmp_path, sys.executable, "-m", "bench.time_table", *files).stdout
    assert "| 1 | 100 | 0 | 10 | 10 | 10 | 900 |" in table
    assert "| match | 0.0 | 0.0 | 0.0 | 800.0 | 0.0 | 800.0 |" in table
    assert "| node (1) | 50% | 10% | 20% | 0% | 0% | 20% | 80%, 80%, 80% | 0.0, 3.0 |" in table
