"""A write should make a missing file of the ledger again from its spare, and go on."""

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        sky.ingest("stars", rows(5), key="a")
        (folder / "store/ledger.sqlite").unlink()
        return fails("the ingest", lambda: sky.ingest("stars", rows(6), key="b", timeout=5))


if __name__ == "__main__":
    play(stands)
