"""Commit 5aa71dc stored an astropy table that has a NaN, and it is sent again after the upgrade.

The table and the key are the same, so the sender should get the first receipt.
"""

import numpy as np
from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play

TABLE = Table({"id": [1, 2], "ra": [10.0, 11.0], "dec": [0.0, 1.0], "mag": [15.0, np.nan]})


def stands(folder):
    with skyweave.open(folder) as sky:
        # That build took an astropy table for the dict of its columns, in which a NaN is a value.
        sky.ingest("stars", dict(TABLE.columns), key="visit")
        return fails("the same table", lambda: sky.ingest("stars", TABLE, key="visit"))


if __name__ == "__main__":
    play(stands)
