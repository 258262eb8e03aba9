"""A scanner turns `flux` from Jy into mJy. The table that it makes is stored as 1000 Jy."""

import astropy.units as u
import pyarrow.compute as pc
import pyarrow.dataset as ds
from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    Table(rows(1) | {"flux": [1.0] * u.Jy}).write(path := folder / "stars.parquet")
    columns = {name: pc.field(name) for name in rows(1)} | {"flux": pc.field("flux") * 1000}
    table = ds.dataset(path).scanner(columns=columns).to_table()
    with skyweave.open(folder / "sky") as sky:
        if fails("the ingest", lambda: sky.ingest("stars", table)):
            return False
        flux = sky.search("stars").to_astropy()["flux"]
    print(f"a flux of 1 Jy is stored as {flux[0]} {flux.unit}")
    return flux.unit == u.Jy


if __name__ == "__main__":
    play(stands)
