"""A copy of a store stays as it is while it is read, and never uses its original's numbers."""

import shutil
import time
from contextlib import suppress

import pytest

import skyweave
from tests.backup.commands import CONFLICT, refusal, run
from tests.embedded.snapshots import snapshot
from tests.local_cluster import eventually
from tests.test_times import SECOND, ids, now, star


def send(store, number):
    with skyweave.open(store) as sky:
        receipt = sky.ingest("stars", star(number), key=str(number), associate=1.0)
        return receipt.version, receipt.objects["object_id"][0].as_py()


@pytest.fixture
def twins(tmp_path):
    send(tmp_path / "store", 0)
    return tmp_path / "store", shutil.copytree(tmp_path / "store", tmp_path / "copy")


def into_a_new_folder(copy, store):
    shutil.rmtree(store)
    shutil.copytree(copy, store)


def into_the_same_folders(copy, store):
    for file in filter(lambda path: path.is_file(), list(store.rglob("*"))):
        file.unlink()
    shutil.copytree(copy, store, dirs_exist_ok=True)


def by_renaming_it(copy, store):
    shutil.rmtree(store)
    copy.rename(store)


@pytest.mark.parametrize("put_back", [into_a_new_folder, into_the_same_folders, by_renaming_it])
@pytest.mark.parametrize("was_read", [True, False])
def test_a_copy_that_is_put_back_uses_no_lost_version_or_id_or_time(twins, put_back, was_read):
    store, copy = twins
    if was_read:
        skyweave.open(copy).close()
    lost_version, lost_object = send(store, 1)
    lost_time = now()
    put_back(copy, store)
    with skyweave.open(store) as sky:
        assert ids(sky.search("stars", at=now())) == [0]
        with pytest.raises(skyweave.NotFound, match="restored"):
            sky.search("stars", at=lost_time)
    version, first_object = send(store, 2)
    assert version > lost_version and first_object > lost_object
    assert send(store, 3) == (version + 1, first_object + 1)
    with skyweave.open(store) as sky:
        assert ids(sky.search("stars", at=now())) == [0, 2, 3]
        for at in lost_version, lost_time:
            with pytest.raises(skyweave.NotFound, match="restored"):
                sky.search("stars", at=at).count()


def test_a_store_that_is_renamed_counts_on(twins, tmp_path):
    assert send(twins[0].rename(tmp_path / "renamed"), 1) == (2, 2)


def test_a_mirror_answers_for_a_time_from_before_it_was_made(twins, tmp_path):
    before = now()
    with skyweave.open(shutil.copytree(twins[0], tmp_path / "mirror")) as sky:
        assert ids(sky.search("stars", at=before)) == [0]


def test_a_query_by_time_writes_nothing_to_the_ledger(twins):
    for store in twins:
        with skyweave.open(store) as sky:
            before = (store / "ledger.sqlite").read_bytes()
            assert ids(sky.search("stars", at=now())) == [0]
            assert (store / "ledger.sqlite").read_bytes() == before


def test_a_mirror_leaves_its_retention_to_its_original(twins):
    store, mirror = twins
    with skyweave.open(store) as sky:
        version = sky.retain("stars", days=0.5 * SECOND)
    shutil.copytree(store, mirror, dirs_exist_ok=True)
    time.sleep(0.5)
    for _ in range(2):
        with skyweave.open(mirror) as sky:
            assert sky.search("stars").version == version
    with skyweave.open(store) as sky:
        assert ids(sky.search("stars")) == []
    shutil.copytree(store, mirror, dirs_exist_ok=True)
    with skyweave.open(mirror) as sky:
        assert ids(sky.search("stars")) == []


@pytest.mark.parametrize("was_restored", [True, False])
def test_a_moved_store_retracts_from_every_catalog_once_it_is_used(tmp_path, was_restored):
    store = tmp_path / "store"
    send(store, 0)
    if was_restored:
        run(store, "backup", tmp_path / "vault")
        run(store := tmp_path / "restored", "restore", tmp_path / "vault")
    with skyweave.open(store) as sky:
        sky.retain("stars", days=0.5 * SECOND)
    send(store, 1)
    moved = shutil.copytree(store, tmp_path / "moved")
    time.sleep(0.5)
    with skyweave.open(moved) as sky:
        sky.ingest("busy", star(2))
        eventually(lambda: not ids(sky.search("stars")))


def test_a_mirror_that_is_opened_in_mid_refresh_keeps_the_files_that_have_come(twins):
    store, mirror = twins
    skyweave.open(mirror).close()
    send(store, 1)
    for pack in store.glob("segments/*.pack"):
        shutil.copy2(pack, mirror / "segments")
    skyweave.open(mirror).close()
    shutil.copytree(store, mirror, ignore=shutil.ignore_patterns("*.pack"), dirs_exist_ok=True)
    with skyweave.open(mirror) as sky:
        assert ids(sky.search("stars")) == [0, 1]


def test_nor_does_it_replace_a_ledger_that_is_half_copied(twins):
    store, mirror = twins
    skyweave.open(mirror).close()
    send(store, 1)
    ledger = (store / "ledger.sqlite").read_bytes()
    with open(mirror / "ledger.sqlite", "wb", buffering=0) as copy:
        copy.write(ledger[: len(ledger) // 2])
        with suppress(skyweave.Unavailable):
            skyweave.open(mirror).close()
        copy.write(ledger[len(ledger) // 2 :])
    the_ledger = shutil.ignore_patterns("ledger.sqlite")
    shutil.copytree(store, mirror, ignore=the_ledger, dirs_exist_ok=True)
    with skyweave.open(mirror) as sky:
        assert ids(sky.search("stars")) == [0, 1]


CHANGES = {
    "retention": lambda sky, way: sky.retain("stars", days=way + 1),
    "upsert": lambda sky, way: sky.ingest("new", star(1), key="k", upsert=bool(way)),
    "objects": lambda sky, way: sky.ingest("new", star(1), key="k", associate=way + 1.0),
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
@pytest.mark.parametrize("copy", [shutil.copytree, snapshot])
def test_a_place_refuses_a_copy_that_differs_in_anything(tmp_path, change, copy):
    send(tmp_path / "store", 0)
    twins = tmp_path / "store", copy(tmp_path / "store", tmp_path / "copy")
    for way, store in enumerate(twins):
        with skyweave.open(store) as sky:
            change(sky, way)
    run(twins[0], "backup", tmp_path / "vault")
    refusal(CONFLICT, twins[1], "backup", tmp_path / "vault")
