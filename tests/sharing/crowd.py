"""A cluster with a crowd whose self-match nobody could wait for, and ways to watch it work."""

import os
import re
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pyarrow as pa

from tests.local_cluster import Cluster
from tests.skies import crowds

STARS = crowds(1)

# Every two of these rows are a pair, so there are 125,000 million.
CROWD_ROWS, ENDLESS_ARCSEC = 500_000, 9


@contextmanager
def crowded(folder, *options):
    random = np.random.default_rng(0)
    ra, dec = 30 + random.uniform(0, 3 / 3600, (2, CROWD_ROWS))
    allowed = os.sched_getaffinity(0)
    # On few cores, so that no machine is fast enough to finish what a test expects to be stopped.
    os.sched_setaffinity(0, sorted(allowed)[-4:])
    with Cluster(folder, *options) as cluster:
        os.sched_setaffinity(0, allowed)
        with cluster.connect() as sky:
            sky.ingest("stars", STARS)
            sky.ingest("crowd", pa.table({"id": np.arange(CROWD_ROWS), "ra": ra, "dec": dec}))
        yield cluster


def endless(sky, **options):
    return sky.match("crowd", "crowd", ENDLESS_ARCSEC, **options)


def stalled(sky):
    """The batches of an endless answer, of which one has been read."""
    batches = endless(sky).batches()
    next(batches)
    return batches


def peak_mib(process):
    status = Path(f"/proc/{process['pid']}/status").read_text()
    return int(re.search(r"^VmHWM:\s*(\d+) kB", status, re.MULTILINE)[1]) >> 10


def own_mib(process):
    """The memory that the kernel could not take back, which leaves out mapped files."""
    with suppress(OSError, TypeError):  # It has ended.
        status = Path(f"/proc/{process['pid']}/status").read_text()
        return int(re.search(r"^RssAnon:\s*(\d+) kB", status, re.MULTILINE)[1]) >> 10
    return 0


def processor_seconds(process):
    fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def preloadable(name, folder):
    """Compiles one of the C files here, for `LD_PRELOAD`."""
    source, library = Path(__file__).with_name(f"{name}.c"), f"{folder}/{name}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return library


def are_nodes_idle(cluster):
    """Whether, for a second, no node gets a unit and together they use under a fifth of a core."""

    def read():
        seconds = sum(map(processor_seconds, cluster.processes(role="node")))
        return cluster.counter("skyweave_units_total"), seconds

    units_before, cpu_before_s = read()
    time.sleep(1)
    units, cpu_s = read()
    return units == units_before and cpu_s - cpu_before_s < 0.2
