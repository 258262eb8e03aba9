"""Three crowded patches of sky, and visits to them whose numbers are awkward to narrow."""

import itertools

import numpy as np

from tests.audit.rows import ROW, vectors

# A pole, RA 0, and a corner of three HEALPix faces.
PATCHES = [(0, 90), (0, 0), (90, float(np.degrees(np.arcsin(2 / 3))))]
RADIUS_DEG = 1
SOURCES_PER_PATCH = 60_000
FEWEST_ROWS, MOST_ROWS = 1_000, 50_000
# The low 31 bits tell every row from every other, so any of these may be added to an id.
ERAS = np.array([0, 0, 2**31, -(2**31), 2**32, -(2**32), 2**53, 2**63 - 2**31, -(2**63)])


class Patches:
    def __init__(self, random):
        self._sources = [_disc(random, vectors(*centre)) for centre in PATCHES]
        self._numbers = itertools.count(1)

    def everywhere(self, random, count):
        return self._rows(random, random.permutation(np.concatenate(self._sources))[:count])

    def visit(self, random, count=None):
        """Most are small, and most are to the first patch, so that they meet each other."""
        count = count or round(FEWEST_ROWS * (MOST_ROWS / FEWEST_ROWS) ** random.random() ** 2.5)
        sources = self._sources[random.choice(len(PATCHES), p=[0.5, 0.25, 0.25])]
        nearest = np.argsort(-(sources * random.choice(sources)).sum(axis=1))[: 4 * count]
        return self._rows(random, sources[random.choice(nearest, count, replace=False)])

    def _rows(self, random, points):
        x, y, z = (points + random.normal(0, np.radians(0.7 / 3600), points.shape)).T
        rows = np.empty(len(points), ROW)
        rows["ra"] = np.degrees(np.arctan2(y, x)) % 360
        rows["dec"] = np.degrees(np.arctan2(z, np.hypot(x, y)))
        eras = random.choice(ERAS, len(rows))
        rows["id"] = next(self._numbers) * 2**16 + random.permutation(len(rows))
        rows["id"] += np.where(_exceptions(random, len(rows)), eras, eras[0])
        mags = random.uniform(10, 25, len(rows))
        coarse = [np.floor(mags), mags.astype(np.float32), mags][random.integers(3)]
        rows["mag"] = np.where(_exceptions(random, len(rows)), mags, coarse)
        return rows


def _disc(random, centre):
    east = np.cross(centre, [0.6, 0, 0.8])
    east /= np.linalg.norm(east)
    offsets = np.radians(RADIUS_DEG) * np.sqrt(random.random(SOURCES_PER_PATCH))
    offsets = offsets * np.exp(2j * np.pi * random.random(SOURCES_PER_PATCH))
    points = centre + np.outer(offsets.real, east) + np.outer(offsets.imag, np.cross(centre, east))
    return points / np.linalg.norm(points, axis=1, keepdims=True)


def _exceptions(random, count):
    """No row, a few, or all."""
    return random.random(count) < random.choice([0, 0, 0, 2 / count, 1])
