"""A column of astropy's that is called `08` or `09` is refused in ECSV."""

from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    Table(rows(2) | {"09": [1.0, 2.0]}, units={"09": "mag"}).write(folder / "a.ecsv")
    with skyweave.open(folder / "sky") as sky:
        return fails("sending the file", lambda: sky.ingest("stars", folder / "a.ecsv"))


if __name__ == "__main__":
    play(stands)
