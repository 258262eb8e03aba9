"""After wide batches are replaced by narrow ones, a restore puts their space over its quota."""

import time

import numpy as np

import skyweave
from tests.known_issues._scene import fails, play
from tests.local_cluster import Cluster

OPTIONS = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
MERGING_SECONDS = 20


def stands(folder):
    def batch(number, count, width):
        ra, dec = np.random.default_rng(number).random((2, count))
        ids = number * 10000 + np.arange(count)
        return {"id": ids, "ra": 10 + ra, "dec": dec, "x": [b"x" * width] * count}

    def connect(cluster):
        return skyweave.connect(cluster.description["url"], cluster.token("vera", "read,ingest"))

    with Cluster(folder / "first", *OPTIONS) as cluster:
        cluster.operate("quota", "vera", "--set", "8")
        sky = connect(cluster)
        for n in range(60):
            sky.ingest("vera~a", batch(n, 20, 20000), key=f"wide{n}")
            sky.ingest("vera~a", batch(n, 900, 1), key=f"narrow{n}", replaces=f"wide{n}")
        time.sleep(MERGING_SECONDS)
        print(sky.space())
        cluster.operate("backup", str(folder / "place"))
        sky.ingest("vera~a", batch(99, 5, 1))
    with Cluster(folder / "second", *OPTIONS) as cluster:
        cluster.operate("restore", str(folder / "place"))
        sky = connect(cluster)
        print(sky.space())
        return fails("a batch after the restore", lambda: sky.ingest("vera~a", batch(99, 5, 1)))


if __name__ == "__main__":
    play(stands)
