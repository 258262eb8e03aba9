"""`follow` and `batches` read the ids of up to a thousand upserts and withdrawals for each
page, which can take a server past its 4 GiB.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

import skyweave
from tests.known_issues._scene import play
from tests.known_issues._watched import BUDGET_MIB, Watched, keep_to_cores, seen

ROWS, ID_BYTES, UPSERTS, FOLLOWERS = (60000, 1000, 13, 8)


def stands(folder):
    keep_to_cores(8)
    random = np.random.default_rng(1)
    ids = pa.array([f"{number:0{ID_BYTES}d}" for number in range(ROWS)])
    table = pa.table(
        {"id": ids, "ra": random.uniform(10, 11, ROWS), "dec": random.uniform(10, 11, ROWS)}
    )
    with Watched(folder, "--gateways=1", "--accept-weaker-promise") as cluster:
        sky = cluster.connect()
        for number in range(UPSERTS + 1):
            sky.ingest("targets", table, key=f"night-{number}", upsert=True)
        for _ in range(40):
            if cluster.counter("skyweave_records_filed_total") >= UPSERTS - 1:
                break
            time.sleep(1)
        cluster.forget_peaks()

        def follow(number):
            reader = cluster.connect(f"broker{number}")
            try:
                return next(reader.follow("targets", timeout=90)).key
            except skyweave.Error as error:
                return type(error).__name__

        with ThreadPoolExecutor(FOLLOWERS) as threads:
            firsts = list(threads.map(follow, range(FOLLOWERS)))
        peak = cluster.peak("gateway")
        return seen(
            peak > BUDGET_MIB or set(firsts) != {"night-0"},
            f"the gateway reached {peak} MiB, and the followers got {sorted(set(firsts))}",
        )


if __name__ == "__main__":
    play(stands)
