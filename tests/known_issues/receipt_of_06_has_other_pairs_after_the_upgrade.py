"""A receipt of release 0.6 has other pairs, or an unread table, if this release has mended the
meaning of its match, as for `radius_arcmin` or `!= 'NaN'`.
"""

import os

from tests.known_issues._processes import run, run_06, star
from tests.known_issues._scene import play
from tests.known_issues._watched import seen

ASK = """
for radius, where in ("radius_arcmin", None), (200, "right.mag != 'NaN'"):
    match = {"galaxies": skyweave.Match(radius, where=where)}
    receipt = sky.ingest("alerts", star(4), key=str(radius), match=match)
    print(receipt.matches["galaxies"].num_rows if "galaxies" in receipt.matches else "unread")
"""


def stands(folder):
    os.chdir(folder)
    galaxy = star(4) | {"dec": [5.05], "radius_arcmin": [5.0], "mag": [17.0]}
    run_06(f"sky.ingest('galaxies', {galaxy})")
    first, second = run_06(ASK).split(), run(ASK).split()
    differ = any(new not in (old, "unread") for old, new in zip(first, second, strict=True))
    return seen(differ, f"the receipts had {first} pairs, and now have {second}")


if __name__ == "__main__":
    play(stands)
