"""A camera's sky and batches. Any process can make any batch from the seed."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from bench.peers.files import write_catalog

DETECTORS = 189
DETECTORS_ACROSS = 14
DETECTOR_DEG = 0.225
ROWS = 55
COLUMNS = 110
REFERENCE_COLUMNS = [f"m{number}" for number in range(8)]

RADIUS_ARCSEC = 1.0
NEAREST = 3
NEAREST_ARCSEC = 30.0

# The mean of 2 billion optical rows over the sphere. A third of them are infrared rows too.
STARS_PER_DETECTOR = round(2e9 / 41_253 * DETECTOR_DEG**2)
INFRARED_SHARE = 0.35
VARIABLE_STARS_PER_DETECTOR = 200
VARIABLE_ROWS = 33
JITTER_DEG = 0.1 / 3600

Floats = NDArray[np.float64]


class Camera(NamedTuple):
    """It goes round four fields eight times, and then moves to the next four."""

    seed: int
    fields: int

    def write_sky(self, folder: Path) -> None:
        """Write the optical and infrared catalogs under all the fields."""
        random = np.random.default_rng([self.seed, 0])
        patches = [self._stars(it, one) for it in range(self.fields) for one in range(DETECTORS)]
        optical = np.concatenate(patches)
        infrared = optical[random.random(len(optical)) < INFRARED_SHARE]
        infrared = infrared + random.normal(0, JITTER_DEG, infrared.shape)
        for name, places in {"optical": optical, "infrared": infrared}.items():
            write_catalog(_table(0, places, len(REFERENCE_COLUMNS), random), folder / name, 8)

    def batch(self, visit: int, detector: int) -> pa.Table:
        """Some of the variable stars under a detector, and some things that are seen only once."""
        field = (visit // 32 * 4 + visit % 4) % self.fields
        random = np.random.default_rng([self.seed, 1, visit, detector])
        variable = self._stars(field, detector, VARIABLE_STARS_PER_DETECTOR)
        seen = random.choice(variable, VARIABLE_ROWS, replace=False)
        seen = seen + random.normal(0, JITTER_DEG, seen.shape)
        places = np.concatenate([seen, _scatter(field, detector, ROWS - VARIABLE_ROWS, random)])
        return _table((visit * DETECTORS + detector) * ROWS, places, COLUMNS - 3, random)

    def _stars(self, field: int, detector: int, count: int = STARS_PER_DETECTOR) -> Floats:
        random = np.random.default_rng([self.seed, 2, field, detector])
        return _scatter(field, detector, count, random)


def _scatter(field: int, detector: int, count: int, random: np.random.Generator) -> Floats:
    """Positions under a detector. The fields lie near the equator, where degrees are square."""
    corner = np.array([field * 47.0 % 355, field // 8 * 5.0 - 10])
    steps = np.array(divmod(detector, DETECTORS_ACROSS))
    return corner + (steps + random.random((count, 2))) * DETECTOR_DEG


def _table(first_id: int, places: Floats, more: int, random: np.random.Generator) -> pa.Table:
    values = random.random((more, len(places)), np.float32)
    ids = first_id + np.arange(len(places))
    columns = {"id": ids, "ra": places[:, 0], "dec": places[:, 1]}
    return pa.table(columns | {f"m{number}": column for number, column in enumerate(values)})
