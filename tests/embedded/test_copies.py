"""Copying a store, and reading the copy, harms neither of them."""

import fcntl
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import skyweave
from tests.embedded import child
from tests.embedded.test_disk import SMALL_DISK, mounted
from tests.embedded.test_processes import READER
from tests.embedded.test_wrong_ledger import STAR, fill
from tests.local_cluster import BINARY, eventually
from tests.skies import all_sky
from tests.web.sites import serve

# With so many, the next opening flushes them and deletes their files.
BATCHES = 20

TAKE_SQLITES_WRITE_LOCK = f"""
import fcntl, sys
fcntl.lockf(open(sys.argv[1], "r+b"), {fcntl.LOCK_EX | fcntl.LOCK_NB}, 1, 2**30 + 1)
"""


def rows_in(store):
    with skyweave.open(store) as sky:
        return len(sky.search("stars").to_arrow())


def test_a_commit_keeps_its_lock_though_another_thread_reads_the_ledgers_file(tmp_path):
    ledger = tmp_path / "ledger.sqlite"
    with skyweave.open(tmp_path) as sky, ThreadPoolExecutor() as pool:
        sky.ingest("stars", STAR)
        # Another process reads the ledger, so the commit waits there with its lock taken.
        with child.start(READER, tmp_path) as reader:
            reader.stdout.readline()
            sent = pool.submit(sky.ingest, "stars", STAR)
            eventually(lambda: os.path.getsize(f"{ledger}-journal"))
            ledger.read_bytes()
            line = [sys.executable, "-c", TAKE_SQLITES_WRITE_LOCK, ledger]
            rival = subprocess.run(line, capture_output=True, text=True)
        sent.result()
    assert "BlockingIOError" in rival.stderr
    assert rows_in(tmp_path) == 2


def linked_store(tmp_path, part):
    """A store with one part on another disk, and what `cp -r` makes of it."""
    store, copy, elsewhere = tmp_path / "store", tmp_path / "copy", tmp_path / "disk" / "part"
    skyweave.open(store).close()
    elsewhere.parent.mkdir()
    (store / part).rename(elsewhere)
    (store / part).symlink_to(elsewhere)
    fill(store, BATCHES)
    shutil.copytree(store, copy, symlinks=True)
    return store, copy


@pytest.mark.parametrize("part", ["segments", "ledger.sqlite"])
def test_a_copy_that_shares_one_part_is_refused_until_its_original_has_gone(tmp_path, part):
    store, copy = linked_store(tmp_path, part)
    with pytest.raises(skyweave.Unavailable, match=f"shares `{part}` with the store in {store}"):
        skyweave.open(copy)
    shutil.copytree(store, tmp_path / "whole")
    assert rows_in(tmp_path / "whole") == 100 * BATCHES
    shutil.rmtree(store)
    with pytest.raises(skyweave.Unavailable, match=f"delete {copy}/segments/home"):
        fill(copy, 1)
    (copy / "segments/home").unlink()
    fill(copy, 1)
    assert rows_in(copy) == 100 * (BATCHES + 1)
    assert len(list(copy.glob("segments/*.pack"))) < BATCHES


@pytest.mark.parametrize("original", ["moved", "replaced", "of an earlier release"])
def test_a_linked_copy_whose_original_is_unknown_is_read_without_being_tidied(tmp_path, original):
    store, copy = linked_store(tmp_path, "segments")
    if original == "moved":
        store = store.rename(tmp_path / "moved")
    elif original == "replaced":
        store, copy = store.rename(tmp_path / "moved"), copy.rename(store)
    else:
        (store / "segments/home").unlink(missing_ok=True)
    assert rows_in(copy) == 100 * BATCHES
    fill(store, 1)
    assert rows_in(store) == 100 * (BATCHES + 1)


@pytest.mark.parametrize("part", ["segments", "ledger.sqlite"])
@pytest.mark.parametrize("is_original_kept", [True, False])
def test_a_linked_copy_of_an_earlier_releases_store_takes_no_batch(
    tmp_path, part, is_original_kept
):
    def now():
        (tmp_path / "clock").touch()
        return (tmp_path / "clock").stat().st_ctime_ns

    store, copy = linked_store(tmp_path, part)
    if subprocess.check_output(["stat", "--format=%W", store]) == b"0\n":
        pytest.skip("this file system keeps no times of birth")
    shutil.rmtree(copy)
    for file in store.glob("segments/home*"):
        file.unlink()
    # A file system's clock moves in steps of some milliseconds.
    written = now()
    eventually(lambda: now() > written + 20_000_000, every_seconds=0.01)
    shutil.copytree(store, copy, symlinks=True)
    for _ in range(2):
        with pytest.raises(skyweave.Unavailable, match=f"empty file {copy}/segments/home.known"):
            fill(copy, 1)
    if not is_original_kept:
        shutil.rmtree(store)
        ((store := copy) / "segments/home.known").touch()
    fill(store, 1)
    assert rows_in(store) == 100 * (BATCHES + 1)


@pytest.mark.parametrize("order", ["012", "120"])
def test_a_store_and_its_hard_linked_snapshots_each_go_their_own_way(tmp_path, order):
    fill(tmp_path / "0", BATCHES)
    for snapshot in "12":
        shutil.copytree(tmp_path / "0", tmp_path / snapshot, copy_function=os.link)
    for store in order:
        assert rows_in(tmp_path / store) == 100 * BATCHES
        fill(tmp_path / store, 1)
    assert {rows_in(tmp_path / store) for store in order} == {100 * (BATCHES + 1)}


def test_a_store_parts_from_its_newest_snapshot_though_an_older_one_is_open(tmp_path):
    for snapshot in "older", "newest":
        fill(tmp_path / "store", 1)
        shutil.copytree(tmp_path / "store", tmp_path / snapshot, copy_function=os.link)
    with skyweave.open(tmp_path / "older"):
        fill(tmp_path / "store", 1)
    assert rows_in(tmp_path / "newest") == 200


def test_a_renamed_store_can_make_room_though_its_segments_link_to_a_full_disk(tmp_path):
    store, disk = tmp_path / "store", tmp_path / "disk"
    store.mkdir()
    disk.mkdir()
    (store / "segments").symlink_to(disk)
    with mounted(disk, *SMALL_DISK):
        fill(store, 1)
        store = store.rename(tmp_path / "renamed")
        with pytest.raises(OSError, match="No space"):
            (disk / "filler").write_bytes(bytes(20 << 20))
        with skyweave.open(store) as sky:
            sky.expire(sky.drop("stars"))
        skyweave.open(store).close()
        assert not list(disk.glob("*.pack"))


def test_snapshots_of_an_open_store_keep_their_rows_and_disturb_none_of_its_users(tmp_path):
    store = tmp_path / "store"
    fill(store, 1)
    with (
        skyweave.open(store) as writer,
        serve(store, "--listen=127.0.0.1:0") as served,
        skyweave.connect(served["url"], token=served["token"]) as server,
    ):
        for number, sky in enumerate([writer, writer, server, writer]):
            shutil.copytree(store, tmp_path / str(number), copy_function=os.link)
            sky.ingest("stars", all_sky(0, 1))
        assert rows_in(tmp_path / "3") == 103
        assert [len(sky.search("stars").to_arrow()) for sky in (writer, server)] == [104, 104]
    assert [rows_in(tmp_path / str(number)) for number in range(4)] == [100, 101, 102, 103]


def test_a_snapshot_can_take_a_batch_while_its_original_is_open(tmp_path):
    with skyweave.open(tmp_path / "store") as sky:
        sky.ingest("stars", all_sky(0, 1))
        shutil.copytree(tmp_path / "store", tmp_path / "snapshot", copy_function=os.link)
        fill(tmp_path / "snapshot", 1)
        sky.ingest("stars", all_sky(0, 1))
    assert [rows_in(tmp_path / name) for name in ("store", "snapshot")] == [2, 101]


def test_a_store_that_is_mounted_at_a_second_path_is_no_linked_copy(tmp_path):
    fill(tmp_path / "store", 1)
    (alias := tmp_path / "alias").mkdir()
    with mounted(alias, "--bind", tmp_path / "store"):
        fill(alias, 1)
    assert rows_in(tmp_path / "store") == 200


def test_a_reader_is_refused_once_its_mirror_has_been_refreshed_in_place(tmp_path):
    original, mirror = tmp_path / "original", tmp_path / "mirror"
    with skyweave.open(original):
        fill(original, BATCHES)
        shutil.copytree(original, mirror)
        fill(original, 10)
    with skyweave.open(mirror) as sky:
        shutil.rmtree(mirror / "segments/last-entry")
        shutil.copytree(original, mirror, dirs_exist_ok=True)
        for _ in range(2):
            with pytest.raises(skyweave.Unavailable, match="open the store again"):
                sky.catalogs()
    assert rows_in(mirror) == 100 * (BATCHES + 10)


@pytest.mark.parametrize("share_copied", [0, 0.5])
@pytest.mark.parametrize("is_ledger_first", [True, False])
def test_a_query_in_the_middle_of_a_refresh_does_not_spoil_the_mirror(
    tmp_path, share_copied, is_ledger_first
):
    def copy_the_rest():
        ledger = shutil.ignore_patterns("ledger.sqlite")
        shutil.copytree(original, mirror, ignore=ledger, dirs_exist_ok=True)

    original, mirror = tmp_path / "original", tmp_path / "mirror"
    fill(original, 3)
    shutil.copytree(original, mirror)
    fill(original, 2)
    ledger = (original / "ledger.sqlite").read_bytes()
    cut = int(share_copied * len(ledger))
    with skyweave.open(mirror) as sky:
        if not is_ledger_first:
            copy_the_rest()
        with open(mirror / "ledger.sqlite", "wb", buffering=0) as copy:
            copy.write(ledger[:cut])
            with suppress(skyweave.Unavailable):
                sky.catalogs()
            assert (mirror / "ledger.sqlite").read_bytes() == ledger[:cut]
            copy.write(ledger[cut:])
        copy_the_rest()
    assert rows_in(mirror) == 500


def test_a_server_writes_nothing_to_a_mirror_that_has_been_replaced(tmp_path):
    def as_rsync_does(source, target):
        os.replace(shutil.copy2(source, f"{target}.new"), target)

    original, mirror = tmp_path / "original", tmp_path / "mirror"
    fill(original, BATCHES)
    shutil.copytree(original, mirror)
    with serve(mirror, "--listen=127.0.0.1:0") as served:
        shutil.copytree(original, mirror, copy_function=as_rsync_does, dirs_exist_ok=True)
        line = [BINARY, "health", "--url", served["url"], "--token", served["token"]]
        assert "open the store again" in subprocess.run(line, capture_output=True, text=True).stderr
    assert rows_in(mirror) == 100 * BATCHES


@pytest.mark.skipif(os.geteuid() != 0, reason="it plays root's nightly job")
def test_all_that_root_makes_in_a_users_store_belongs_to_that_user(tmp_path):
    store, user = tmp_path / "store", 65534
    fill(store, BATCHES)
    (store / "lock.users").unlink()
    shutil.rmtree(store / "segments/last-entry")
    before = set(store.rglob("*"))
    for path in store, *before:
        os.chown(path, user, user)
    subprocess.run(
        [BINARY, "backup", tmp_path / "vault", "--store", store], umask=0o077, check=True
    )
    with serve(store, "--listen=127.0.0.1:0"):
        assert (store / "secrets").stat().st_mode & 0o777 == 0o700
    assert any(path.suffix == ".pack" for path in set(store.rglob("*")) - before)
    assert {(path.stat().st_uid, path.stat().st_gid) for path in store.rglob("*")} == {(user, user)}


def test_a_store_that_had_no_room_to_part_from_its_snapshot_does_so_once_it_has(tmp_path):
    with mounted(tmp_path, *SMALL_DISK):
        fill(tmp_path / "store", 1)
        shutil.copytree(tmp_path / "store", tmp_path / "snapshot", copy_function=os.link)
        with pytest.raises(OSError, match="No space"):
            (tmp_path / "filler").write_bytes(bytes(20 << 20))
        with skyweave.open(tmp_path / "store") as sky:
            (tmp_path / "filler").unlink()
            sky.ingest("stars", all_sky(0, 1))
        assert rows_in(tmp_path / "snapshot") == 100


def test_whoever_may_read_the_ledger_may_read_where_its_home_is(tmp_path):
    fill(tmp_path, 1)
    (tmp_path / "segments/home").unlink()
    (tmp_path / "ledger.sqlite").chmod(0o664)
    subprocess.run([BINARY, "catalogs", "--store", tmp_path], umask=0o077, check=True)
    assert (tmp_path / "segments/home").stat().st_mode & 0o777 == 0o664


@pytest.mark.skipif(os.geteuid() != 0, reason="it plays two other users")
def test_a_colleagues_query_takes_no_file_from_the_owner_of_a_store_with_a_snapshot(tmp_path):
    store, owner, colleague = tmp_path / "store", 54321, 54322
    fill(store, BATCHES)
    subprocess.run(["chown", "-R", f"{owner}:{colleague}", store], check=True)
    subprocess.run(["chmod", "-R", "g+rwX", store], check=True)
    shutil.copytree(store, tmp_path / "snapshot", copy_function=os.link)
    # The colleague must get through root's folders to the program and the store.
    who = ["setpriv", f"--reuid={colleague}", f"--regid={colleague}", "--clear-groups"]
    who += ["--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    if subprocess.run([*who, "true"]).returncode:
        pytest.skip("this process cannot pass on its right to read")
    subprocess.run([*who, BINARY, "sql", "SELECT sum(id) FROM stars", "--store", store], check=True)
    assert {path.stat().st_uid for path in store.iterdir()} == {owner}


def test_a_snapshot_keeps_its_rows_though_the_stores_ledger_is_a_symbolic_link(tmp_path):
    store, _ = linked_store(tmp_path, "ledger.sqlite")
    subprocess.run(["cp", "-alL", store, tmp_path / "snapshot"], check=True)
    fill(store, 1)
    assert rows_in(tmp_path / "snapshot") == 100 * BATCHES
