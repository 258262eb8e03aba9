"""Small batches at a corner of cells are admitted without their margins, and pass the quota."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import skyweave
from tests.known_issues._scene import play
from tests.local_cluster import Cluster


def stands(folder):
    with Cluster(folder / "cluster", "--nodes=5", "--gateways=1") as cluster:
        cluster.operate("quota", "vera", "--set", "10")
        token = cluster.token("vera", "read,ingest")
        sky = skyweave.connect(cluster.description["url"], token=token)

        def send(number):
            rows = {"ra": [45.0] * 100, "dec": [0.0] * 100, "stamp": [b"x" * 1000] * 100}
            with suppress(skyweave.Denied):
                sky.ingest("vera~curves", {"id": list(range(100)), **rows}, key=str(number))

        send(0)
        with ThreadPoolExecutor(48) as pool:
            list(pool.map(send, range(1, 130)))
        # The margins come with the flush.
        time.sleep(15)
        print(space := sky.space())
        return space.used_bytes > 1.2 * space.quota_bytes


if __name__ == "__main__":
    play(stands)
