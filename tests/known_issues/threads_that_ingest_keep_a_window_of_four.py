"""However many threads call `ingest` on one connection, only four small batches are under way."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, seen

THREADS, BATCHES = (64, 2560)


def batch(number):
    dice = np.random.default_rng(number)
    return pa.table(
        {
            "id": np.arange(50) + number * 50,
            "ra": 10 + dice.random(50) * 0.2,
            "dec": 10 + dice.random(50) * 0.2,
        }
    )


def stands(folder):
    batches = [batch(number) for number in range(BATCHES)]
    with Watched(folder, "--nodes=5", "--gateways=1") as cluster, cluster.connect() as sky:
        sky.ingest("sources", batch(BATCHES), key="first")
        with ThreadPoolExecutor(THREADS) as pool:
            list(
                pool.map(
                    lambda number: sky.ingest("sources", batches[number], key=f"k{number}"),
                    range(BATCHES),
                )
            )
        groups = cluster.counter("skyweave_groups_total")
    return seen(BATCHES / groups <= 6, f"a group had {BATCHES / groups:.1f} batches on average")


if __name__ == "__main__":
    play(stands)
