"""Under a commented header, a first row of words is lost if one of them is `id` or `name`."""

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    (path := folder / "stars.csv").write_text("# star kind\nvega,name\nsirius,B\n")
    with skyweave.open(folder / "sky") as sky:

        def read():
            return sky.sql("SELECT * FROM t", tables={"t": path}).to_arrow().to_pylist()

        if fails("reading it", read):
            return False
        print(read())
        return len(read()) != 2


if __name__ == "__main__":
    play(stands)
