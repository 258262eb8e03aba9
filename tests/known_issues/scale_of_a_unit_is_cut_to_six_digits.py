"""An astropy table's unit of 1.23456789 Jy is stored as 1.23457 Jy."""

import astropy.units as u
from astropy.table import Table

import skyweave
from tests.known_issues._scene import play, rows

UNIT = u.Unit(1.23456789 * u.Jy)


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("stars", Table(rows(1) | {"flux": [1.0] * UNIT}))
        stored = sky.search("stars").to_astropy()["flux"].unit
    print(f"the scale {UNIT.scale} came back as {stored.scale}")
    return stored != UNIT


if __name__ == "__main__":
    play(stands)
