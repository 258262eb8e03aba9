"""A reader who takes four or six batches in each `--end-idle-after` should not be ended as idle."""

import time

import skyweave
from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import Cluster

IDLE_SECONDS = 6


def is_ended(what, result, pause_seconds):
    wanted = result.count()

    def read():
        count, slow_until = 0, time.monotonic() + 3 * IDLE_SECONDS
        for batch in result.batches():
            count += len(batch)
            if time.monotonic() < slow_until:
                time.sleep(pause_seconds)
        assert count == wanted

    return fails(f"{what}, a batch every {pause_seconds} s", read)


def stands(folder):
    options = "--gateways=4", "--rows-per-cell=100000", f"--end-idle-after={IDLE_SECONDS}"
    with Cluster(folder, "--nodes=5", "--racks=5", *options) as cluster:
        sky = cluster.connect()
        sky.ingest("stars", rows(2_000_000, side_deg=5))
        some = sky.match("stars", "stars", 40, region=skyweave.Cone(12, 2, 1.1))
        ended = [
            is_ended("a cone's pairs", some, IDLE_SECONDS / 4),
            is_ended("all pairs", sky.match("stars", "stars", 40), IDLE_SECONDS / 6),
        ]
    return any(ended)


if __name__ == "__main__":
    play(stands)
