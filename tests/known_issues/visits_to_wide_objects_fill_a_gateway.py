"""Seven narrow visits at once can take a gateway past its 4 GiB, if the objects that they join
have over a thousand columns.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

import skyweave
from tests.known_issues._scene import play
from tests.known_issues._watched import BUDGET_MIB, Watched, keep_to_cores, seen

FIELDS, ROWS, COLUMNS = (7, 30000, 1300)


def stands(folder):
    keep_to_cores(8)
    random = np.random.default_rng(1)
    own = {f"flux{number}": pa.array(np.zeros(ROWS)) for number in range(COLUMNS)}
    fields = [
        {
            "id": field * ROWS + np.arange(ROWS),
            "ra": random.uniform(20 * field, 20 * field + 3, ROWS),
            "dec": random.uniform(0, 3, ROWS),
        }
        for field in range(FIELDS)
    ]
    with Watched(
        folder, "--nodes=2", "--racks=1", "--gateways=1", "--accept-weaker-promise"
    ) as cluster:
        sky, rule = (cluster.connect(), skyweave.Associate(0.5))
        for number, field in enumerate(fields):
            sky.ingest("sources@objects", {**field, **own}, key=f"dr1/{number}")
        sky.ingest("sources", {"id": [-1], "ra": [300.0], "dec": [0.0]}, associate=rule)
        before = cluster.peak("gateway")
        cluster.forget_peaks()

        def visit(field):
            try:
                return f"{sky.ingest('sources', field, associate=rule, timeout=120).rows} rows"
            except skyweave.Error as error:
                return type(error).__name__

        with ThreadPoolExecutor(FIELDS) as threads:
            outcomes = sorted(set(threads.map(visit, fields)))
        peak = cluster.peak("gateway")
        return seen(
            peak > BUDGET_MIB, f"{outcomes}, and the gateway went from {before} to {peak} MiB"
        )


if __name__ == "__main__":
    play(stands)
