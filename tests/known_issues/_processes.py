"""Other processes for the scripts, of this release or of release 0.6.

Each opens the store `sky` in the current folder. `SKYWEAVE_06_BIN` names the old command.
"""

import os
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import skyweave
from tests.local_cluster import BINARY, Cluster, eventually

OPENING = """import sys, time, skyweave
def star(n): return {"id": [n], "ra": [10.0 * n], "dec": [5.0]}
sky = skyweave.open("sky")
"""


def old_command():
    return Path(os.environ["SKYWEAVE_06_BIN"])


def star(number):
    return {"id": [number], "ra": [10.0 * number], "dec": [5.0]}


def ids(result):
    return sorted(result.to_arrow()["id"].to_pylist())


def run(code, python=sys.executable):
    return subprocess.check_output([python, "-c", OPENING + code], text=True, timeout=100).strip()


def run_06(code):
    return run(code, python=old_command().with_name("python"))


def all_sky(count):
    ra, height, mag = np.random.default_rng(0).uniform((0, -1, 10), (360, 1, 20), (count, 3)).T
    return {"id": np.arange(count), "ra": ra, "dec": np.degrees(np.arcsin(height)), "mag": mag}


@contextmanager
def half_upgraded(table):
    """A cluster of 0.6 that has `table` as `g`, with two of its five racks upgraded."""
    with Cluster(Path("cluster").resolve(), "--rows-per-cell=500", binary=old_command()) as cluster:
        cluster.connect().ingest("g", table)
        for rack in "rack-0", "rack-1":
            restart = [BINARY, "cluster", "restart", "--dir", cluster.folder, "--rack", rack]
            subprocess.run(restart, check=True, capture_output=True)
            time.sleep(1)
        eventually(lambda: cluster.health()["healthy"])
        url, token = cluster.description["url"], cluster.description["token"]
        yield skyweave.connect(url.split(",")[0], token, timeout=20)
