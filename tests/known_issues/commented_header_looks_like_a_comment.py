"""A CSV of one column of text, whose header starts with `#`, loses its first row in SQL."""

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    (path := folder / "names.csv").write_text("# name\nvega\nsirius\n")
    with skyweave.open(folder / "sky") as sky:
        if fails("reading it", lambda: sky.sql("SELECT * FROM t", tables={"t": path}).count()):
            return False
        found = sky.sql("SELECT * FROM t", tables={"t": path}).to_arrow()
    print(f"its columns are {found.column_names}, and it has {len(found)} of 2 rows")
    return len(found) != 2


if __name__ == "__main__":
    play(stands)
