"""Four batches that each replace 10,000 others hold up the visits to another catalog."""

import time

from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster

BATCHES, REPLACED_BY_EACH = 40_000, 10_000
SETTLING_SECONDS, WATCHING_SECONDS, SLOWEST_SECONDS = 8, 8, 0.4


def stands(folder):
    with Cluster(folder, "--nodes=5") as cluster:
        telescope, sky = cluster.connect(), cluster.connect()
        telescope.ingest("visits", rows(10, 1))
        cluster.operate("bench", "age", f"--batches={BATCHES}", "--rising-keys")
        keys = [batch.key for batch in sky.batches("aged")]
        row = sky.search("aged", batch=keys[-1]).to_arrow()
        time.sleep(SETTLING_SECONDS)
        replacements = [
            sky.submit("aged", row, key=f"again-{at}", replaces=keys[at : at + REPLACED_BY_EACH])
            for at in range(0, BATCHES, REPLACED_BY_EACH)
        ]
        waits, end = [], time.monotonic() + WATCHING_SECONDS
        while (began := time.monotonic()) < end:
            telescope.ingest("visits", rows(10, 1))
            waits.append(time.monotonic() - began)
        print("versions:", [replacement.result().version for replacement in replacements])
        print(f"the slowest visit took {max(waits):.2f} s")
        return max(waits) > SLOWEST_SECONDS


if __name__ == "__main__":
    play(stands)
