"""Under `# R.A. and Dec. in radians`, radians are stored as degrees.

`respelt` takes every ". " for the end of a clause. --control leaves that point out.
"""

import sys

import skyweave
from tests.known_issues._scene import play, stored_csv

POINT = "" if "--control" in sys.argv else "."


def stands(folder):
    wrong = False
    for place, remark in enumerate(
        [f"R.A. and Dec{POINT} in radians", f"RA, Dec{POINT} (rad)", f"coords{POINT} in radians"]
    ):
        print("#", remark)
        (own := folder / str(place)).mkdir()
        rows = stored_csv(own, f"# {remark}\nid,ra,dec\n1,1.5,0.5\n")
        wrong |= bool(rows) and rows[0]["ra"] == 1.5
    print(remark := f"# pos. err{POINT} [mas]")
    if stored_csv(folder, f"{remark}\nid,ra,dec,err\n1,1.5,0.5,50\n", error="err"):
        with skyweave.open(folder / "sky") as sky:
            print(labels := sky.search("stars").to_arrow().schema.field("err").metadata or {})
        wrong |= labels.get(b"unit") != b"mas"
    return wrong


if __name__ == "__main__":
    play(stands)
