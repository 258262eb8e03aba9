"""Joins the whole sky on a local cluster, and shows how evenly the nodes share the work.

    python -m bench.join --work /var/tmp/bench --scale 0.03 --out join.json

The same sky is loaded twice: into adaptive cells, and into cells of one depth. A node's time is all
the CPU time of its process, and so includes storing and copying what is saved.
"""

import argparse
import contextlib
import json
import os
import statistics
import tempfile
import time
from pathlib import Path

from bench import machine
from tests.local_cluster import Cluster

NEVER = 10**12
TILINGS = {"adaptive": [], "fixed": [f"--rows-per-cell={NEVER}", f"--traffic-per-cell={NEVER}"]}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--work", required=True, type=Path, help="a folder on a real disk")
    parser.add_argument("--scale", default="0.03", help="1 is 2.7 billion rows")
    parser.add_argument("--cone", help="only this part of the sky, as RA,DEC,RADIUS")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--rows-per-cell", help="of the adaptive tiling")
    parser.add_argument("--radius", type=float, nargs="+", default=[1.0])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--tilings", nargs="+", choices=TILINGS, default=list(TILINGS))
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--out", type=Path, help="a JSON file for every run's figures")
    options = parser.parse_args()
    runs = [run for tiling in options.tilings for run in measure(options, tiling)]
    if options.out:
        record = {"machine": machine.describe(), "options": vars(options), "runs": runs}
        options.out.write_text(json.dumps(record, indent=1, default=str) + "\n")
    for radius in options.radius:
        if len({run["pairs"] for run in runs if run["radius"] == radius}) != 1:
            raise SystemExit(f"the runs disagree on the number of pairs within {radius}")
    summarise(runs)


def measure(options, tiling):
    shape = [f"--nodes={options.nodes}", *TILINGS[tiling]]
    if options.rows_per_cell and tiling == "adaptive":
        shape.append(f"--rows-per-cell={options.rows_per_cell}")
    sky_options = ["--scale", options.scale, "--seed", options.seed, "--visits=1"]
    sky_options += ["--cone", options.cone] if options.cone else []
    with (
        tempfile.TemporaryDirectory(dir=options.work) as folder,
        Cluster(Path(folder), *shape) as cluster,
        cluster.connect() as sky,
    ):
        cluster.operate("bench", "load", *sky_options)
        nodes = give_each_a_core(cluster)
        wait_until_idle(nodes)
        cells = max(catalog.cells for catalog in sky.catalogs())
        for radius in options.radius:
            for _ in range(options.rounds):
                for job in options.jobs:
                    figures = timed(nodes, JOBS[job], sky, radius)
                    yield {"tiling": tiling, "cells": cells, "radius": radius} | figures


def give_each_a_core(cluster):
    """As in production, so that a node with too much to do cannot spread it over the machine."""
    nodes = [node["pid"] for node in cluster.processes(role="node")]
    cores = sorted(os.sched_getaffinity(0))
    for number, node in enumerate(nodes):
        for thread in os.listdir(f"/proc/{node}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), [cores[number % len(cores)]])
    return nodes


def cpu_seconds(nodes):
    """By each process's own CPU clock, for /proc counts only in hundredths of a second."""
    return [time.clock_gettime(~node << 3 | 2) for node in nodes]


def wait_until_idle(nodes):
    """The steward goes on dividing and moving segments for a while after a load."""
    while True:
        before = sum(cpu_seconds(nodes))
        time.sleep(5)
        if sum(cpu_seconds(nodes)) - before < 0.2 * len(nodes):
            return


def count(sky, pairs):
    return pairs.count()


def save(sky, pairs):
    pairs.save("pairs")
    rows = next(table.rows for table in sky.catalogs() if table.name == "pairs")
    sky.drop("pairs")
    return rows


JOBS = {"count": count, "save": save}


def timed(nodes, job, sky, radius):
    before, began = cpu_seconds(nodes), time.monotonic()
    pairs = job(sky, sky.match("optical", "infrared", radius))
    seconds = time.monotonic() - began
    spent = [round(after - ago, 3) for ago, after in zip(before, cpu_seconds(nodes), strict=True)]
    return {"job": job.__name__, "pairs": pairs, "seconds": round(seconds, 3), "nodes": spent}


def summarise(runs):
    groups = {}
    for run in runs:
        groups.setdefault((run["radius"], run["job"], run["tiling"]), []).append(run)
    for (radius, job, tiling), group in sorted(groups.items()):
        seconds = " ".join(f"{run['seconds']:.2f}" for run in group)
        ratios = " ".join(
            f"{max(run['nodes']) / statistics.mean(run['nodes']):.2f}" for run in group
        )
        mean = statistics.mean(spent for run in group for spent in run["nodes"])
        print(
            f'{radius:g}" {job} {tiling} ({group[0]["cells"]} cells, {group[0]["pairs"]:,} pairs): '
            f"{seconds} s; mean node {mean:.2f} s; busiest over mean {ratios}"
        )


if __name__ == "__main__":
    main()
