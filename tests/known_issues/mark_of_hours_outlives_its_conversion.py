"""A sky in hours goes through a statement, and is then converted to degrees under the same field.
The sky's functions in a later statement still refuse it as hours."""

import numpy as np
import pyarrow.compute as pc

import skyweave
from tests.known_issues._scene import fails, play

HOURS = {"ra": np.linspace(0, 23.9, 500), "dec": np.linspace(-80, 80, 500)}
STATEMENT = "SELECT distance(ra, dec, 0, 0) FROM t"


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        table = sky.sql("SELECT * FROM t", tables={"t": HOURS}).to_arrow()
        table = table.set_column(0, table.field("ra"), pc.multiply(table["ra"], 15.0))
        return fails(STATEMENT, lambda: sky.sql(STATEMENT, tables={"t": table}).to_arrow())


if __name__ == "__main__":
    play(stands)
