"""`submit` waits for a round trip to the gateway for each table that has a struct, so such
batches go one at a time.
"""

import pyarrow as pa

from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, seen

BATCHES = 50


def alert(number):
    return pa.table({"id": [number], "ra": [10.0], "dec": [0.0], "candidate": [{"mag": 18.5}]})


def stands(folder):
    with Watched(folder, "--gateways=1") as cluster, cluster.connect() as sky:
        names = {"id": "id", "ra": "ra", "dec": "dec"}
        sky.ingest("alerts", alert(BATCHES), **names)

        def other_calls():
            return cluster.counts("skyweave_requests_total")['kind="other"']

        before = other_calls()
        futures = [sky.submit("alerts", alert(number), **names) for number in range(BATCHES)]
        assert sum(future.result().rows for future in futures) == BATCHES
        calls = other_calls() - before
        return seen(calls > BATCHES / 3, f"{BATCHES} batches took {calls:.0f} further calls")


if __name__ == "__main__":
    play(stands)
