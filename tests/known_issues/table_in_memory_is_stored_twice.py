"""A table in memory that is ingested twice without a key is stored twice. A file is refused."""

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("stars", rows(10))
        fails("the same table again", lambda: sky.ingest("stars", rows(10)))
        stored = sky.search("stars").count()
    print(f"the catalog has {stored} rows for 10 stars")
    return stored != 10


if __name__ == "__main__":
    play(stands)
