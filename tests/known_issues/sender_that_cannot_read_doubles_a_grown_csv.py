"""A token that may not read stores a grown folder twice, if a column gains its first fraction."""

import skyweave
from tests.known_issues._scene import fails, play
from tests.local_cluster import Cluster


def stands(folder):
    (night := folder / "night").mkdir()
    with Cluster(folder / "cluster") as cluster:
        sender = skyweave.connect(cluster.description["url"], cluster.token("camera", "ingest"))
        for number, seconds in enumerate(["30", "7.5"]):
            text = f"id,ra,dec,exposure\n{number},10.5,20.5,{seconds}\n"
            (night / f"{number}.csv").write_text(text)
            fails("the folder", lambda: sender.ingest("stars", night))
        return cluster.connect().search("stars").count() > 2


if __name__ == "__main__":
    play(stands)
