"""A catalog's integers of one width become text for a later `009`, and then sort by letters."""

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        for rows in "1,1,1,1200\n", "2,2,2,009\n3,3,3,950\n":
            (path := folder / "stars.csv").write_text(f"id,ra,dec,n\n{rows}")
            sky.ingest("stars", path)

        def greatest():
            return sky.sql("SELECT max(n) AS n FROM stars").to_arrow()["n"][0].as_py()

        return not fails("the greatest", greatest) and int(greatest()) != 1200


if __name__ == "__main__":
    play(stands)
