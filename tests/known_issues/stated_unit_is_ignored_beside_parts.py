"""`unit="deg"` is ignored for a position that is given as `RAh`, `RAm`, `RAs` and so on."""

from tests.known_issues._scene import play, stored_csv


def stands(folder):
    text = "id,RAh,RAm,RAs,DE-,DEd,DEm,DEs\n1,5,30,0,+,10,30,0\n"
    return any(row["ra"] != 5.5 for row in stored_csv(folder, text, unit="deg"))


if __name__ == "__main__":
    play(stands)
