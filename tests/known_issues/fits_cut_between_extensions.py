"""A FITS file that has no NEXTEND and is cut exactly between two tables gives only the first."""

from astropy.io import fits
from astropy.table import Table

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    first, second = (fits.table_to_hdu(Table(rows(6))[half]) for half in (slice(3), slice(3, 6)))
    for name, tables in [("whole.fits", [first, second]), ("first.fits", [first])]:
        fits.HDUList([fits.PrimaryHDU(), *tables]).writeto(folder / name)
    sound, cut = (folder / "first.fits").read_bytes(), folder / "cut.fits"
    cut.write_bytes((folder / "whole.fits").read_bytes()[: len(sound)])
    print(f"the cut file has the very bytes of a sound file: {cut.read_bytes() == sound}")
    with skyweave.open(folder / "sky") as sky:
        if fails("sending the cut file", lambda: sky.ingest("stars", cut)):
            return False
        print(f"{sky.search('stars').count()} of 6 rows were stored")
        return True


if __name__ == "__main__":
    play(stands)
