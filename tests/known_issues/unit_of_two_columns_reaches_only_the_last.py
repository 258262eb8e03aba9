"""Under `# pmra and pmdec in arcsec/yr`, only pmdec gets the unit."""

import sys

import skyweave
from tests.known_issues._scene import play

REMARK = "pmra in arcsec/yr, pmdec" if "--control" in sys.argv else "pmra and pmdec"


def stands(folder):
    text = f"# {REMARK} in arcsec/yr\nid,ra,dec,pmra,pmdec,ref_epoch\n1,10.0,0.0,3.6,3.6,2000.0\n"
    (path := folder / "a.csv").write_text(text)
    try:
        pairs = skyweave.match(path, {"ra": [10.01], "dec": [0.01]}, 1, at_epoch=2010).count()
    except skyweave.InvalidInput as refusal:
        print(refusal)
        return False
    print(pairs)
    return pairs != 1


if __name__ == "__main__":
    play(stands)
