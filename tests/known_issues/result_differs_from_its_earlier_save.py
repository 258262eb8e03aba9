"""A result with several right answers is saved before it is read, and then gives other rows."""

import sys

from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster

TEXT = "SELECT id, row_number() OVER (ORDER BY id % 2) AS place FROM stars"


def stands(folder):
    with Cluster(folder / "cluster", "--rows-per-cell=500") as cluster, cluster.connect() as sky:
        sky.ingest("stars", rows(40_000))
        for number in range(100):
            result = sky.sql(TEXT)
            if "--control" in sys.argv:
                result.to_arrow()
            result.save(f"saved{number}")
            saved = sky.search(f"saved{number}").to_arrow()
            if result.to_arrow().sort_by("id") != saved.sort_by("id"):
                return True
    return False


if __name__ == "__main__":
    play(stands)
