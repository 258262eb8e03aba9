"""Sending a night's visits on schedule, whether or not the earlier ones have been answered."""

import csv
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from bench.peers.pairs import checksum

# A visit that finds them all busy queues, and that counts in its wait.
SENDERS = 64


class Load(NamedTuple):
    """How hard a night is. At a detection scale of 1 the mean visit has 40,000 rows."""

    visits: int
    seconds: float
    detection_scale: float


class Visit(NamedTuple):
    """Detections in memory, and when they are due."""

    key: str
    due_s: float
    rows: pa.Table


def make_night(binary: Path, work: Path, sky: list[str], number: int, load: Load) -> list[Visit]:
    """The visits of `skyweave synth night` with the options `sky`, spread over the load."""
    with TemporaryDirectory(dir=work) as folder:
        flags = [*sky, f"--night={number}", f"--visits={load.visits}"]
        synth = [
            binary,
            "synth",
            "night",
            folder,
            f"--detection-scale={load.detection_scale}",
            *flags,
        ]
        subprocess.run(synth, check=True)
        schedule = csv.DictReader(Path(folder, "_schedule.csv").read_text().splitlines())
        interval_s = load.seconds / load.visits
        return [
            Visit(line["key"], index * interval_s, pq.read_table(Path(folder, line["file"])))
            for index, line in enumerate(schedule)
        ]


def play(engine, night: list[Visit]) -> tuple[dict, list[str]]:
    """The night's figures, and a checksum of each visit's pairs."""

    def send(visit):
        pairs = engine.visit(visit.key, visit.rows)
        return pairs, time.perf_counter() - start_s - visit.due_s

    cpu_before_s, sent = _cpu_s(engine.servers), []
    with ThreadPoolExecutor(SENDERS) as senders:
        start_s = time.perf_counter()
        for visit in night:
            time.sleep(max(0, start_s + visit.due_s - time.perf_counter()))
            sent.append(senders.submit(send, visit))
    cpu_s = _cpu_s(engine.servers) - cpu_before_s
    answers, waits_s = zip(*(future.result() for future in sent), strict=True)
    detections = sum(len(visit.rows) for visit in night)
    p50_s, p99_s = np.quantile(waits_s, [0.5, 0.99], method="inverted_cdf")
    figures = {
        "detections": detections,
        "pairs": sum(len(left) for left, _ in answers),
        "p50_ms": round(p50_s * 1e3, 1),
        "p99_ms": round(p99_s * 1e3, 1),
        "max_ms": round(max(waits_s) * 1e3, 1),
        "cpu_s_per_million": round(cpu_s * 1e6 / detections, 2),
        "load_average": round(os.getloadavg()[0], 1),
    }
    return figures, [checksum(pairs) for pairs in answers]


def _cpu_s(servers: list[psutil.Process]) -> float:
    """The CPU time so far of the sender, of the servers and of their children."""
    total_s = time.process_time()
    for server in servers:
        for process in [server, *server.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                total_s += sum(process.cpu_times()[:4])
    return total_s
