"""Shows what grows with the number of nodes, on local clusters whose processes have one core each.

    python -m bench.growth --work /dev/shm --nodes 100 400 1000 --out growth.json

Each cluster loads the same sky, rests, and then plays the same checked night. Cores are shared, so
the waits say little. What counts is each role's CPU time, memory, threads and files.
"""

import argparse
import json
import os
import re
import statistics
import tempfile
import time
from pathlib import Path

from bench import machine
from bench.join import cpu_seconds
from tests.local_cluster import BINARY, Cluster

ROLES = ["node", "gateway", "ledger"]
VISITS, NIGHT_SECONDS = 500, 18
SKY = ["--scale=0.002", "--detection-scale=0.1", f"--visits={VISITS}", "--earlier-nights=0"]

# The steward of a local cluster takes stock twice in this time, and sweeps once.
IDLE_SECONDS = 15


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--work", required=True, type=Path, help="a folder, best in memory")
    parser.add_argument("--nodes", type=int, nargs="+", default=[100, 400, 1000])
    parser.add_argument("--skyweave", type=Path, default=BINARY)
    parser.add_argument("--out", type=Path, help="a JSON file for every run's figures")
    options = parser.parse_args()
    # Huge pages would hide what a process needs, and a thousand would not fit in memory.
    os.environ["MIMALLOC_ALLOW_THP"] = "0"
    runs = []
    for nodes in options.nodes:
        runs.append(measure(options, nodes))
        print(json.dumps(runs[-1]), flush=True)
    if options.out:
        record = {"machine": machine.describe(), "runs": runs}
        options.out.write_text(json.dumps(record, indent=1) + "\n")


def measure(options, nodes):
    shape, began = [f"--nodes={nodes}", "--racks=10", "--pin"], time.monotonic()
    with (
        tempfile.TemporaryDirectory(dir=options.work) as folder,
        Cluster(Path(folder), *shape, binary=options.skyweave) as cluster,
    ):
        run = {"nodes": nodes, "start_s": round(time.monotonic() - began, 1)}
        pids = {role: [of["pid"] for of in cluster.processes(role=role)] for role in ROLES}
        cluster.operate("bench", "load", *SKY, "--rows-per-piece=200000")
        time.sleep(IDLE_SECONDS)
        idle_ms, _ = cpu_ms_during(pids, lambda: time.sleep(IDLE_SECONDS))
        for role in ROLES:
            run[role] = {"idle_cpu_ms_per_s": round(idle_ms[role] / IDLE_SECONDS, 2)}
            run[role] |= footprint(pids[role])

        record = Path(folder, "night.json")
        night = ["bench", "night", *SKY, f"--seconds={NIGHT_SECONDS}", f"--json={record}"]
        night_ms, played = cpu_ms_during(pids, lambda: cluster.operate(*night, check=False))
        if played.returncode:
            raise SystemExit(f"the night failed on {nodes} nodes:\n{played.stdout}{played.stderr}")
        for role in ROLES:
            run[role]["night_cpu_ms_per_visit"] = round(night_ms[role] / VISITS, 2)
            run[role]["after_the_night"] = footprint(pids[role])
        visits = sorted(json.loads(record.read_text())["visits"], key=lambda of: of["index"])
        run["wait_ms"], run["second_half_wait_ms"] = waits(visits), waits(visits[VISITS // 2 :])
        return run | {"load_average": round(os.getloadavg()[0])}


def waits(visits):
    ranked = sorted(round(visit["wait_ms"]) for visit in visits)
    return {"p50": ranked[len(ranked) // 2], "p99": ranked[len(ranked) * 99 // 100]}


def cpu_ms_during(pids, work):
    """The mean for a process of each role, and the result of `work`."""
    before = {role: statistics.mean(cpu_seconds(pids[role])) for role in ROLES}
    result = work()
    after = {role: statistics.mean(cpu_seconds(pids[role])) for role in ROLES}
    return {role: 1000 * (after[role] - before[role]) for role in ROLES}, result


def footprint(pids):
    """The median process's private memory, threads and open files."""
    statuses = [Path(f"/proc/{pid}/status").read_text() for pid in pids]

    def median(field):
        return statistics.median(int(re.search(rf"{field}:\s*(\d+)", of)[1]) for of in statuses)

    files = statistics.median(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids)
    return {"mib": round(median("RssAnon") / 1024, 1), "threads": median("Threads"), "files": files}


if __name__ == "__main__":
    main()
