"""A gateway should leave 512 MiB of its 4 GiB to the system, however slowly its users read.

The gateway comes near that bound in every run of this, but passes it only in some.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import skyweave
from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster
from tests.sharing.crowd import own_mib

UNION = " UNION ALL ".join(["SELECT * FROM stars"] * 30)


def begin(sky):
    with suppress(skyweave.Error):
        batches = sky.sql(UNION).batches(timeout=40)
        next(batches)
        return batches


def stands(folder):
    with Cluster(folder, "--gateways=1") as cluster, cluster.connect() as sky:
        sky.ingest("stars", rows(3_000_000, more_columns=14))
        [gateway], peak_mib = cluster.processes(role="gateway"), 0
        readers = [cluster.connect(f"user{number}") for number in range(3)] * 32
        with ThreadPoolExecutor(len(readers)) as pool:
            under_way = [pool.submit(begin, reader) for reader in readers]
            while not all(each.done() for each in under_way):
                peak_mib = max(peak_mib, own_mib(gateway))
                time.sleep(0.02)
    print(f"the gateway reached {peak_mib} MiB")
    return peak_mib > 4096 - 512


if __name__ == "__main__":
    play(stands)
