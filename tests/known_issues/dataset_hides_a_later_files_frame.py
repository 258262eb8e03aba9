"""A pyarrow dataset whose second file describes its RA as B1950 is stored as ICRS."""

import pyarrow.dataset as ds
from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    (files := folder / "files").mkdir()
    for n, description in enumerate([None, "Right ascension (B1950)"]):
        table = Table({"id": [n], "ra": [10.5], "dec": [20.5]})
        table["ra"].description = description
        table.write(files / f"{n}.parquet")
    with skyweave.open(folder / "sky") as sky:
        return not fails("the ingest", lambda: sky.ingest("stars", ds.dataset(files)))


if __name__ == "__main__":
    play(stands)
