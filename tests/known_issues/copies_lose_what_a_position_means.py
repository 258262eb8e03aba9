"""A copy of a position in hours should not be matched as degrees, whatever its columns' names."""

from astropy.table import Table

import skyweave
from tests.known_issues._scene import play


def stands(folder):
    table = Table({"id": [1], "TARGET_RA": [12.5], "TARGET_DEC": [1.0]})
    table["TARGET_RA"].unit, table["TARGET_DEC"].unit = "hourangle", "deg"
    with skyweave.open(folder / "store") as sky:
        table.write(source := folder / "hours.ecsv")
        sky.sql("SELECT * FROM t", tables={"t": source}).write(folder / "copy.csv")
        try:
            return sky.match(
                folder / "copy.csv", {"id": [1], "ra": [12.5], "dec": [1.0]}, 1
            ).count()
        except skyweave.InvalidInput:
            return False


if __name__ == "__main__":
    play(stands)
