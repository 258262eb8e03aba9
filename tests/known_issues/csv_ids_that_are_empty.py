"""`verify` rejects an empty id, and an empty first part makes the ids of a load numbers."""

import subprocess

import skyweave
from tests.known_issues._scene import fails, play
from tests.local_cluster import BINARY

STARS = {"id": ["", "vega"], "ra": [1.0, 2.0], "dec": [1.0, 2.0]}


def stands(folder):
    (folder / "empty.csv").write_text("id,ra,dec\n")
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("load", folder / "empty.csv", key="all", part=(0, 2))
        is_refused = fails(
            "the next part", lambda: sky.ingest("load", STARS, key="all", part=(1, 2))
        )
        for name in "left", "right":
            sky.ingest(name, STARS)
        sky.match("left", "right", radius=1).write(folder / "pairs.csv")
    line = [BINARY, "verify", "left", "right", "pairs.csv", "--store=sky", "--radius=1"]
    return subprocess.run(line, cwd=folder).returncode != 0 or is_refused


if __name__ == "__main__":
    play(stands)
