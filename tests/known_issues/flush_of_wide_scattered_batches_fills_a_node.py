"""The flush of small batches from all over the sky can take a node past its 4 GiB, if their
catalog has thousands of columns.
"""

import time

import numpy as np
import pyarrow as pa

from tests.known_issues._scene import play, until
from tests.known_issues._watched import BUDGET_MIB, Watched, seen

BATCHES, ROWS = 160, 250


def all_sky(count):
    ra, height = np.random.default_rng(count).uniform((0, -1), (360, 1), (count, 2)).T
    return {"id": np.arange(count), "ra": ra, "dec": np.degrees(np.arcsin(height))}


def stands(folder):
    random, count = np.random.default_rng(1), BATCHES * ROWS + 1
    values = {f"value{n}": random.random(count, np.float32) for n in range(300)}
    flags = {f"flag{n}": random.random(count) < 0.5 for n in range(2300)}
    table = pa.table(all_sky(count) | values | flags)
    with Watched(folder, "--nodes=5", "--gateways=1", "--rows-per-cell=40") as cluster:
        senders = [cluster.connect() for _ in range(20)]
        senders[0].ingest("reference", all_sky(500_000))
        senders[0].ingest("wide", table[:1])
        sent = [
            senders[n % 20].submit("wide", table.slice(1 + n * ROWS, ROWS), timeout=120)
            for n in range(BATCHES)
        ]
        assert sum(batch.result().rows for batch in sent) == count - 1
        time.sleep(1)

        def has_ended():
            return cluster.peak("node") > BUDGET_MIB or not cluster.counter(
                "skyweave_tail_segments"
            )

        until(has_ended, 160, "the flush", every=0.2)
        return seen(cluster.peak("node") > BUDGET_MIB, f"a node reached {cluster.peak('node')} MiB")


if __name__ == "__main__":
    play(stands)
