"""A file without a key is stored again, if 5727d02d stored it and misread every row."""

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    text = "id,ra,dec\n1,1.5,0.5\n2,1.6,0.6\n"
    with skyweave.open(folder / "sky") as sky:
        # That release passed over the line of units, so this is what it stored, and under this key.
        (path := folder / "stars.csv").write_text(text)
        sky.ingest("stars", path)
        path.write_text("#,rad,rad\n" + text)
        fails("the rerun", lambda: sky.ingest("stars", path))
        return sky.search("stars").count() > 2


if __name__ == "__main__":
    play(stands)
