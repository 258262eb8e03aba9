"""Under a commented header that reads like a sentence, the first row can become the header."""

import skyweave
from tests.known_issues._scene import play


def stands(folder):
    path = folder / "targets.csv"
    path.write_text("# star, V (mag)\nvega,sat\nsirius,-1.4\ndeneb,1.2\n")
    with skyweave.open(folder / "store") as sky:
        try:
            return len(sky.sql("SELECT * FROM t", tables={"t": path}).to_arrow()) != 3
        except skyweave.InvalidInput:
            return False


if __name__ == "__main__":
    play(stands)
