"""A name has only an unfinished load. While its drop is on the way, a batch makes a catalog of it.

The drop must spare that catalog. So it must not return a version as "the first without it".
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import skyweave
from tests.audit.relay import Relay
from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster, eventually


def is_misreported(cluster, frame_count):
    """Holds the drop up after so many frames, until the catalog has been made."""
    sky, name = cluster.connect(), f"stars_{frame_count}"
    sky.ingest(name, rows(10), key="load", part=(0, 2))
    relay = Relay(cluster.processes(role="gateway")[0]["address"], frame_count)
    with closing(relay), ThreadPoolExecutor() as pool, suppress(skyweave.Error):
        late = skyweave.connect(relay.url, token=cluster.description["token"])
        drop = pool.submit(late.drop, name, timeout=20)
        eventually(lambda: relay.held or drop.done())
        sky.ingest(name, rows(10))
        relay.frame_count = 1000
        relay.deliver()
        count = sky.search(name, at=drop.result()).count()
        print(f"{name} has {count} rows at version {drop.result()}, which its drop returned")
        return True
    return False


def stands(folder):
    with Cluster(folder / "cluster", "--nodes=5", "--gateways=1") as cluster:
        return any(is_misreported(cluster, frame_count) for frame_count in range(9))


if __name__ == "__main__":
    play(stands)
