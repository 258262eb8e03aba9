"""Under `# RA in hours / Dec in degrees`, hours are stored as degrees.

`respelt` joins every ` / ` and ` per ` to its neighbours, so `hours/Dec` is no longer a unit.
--control puts a comma where the slash is.
"""

import sys

import skyweave
from tests.known_issues._scene import play, stored_csv

MARK = ", " if "--control" in sys.argv else " / "


def stands(folder):
    wrong = False
    for place, remark in enumerate(
        [
            f"RA in hours{MARK}Dec in degrees",
            f"ra in radians{MARK}dec in radians",
            f"RA{MARK}Dec in radians",
        ]
    ):
        print("#", remark)
        (own := folder / str(place)).mkdir()
        rows = stored_csv(own, f"# {remark}\nid,ra,dec\n1,1.5,0.5\n")
        wrong |= bool(rows) and rows[0]["ra"] == 1.5
    remark = MARK.join(["ra [deg]", "dec [deg]", "err [mas]"])
    print("#", remark)
    if stored_csv(folder, f"# {remark}\nid,ra,dec,err\n1,1.5,0.5,50\n", error="err"):
        with skyweave.open(folder / "sky") as sky:
            labels = sky.search("stars").to_arrow().schema.field("err").metadata or {}
        print(labels)
        wrong |= labels.get(b"unit") != b"mas"
    return wrong


if __name__ == "__main__":
    play(stands)
