"""Back-ups pass between clusters of any size and embedded stores, while things happen to them."""

import json
import shutil
import time

import pytest

import skyweave
from tests.backup import history
from tests.backup.commands import CONFLICT, files_of, finish, halted_at, refusal, run, wait_for
from tests.local_cluster import Cluster
from tests.skies import all_sky, crowds, rows_of
from tests.test_old_keys import VISITS, fill

COLLECT_AFTER_SECONDS = 3
BRISK = f"--collect-after={COLLECT_AFTER_SECONDS}"


def kill_a_rack_and_a_node(cluster):
    nodes = cluster.processes(role="node")
    rack = nodes[0]["rack"]
    cluster.send([*cluster.processes(rack=rack), next(of for of in nodes if of["rack"] != rack)])


def has_mixed_segments(cluster, vault):
    """Backs up afresh, for a place would keep the earlier back-ups of this version too."""
    shutil.rmtree(vault, ignore_errors=True)
    run(cluster, "backup", vault)
    return any(b"_version" in file.read_bytes() for file in files_of(vault))


def test_answers_are_the_same_on_five_nodes_on_twelve_and_embedded(tmp_path):
    with skyweave.open(tmp_path / "never-restored") as sky:
        version = history.live(sky)
        expected = history.answers(sky, version)

    with Cluster(tmp_path / "five", "--rows-per-cell=1000") as five, five.connect() as sky:
        history.live(sky)
        wait_for(lambda: has_mixed_segments(five, tmp_path / "first"))
        for gateway in five.processes(role="gateway"):
            url, token = f"grpc://{gateway['address']}", five.description["token"]
            with skyweave.connect(url, token=token) as alone:
                wait_for(lambda alone=alone: history.answers(alone, version) == expected)
                with pytest.raises(skyweave.NotFound, match="expired"):
                    alone.search("optical", at=2)

    with Cluster(tmp_path / "twelve", "--nodes=12") as twelve, twelve.connect() as sky:
        assert run(twelve, "restore", tmp_path / "first") == {"version": version}
        assert twelve.status()["healthy"]
        kill_a_rack_and_a_node(twelve)
        assert history.answers(sky, version) == expected
        run(twelve, "backup", tmp_path / "second")
        history.assert_goes_on_from(sky, version)

    run(tmp_path / "store", "restore", tmp_path / "second")
    with skyweave.open(tmp_path / "store") as sky:
        assert history.answers(sky, version) == expected
        history.assert_goes_on_from(sky, version)


def test_a_small_store_ends_up_spread_evenly_over_a_large_cluster(tmp_path):
    with skyweave.open(tmp_path / "store") as sky:
        # A saved segment is never divided, and the usual one is more than a node's share here.
        version = history.live(sky, saved_arcsec=history.RADIUS)
        sky.ingest("wide", all_sky(2, 200_000))
        expected = history.answers(sky, version)
    run(tmp_path / "store", "backup", tmp_path / "vault")

    def is_even():
        rows = [node["rows"] for node in run(cluster, "health")["nodes"]]
        return max(rows) < 1.25 * min(rows)

    with Cluster(tmp_path / "cluster", "--nodes=15") as cluster, cluster.connect() as sky:
        run(cluster, "restore", tmp_path / "vault")
        wait_for(lambda: is_even() and run(cluster, "health")["segments"] > 768)
        assert rows_of(sky, "wide") == all_sky(2, 200_000)
        assert history.answers(sky, version) == expected


def test_a_slow_back_up_keeps_its_version_through_ingest_compaction_and_collection(tmp_path):
    vault, visits = tmp_path / "vault", (crowds(1, first_id=1000 * of) for of in range(10_000))

    def is_compacted():
        sky.ingest("seen", next(visits))
        run(cluster, "backup", tmp_path / "later")
        return awaited.name not in [file.name for file in files_of(tmp_path / "later")]

    with Cluster(tmp_path / "cluster", BRISK) as cluster, cluster.connect() as sky:
        version = [sky.ingest("seen", next(visits)) for _ in range(3)][-1].version
        run(cluster, "backup", vault)
        awaited = files_of(vault)[0]
        with halted_at(awaited, cluster, "backup", vault) as backup:
            wait_for(is_compacted)
            # But for the back-up's lease, the segment would be collected in half this time.
            for _ in range(4 * COLLECT_AFTER_SECONDS):
                sky.ingest("seen", next(visits))
                time.sleep(1)
        report = finish(backup)
        assert (report["version"], report["copied_segments"]) == (version, 1)
        expected = rows_of(sky, "seen", at=version)
    run(tmp_path / "store", "restore", vault)
    with skyweave.open(tmp_path / "store") as sky:
        assert rows_of(sky, "seen") == expected


def test_a_back_up_of_a_cluster_may_end_after_a_later_one(tmp_path):
    vault = tmp_path / "vault"
    with Cluster(tmp_path / "cluster") as cluster, cluster.connect() as sky:
        sky.ingest("seen", crowds(1))
        run(cluster, "backup", vault)
        [manifest] = vault.glob("version-*")
        earlier = sky.ingest("night", crowds(2)).version
        with halted_at(manifest, cluster, "backup", vault, then=manifest.read_bytes()) as slow:
            later = sky.drop("night")
            assert run(cluster, "backup", vault)["version"] == later
        assert finish(slow)["version"] == earlier


@pytest.mark.parametrize("is_made_again", [False, True])
def test_a_back_up_goes_on_beside_a_drop_though_its_batches_are_in_key_files(
    tmp_path, is_made_again
):
    vault = tmp_path / "vault"
    with Cluster(tmp_path / "cluster", "--nodes=5") as cluster, cluster.connect() as sky:
        sky.ingest("stars", VISITS[0], key="first")
        sky.ingest("scratch", VISITS[1])
        run(cluster, "backup", vault)
        file = files_of(vault)[0]
        fill(sky)
        wait_for(lambda: cluster.counter("skyweave_records_filed_total", gateways=True))
        with halted_at(file, cluster, "backup", vault, then=file.read_bytes()) as slow:
            dropped = sky.drop("scratch")
            if is_made_again:
                sky.ingest("scratch", VISITS[2])
        assert finish(slow)["version"] == dropped - 1


def test_a_back_up_that_must_begin_again_fails_if_versions_have_expired_meanwhile(tmp_path):
    vault = tmp_path / "vault"
    with Cluster(tmp_path / "cluster", "--gateways=1") as cluster, cluster.connect() as sky:
        sky.ingest("stars", VISITS[0])
        run(cluster, "backup", vault)
        sky.ingest("night", VISITS[1])
        [manifest] = vault.glob("version-*")
        with halted_at(manifest, cluster, "backup", vault, then=manifest.read_bytes()) as slow:
            sky.expire(sky.drop("night"))
            cluster.send(gateways := cluster.processes(role="gateway"))
            cluster.start(gateways)
        assert "have expired since it began" in slow.communicate()[1]
        assert list(vault.glob("version-*")) == [manifest]


def test_a_place_tells_its_cluster_from_a_copy_though_both_have_forgotten_a_catalog(tmp_path):
    vault, data, copy = tmp_path / "vault", tmp_path / "cluster/data", tmp_path / "copy"

    def after_a_stop(meanwhile):
        cluster.command("down")
        meanwhile()
        cluster.description = json.loads(cluster.command("up", "--json"))
        return cluster.connect()

    with Cluster(tmp_path / "cluster", "--nodes=5", "--gateways=1") as cluster:
        cluster.connect().ingest("stars", VISITS[0])
        sky = after_a_stop(lambda: shutil.copytree(data, copy))
        sky.ingest("night", VISITS[1])
        run(cluster, "backup", vault)
        sky.expire(sky.drop("night"))
        cluster.send(node := cluster.processes(name="node-1"))
        cluster.start(node)
        run(cluster, "backup", shutil.copytree(vault, tmp_path / "same"))

        sky = after_a_stop(lambda: (shutil.rmtree(data), copy.rename(data)))
        sky.ingest("night", VISITS[2])
        sky.expire(sky.drop("night"))
        refusal(CONFLICT, cluster, "backup", vault)


@pytest.fixture(scope="module")
def large(tmp_path_factory):
    """A back-up of which a part is staged before its last file is read."""
    folder = tmp_path_factory.mktemp("large")
    with skyweave.open(folder / "store") as sky:
        sky.ingest("wide", all_sky(3, 1_000_000))
    run(folder / "store", "backup", folder / "vault")
    return folder / "vault"


def test_a_restore_that_is_killed_shows_nothing_and_can_be_run_again(large, tmp_path):
    def stored_bytes():
        return sum(node["stored_bytes"] for node in run(cluster, "health")["nodes"])

    with Cluster(tmp_path, BRISK) as cluster, cluster.connect() as sky:
        with halted_at(files_of(large)[-1], cluster, "restore", large) as restore:
            wait_for(stored_bytes)
            assert sky.catalogs() == []
            restore.kill()
            restore.communicate()
        wait_for(lambda: not stored_bytes())

        with halted_at(files_of(large)[-1], cluster, "restore", large) as restore:
            wait_for(stored_bytes)
            cluster.send(gateways := cluster.processes(role="gateway"))
            restore.kill()
            restore.communicate()
        cluster.start(gateways)
        assert sky.catalogs() == []

        # Two of five nodes being dead, every segment of theirs needs a stand-in.
        cluster.send(cluster.processes(role="node")[:2])
        assert run(cluster, "restore", large) == {"version": 1}
        assert rows_of(sky, "wide") == all_sky(3, 1_000_000)


def test_a_restore_that_a_batch_overtakes_is_void(large, tmp_path):
    last = files_of(large)[-1]
    halted = halted_at(last, tmp_path, "restore", large, then=last.read_bytes())
    with halted as restore, skyweave.open(tmp_path) as sky:
        sky.ingest("first", crowds(1))
    assert "there is data here" in restore.communicate()[1]
    assert restore.returncode == CONFLICT
    with skyweave.open(tmp_path) as sky:
        assert [catalog.name for catalog in sky.catalogs()] == ["first"]
