"""A camera's wide batches wait for seconds, again and again, behind one node whose syncs take 4 s.

Once a second a visit comes as 24 batches, about a megabyte in all. This needs a quiet machine.
"""

import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

from tests.cluster.test_faulty_disks import disk_fault
from tests.documents.reader import ROOT
from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster

WIDE = {f"c{number}": np.random.default_rng(number).random(50) for number in range(107)}
BATCH = pa.table(rows(50, side_deg=0.3) | WIDE)


def wait_of(sky, visit):
    began = time.monotonic()
    for future in [sky.submit("night", BATCH, key=f"{visit}/{part}") for part in range(24)]:
        future.result()
    wait = time.monotonic() - began
    time.sleep(max(0, 1 - wait))
    return wait


def packs_of(node):
    return len(list(Path(node["dir"]).glob("segments/*.pack")))


def stands(folder):
    source, library = ROOT / "tests/cluster/faulty_disk.c", folder / "faulty_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    os.environ["LD_PRELOAD"] = str(library)
    with Cluster(folder / "cluster", "--gateways=1") as cluster, cluster.connect() as sky:
        sky.ingest("night", BATCH, key="first")
        usual = max([wait_of(sky, visit) for visit in range(8)][2:])
        assert usual < 1, f"the machine is too busy: a visit took {usual:.1f} s with no fault"
        holder = max(cluster.processes(role="node"), key=packs_of)
        with disk_fault(cluster, holder["name"], "slow-syncs"):
            waits = [wait_of(sky, visit) for visit in range(8, 58)]
    late = sum(wait > 2 for wait in waits)
    print(f"{late} of 50 visits waited over 2 s, and the longest {max(waits):.1f} s")
    return late >= 2


if __name__ == "__main__":
    play(stands)
