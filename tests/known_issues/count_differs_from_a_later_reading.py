"""A result whose number of rows may vary is counted first, and then read with another number."""

from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster

TEXT = "SELECT id FROM (SELECT id FROM stars LIMIT 7000) WHERE id % 2 = 0"


def stands(folder):
    with Cluster(folder / "cluster", "--rows-per-cell=500") as cluster, cluster.connect() as sky:
        sky.ingest("stars", rows(40_000))
        results = (sky.sql(TEXT) for _ in range(100))
        return any(result.count() != len(result.to_arrow()) for result in results)


if __name__ == "__main__":
    play(stands)
