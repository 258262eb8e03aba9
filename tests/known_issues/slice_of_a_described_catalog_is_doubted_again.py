"""A catalog's values have ruled out the hours of its RA's description, but a slice is doubted anew.

--control declares the RA's unit.
"""

import sys

from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    stars = {"id": [1, 2], "ra": [10.0, 100.0], "dec": [0.0, 0.0]}
    units = {"ra": "deg", "dec": "deg"} if "--control" in sys.argv else {}
    table = Table(stars, units=units, descriptions={"ra": "RA, converted from hours"})
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("t", table)
        some = sky.search("t", where="ra < 20")
        return fails("a match of the slice", lambda: sky.match(some, "t", 1).count())


if __name__ == "__main__":
    play(stands)
