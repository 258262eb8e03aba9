"""Spherical geometry on arrays of degrees."""

from typing import NamedTuple

import numpy as np


class Cone(NamedTuple):
    """A circle on the sky."""

    ra: float
    dec: float
    radius_deg: float

    def widened(self, arcsec: float) -> "Cone":
        """The cone that holds everything within `arcsec` of this one."""
        return self._replace(radius_deg=self.radius_deg + arcsec / 3600)

    def select(self, ra, dec):
        """The numbers of the rows that lie inside."""
        rows = np.flatnonzero(
            (dec >= self.dec - self.radius_deg) & (dec <= self.dec + self.radius_deg)
        )
        offsets = unit_vectors(ra[rows], dec[rows]) - unit_vectors(self.ra, self.dec)
        return rows[np.linalg.norm(offsets, axis=1) <= chord(self.radius_deg)]


def unit_vectors(ra, dec):
    """Cartesian coordinates, along a new last axis."""
    ra, dec = np.radians(ra), np.radians(dec)
    return np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], axis=-1)


def positions(vectors):
    """The (ra, dec) of each vector."""
    x, y, z = vectors.T
    return np.degrees(np.arctan2(y, x)) % 360, np.degrees(np.arctan2(z, np.hypot(x, y)))


def chord(angle_deg):
    """The straight distance between two unit vectors that are so far apart."""
    return 2 * np.sin(np.radians(angle_deg) / 2)


def move(rng, ra, dec, distance_deg):
    """Move each point in a random direction; valid at the poles too."""
    bearing = rng.uniform(0, 2 * np.pi, (len(distance_deg), 1))
    distance = np.radians(distance_deg)[:, None]
    north, east = unit_vectors(ra, dec + 90), unit_vectors(ra + 90, dec * 0)
    tangent = np.cos(bearing) * north + np.sin(bearing) * east
    return positions(np.cos(distance) * unit_vectors(ra, dec) + np.sin(distance) * tangent)
