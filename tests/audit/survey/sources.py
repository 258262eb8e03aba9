"""The sources that are detected, and the stars that have moved to where they are."""

import numpy as np

from tests.audit.survey.record import EPOCH, STAR_EPOCH

COUNT, MAS_PER_RADIAN = 9000, np.degrees(3_600_000)


def moved(ra, dec, east_mas, north_mas):
    """By the formula of a straight line through space."""
    ra, dec = np.radians(ra), np.radians(dec)
    out = np.array([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)])
    east = np.array([-np.sin(ra), np.cos(ra), 0 * ra])
    north = np.cross(out, east, axis=0)
    x, y, z = out + (east_mas * east + north_mas * north) / MAS_PER_RADIAN
    return np.degrees(np.arctan2(y, x)) % 360, np.degrees(np.arctan2(z, np.hypot(x, y)))


class Sources:
    """They lie along two edges of base cells and round the pole, so rivals are in other cells."""

    def __init__(self, random):
        self.ra = np.choose(np.arange(COUNT) % 3, [0.0, 90.0, random.uniform(0, 360, COUNT)])
        along = random.random(COUNT)
        self.dec = np.choose(
            np.arange(COUNT) % 3, [-60 + 3 * along, 41 + 3 * along, 90 - along / 9]
        )
        pm = random.normal(size=(2, COUNT)) * 10 ** random.uniform(0, 4, COUNT)
        ra, dec = moved(self.ra, self.dec, *pm * (STAR_EPOCH - EPOCH))
        ids = 10**15 + np.arange(COUNT)
        self.stars = {"id": ids, "ra": ra, "dec": dec, "east": pm[0], "north": pm[1]}

    def pick(self, random, version, count):
        """Mostly those that appear at about this version, for which all senders then race."""
        newest = 30 + version // 3
        oldest = np.where(random.random(count) < 0.75, newest - 30, 0)
        return random.integers(oldest, newest) % COUNT

    def detect(self, random, which):
        """Some are exactly at their source, which makes ties."""
        offsets_mas = random.normal(0, 500, (2, len(which))) * (random.random(len(which)) > 0.1)
        return moved(self.ra[which], self.dec[which], *offsets_mas)
