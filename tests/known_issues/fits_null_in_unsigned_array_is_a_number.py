"""A null in an array of large uint64 that is written to FITS is a number to astropy."""

import pyarrow as pa
from astropy.table import Table

import skyweave
from tests.known_issues._scene import play


def stands(folder):
    ids = [[2**63 + 1, None]]
    table = pa.table({"ids": pa.array(ids, pa.list_(pa.uint64(), 2))})
    with skyweave.open(folder / "sky") as sky:
        sky.sql("SELECT * FROM t", tables={"t": table}).write(folder / "t.fits")
    print(read := Table.read(folder / "t.fits")["ids"].tolist())
    return read != ids


if __name__ == "__main__":
    play(stands)
