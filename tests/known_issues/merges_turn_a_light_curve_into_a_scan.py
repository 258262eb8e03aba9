"""While a catalog has some hundred thousand merged objects, every light curve reads the
`object_id` of all its rows.
"""

import numpy as np

from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, keep_to_cores, seen

OBJECTS, VISITS, MERGES, CURVES = (1000000, 4, 200000, 10)


def stands(folder):
    keep_to_cores(4)
    random = np.random.default_rng(1)
    ra, dec = (random.uniform(0, 60, OBJECTS), random.uniform(-30, 30, OBJECTS))
    ids = random.permutation(OBJECTS) + 1
    with Watched(folder, "--gateways=1", "--accept-weaker-promise") as cluster:
        sky = cluster.connect()
        sky.ingest("sources@objects", {"id": ids, "ra": ra, "dec": dec})
        history = {
            "ra": np.tile(ra, VISITS),
            "dec": np.tile(dec, VISITS),
            "object_id": np.tile(ids, VISITS),
        }
        sky.ingest("sources", {"id": np.arange(OBJECTS * VISITS), **history})

        def cost():
            values, seconds = (cluster.values_read(), cluster.cpu("node"))
            for wanted in ids[-CURVES:]:
                if (
                    sky.search("sources", where=f"object_id = {wanted}").to_arrow().num_rows
                    != VISITS
                ):
                    raise RuntimeError("a light curve is wrong")
            seconds = cluster.cpu("node") - seconds
            return (
                round((cluster.values_read() - values) / CURVES),
                round(1000 * seconds / CURVES),
            )

        before = cost()
        sky.merge_objects(
            "sources",
            dict(zip(ids[:MERGES].tolist(), ids[MERGES : 2 * MERGES].tolist(), strict=True)),
        )
        after = cost()
        return seen(
            after[0] > OBJECTS * VISITS / 10,
            f"values and milliseconds for a curve: {before}, and then {after}",
        )


if __name__ == "__main__":
    play(stands)
