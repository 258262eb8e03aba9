"""A folder without a key is stored twice if it grows, and two runs of its job overlap."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq

import skyweave
from tests.known_issues._members import Line, until
from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import Cluster


def stands(folder):
    (night := folder / "night").mkdir()
    table, line = pa.table(rows(200_000)), Line(megabits=8)
    pq.write_table(table[:-100], night / "0.parquet")
    with Cluster(folder / "cluster", "--gateways=1") as cluster, ThreadPoolExecutor() as pool:
        url, token = cluster.description["url"], cluster.description["token"]
        far = skyweave.connect(f"grpc://{line.to(int(url.rsplit(':')[-1]))}", token)
        first = pool.submit(fails, "the first run", lambda: far.ingest("stars", night))
        until(lambda: line.carried[0] > 100_000, 30, "the first run to send")
        pq.write_table(table[-100:], night / "1.parquet")
        fails("the second run", lambda: cluster.connect().ingest("stars", night))
        first.result()
        return cluster.connect().search("stars").count() > len(table)


if __name__ == "__main__":
    play(stands)
