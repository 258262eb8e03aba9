"""SQL takes a table's RA of -999 for 81 degrees."""

import skyweave
from tests.known_issues._scene import play


def stands(folder):
    tables = {"t": {"ra": [-999.0], "dec": [20.0]}}
    with skyweave.open(folder / "sky") as sky:
        try:
            found = sky.sql("SELECT * FROM t WHERE in_cone(ra, dec, 81, 20, 1)", tables=tables)
            return found.count() > 0
        except skyweave.InvalidInput:
            return False


if __name__ == "__main__":
    play(stands)
