"""Measure large answers and uploads on a local cluster: their speed, and the gateway's memory."""

import argparse
import itertools
import json
import os
import re
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import numpy as np
import pyarrow as pa
from scipy.spatial import cKDTree

import skyweave
from bench import machine
from tests.brute_force import vectors
from tests.local_cluster import Cluster

# At full density, this much of the bulge has about 100 million pairs within the radius.
PATCH = (266.4, -28.9, 0.6)
RADIUS_ARCSEC = 7.0
UPLOAD_ROWS = 10_000_000
SLOW_READERS, SLOW_USERS, SLOW_FOR_S, SLOW_ROWS_PER_S = 20, 5, 20, 200_000


class Gateway:
    """The cluster's first gateway, freshly started, so that its peak memory is one job's alone."""

    def __init__(self, cluster: Cluster, cores: list[int] | None = None):
        cluster.send(cluster.processes(name="gateway-0"), signal.SIGKILL)
        time.sleep(1)
        allowed = os.sched_getaffinity(0)
        os.sched_setaffinity(0, cores or allowed)
        cluster.start(cluster.processes(name="gateway-0"))
        os.sched_setaffinity(0, allowed)
        self.pid = cluster.processes(name="gateway-0")[0]["pid"]

    def peak_mib(self) -> int:
        """The most that has been resident, mapped files included."""
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(re.search(r"^VmHWM:\s*(\d+) kB", status, re.MULTILINE)[1]) >> 10

    def cpu_s(self) -> float:
        """User and system time so far."""
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def pairs_of(sky: skyweave.Sky) -> skyweave.Result:
    """The large answer."""
    return sky.match("optical", "infrared", RADIUS_ARCSEC)


def read_fast(cluster: Cluster, repeats: int, cores: list[int] | None = None) -> dict:
    """Read the large answer as fast as it comes, both as a stream and into one table."""
    gateway, pairs = Gateway(cluster, cores), pairs_of(cluster.connect())
    figures = {"pairs": pairs.count()}
    ways = {
        "batches": lambda: sum(batch.num_rows for batch in pairs.batches()),
        "to_arrow": lambda: pairs.to_arrow().num_rows,
    }
    for name, read in ways.items():
        rates, cpu_before_s = [], gateway.cpu_s()
        for _ in range(repeats):
            start_s = time.perf_counter()
            assert read() == figures["pairs"]
            rates.append(round(figures["pairs"] / (time.perf_counter() - start_s) / 1e6, 1))
        cpu_s = round((gateway.cpu_s() - cpu_before_s) / repeats, 2)
        figures[name] = {"million_rows_per_s": rates, "gateway_cpu_s": cpu_s}
    return figures | {"gateway_peak_mib": gateway.peak_mib()}


def read_slowly(cluster: Cluster, readers: int) -> dict:
    """Dawdle over the large answer while another user searches. One reader then reads it all."""
    gateway, is_over = Gateway(cluster), threading.Event()

    def dawdle(number: int) -> int:
        rows = 0
        for batch in pairs_of(cluster.connect(f"slow-{number % SLOW_USERS}")).batches():
            rows += batch.num_rows
            if is_over.wait(batch.num_rows / SLOW_ROWS_PER_S) and number > 0:
                break
        return rows

    other, waits_s = cluster.connect("other"), []
    with ThreadPoolExecutor(readers) as threads:
        read, end_s = threads.map(dawdle, range(readers)), time.perf_counter() + SLOW_FOR_S
        while (start_s := time.perf_counter()) < end_s:
            other.match("optical", "infrared", 2, region=skyweave.Cone(*PATCH[:2], 0.1)).to_arrow()
            waits_s.append(time.perf_counter() - start_s)
            time.sleep(0.1)
        is_over.set()
        assert next(read) == pairs_of(other).count()
    return {
        "gateway_peak_mib": gateway.peak_mib(),
        "other_user_median_s": round(median(waits_s), 3),
        "other_user_max_s": round(max(waits_s), 3),
    }


def upload(cluster: Cluster) -> dict:
    """Match a table of ten million rows at 1", and compare every pair with scipy's."""
    sky, random = cluster.connect(), np.random.default_rng(1)
    infrared = sky.search("infrared", columns=["id", "ra", "dec"]).to_arrow().sort_by("id")
    near = infrared.take(random.integers(infrared.num_rows, size=UPLOAD_ROWS))
    moved = {name: random.normal(near[name].to_numpy(), 1 / 3600) for name in ("ra", "dec")}
    table = pa.table({"id": np.arange(UPLOAD_ROWS)} | moved)
    gateway, version = Gateway(cluster), sky.search("infrared").version
    start_s = time.perf_counter()
    pairs = sky.match(table, "infrared", 1).to_arrow()
    took_s = time.perf_counter() - start_s
    assert sky.search("infrared").version == version

    left, right = (cKDTree(vectors(each), balanced_tree=False) for each in (table, infrared))
    chord = 2 * np.sin(np.radians(1 / 3600) / 2)
    found = left.sparse_distance_matrix(right, chord, output_type="ndarray")
    expected = pa.table({"left_id": found["i"], "right_id": infrared["id"].take(found["j"])})
    order = list(zip(expected.column_names, itertools.repeat("ascending")))
    ours, theirs = (each.select(expected.column_names).sort_by(order) for each in (pairs, expected))
    assert ours.columns == theirs.columns
    return {"pairs": len(pairs), "wall_s": round(took_s, 2), "gateway_peak_mib": gateway.peak_mib()}


def main() -> None:
    """Load a patch of the bulge, and run each job through a new gateway."""
    jobs = {
        "fast_reader": lambda: read_fast(cluster, arguments.repeats),
        "fast_reader_one_core_gateway": lambda: read_fast(cluster, arguments.repeats, last_core),
        "one_slow_reader": lambda: read_slowly(cluster, 1),
        "twenty_slow_readers": lambda: read_slowly(cluster, SLOW_READERS),
        "upload": lambda: upload(cluster),
    }
    parser = argparse.ArgumentParser(prog="python -m bench.answers", description=__doc__)
    option = parser.add_argument
    option("--work", type=Path, required=True, help="folder for scratch, on a disk and not tmpfs")
    option("--jobs", nargs="+", choices=jobs, default=list(jobs))
    option("--cores", type=int, default=16, help="use the first so many of the allowed cores")
    option("--repeats", type=int, default=5, help="readings by each fast reader")
    option("--skyweave", type=Path, default=Path(sys.executable).with_name("skyweave"))
    option("--out", type=Path, help="JSON file for the figures")
    arguments = parser.parse_args()

    machine.pin(arguments.cores)
    arguments.work.mkdir(parents=True, exist_ok=True)
    results, last_core = {"machine": machine.describe()}, [max(os.sched_getaffinity(0))]
    with (
        TemporaryDirectory(prefix="answers-", dir=arguments.work.resolve()) as folder,
        Cluster(folder, "--gateways=1", "--tls", binary=arguments.skyweave.absolute()) as cluster,
    ):
        os.environ["SKYWEAVE_AUTHORITY"] = cluster.description["authority"]
        cone = ",".join(map(str, PATCH))
        cluster.operate("bench", "load", "--scale=1", f"--cone={cone}", "--detection-scale=0.001")
        for name in arguments.jobs:
            results[name] = jobs[name]()
            print(name, json.dumps(results[name]), flush=True)
    if arguments.out:
        arguments.out.write_text(json.dumps(results, indent=1) + "\n")


if __name__ == "__main__":
    main()
