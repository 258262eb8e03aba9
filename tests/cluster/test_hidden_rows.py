"""Every kind of match and receipt equals brute force after random withdrawals, upserts and merges.

A few galaxies and targets crowd around each of some points on the edges of cells. The fields around
them are so full that their segments are large, and a node fetches only some rows of another's.
`HIDDEN_ROWS_SEEDS='2 3'` runs other seeds.
"""

import os
from collections import Counter
from itertools import product

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from skyweave import Match
from tests import brute_force
from tests.local_cluster import Cluster

# Near the poles these meridians are edges of cells of every size.
POINTS = np.array(list(product((0.0, 90.0, 180.0, 270.0), (48.0, 60.0, 72.0, -48.0, -60.0, -72.0))))
MARGIN, CROWD_ARCSEC, ROWS_OF_A_FIELD = 10, 12, 16_000
FIRST_OF_THE_FIELDS, ROUNDS = 1_000_000, 4

KINDS = [
    {"find": "all"},
    {"find": "all", "keep": "left"},
    {"find": "nearest"},
    {"find": "nearest", "k": 2},
    {"find": "nearest", "keep": "unmatched"},
    {"find": "mutual", "keep": "left"},
]
MATCHES = [{"radius": radius, **kind} for radius in (MARGIN / 2, 3 * MARGIN) for kind in KINDS]


def crowd(random, ids):
    """Rows that lie in turn around each of the points."""
    ra, dec = POINTS[np.asarray(ids) % len(POINTS)].T
    east, north = random.uniform(-CROWD_ARCSEC, CROWD_ARCSEC, (2, len(ids))) / 3600
    return pa.table(
        {"id": ids, "ra": (ra + east / np.cos(np.radians(dec))) % 360, "dec": dec + north}
    )


def fields(random, rows_of_each):
    """Rows all over the fields, but for the crowds and all that those can reach."""
    ra, dec = np.repeat(POINTS, rows_of_each, axis=0).T
    east, north = random.uniform(-1.5, 1.5, (2, len(ra)))
    ids = FIRST_OF_THE_FIELDS + np.arange(len(ra))
    rows = pa.table({"id": ids, "ra": (ra + east) % 360, "dec": dec + north})
    return rows.filter(np.abs(north) > 0.1)


def as_galaxies(random, rows):
    """Each is its own object, and has a radius of its own."""
    reach = pa.array(random.uniform(0, 4 * MARGIN, len(rows)))
    return rows.append_column("object_id", rows["id"]).append_column("reach", reach)


class Survey:
    """The catalogs, and the galaxies that they must have in the crowds."""

    def __init__(self, sky, seed):
        self.sky, self.random = sky, np.random.default_rng(seed)
        # With more of them, what is fetched for one target would make up for what another lacks.
        self.targets = crowd(self.random, np.arange(len(POINTS)))
        others = crowd(self.random, np.arange(len(POINTS), 7 * len(POINTS)))
        hosts = self.targets.set_column(2, "dec", pc.add(self.targets["dec"], 0.1 / 3600))
        self.galaxies = as_galaxies(self.random, pa.concat_tables([hosts, others]))
        # While this holds, the cells to the east have tombstones only in their margins.
        self.spares_the_east = True
        self.objects, self.next_id = self.galaxies["id"].to_pylist(), len(self.galaxies)
        others = as_galaxies(self.random, fields(self.random, ROWS_OF_A_FIELD))
        sky.ingest("galaxies", pa.concat_tables([self.galaxies, others]))
        sky.ingest("galaxies@objects", self.galaxies.select(["id", "ra", "dec"]))
        sky.ingest("targets", self.targets)

    def some_ids(self, count):
        """Those of the galaxies that are nearest to some targets, for their loss shows most."""
        galaxies = self.galaxies
        if self.spares_the_east:
            galaxies = galaxies.filter(galaxies["ra"].to_numpy() % 90 > 45)
        nearest = brute_force.separations_arcsec(self.targets, galaxies).argmin(axis=1)
        return np.unique(galaxies["id"].to_numpy()[self.random.choice(nearest, count)])

    def put(self, ids, new=None):
        left = self.galaxies.filter(pc.invert(pc.is_in(self.galaxies["id"], pa.array(ids))))
        self.galaxies = left if new is None else pa.concat_tables([left, new])

    def withdraw(self):
        ids = self.some_ids(len(POINTS))
        self.sky.withdraw("galaxies", ids)
        self.put(ids)

    def upsert(self):
        """Moves rows within their crowds, and so often across an edge."""
        ids = self.some_ids(len(POINTS) // 2)
        moved = as_galaxies(self.random, crowd(self.random, ids))
        self.sky.ingest("galaxies", moved, upsert=True)
        self.put(ids, moved)

    def add(self):
        """Small batches stay in log segments for some seconds, and may be withdrawn meanwhile."""
        for _ in range(6):
            ids, self.next_id = [self.next_id], self.next_id + 1
            new = as_galaxies(self.random, crowd(self.random, ids))
            self.sky.ingest("galaxies", new)
            self.put(ids, new)

    def merge(self):
        """The first few objects take in others, so that a condition on them holds for more rows."""
        gone = [self.objects.pop() for _ in range(len(POINTS))]
        kept = dict(zip(gone, self.random.integers(0, 4, len(gone)).tolist(), strict=True))
        self.sky.merge_objects("galaxies", kept)
        objects = [kept.get(each, each) for each in self.galaxies["object_id"].to_pylist()]
        self.galaxies = self.galaxies.set_column(3, "object_id", pa.array(objects))

    def split(self):
        """Another catalog splits some cells, so that the galaxies' segments serve several."""
        rows = fields(self.random, 6 * ROWS_OF_A_FIELD)
        self.sky.ingest("stars", rows.slice(0, len(rows) // 4))

    def wanted(self):
        """Matches by their names, each with its pairs for some left rows."""
        objects, reach = (self.galaxies[name].to_numpy() for name in ("object_id", "reach"))
        by_reach = {"radius": "reach", "where": {"right": "object_id < 4"}}

        def pairs(left, options):
            if options is by_reach:
                apart = brute_force.separations_arcsec(left, self.galaxies)
                options = {"radius": 4 * MARGIN, "passing": (apart <= reach) & (objects < 4)}
            return Counter(row[:2] for row in brute_force.match(left, self.galaxies, **options))

        return [*MATCHES, by_reach], pairs

    def check(self):
        matches, pairs = self.wanted()
        for options in matches:
            found = self.sky.match("targets", "galaxies", **options).to_arrow()
            assert brute_force.id_pairs(found) == pairs(self.targets, options), options
        found = self.sky.match("targets", "galaxies", find="nearest").to_arrow()
        assert brute_force.id_pairs(found) == pairs(self.targets, {"radius": 60, "find": "nearest"})

        tables = {f"t{n}": Match(catalog="galaxies", **each) for n, each in enumerate(matches)}
        # The second is so large that it can go straight to the nodes.
        for others in 0, 100:
            left = crowd(self.random, np.arange(len(POINTS)))
            batch = pa.concat_tables([left, fields(self.random, others)])
            receipt = self.sky.ingest("alerts", batch, match=tables)
            for name, options in zip(tables, matches, strict=True):
                found = receipt.matches[name]
                found = found.filter(pc.less(found["left_id"], FIRST_OF_THE_FIELDS))
                assert brute_force.id_pairs(found) == pairs(left, options), options


@pytest.mark.parametrize("seed", os.environ.get("HIDDEN_ROWS_SEEDS", "1").split())
def test_matches_and_receipts_equal_brute_force_after_random_changes(tmp_path, seed):
    options = "--nodes=8", "--gateways=1", f"--margin={MARGIN}", "--rows-per-cell=40000"
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        survey = Survey(sky, int(seed))
        survey.check()
        for number in range(ROUNDS):
            survey.spares_the_east = number < ROUNDS / 2
            changes = [survey.withdraw, survey.upsert, survey.add, survey.merge]
            for change in survey.random.permutation(changes + [survey.split] * (number == 2)):
                change()
                survey.check()
        assert cluster.counter("skyweave_rows_fetched_total") > 0
