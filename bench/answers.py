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
    """A gateway that is freshly started, so that its peak memory is one job's alone."""

    def __init__(self, cluster: Cluster, number: int = 0, *, on_one_core: bool = False):
        name, allowed = f"gateway-{number}", sorted(os.sched_getaffinity(0))
        cluster.send(cluster.processes(name=name), signal.SIGKILL)
        time.sleep(1)
        os.sched_setaffinity(0, [allowed[-1 - number]] if on_one_core else allowed)
        cluster.start(cluster.processes(name=name))
        os.sched_setaffinity(0, allowed)
        [process] = cluster.processes(name=name)
        self.pid, self.address = process["pid"], process["address"]

    def peak_mib(self) -> int:
        """The most that has been resident, mapped files included."""
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(re.search(r"^VmHWM:\s*(\d+) kB", status, re.MULTILINE)[1]) >> 10

    def cpu_s(self) -> float:
        """User and system time so far."""
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def connect(cluster: Cluster, gateways: list[Gateway], user: str) -> skyweave.Sky:
    """A connection that knows only of `gateways`."""
    addresses = ",".join(gateway.address for gateway in gateways)
    return skyweave.connect(f"grpc+tls://{addresses}", token=cluster.token(user))


def pairs_of(sky: skyweave.Sky) -> skyweave.Result:
    """The large answer."""
    return sky.match("optical", "infrared", RADIUS_ARCSEC)


def read_fast(cluster: Cluster, repeats: int, count: int, *, on_one_core: bool) -> dict:
    """Read the large answer as fast as it comes, both as a stream and into one table."""
    gateways = [Gateway(cluster, number, on_one_core=on_one_core) for number in range(count)]
    pairs = pairs_of(connect(cluster, gateways, "fast"))
    figures = {"pairs": pairs.count()}
    ways = {
        "batches": lambda: sum(batch.num_rows for batch in pairs.batches()),
        "to_arrow": lambda: pairs.to_arrow().num_rows,
    }
    for name, read in ways.items():
        rates, cpu_before_s = [], sum(map(Gateway.cpu_s, gateways))
        for _ in range(repeats):
            start_s = time.perf_counter()
            assert read() == figures["pairs"]
            rates.append(round(figures["pairs"] / (time.perf_counter() - start_s) / 1e6, 1))
        cpu_s = round((sum(map(Gateway.cpu_s, gateways)) - cpu_before_s) / repeats, 2)
        figures[name] = {"million_rows_per_s": rates, "gateway_cpu_s": cpu_s}
    return figures | {"gateway_peak_mib": max(map(Gateway.peak_mib, gateways))}


def read_slowly(cluster: Cluster, readers: int) -> dict:
    """Dawdle over the large answer while another user searches. One reader then reads it all."""
    gateway, is_over = Gateway(cluster), threading.Event()

    def dawdle(number: int) -> int:
        rows = 0
        for batch in pairs_of(connect(cluster, [gateway], f"slow-{number % SLOW_USERS}")).batches():
            rows += batch.num_rows
            if is_over.wait(batch.num_rows / SLOW_ROWS_PER_S) and number > 0:
                break
        return rows

    other, waits_s = connect(cluster, [gateway], "other"), []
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
    random = np.random.default_rng(1)
    infrared = (
        cluster.connect().search("infrared", columns=["id", "ra", "dec"]).to_arrow().sort_by("id")
    )
    near = infrared.take(random.integers(infrared.num_rows, size=UPLOAD_ROWS))
    moved = {name: random.normal(near[name].to_numpy(), 1 / 3600) for name in ("ra", "dec")}
    table = pa.table({"id": np.arange(UPLOAD_ROWS)} | moved)
    gateway = Gateway(cluster)
    sky = connect(cluster, [gateway], "uploader")
    version = sky.search("infrared").version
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
        "fast_reader": lambda: read_fast(cluster, arguments.repeats, 1, on_one_core=False),
        "one_small_gateway": lambda: read_fast(cluster, arguments.repeats, 1, on_one_core=True),
        "four_small_gateways": lambda: read_fast(cluster, arguments.repeats, 4, on_one_core=True),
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
    results = {"machine": machine.describe()}
    with (
        TemporaryDirectory(prefix="answers-", dir=arguments.work.resolve()) as folder,
        Cluster(folder, "--gateways=4", "--tls", binary=arguments.skyweave.absolute()) as cluster,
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
