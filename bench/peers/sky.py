"""A seeded sky shaped like the Galaxy, made with no code of Skyweave's.

Published checksums depend on the order of the random draws here, so keep that order.
"""

from pathlib import Path

import numpy as np
import pyarrow as pa

from bench.peers.files import write_catalog, write_night
from bench.peers.sphere import Cone, move, positions, unit_vectors

GALACTIC_TO_ICRS = np.array(
    [
        [-0.0548755604, -0.8734370902, -0.4838350155],
        [+0.4941094279, -0.4448296300, +0.7469822445],
        [-0.8676661490, -0.1980763734, +0.4559837762],
    ]
)
CLUSTERS = np.array(
    [
        (201.697, -47.480),
        (6.024, -72.081),
        (250.422, 36.460),
        (279.100, -23.905),
        (322.493, 12.167),
        (267.020, -24.779),
        (245.897, -26.526),
        (205.548, 28.377),
    ]
)
CLUSTER_SHARE = 0.004
CLUSTER_PLUMMER_RADIUS_DEG = 1.5 / 60
# Peak density (1 at the poles) times area in square degrees: halo, disc, inner disc, bulge.
WEIGHTS = np.array(
    [41253, 40 * 360 * 6, 110 * np.sqrt(2 * np.pi) * 45 * 6, 850 * 2 * np.pi * 6 * 4]
)
VISITS = 20
VISIT_ROWS = 40_000
VISIT_RADIUS_DEG = 1.75


def make(folder: Path, rows: int, seed: int) -> None:
    """Write `rows` optical rows, 35% as many infrared rows, and a night of visits."""
    rng = np.random.default_rng(seed)
    ra, dec = _galaxy(rng, rows)
    write_catalog(_table(rng, 10**12, ra, dec), folder / "optical", parts=16)

    infrared_rows = rows * 35 // 100
    twins = rng.choice(rows, infrared_rows * 7 // 10, replace=False)
    counterparts = _scatter(rng, ra[twins], dec[twins], sigma_arcsec=0.3)
    infrared = np.hstack([counterparts, _galaxy(rng, infrared_rows - len(twins))])
    write_catalog(_table(rng, 2 * 10**12, *infrared), folder / "infrared", parts=16)

    # Centring each visit on a random source makes the visits follow the density.
    cones = [Cone(ra[row], dec[row], VISIT_RADIUS_DEG) for row in rng.choice(rows, VISITS)]
    visits = [
        _table(rng, 3 * 10**12 + number * VISIT_ROWS, *_visit(rng, ra, dec, cone))
        for number, cone in enumerate(cones)
    ]
    write_night(folder, visits, cones)


def _galaxy(rng, rows):
    clustered = int(rows * CLUSTER_SHARE)
    halo, disc, inner, bulge = rng.multinomial(rows - clustered, WEIGHTS / WEIGHTS.sum())
    longitude = np.r_[
        rng.uniform(0, 360, halo + disc), rng.normal(0, 45, inner), rng.normal(0, 6, bulge)
    ]
    latitude = np.r_[
        np.degrees(np.arcsin(rng.uniform(-1, 1, halo))),
        rng.laplace(0, 3, disc + inner),
        rng.normal(0, 4, bulge),
    ]
    enclosed = rng.uniform(0, 0.99, clustered)
    distance_deg = CLUSTER_PLUMMER_RADIUS_DEG * np.sqrt(enclosed / (1 - enclosed))
    clusters = move(rng, *rng.choice(CLUSTERS, clustered).T, distance_deg)
    return np.hstack([positions(unit_vectors(longitude, latitude) @ GALACTIC_TO_ICRS), clusters])


def _scatter(rng, ra, dec, sigma_arcsec):
    """Add a Gaussian error on each axis."""
    return move(rng, ra, dec, rng.rayleigh(sigma_arcsec / 3600, len(ra)))


def _visit(rng, ra, dec, cone):
    """Nine detections in ten are of optical sources, seen several times where they are few."""
    seen = VISIT_ROWS * 9 // 10
    rows = np.resize(rng.permutation(cone.widened(-1).select(ra, dec)), seen)
    fresh = move(rng, cone.ra, cone.dec, cone.radius_deg * np.sqrt(rng.random(VISIT_ROWS - seen)))
    return np.hstack([_scatter(rng, ra[rows], dec[rows], sigma_arcsec=0.1), fresh])


def _table(rng, first_id, ra, dec):
    """Rows and ids are shuffled, so that neither order says anything about position."""
    order = rng.permutation(len(ra))
    ids = first_id + rng.permutation(len(ra))
    magnitudes = (24 - rng.exponential(2, len(ra))).astype(np.float32)
    return pa.table({"id": ids, "ra": ra[order], "dec": dec[order], "mag": magnitudes})
