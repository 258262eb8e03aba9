"""A receipt whose pairs were too many to come with it should give them as a small one does."""

import numpy as np

import skyweave
from tests.known_issues._scene import fails, play

ROWS = 3600  # All at one position, so that they make 13 million pairs.


def pile(count):
    return {"id": np.arange(count), "ra": np.full(count, 10.0), "dec": np.zeros(count)}


def lacks_pairs(what, receipt, catalog, wanted):
    return fails(what, lambda: receipt.matches[catalog]) or len(receipt.matches[catalog]) != wanted


def stands(folder):
    with skyweave.open(folder) as sky:
        sky.ingest("stars", pile(ROWS))
        receipt = sky.ingest("visits", pile(ROWS), key="v1", radius={"stars": 1})
    assert receipt.unread, "the pairs came with the receipt"
    after_closing = lacks_pairs("after the store is closed", receipt, "stars", ROWS**2)
    with skyweave.open(folder) as sky:
        sky.ingest("later", pile(3))
        again = sky.ingest("visits", pile(ROWS), key="v1", radius={"stars": 1, "later": 1})
        return lacks_pairs("with a catalog that came later", again, "later", 0) or after_closing


if __name__ == "__main__":
    play(stands)
