"""`count(DISTINCT k)` beside `count(*)`, in 300 groups of 5.6 million rows in all, is refused for
lack of memory. Each group is small, so the statement should use the disk."""

from tests.embedded.test_large_statements import MANY, stars
from tests.known_issues._scene import fails, play
from tests.local_cluster import Cluster

STATEMENT = f"SELECT count(DISTINCT k), count(*) FROM {MANY} GROUP BY id % 300"


def stands(folder):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise", "--working-memory=150"
    with Cluster(folder / "cluster", *options) as cluster, cluster.connect() as sky:
        sky.ingest("a", stars(1))
        sky.ingest("b", stars(2))
        return fails(STATEMENT, lambda: sky.sql(STATEMENT).to_arrow())


if __name__ == "__main__":
    play(stands)
