"""A seeded sky whose fields lie across the poles, RA 0 and the corners of HEALPix faces."""

import itertools

import numpy as np

ROW = np.dtype([("id", "i8"), ("ra", "f8"), ("dec", "f8"), ("mag", "f8")])
_CORNER_DEC = np.degrees(np.arcsin(2 / 3))
FIELDS = [(0, 90), (0, -90), (0, 0), (45, 0), (180, 0), (90, _CORNER_DEC), (0, -_CORNER_DEC)]
FIELDS += [(266.4, -28.9), (22.5, 19.47), (135, 66.44), (300, 30), (200, -60)]
FIELD_WIDTH_DEG = 0.15
SOURCES_PER_FIELD = 300


def vectors(ra_deg, dec_deg):
    ra, dec = np.radians(ra_deg), np.radians(dec_deg)
    return np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], axis=-1)


def _scattered(random, points, width_deg):
    points = points + random.normal(0, np.radians(width_deg), points.shape)
    return points / np.linalg.norm(points, axis=-1, keepdims=True)


class Universe:
    """Fixed sources, observed again and again. No two observations share an id."""

    def __init__(self, random):
        centres = vectors(*np.transpose(FIELDS))[:, None].repeat(SOURCES_PER_FIELD, axis=1)
        self._sources = _scattered(random, centres, FIELD_WIDTH_DEG)
        self._numbers = itertools.count(1)

    def observe(self, random, count, field_count=None):
        """Rows in some fields or in all, and a few strays that reach new cells."""
        fields = random.permutation(len(FIELDS))[:field_count]
        points = random.choice(self._sources[fields].reshape(-1, 3), count, replace=False)
        points[: count // 30] = random.normal(size=(count // 30, 3))
        x, y, z = _scattered(random, points, 0.7 / 3600).T
        rows = np.empty(count, ROW)
        rows["id"] = next(self._numbers) * 10_000 + random.permutation(count)
        rows["ra"] = np.degrees(np.arctan2(y, x)) % 360
        rows["dec"] = np.degrees(np.arctan2(z, np.hypot(x, y)))
        rows["mag"] = random.uniform(10, 25, count)
        return rows
