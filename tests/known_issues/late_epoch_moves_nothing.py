"""A receipt moves no rows if its batch's epoch is a column that the first batch did not declare."""

import skyweave
from tests.known_issues._scene import play


def stands(folder):
    star = {"id": [1], "ra": [10.0], "dec": [0.0], "east": [0.0], "north": [3600.0]}
    visit = {"id": [7], "ra": [10.0], "dec": [0.01], "ref_epoch": [2026.0]}
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("stars", star, epoch=2016.0, pm=("east", "north"))
        sky.ingest("night", visit)
        receipt = sky.ingest("night", visit, epoch="ref_epoch", match="stars", radius=1)
        return len(receipt.matches["stars"]) != 1


if __name__ == "__main__":
    play(stands)
