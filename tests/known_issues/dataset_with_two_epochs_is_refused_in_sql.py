"""A pyarrow dataset whose files differ in EPOCH is refused in SQL, though no epoch is used."""

import astropy.units as u
import pyarrow.dataset as ds
from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    (files := folder / "files").mkdir()
    for n in range(2):
        table = Table(rows(10 + n), meta={"EPOCH": 2016.0 + n})
        table["pmra"] = table["pmdec"] = 1.0 * u.mas / u.yr
        table["ra"].unit = table["dec"].unit = "deg"
        table.write(files / f"{n}.parquet")
    with skyweave.open(folder / "sky") as sky:
        return fails(
            "the count",
            lambda: sky.sql("SELECT count(*) FROM u", tables={"u": ds.dataset(files)}).to_arrow(),
        )


if __name__ == "__main__":
    play(stands)
