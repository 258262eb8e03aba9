"""A union of 16 medians is refused for want of memory, though each alone is answered."""

from tests.known_issues._scene import fails, play
from tests.local_cluster import Cluster
from tests.skies import all_sky


def stands(folder):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise", "--working-memory=24"
    sides = [f"SELECT median(mag) FROM a WHERE id <> {n}" for n in range(16)]
    with Cluster(folder / "cluster", *options) as cluster:
        sky = cluster.connect()
        sky.ingest("a", all_sky(1, 150000))
        sky.sql(sides[0]).to_arrow()
        return fails("16 sides", lambda: sky.sql(" UNION ALL ".join(sides)).to_arrow())


if __name__ == "__main__":
    play(stands)
