"""Beside `RAh` and `RAm`, seconds under a name such as `s1` are left out of the position."""

from tests.known_issues._scene import play, stored_csv


def stands(folder):
    stored = stored_csv(folder, "id,RAh,RAm,s1,DE-,DEd,DEm,s2\n1,5,30,30,+,10,30,30\n")
    return any(round(row["ra"], 3) != 82.625 for row in stored)


if __name__ == "__main__":
    play(stands)
