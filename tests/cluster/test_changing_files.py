"""Files that are cut short or overwritten while nodes read them kill nobody, and are repaired."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from scipy.spatial import KDTree

from tests.local_cluster import Cluster, eventually, is_alive

ROWS, RADIUS_ARCSEC = 300_000, 60


def stars():
    random = np.random.default_rng(1)
    ra, dec = random.random((2, ROWS)) * 5
    flux = pa.array(random.random(ROWS), mask=random.random(ROWS) < 0.1)
    return pa.table({"id": [f"é{row}" for row in range(ROWS)], "ra": ra, "dec": dec, "flux": flux})


def count_pairs(table):
    ra, dec = np.radians(table["ra"]), np.radians(table["dec"])
    vectors = np.column_stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)])
    return len(KDTree(vectors).query_pairs(2 * np.sin(np.radians(RADIUS_ARCSEC / 3600) / 2)))


def cut_short(file, _):
    file.truncate(0)


def overwrite(file, contents):
    file.write(np.random.default_rng(2).bytes(len(contents)))


def harm_packs(node, harm, times):
    """Each time the bytes are first put back, so that readers get far enough to be caught out."""
    for pack in list(Path(node["dir"]).rglob("*.pack")):
        with suppress(FileNotFoundError), pack.open("r+b", buffering=0) as file:
            contents = file.read()
            for _ in range(times):
                os.pwrite(file.fileno(), contents, 0)
                time.sleep(0.02)
                file.seek(0)
                harm(file, contents)


@pytest.mark.parametrize("harm", [cut_short, overwrite])
def test_nodes_survive_harm_to_packs_that_they_are_reading(tmp_path, harm):
    table, is_over = stars(), Event()
    expected = count_pairs(table)
    with Cluster(tmp_path, "--nodes=5", "--repair-after=2") as cluster, cluster.connect() as sky:
        sky.ingest("stars", table)
        nodes = cluster.processes(role="node")

        def check():
            pairs = sky.match("stars", "stars", RADIUS_ARCSEC, columns=["left_flux"]).to_arrow()
            assert len(pairs) == expected
            rows = pc.utf8_slice_codeunits(pairs["left_id"], 1).cast(pa.int64())
            assert pairs["left_flux"].equals(table["flux"].take(rows))

        def keep_checking():
            while not is_over.is_set():
                check()

        fullest = sorted(nodes, key=lambda node: -len(list(Path(node["dir"]).rglob("*.pack"))))
        with ThreadPoolExecutor(6) as pool:
            readers = [pool.submit(keep_checking) for _ in range(4)]
            try:
                list(pool.map(lambda node: harm_packs(node, harm, times=100), fullest[:2]))
            finally:
                is_over.set()
        assert all(map(is_alive, nodes))
        for reader in readers:
            reader.result()

        # Some segments had their only sound copy on one of these two, until they were repaired.
        eventually(lambda: cluster.status()["healthy"])
        cluster.send(fullest[2:4])
        check()
