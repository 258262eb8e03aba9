"""Once a retraction has expired, its rows leave the segments that they shared with others."""

import itertools
import subprocess

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests.backup.commands import run
from tests.embedded.test_disk import mounted
from tests.local_cluster import Cluster, eventually

ROWS = 20


def visit(note, ra):
    """These rows are just inside a cell, so its neighbours have them in their margins."""
    position = {"ra": np.full(ROWS, ra + 0.0002), "dec": np.zeros(ROWS)}
    return {"id": np.arange(ROWS), **position, "note": [note] * ROWS}


def send(sky, count):
    """One field gets an embargoed batch among others, and a far one only public batches."""
    for number in range(count):
        sky.ingest("night", visit("embargoed" if number == 2 else "public", 0), key=f"v{number}")
        sky.ingest("night", visit("far", 180), key=f"far{number}")


@pytest.fixture
def segments_with(tmp_path):
    """Backs a target up, and gives the names of the segments that have a note."""
    vaults = (tmp_path / f"vault-{number}" for number in itertools.count())

    def find(target, note):
        run(target, "backup", vault := next(vaults))
        tables = {of.name: pa.ipc.open_stream(of).read_all() for of in vault.glob("segments/*")}
        return {name for name, rows in tables.items() if note in rows.to_pydict().get("note", [])}

    return find


def test_a_cluster_rewrites_the_segments_that_have_them(tmp_path, segments_with):
    with Cluster(tmp_path / "cluster", "--gateways=1") as cluster, cluster.connect() as sky:
        send(sky, 8)
        eventually(lambda: segments_with(cluster, "embargoed") <= segments_with(cluster, "public"))
        sky.expire(sky.retract("night", "v2"))
        eventually(lambda: not segments_with(cluster, "embargoed"), 60, 1)
        assert sky.search("night").count() == 15 * ROWS


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_store_does_so_once_and_leaves_the_rest_of_the_sky(tmp_path, segments_with, is_restored):
    store = tmp_path / "store"
    if is_restored:
        skyweave.open(tmp_path / "original").close()
        run(tmp_path / "original", "backup", tmp_path / "vault")
        run(store, "restore", tmp_path / "vault")
    with skyweave.open(store) as sky:
        send(sky, 80)
        # With this garbage to free, the next opening also makes every merge that is due.
        sky.ingest("scratch", visit("scratch", 90))
        sky.expire(sky.drop("scratch"))
        version = sky.retract("night", "v2")
    skyweave.open(store).close()
    assert segments_with(store, "embargoed") & segments_with(store, "public")
    far = segments_with(store, "far")

    with skyweave.open(store) as sky:
        sky.expire(version)
    skyweave.open(store).close()
    assert not segments_with(store, "embargoed")
    rewritten = segments_with(store, "public")
    with skyweave.open(store) as sky:
        assert sky.search("night").count() == 159 * ROWS
    assert (segments_with(store, "public"), segments_with(store, "far")) == (rewritten, far)


def test_a_store_does_so_behind_more_retractions_than_one_round_takes_up(tmp_path, segments_with):
    store, keys = tmp_path / "store", [f"far{number}" for number in range(1100)]
    with skyweave.open(store) as sky:
        for number in range(160):
            sky.ingest("night", visit("public" if number else "embargoed", 0), key=f"v{number}")
        nothing = pa.table(visit("far", 180))[:0]
        for sent in [sky.submit("night", nothing, key=key) for key in keys]:
            sent.result()
    skyweave.open(store).close()
    with skyweave.open(store) as sky:
        sky.retract("night", "v0")
        for first in range(0, len(keys), 100):
            receipt = sky.ingest("night", visit("far", 90), replaces=keys[first : first + 100])
        sky.expire(receipt.version)
    assert not segments_with(store, "embargoed")
    with skyweave.open(store) as sky:
        assert sky.search("night").count() == (159 + 11) * ROWS


def test_a_merged_segment_that_has_no_other_rows_goes_without_room_to_rewrite_it(tmp_path):
    def stored_bytes():
        return sum(pack.stat().st_size for pack in store.glob("segments/*.pack"))

    store, keys = tmp_path / "store", [f"v{number}" for number in range(160)]
    with mounted(tmp_path, "-t", "tmpfs", "-o", "size=200m", "disk"):
        with skyweave.open(store) as sky:
            for key in keys:
                sky.ingest("night", visit(key, 0), key=key)
        with skyweave.open(store) as sky:
            version = sky.ingest("night", visit("last", 0), replaces=keys).version
            subprocess.run(["mount", "-o", "remount,size=16m", tmp_path], check=True)
            sky.expire(version - 1)
        with skyweave.open(store) as sky:
            assert len(sky.search("night", at=version - 1).to_arrow()) == len(keys) * ROWS
            before = stored_bytes()
            sky.expire(version)
        with skyweave.open(store) as sky:
            assert len(sky.search("night").to_arrow()) == ROWS
        assert stored_bytes() < before / 4
