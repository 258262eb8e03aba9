"""Five rare layouts of names and headers are misread. Each may be read rightly or refused."""

from contextlib import suppress

import skyweave
from tests.known_issues._scene import play, stored_csv


def stands(folder):
    def misread(name, text, column, right, **options):
        (place := folder / name).mkdir()
        return any(abs(row[column] - right) > 0.1 for row in stored_csv(place, text, **options))

    parts = "id,ra,ra_mm,ra_ss,dec,dec_mm,dec_ss\n1,12,30,0,-10,30,20.5\n"
    radians = "id,rad_target_ra,rad_target_dec\n1,1.5,0.5\n"
    spaces = "# 1 NAME\n# 2 ALPHA_J2000\n# 3 DELTA_J2000\n+20 307 84.5 20.5\n"
    named = {"ra": "rad_target_ra", "dec": "rad_target_dec"}
    wrong = {
        "parts": misread("parts", parts, "ra", 187.5),
        "radians": misread("radians", radians, "rad_target_ra", 85.94, **named),
        "spaces": misread("spaces", spaces, "ALPHA_J2000", 84.5, id="NAME"),
    }
    detection = {"candidate": {"ra": 10.0, "dec": 20.0}}
    alert = {"id": [1], "gaia_ra": [12.0], "gaia_dec": [22.0], "alert": [detection]}
    (words := folder / "words.csv").write_text("# star kind\nVega,A\nHD1,B\nHD2,B\n")
    with skyweave.open(folder / "sky") as sky:
        with suppress(skyweave.InvalidInput):
            wrong["alert"] = (
                sky.match(alert, {"id": [2], "ra": [12.0], "dec": [22.0]}, 1).count() > 0
            )
        with suppress(skyweave.InvalidInput):
            wrong["words"] = len(sky.sql("SELECT * FROM t", tables={"t": words}).to_arrow()) != 3
    print(wrong)
    return any(wrong.values())


if __name__ == "__main__":
    play(stands)
