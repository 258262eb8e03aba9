"""A file that has gained a row is stored again whole if it is ingested without a key."""

import skyweave
from tests.known_issues._scene import fails, play

ROWS = "id,ra,dec\n1,10,5\n2,11,5\n3,12,5\n"


def stands(folder):
    (path := folder / "stars.csv").write_text(ROWS)
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("stars", path)
        path.write_text(ROWS + "4,13,5\n")
        fails("the grown file", lambda: sky.ingest("stars", path))
        stored = sky.search("stars").count()
    print(f"the catalog has {stored} rows for 4 stars")
    return stored > 4


if __name__ == "__main__":
    play(stands)
