"""One call of `merge_objects` can take a gateway past its 4 GiB, if the objects were seeded
with hundreds of columns.
"""

import numpy as np
import pyarrow as pa

import skyweave
from tests.known_issues._scene import play
from tests.known_issues._watched import BUDGET_MIB, Watched, keep_to_cores, seen

PAIRS, COLUMNS, SEEDS = (400000, 300, 16)


def stands(folder):
    keep_to_cores(8)
    random, count = (np.random.default_rng(1), 2 * PAIRS // SEEDS)
    own = {f"flux{number}": pa.array(np.zeros(count)) for number in range(COLUMNS)}
    with Watched(folder, "--gateways=1", "--accept-weaker-promise") as cluster:
        sky = cluster.connect()
        for seed in range(SEEDS):
            ra = np.repeat(random.uniform(10 * seed, 10 * seed + 10, count // 2), 2)
            dec = np.repeat(random.uniform(0, 10, count // 2), 2) + np.tile([0, 0.0003], count // 2)
            ids = seed * count + np.arange(count)
            sky.ingest(
                "sources@objects", {"id": ids, "ra": ra, "dec": dec, **own}, key=f"dr1/{seed}"
            )
        sky.ingest(
            "sources", {"id": [1], "ra": [300.0], "dec": [0.0]}, associate=skyweave.Associate(1.0)
        )
        before = cluster.peak("gateway")
        cluster.forget_peaks()
        outcome = "were merged"
        try:
            kept = 2 * np.arange(PAIRS)
            sky.merge_objects(
                "sources", dict(zip((kept + 1).tolist(), kept.tolist(), strict=True)), timeout=120
            )
        except skyweave.Error as error:
            outcome = f"were {type(error).__name__}"
        peak = cluster.peak("gateway")
        return seen(
            peak > BUDGET_MIB,
            f"{PAIRS} pairs {outcome}, and the gateway reached {peak} MiB from {before}",
        )


if __name__ == "__main__":
    play(stands)
