"""A scanner that gives a masked column the name of another loses the mask."""

import pyarrow.dataset as ds
from astropy.table import MaskedColumn, Table

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    stars = Table(rows(1) | {"g": [0.0], "mag": MaskedColumn([-99.0], mask=[True])})
    stars.write(folder / "stars.parquet")
    columns = {name: ds.field(name) for name in ["id", "ra", "dec"]} | {"g": ds.field("mag")}
    scanner = ds.dataset(folder / "stars.parquet").scanner(columns=columns)
    with skyweave.open(folder / "sky") as sky:
        if fails("sending the scanner", lambda: sky.ingest("stars", scanner)):
            return False
        return sky.search("stars").to_arrow()["g"].to_pylist() != [None]


if __name__ == "__main__":
    play(stands)
