"""After each upsert, withdrawal or retraction, the next visit with a column as its radius reads
that whole column.
"""

import numpy as np

from skyweave import Match
from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, seen

VISITS = 20


def reaching(count, first_id, degrees):
    random = np.random.default_rng(first_id)
    ra, dec = random.uniform(-degrees, degrees, (2, count))
    reach = random.uniform(0.5, 2, count)
    return {"id": first_id + np.arange(count), "ra": 100 + ra, "dec": dec, "reach": reach}


def stands(folder):
    with Watched(folder, "--gateways=1") as cluster, cluster.connect() as sky:

        def visit(number):
            alerts = reaching(10, 10**8 + 10 * number, 1)
            sky.ingest("alerts", alerts, key=str(number), match={"galaxies": Match("reach")})

        sky.ingest("galaxies", reaching(3000000, 0, 20), key="dr1")
        before = cluster.values_read()
        visit(0)
        after_first = cluster.values_read()
        scan = after_first - before
        assert scan >= 3000000, "the first visit's scan was not counted"
        for number in range(1, VISITS + 1):
            galaxy = reaching(1, number, 20)
            sky.ingest("galaxies", galaxy, key=str(number), upsert=True)
            visit(number)
        scans = (cluster.values_read() - after_first) / scan
    return seen(
        scans >= 3,
        f"{VISITS} visits of 10 rows read as much as {scans:.1f} scans of the whole column",
    )


if __name__ == "__main__":
    play(stands)
