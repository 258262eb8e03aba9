"""A catalog that asked for objects should have `@objects`, even while it has no rows."""

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        sky.ingest("sources", rows(0), key="schema", associate=1)
        return fails("the search", lambda: sky.search("sources@objects").to_arrow())


if __name__ == "__main__":
    play(stands)
