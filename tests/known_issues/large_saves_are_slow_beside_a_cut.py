"""A match that is wider than the margin is saved while three nodes cannot reach the other seven.

The first save may take some seconds to find the cut. Those after it should be about as quick as
before, for the gateways reach every node and the cluster has nothing else to do. It needs root.
"""

import itertools
import os
import subprocess
import sys
import time

from tests.audit.deployment import Deployment
from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import BINARY

OPTIONS = ["--rows-per-cell=200", "--margin=5"]
RADIUS_ARCSEC = 600
# A rack and one more node.
CUT_OFF = ["node-1", "node-6", "node-4"]
# Each save has a catalog of its own, for nodes keep the segments that they have fetched.
CATALOGS = ["before", "first", "second", "third"]
TIMEOUT_SECONDS = 35
# A save is slow if it takes longer than this, and so many times as long as without the cut.
SLOW_SECONDS, SLOW_FACTOR = 10, 10

# What is started under this has processes and named namespaces of its own, which end with it.
UNSHARE = ["unshare", "--pid", "--mount-proc", "--kill-child"]
PRIVATE_NAMES = 'mkdir -p /run/netns && mount -t tmpfs none /run/netns && exec "$@"'


def isolate():
    """Starts this script again, as the first process of a namespace."""
    line = [*UNSHARE, "sh", "-c", PRIVATE_NAMES, "sh"]
    subprocess.run([*line, "ip", "netns", "add", "trial"], check=True)
    os.execvp(line[0], [*line, sys.executable, "-u", "-m", __spec__.name])


def seconds_to_save(sky, catalog):
    result = sky.match(catalog, catalog, RADIUS_ARCSEC)
    began = time.monotonic()
    failed = fails(catalog, lambda: result.save(f"{catalog}_pairs", timeout=TIMEOUT_SECONDS))
    seconds = time.monotonic() - began
    assert not failed or seconds > TIMEOUT_SECONDS - 1, "a save failed, and not by timing out"
    return seconds


def stands(folder):
    if os.getpid() != 1:
        folder.rmdir()
        isolate()
    with Deployment(folder, 10, OPTIONS, BINARY) as cluster:
        sky = cluster.console.connect()
        for catalog in CATALOGS:
            sky.ingest(catalog, rows(3000, side_deg=3), timeout=60)
        before, first, *later = CATALOGS
        slow_seconds = max(SLOW_SECONDS, SLOW_FACTOR * seconds_to_save(sky, before))
        assert slow_seconds < TIMEOUT_SECONDS, "the machine is too busy to tell"

        others = [of["name"] for of in cluster.processes(role="node") if of["name"] not in CUT_OFF]
        links = [*itertools.product(CUT_OFF, others), *itertools.product(others, CUT_OFF)]
        with cluster.network.losing(links):
            print(f"{', '.join(CUT_OFF)} are now cut off from the other nodes")
            seconds_to_save(sky, first)
            return any(seconds_to_save(sky, catalog) > slow_seconds for catalog in later)


if __name__ == "__main__":
    play(stands)
