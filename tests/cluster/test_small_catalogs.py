"""A small catalog takes few segments, however finely another has had the sky cut."""

import numpy as np
import pyarrow as pa

from tests import brute_force
from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky

ROWS = 1500


def patch(seed, rows=ROWS):
    """About RA 0 and Dec 0, where large cells meet, so that many rows are in their margins."""
    x, y = np.random.default_rng(seed).uniform(-0.2, 0.2, (2, rows))
    return pa.table({"id": np.arange(rows) + 10_000 * seed, "ra": x % 360, "dec": y})


def test_a_small_catalog_takes_few_segments_until_batches_are_matched_with_it(tmp_path):
    options = "--nodes=6", "--gateways=1", "--rows-per-cell=10", "--margin=5"
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        stars, first, parts = patch(1, 4000), patch(2), [patch(3), patch(4)]
        sky.ingest("stars", stars)
        # A store is crowded once its cells times its catalogs come to 100,000.
        sky.ingest("elsewhere", all_sky(0, 12_000))
        for number in range(40):
            sky.ingest(f"tiny_{number}", patch(number, 1))

        def cells(name):
            return next(catalog.cells for catalog in sky.catalogs() if catalog.name == name)

        def check(name, rows):
            # One radius is within the margins, and the other beyond them.
            for radius in (5, 20):
                for sides, tables in [
                    ((name, "stars"), (rows, stars)),
                    (("stars", name), (stars, rows)),
                ]:
                    found = sky.match(*sides, radius=radius).to_arrow()
                    brute_force.assert_same(found, brute_force.match(*tables, radius))

        # Asking for matches keeps `stars` fine, and has these batches cut as finely.
        versions = [sky.ingest("gathered", part, radius={"stars": 5}).version for part in parts]
        sky.ingest("coarse", first)
        eventually(lambda: cells("stars") > 200)
        assert cells("coarse") <= 20
        eventually(lambda: cells("gathered") <= 20)
        check("coarse", first)
        check("gathered", pa.concat_tables(parts))
        assert sky.search("gathered", at=versions[0]).count() == ROWS

        # A coarse segment is read with its tombstones, until the steward divides it for them.
        sky.withdraw("coarse", first["id"][:500])
        for radius in (5, 20):
            found = sky.match("stars", "coarse", radius, find="nearest").to_arrow()
            brute_force.assert_same(found, brute_force.match(stars, first[500:], radius, "nearest"))

        visit = patch(5)
        receipt = sky.ingest("visits", visit, radius={"gathered": 5})
        expected = brute_force.match(visit, pa.concat_tables(parts), 5)
        brute_force.assert_same(receipt.matches["gathered"], expected)
        eventually(lambda: cells("gathered") > 200)
        check("gathered", pa.concat_tables(parts))
