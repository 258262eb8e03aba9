"""A cluster that has lost over half of its racks, one after another, refuses batches while
`health` passes.
"""

import time

from tests.known_issues._processes import star
from tests.known_issues._scene import fails, play
from tests.local_cluster import Cluster, eventually


def stands(folder):
    with Cluster(folder, "--nodes=11", "--racks=11", "--gateways=2", "--repair-after=2") as cluster:
        sky = cluster.connect()
        sky.ingest("s", star(1))
        for node in cluster.processes(role="node")[5:]:
            cluster.send([node])
            time.sleep(4)
            eventually(lambda: cluster.health()["healthy"])
        time.sleep(63)
        return fails("a batch", lambda: sky.ingest("s", star(2), timeout=15))


if __name__ == "__main__":
    play(stands)
