"""A batch whose bytes never stop is ended as idle, if 8 MiB take longer than `--end-idle-after`."""

import skyweave
from tests.known_issues._members import Line
from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import Cluster


def stands(folder):
    with Cluster(folder, "--gateways=1", "--end-idle-after=2") as cluster:
        url, token = cluster.description["url"], cluster.description["token"]
        far = skyweave.connect(f"grpc://{Line(megabits=2).to(int(url.rsplit(':')[-1]))}", token)
        return fails("the batch", lambda: far.ingest("stars", rows(60_000), key="a", timeout=15))


if __name__ == "__main__":
    play(stands)
