"""In a CSV whose ids all have signs, the id `+12` comes back as 12."""

from tests.known_issues._scene import play, stored_csv


def stands(folder):
    return any(row["id"] == 12 for row in stored_csv(folder, "id,ra,dec\n+12,1,1\n-13,2,2\n"))


if __name__ == "__main__":
    play(stands)
