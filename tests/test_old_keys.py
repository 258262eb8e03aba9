"""A catalog's older records move from the ledger to files, and their keys go on working."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pyarrow.parquet as pq
import pytest

import skyweave
from tests.backup.commands import CONFLICT, refusal, run, wait_for
from tests.embedded.snapshots import snapshot
from tests.local_cluster import BINARY, Cluster
from tests.skies import crowds

VISITS = [crowds(seed, rows=40 + seed, first_id=1000 * seed) for seed in range(5)]

# Records are first filed when a catalog has 2,048 of them.
FILLERS = 2100


def fill(sky, catalog="stars", like=VISITS[0]):
    def send(number):
        return sky.ingest(catalog, like[:0], key=f"filler-{FILLERS - number}")

    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(send, range(FILLERS)))


def unfiled_keys(target, vault):
    """Backs `target` up, and gives the keys that its ledger still has."""
    version = run(target, "backup", vault)["version"]
    manifests = (path.read_text().splitlines()[1] for path in vault.glob(f"version-{version}-*"))
    each = (json.loads(text)["contents"]["catalogs"] for text in manifests)
    return min(({batch["key"] for of in all_ for batch in of["unfiled"]} for all_ in each), key=len)


def pairs(receipt):
    return sorted(tuple(row.values()) for row in receipt.matches["stars"].to_pylist())


@pytest.fixture(params=["embedded", "cluster"])
def site(request, tmp_path):
    if request.param == "embedded":
        with skyweave.open(tmp_path / "store") as sky:
            yield sky, tmp_path / "store"
    else:
        with Cluster(tmp_path / "cluster", "--nodes=5") as up, up.connect() as sky:
            yield sky, up


def test_filed_keys_work_as_before_and_after_a_restore(site, tmp_path):
    sky, target = site
    first = [
        sky.ingest("stars", visit, key=key, match="stars", radius=60)
        for key, visit in zip("abc", VISITS, strict=False)
    ]
    held = sky.search("stars")
    assert "a" in unfiled_keys(target, tmp_path / "vault")
    sent = sorted((receipt.version, receipt.key) for receipt in first + fill(sky))
    wait_for(lambda: "c" not in unfiled_keys(target, tmp_path / "vault"))
    assert held.count() == 123
    for _ in range(2):
        run(tmp_path / "restored", "restore", tmp_path / "vault")

    with skyweave.open(tmp_path / "restored") as restored:
        for each in (sky, restored):
            again = each.ingest("stars", VISITS[1], key="b", match="stars", radius=60)
            for receipt in (again, each.receipt("stars", "b")):
                assert (receipt.version, pairs(receipt)) == (2, pairs(first[1])) != (2, [])
            assert each.receipt("stars", "unused") is None
            with pytest.raises(skyweave.Conflict):
                each.ingest("stars", VISITS[3], key="b")
            assert each.search("stars", batch="b").count() == 41
            assert each.search("stars", where="id BETWEEN 2000 AND 2999").count() == 42
            assert [(batch.version, batch.key) for batch in each.batches("stars")] == sent

            gone = each.retract("stars", "a")
            assert each.retract("stars", "a") == gone
            each.ingest("stars", VISITS[4], key="new c", replaces=["c"])
            changes = islice(each.follow("stars", since=gone - 1, timeout=120), 3)
            told = [(change.key, change.rows) for change in changes]
            assert told == [("a", 40), ("c", 42), ("new c", 44)]
            assert (each.search("stars").count(), each.search("stars", at=2).count()) == (85, 81)


def test_a_file_whose_record_is_filed_is_still_not_ingested_twice(tmp_path):
    pq.write_table(VISITS[0], tmp_path / "visit.parquet")
    line = [BINARY, "ingest", "stars", tmp_path / "visit.parquet", "--store", tmp_path / "store"]
    subprocess.run([*line, "--key=by hand"], check=True, capture_output=True)
    with skyweave.open(tmp_path / "store") as sky:
        fill(sky)
    assert "by hand" not in unfiled_keys(tmp_path / "store", tmp_path / "vault")
    again = subprocess.run(line, capture_output=True, text=True, check=False)
    assert again.returncode == CONFLICT and "'by hand'" in again.stderr
    subprocess.run(
        [BINARY, "verify", "stars", "stars", "-r60", "--at=1", *line[4:]],
        check=True,
        capture_output=True,
    )


def test_a_copy_that_differs_only_in_filed_batches_does_not_replace_a_back_up(tmp_path):
    with skyweave.open(tmp_path / "store") as sky:
        sky.ingest("stars", VISITS[0])
    copy = snapshot(tmp_path / "store", tmp_path / "copy")
    with skyweave.open(tmp_path / "store") as ours, skyweave.open(copy) as theirs:
        ours.ingest("stars", VISITS[1], key="second")
        theirs.ingest("stars", VISITS[2], key="second")
        fill(theirs)
    assert "second" not in unfiled_keys(copy, tmp_path / "elsewhere")
    run(tmp_path / "store", "backup", tmp_path / "vault")
    assert "another store" in refusal(CONFLICT, copy, "backup", tmp_path / "vault")


def test_a_clusters_copy_cannot_take_its_back_ups_once_their_version_has_expired(tmp_path):
    folder, vault = tmp_path / "cluster", tmp_path / "vault"
    with Cluster(folder, "--nodes=5") as cluster:
        with cluster.connect() as sky:
            sky.ingest("stars", VISITS[0], key="common")
        cluster.command("down")
        shutil.copytree(folder / "data", tmp_path / "copy")
        cluster.command("up")
        with cluster.connect() as sky:
            sky.ingest("stars", VISITS[1], key="only in the back-up")
        run(cluster, "backup", vault)

        cluster.command("down")
        shutil.rmtree(folder / "data")
        shutil.move(tmp_path / "copy", folder / "data")
        cluster.command("up")
        with cluster.connect() as sky:
            sent = sorted(fill(sky), key=lambda receipt: receipt.version)
            wait_for(lambda: sent[0].key not in unfiled_keys(cluster, tmp_path / "own"))
            sky.expire(sent[-1].version)
        assert "another store" in refusal(CONFLICT, cluster, "backup", vault)
        run(cluster, "backup", tmp_path / "own")


def test_a_filed_key_of_a_dropped_catalog_is_found_when_an_older_table_has_its_name(tmp_path):
    with skyweave.open(tmp_path / "store") as sky:
        sky.ingest("optical", VISITS[0])
        sky.search("optical").save("vetted")
        sky.ingest("stars", VISITS[1], key="first")
        fill(sky)
        assert "first" not in unfiled_keys(tmp_path / "store", tmp_path / "vault")
        last = sky.drop("stars") - 1
        sky.rename("vetted", "stars")
        assert sky.search("stars", batch="first", at=last).count() == len(VISITS[1])
