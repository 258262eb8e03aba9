"""A camera's batch costs a gateway several times as much once users have stored some thousands
of small tables.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, keep_to_cores, seen

TABLES, BATCHES = (6000, 3000)


def row(number):
    return {"id": [number], "ra": [10.0 + number % 50 / 100], "dec": [10.0]}


def stands(folder):
    keep_to_cores(4)
    with Watched(folder, "--gateways=1", "--accept-weaker-promise") as cluster:
        sky = cluster.connect()
        sky.ingest("reference", row(0))
        sky.ingest("camera", row(0))

        def milliseconds_per_batch():
            time.sleep(10)
            before = cluster.cpu("gateway")
            futures = [
                sky.submit("camera", row(n), match={"reference": 1.0}) for n in range(BATCHES)
            ]
            for future in futures:
                future.result()
            return 1000 * (cluster.cpu("gateway") - before) / BATCHES

        few = milliseconds_per_batch()
        with ThreadPoolExecutor(8) as threads:
            names = [f"list{number}" for number in range(TABLES)]
            list(threads.map(lambda name: sky.ingest(name, row(1)), names))
        many = milliseconds_per_batch()
        return seen(many > 3 * few, f"a batch cost {few:.2f} ms, and then {many:.2f} ms")


if __name__ == "__main__":
    play(stands)
