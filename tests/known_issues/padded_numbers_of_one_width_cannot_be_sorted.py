"""Sixteen-digit numbers of one width, of which a later CSV's begins with 0, cannot be sorted.

--control has fifteen digits.
"""

import sys

import skyweave
from tests.known_issues._scene import fails, play

WIDTH = 15 if "--control" in sys.argv else 16


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        for row, name in enumerate(["1" * WIDTH, "0".ljust(WIDTH, "2")]):
            (path := folder / f"{row}.csv").write_text(f"id,ra,dec,stamp\n{row},1.0,1.0,{name}\n")
            sky.ingest("stars", path, evolve=True)
        return fails("the sort", lambda: sky.sql("SELECT * FROM stars ORDER BY stamp").to_arrow())


if __name__ == "__main__":
    play(stands)
