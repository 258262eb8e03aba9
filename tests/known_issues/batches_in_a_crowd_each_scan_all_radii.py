"""With a column as the radius, batches that are sent at once and matched with their own catalog
each read that whole column.
"""

import numpy as np

from skyweave import Match
from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, seen

BATCHES = 200


def stands(folder):
    random = np.random.default_rng(1)

    def reaching(count, first_id, degrees):
        ra, dec = random.uniform(-degrees, degrees, (2, count))
        reach = random.uniform(0.5, 2, count)
        return {"id": first_id + np.arange(count), "ra": 100 + ra, "dec": dec, "reach": reach}

    with Watched(folder, "--gateways=1") as cluster, cluster.connect() as sky:
        wanted = {"detections": Match("reach")}
        sky.ingest("detections", reaching(3000000, 0, 20), key="archive")
        before = cluster.values_read()
        sky.ingest("detections", reaching(10, 10**7, 0.1), key="first", match=wanted)
        after_first = cluster.values_read()
        scan = after_first - before
        assert scan >= 3000000, "the first visit's scan was not counted"
        sent = [
            sky.submit(
                "detections", reaching(10, 10**8 + 10 * number, 0.1), key=str(number), match=wanted
            )
            for number in range(BATCHES)
        ]
        for future in sent:
            future.result()
        scans = (cluster.values_read() - after_first) / scan
    return seen(
        scans >= 3,
        f"{BATCHES} batches of 10 rows read as much as {scans:.1f} scans of the whole column",
    )


if __name__ == "__main__":
    play(stands)
