"""A cluster whose disks are full can free room, and then takes batches again by itself."""

import json
import os
import shutil
import subprocess
from contextlib import suppress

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
    stored = []

    def is_taken(timeout=3):
        number = len(stored)
        with suppress(skyweave.Unavailable, skyweave.OutcomeUnknown):
            visit = heavy_visit(number, FIELDS, ROWS)
            sky.ingest("visits", visit, key=f"visit-{number}", timeout=timeout)
            stored.append(visit["id"].to_numpy())
            return True

    with Cluster(tmp_path, "--gateways=1", "--collect-after=4") as cluster:
        nodes = cluster.processes(role="node")
        cluster.command("down")
        with full_disks.mounted(nodes):
            cluster.description = json.loads(cluster.command("up", "--json"))
            sky = cluster.connect()
            while len(stored) < FIRST_NIGHT:
                assert is_taken(timeout=120)
            night_bytes = 3 * FIRST_NIGHT * heavy_visit(0, FIELDS, ROWS).nbytes
            eventually(
                lambda: (
                    not cluster.counter("skyweave_tail_segments")
                    and sum(map(used_bytes, nodes)) < 1.1 * night_bytes
                )
            )

            for node in nodes:
                remount(node, f"size={used_bytes(node) * 6 // 5}")
            while is_taken():
                pass

            sky.withdraw("visits", np.arange(10))
            gone = [number for number in range(FIRST_NIGHT) if number % 5]
            sky.expire(max(sky.retract("visits", f"visit-{number}") for number in gone))
            eventually(is_taken, within_seconds=120)

            kept = [ids for number, ids in enumerate(stored) if number not in gone]
            found = sky.search("visits", columns=["id"]).to_arrow()["id"]
            assert np.array_equal(np.sort(found), np.concatenate(kept)[10:])


def remount(node, option):
    subprocess.run(["mount", "-o", f"remount,{option}", node["dir"]], check=True)


def lose_their_size(cluster):
    cluster.command("down")
    for node in cluster.processes(role="node"):
        remount(node, "size=0")
    cluster.description = json.loads(cluster.command("up", "--json"))


def have_free_bytes_but_no_room_for_a_file(cluster):
    for node in cluster.processes(role="node")[:4]:
        disk = os.statvfs(node["dir"])
        remount(node, f"nr_inodes={disk.f_files - disk.f_ffree}")


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs the right to mount")
@pytest.mark.parametrize("disks", [lose_their_size, have_free_bytes_but_no_room_for_a_file])
def test_a_visit_is_stored_if_there_is_room_whatever_the_disks_report(tmp_path, disks):
    with Cluster(tmp_path, "--gateways=1", "--nodes=10") as cluster:
        cluster.command("down")
        with full_disks.mounted(cluster.processes(role="node")):
            cluster.description = json.loads(cluster.command("up", "--json"))
            cluster.connect().ingest("visits", heavy_visit(0, FIELDS, ROWS))
            disks(cluster)
            sky = cluster.connect()
            for number in range(1, FIELDS + 1):
                sky.ingest("visits", heavy_visit(number, FIELDS, 10 * ROWS), timeout=60)
            assert sky.search("visits", columns=["id"]).to_arrow().num_rows == 161 * ROWS
