"""A pattern passes over a link to a folder that is missing, as on a disk that is not mounted.
The batch is then acknowledged without that folder's rows."""

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    (folder / "survey/night1").mkdir(parents=True)
    (folder / "survey/night1/a.csv").write_text("id,ra,dec\n1,10,20\n")
    pattern = folder / "survey/*/*.csv"
    with skyweave.open(folder / "store") as sky:
        assert sky.ingest("before", pattern).rows == 1
        (folder / "survey/night2").symlink_to(folder / "unmounted/night2")
        return not fails("an ingest with night2 out of reach", lambda: sky.ingest("after", pattern))


if __name__ == "__main__":
    play(stands)
