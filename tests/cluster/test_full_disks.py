"""A cluster whose disks are full can free room, and then takes batches again by itself."""

import json
import os
import shutil
import subprocess
from itertools import count

import numpy as np
import pytest

import skyweave
from tests.audit import full_disks
from tests.local_cluster import Cluster, eventually
from tests.skies import heavy_visit

FIELDS, FIRST_NIGHT, ROWS = 16, 160, 500


def used_bytes(node):
    return shutil.disk_usage(node["dir"]).used


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs the right to mount")
def test_withdrawals_retractions_and_an_expiry_free_full_disks(tmp_path):
    numbers, stored = count(FIRST_NIGHT), []

    def is_taken():
        visit = heavy_visit(next(numbers), FIELDS, ROWS)
        try:
            sky.ingest("visits", visit, timeout=3)
        except skyweave.Unavailable:
            return False
        stored.append(visit["id"].to_numpy())
        return True

    with Cluster(tmp_path, "--gateways=1", "--collect-after=4") as cluster:
        nodes = cluster.processes(role="node")
        cluster.command("down")
        with full_disks.mounted(nodes):
            cluster.description = json.loads(cluster.command("up", "--json"))
            sky = cluster.connect()
            for number in range(FIRST_NIGHT):
                sky.ingest("visits", heavy_visit(number, FIELDS, ROWS), key=f"visit-{number}")
            night_bytes = 3 * FIRST_NIGHT * heavy_visit(0, FIELDS, ROWS).nbytes
            eventually(
                lambda: (
                    not cluster.counter("skyweave_tail_segments")
                    and sum(map(used_bytes, nodes)) < 1.1 * night_bytes
                )
            )

            # This leaves each disk its reserve, which is an eighth, and nothing more.
            for node in nodes:
                size = f"remount,size={used_bytes(node) * 8 // 7}"
                subprocess.run(["mount", "-o", size, node["dir"]], check=True)
            assert not is_taken()

            sky.withdraw("visits", np.arange(10))
            gone = [number for number in range(FIRST_NIGHT) if number % 5]
            sky.expire(max(sky.retract("visits", f"visit-{number}") for number in gone))
            eventually(is_taken, within_seconds=120)

            kept = [heavy_visit(number, FIELDS, ROWS)["id"] for number in range(0, FIRST_NIGHT, 5)]
            found = sky.search("visits", columns=["id"]).to_arrow()["id"]
            assert np.array_equal(np.sort(found), np.concatenate(kept + stored)[10:])
