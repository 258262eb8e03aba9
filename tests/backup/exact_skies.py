"""The seeded tables, with the very bits that the earlier builds were given.

The last bits of NumPy's `arcsin` and `arctan2` depend on the processor. `coordinates.npy` has, in
order, every RA and declination that went into the archives here and in `tests/cluster`.
"""

from pathlib import Path

import numpy as np

from tests import skies

SENT = np.load(Path(__file__).with_name("coordinates.npy"))
ROUNDING_DEG = 1e-12


def crowds(*arguments, **options):
    return _as_sent(skies.crowds(*arguments, **options))


def all_sky(*arguments, **options):
    return _as_sent(skies.all_sky(*arguments, **options))


def _as_sent(table):
    for name in "ra", "dec":
        here = table[name].to_numpy()
        nearest = SENT[np.searchsorted((SENT[:-1] + SENT[1:]) / 2, here)]
        sent = np.where(abs(nearest - here) < ROUNDING_DEG, nearest, here)
        table = skies.with_column(table, name, sent)
    return table
