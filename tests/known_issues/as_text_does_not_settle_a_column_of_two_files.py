"""A column that a catalog's first file named in `as_text` cannot be ordered once a later file has
only digits in it. To replace that file and name the column, as the error advises, does not help."""

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    (first := folder / "1.csv").write_text("id,ra,dec,grade\n1,10.5,1.5,2b\n")
    (second := folder / "2.csv").write_text("id,ra,dec,grade\n2,11.5,1.5,3\n")
    with skyweave.open(folder / "store") as sky:
        sky.ingest("seen", first, as_text="grade")
        sky.ingest("seen", second, key="2")
        sky.ingest("seen", second, key="mended", as_text="grade", replaces="2")
        return fails("a cut", lambda: sky.search("seen", where="grade >= '2'").count())


if __name__ == "__main__":
    play(stands)
