"""Queries time out while a flood of visits fills two gateways that share one core."""

import os
import re
import subprocess
from pathlib import Path

from tests.known_issues._scene import play
from tests.local_cluster import BINARY, Cluster

FLOOD = """bench camera --scale=0.05 --detection-scale=0.3 --seed=211 --timeout=10 --seconds=25
    --batches-per-second=2000 --light-curves-per-second=100 --queries-per-second=10"""


def stands(folder):
    with Cluster(folder, "--gateways=2") as cluster:
        core = {min(os.sched_getaffinity(0))}
        for gateway in cluster.processes(role="gateway"):
            for thread in Path(f"/proc/{gateway['pid']}/task").iterdir():
                os.sched_setaffinity(int(thread.name), core)
        place = [f"--{name}={cluster.description[name]}" for name in ("url", "token")]
        report = subprocess.run([BINARY, *FLOOD.split(), *place], capture_output=True, text=True)
    print(report.stdout, report.stderr)
    assert re.search(r"\nbatches.* failed [1-9]", report.stdout), "the gateways were never full"
    return bool(re.search(r"^(queries|light curves).* failed [1-9]", report.stdout, re.MULTILINE))


if __name__ == "__main__":
    play(stands)
