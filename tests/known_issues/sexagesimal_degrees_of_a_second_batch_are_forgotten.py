"""After a batch of decimals and one of sexagesimal degrees, 010:41:04 is read as hours."""

from tests.known_issues._scene import play, stored_csv


def stands(folder):
    assert stored_csv(folder, "id,ra,dec\n0,5.5,1.5\n")
    assert stored_csv(folder, "id,ra,dec\n1,187:42:21,+10:00:00\n", unit="deg")
    stored = stored_csv(folder, "id,ra,dec\n2,010:41:04,+10:00:00\n")
    return any(row["id"] == 2 and row["ra"] > 11 for row in stored)


if __name__ == "__main__":
    play(stands)
