"""A folder of FITS detections with different `EPOCH`s is refused as a later batch, though each file
by itself is stored with its epoch."""

from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    first, nights = folder / "first.fits", folder / "nights"
    nights.mkdir()
    Table(rows(1) | {"pmra": [1.0], "pmdec": [1.0]}, meta={"EPOCH": 2020.0}).write(first)
    for year in 2021, 2022:
        Table(rows(1) | {"id": [year]}, meta={"EPOCH": float(year)}).write(nights / f"{year}.fits")
    with skyweave.open(folder / "store") as sky:
        sky.ingest("stars", first)
        fails("the folder", lambda: sky.ingest("stars", nights, evolve=True))
        epochs = sky.search("stars").to_arrow()["epoch_jyear"].to_pylist()
    print(f"the catalog has the epochs {epochs}")
    return set(epochs) != {2020, 2021, 2022}


if __name__ == "__main__":
    play(stands)
