"""A later batch that is a pyarrow dataset gives all its rows the epoch of its first file."""

import pyarrow.dataset as ds
from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    (files := folder / "files").mkdir()
    for n, epoch in enumerate([2016.0, 2016.0, 1991.25]):
        star = {"id": [n], "ra": [10.5], "dec": [20.5], "mu_a": [1000.0], "mu_d": [0.0]}
        Table(star, meta={"EPOCH": epoch}).write((files if n else folder) / f"{n}.parquet")
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("stars", folder / "0.parquet", pm=("mu_a", "mu_d"))
        if fails("the ingest", lambda: sky.ingest("stars", ds.dataset(files))):
            return False
        print(stored := sky.search("stars").to_arrow().to_pylist())
        return not any(1991.25 in row.values() for row in stored)


if __name__ == "__main__":
    play(stands)
