"""Two astronomical units are less than a parsec, even when both are squared."""

from astropy.table import Table

import skyweave
from tests.known_issues._scene import play


def stands(folder):
    table = Table({"id": [1], "ra": [30.0], "dec": [1.0], "a": [2.0], "d": [1.0]})
    table["a"].unit, table["d"].unit = "AU", "pc"
    with skyweave.open(folder / "store") as sky:
        sky.ingest("stars", table)
        try:
            return sky.search("stars", where="a * a > d * d").count()
        except skyweave.InvalidInput:
            return False


if __name__ == "__main__":
    play(stands)
