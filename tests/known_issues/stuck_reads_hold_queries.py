"""One node's reads hang while it still stores batches. A query should move to the other copies."""

import threading
from contextlib import suppress

import numpy as np

import skyweave
from tests.known_issues._scene import cluster_with_faulty_disks, disk_fault, fails, play


def all_over_the_sky(count, random):
    ra, dec = random.uniform(0, 360, count), random.uniform(-80, 80, count)
    return {"id": np.arange(count), "ra": ra, "dec": dec}


def stands(folder):
    random, is_over = np.random.default_rng(0), threading.Event()
    with cluster_with_faulty_disks(folder, "--nodes=5", "--racks=5", "--gateways=1") as cluster:
        sky = cluster.connect()
        sky.ingest("stars", all_over_the_sky(500_000, random))

        def search():
            assert len(sky.search("stars").to_arrow(timeout=45)) == 500_000

        def send_batches():
            while not is_over.wait(0.5):
                with suppress(skyweave.Error):
                    sky.ingest("detections", all_over_the_sky(200, random), timeout=10)

        with disk_fault(cluster, "node-1", "stuck-reads"):
            failed_alone = fails("a search by itself", search)
            sender = threading.Thread(target=send_batches)
            sender.start()
            try:
                return fails("a search beside two small batches a second", search) or failed_alone
            finally:
                is_over.set()
                sender.join()


if __name__ == "__main__":
    play(stands)
