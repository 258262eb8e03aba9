"""A store should mend a flipped bit anywhere in its ledger's file, and so in the header too."""

import skyweave
from tests.known_issues._scene import fails, play, rows

IN_THE_FORMATS_NUMBER = 62


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        sky.ingest("stars", rows(5), key="a")
    with (folder / "store/ledger.sqlite").open("r+b") as ledger:
        ledger.seek(IN_THE_FORMATS_NUMBER)
        ledger.write(b"\1")
    return fails("the opening", lambda: skyweave.open(folder / "store").close())


if __name__ == "__main__":
    play(stands)
