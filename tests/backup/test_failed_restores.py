"""A restore that has failed does not spoil the next one."""

import numpy as np

import skyweave
from tests.backup.commands import CONFLICT, INVALID, files_of, refusal, run, start
from tests.local_cluster import Cluster


def crowd(rows):
    ra, dec = np.random.default_rng(rows).uniform(10, 10.02, (2, rows))
    return {"id": np.arange(rows), "ra": ra, "dec": dec}


def test_cells_that_it_has_left_refuse_a_wide_margin_but_not_a_second_try(tmp_path):
    store, vault = tmp_path / "store", tmp_path / "vault"
    with skyweave.open(store, margin=60) as sky:
        sky.ingest("radio", crowd(90))
    run(store, "backup", vault)
    earlier = set(files_of(vault))
    with skyweave.open(store, margin=0.5, rows_per_cell=100) as sky:
        sky.expire(sky.drop("radio"))
        sky.ingest("crowd", crowd(2000))
    run(store, "backup", vault)
    file = min(set(files_of(vault)) - earlier)
    aside = file.rename(tmp_path / "aside")

    with Cluster(tmp_path / "cluster", "--gateways=1") as cluster, cluster.connect() as sky:
        refusal(INVALID, cluster, "restore", vault)
        assert "margin of catalog 'radio'" in refusal(CONFLICT, cluster, "restore", vault, "--at=1")
        aside.rename(file)
        run(cluster, "restore", vault)
        assert sky.search("crowd").count() == 2000


def test_a_restore_says_that_it_passes_over_a_damaged_back_up(tmp_path):
    store, vault = tmp_path / "store", tmp_path / "vault"
    with skyweave.open(store) as sky:
        sky.ingest("stars", crowd(10))
        last = sky.ingest("stars", crowd(20)).version
    run(store, "backup", vault)
    [longer] = vault.glob("version-*")
    with skyweave.open(store) as sky:
        sky.expire(last)
    run(store, "backup", vault)
    longer.write_bytes(longer.read_bytes().replace(b"stars", b"stare", 1))

    restore = start(tmp_path / "restored", "restore", vault)
    _, said = restore.communicate()
    assert restore.returncode == 0
    assert "passing over a damaged back-up" in said
    assert longer.name in said
