"""A store deletes, acknowledges and calls itself healthy only on what it can show."""

import os
import shutil
import sqlite3
import subprocess
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

import skyweave
from tests.backup.test_files import flip
from tests.embedded.test_copies import rows_in
from tests.embedded.test_wrong_ledger import (
    as_of_an_earlier_build,
    described,
    fill,
    freeing_nothing,
    parted,
)
from tests.local_cluster import BINARY, eventually
from tests.skies import all_sky
from tests.web.sites import serve


def packs_of(store):
    return set(store.glob("segments/*.pack"))


def test_the_originals_of_a_damaged_flush_are_kept(tmp_path):
    with freeing_nothing(tmp_path):
        fill(tmp_path, 40)
    before = packs_of(tmp_path)
    flushed = max(before, key=os.path.getsize)
    flip(flushed, middle := flushed.stat().st_size // 2)
    for _ in range(2):
        skyweave.open(tmp_path).close()
    assert before <= packs_of(tmp_path)
    flip(flushed, middle)
    assert rows_in(tmp_path) == 4000
    assert len(packs_of(tmp_path)) < 10


@pytest.mark.parametrize("witness", ["last-entry", "highest-position"])
def test_a_witness_that_cannot_be_read_does_not_vouch_for_an_older_ledger(tmp_path, witness):
    ours, copy = parted(tmp_path)
    shutil.copy(copy / "ledger.sqlite", ours)
    shutil.rmtree(ours / "segments/last-entry")
    (ours / "segments/highest-position").unlink()
    # A link to itself gives an error even to root.
    (ours / "segments" / witness).symlink_to(witness)
    before = packs_of(ours)
    with pytest.raises(skyweave.Unavailable, match=witness):
        skyweave.open(ours)
    assert packs_of(ours) == before


def test_a_ledger_of_a_build_that_left_no_witness_deletes_no_pack_that_it_never_knew(tmp_path):
    ours, copy = parted(tmp_path)
    [later] = {pack.name for pack in packs_of(ours)} - {pack.name for pack in packs_of(copy)}
    for store in ours, copy:
        as_of_an_earlier_build(store)
    shutil.copytree(copy, ours, dirs_exist_ok=True)
    assert [rows_in(ours), rows_in(ours)] == [5, 5]
    assert os.listdir(ours / "segments/unclaimed") == [later]


def unpack_stores_of_5aa71dc(folder):
    for name in "written", "folded":
        path = Path(__file__).parents[1] / f"backup/{name}-by-5aa71dc.tar.xz"
        with tarfile.open(path) as archive:
            archive.extractall(folder)


def test_an_old_pack_that_has_anothers_bytes_gives_no_rows_and_is_not_signed(tmp_path):
    unpack_stores_of_5aa71dc(tmp_path)
    store = tmp_path / "store"
    [victim], [donor] = (store.glob(f"segments/{name}*") for name in ("43a2a2", "d8b9f7"))
    right = victim.read_bytes()
    shutil.copy(donor, victim)
    with skyweave.open(store) as sky, pytest.raises(skyweave.Unavailable, match="restore the file"):
        sky.search("optical").to_arrow()
    assert subprocess.run([BINARY, "health", "--check", "--store", store]).returncode == 1
    victim.write_bytes(right)
    with skyweave.open(store) as sky:
        assert len(sky.search("optical").to_arrow()) == 3700
    assert os.listdir(store / "segments/unclaimed") == [victim.name]


def test_a_copy_that_has_gone_on_under_this_build_deletes_no_old_pack_either(tmp_path):
    unpack_stores_of_5aa71dc(tmp_path)
    ours, copy = tmp_path / "store", tmp_path / "copy"
    shutil.copytree(ours, copy)
    # This stands for a batch that the store took under that commit, after it was copied.
    later = Path(shutil.copy(min(packs_of(tmp_path / "folded")), ours / "segments"))
    fill(copy, 1)
    shutil.copytree(copy, ours, dirs_exist_ok=True)
    assert [rows_in(ours), rows_in(ours)] == [100, 100]
    assert (ours / "segments/unclaimed" / later.name).exists()


@pytest.mark.parametrize("has_mount_point", [True, False])
def test_a_store_without_its_segments_is_refused_and_left_as_it_is(tmp_path, has_mount_point):
    store = tmp_path / "store"
    fill(store, 2)
    (store / "segments").rename(tmp_path / "unmounted")
    if has_mount_point:
        (store / "segments").mkdir()
    before = set(store.rglob("*"))
    with pytest.raises(skyweave.Unavailable, match="mount its disk"):
        skyweave.open(store)
    assert set(store.rglob("*")) == before
    (tmp_path / "unmounted").rename(store / "segments")
    assert rows_in(store) == 200


def swap(one, other):
    """Plays the mounting or the unmounting of a disk."""
    one.rename(aside := one.with_name("aside"))
    other.rename(one)
    aside.rename(other)


@pytest.mark.parametrize("batches_before", [0, 2])
def test_a_store_refuses_an_old_copy_of_its_segments(tmp_path, batches_before):
    store, segments, hidden = tmp_path / "sky", tmp_path / "sky/segments", tmp_path / "hidden"
    fill(store, batches_before)
    shutil.copytree(segments, hidden)
    fill(store, 1)
    swap(segments, hidden)
    for _ in range(2):
        with pytest.raises(skyweave.Unavailable, match="mount its disk"):
            fill(store, 1)
    swap(segments, hidden)
    fill(store, 1)
    assert rows_in(store) == 100 * (batches_before + 2)


@pytest.mark.parametrize("is_lost", [False, True])
def test_segments_that_were_away_while_an_exact_copy_took_a_batch_say_what_to_do(tmp_path, is_lost):
    store, segments, hidden = tmp_path / "sky", tmp_path / "sky/segments", tmp_path / "hidden"
    fill(store, 2)
    shutil.copytree(segments, hidden)
    with skyweave.open(store) as sky:
        sky.ingest("later", all_sky(9, 10))
    swap(segments, hidden)
    with pytest.raises(skyweave.Unavailable, match=r"copy in the \.pack files.*highest-position"):
        skyweave.open(store)
    if is_lost:
        (segments / "highest-position").unlink()
    else:
        for pack in hidden.glob("*.pack"):
            shutil.copy(pack, segments)
        with skyweave.open(store) as sky:
            assert len(sky.search("later").to_arrow()) == 10
    fill(store, 1)
    assert rows_in(store) == 300


def test_segments_that_missed_the_last_entry_are_used_though_a_file_is_damaged(tmp_path):
    fill(tmp_path, 1)
    before, seen = packs_of(tmp_path), (tmp_path / "segments/highest-position").read_bytes()
    with skyweave.open(tmp_path) as sky:
        sky.ingest("later", all_sky(9, 10))
    (tmp_path / "segments/highest-position").write_bytes(seen)
    os.truncate((packs_of(tmp_path) - before).pop(), 100)
    assert rows_in(tmp_path) == 100


def test_and_though_they_have_lost_the_file_of_an_earlier_entry(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("earlier", all_sky(9, 10))
    [pack], seen = packs_of(tmp_path), (tmp_path / "segments/highest-position").read_bytes()
    fill(tmp_path, 1)
    (tmp_path / "segments/highest-position").write_bytes(seen)
    pack.unlink()
    assert rows_in(tmp_path) == 100


def rot(store, table, column):
    """Flips a bit of the first long value in the ledger's file, without a word to SQLite."""
    with closing(sqlite3.connect(store / "ledger.sqlite")) as ledger:
        (value,) = ledger.execute(
            f"SELECT {column} FROM {table} WHERE length({column}) > 100"
        ).fetchone()
    with (store / "ledger.sqlite").open("r+b") as file:
        rotten = file.read().replace(value[:32], value[:31] + bytes([value[31] ^ 1]))
        file.seek(0)
        file.write(rotten)


def check_health(served):
    line = [BINARY, "health", "--check", "--url", served["url"], "--token", served["token"]]
    return subprocess.run(line, capture_output=True, text=True)


@pytest.mark.parametrize(("table", "column"), [("log", "entry"), ("chunks", "bytes")])
def test_a_served_store_mends_its_ledger_before_it_is_called_healthy(tmp_path, table, column):
    fill(tmp_path, 2)
    if table == "chunks":
        with skyweave.open(tmp_path) as sky:
            # A megabyte of entries makes the next opening write a checkpoint.
            for number in range(4):
                sky.ingest(f"wide{number}", described(300_000))
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        eventually(lambda: check_health(served).returncode == 0)  # It first reads its packs.
        rot(tmp_path, table, column)
        assert check_health(served).returncode == 0
    fill(tmp_path, 1)
    assert rows_in(tmp_path) == 300


def rot_the_last_writer(store, places):
    """Flips a bit in each of these bytes of its name, without a word to SQLite."""
    [note] = (store / "segments/last-entry").iterdir()
    writer = int(note.name.split("-by-")[1]).to_bytes(8)
    start = (store / "ledger.sqlite").read_bytes().index(writer)
    for place in places:
        flip(store / "ledger.sqlite", start + place)


@pytest.mark.parametrize("places", [[3], range(8)])
def test_a_served_store_mends_the_name_of_its_last_writer_too(tmp_path, places):
    fill(tmp_path, 2)
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        eventually(lambda: check_health(served).returncode == 0)  # It first reads its packs.
        rot_the_last_writer(tmp_path, places)
        assert check_health(served).returncode == 0
    assert rows_in(tmp_path) == 200


@pytest.mark.parametrize("places", [[4], [0, 7]])
def test_a_store_goes_on_though_its_writers_name_rots_before_its_next_entry(tmp_path, places):
    with skyweave.open(tmp_path) as sky:
        with skyweave.open(tmp_path) as other:
            other.ingest("stars", all_sky(0, 100))
            assert sky.search("stars").count() == 100
            rot_the_last_writer(tmp_path, places)
            other.ingest("stars", all_sky(1, 100))
        assert sky.search("stars", timeout=20).count() == 200
    fill(tmp_path, 1)
    assert rows_in(tmp_path) == 300


def test_a_ledger_that_cannot_be_mended_takes_no_batch_and_can_still_be_backed_up(tmp_path):
    store, vault = tmp_path / "store", tmp_path / "vault"
    fill(store, 2)
    (store / "ledger.damaged").touch()  # It is in the way of the mending's last step.
    with serve(store, "--listen=127.0.0.1:0") as served:
        rot(store, "log", "entry")
        health = check_health(served)
        assert (health.returncode, "take a back-up" in health.stdout) == (1, True)
        with skyweave.connect(served["url"], served["token"]) as sky:
            with pytest.raises((skyweave.Unavailable, skyweave.OutcomeUnknown)):
                sky.ingest("stars", all_sky(2, 100), timeout=2)
            assert sky.search("stars").count() == 200
        access = "--url", served["url"], "--token", served["token"]
        subprocess.run([BINARY, "backup", vault, *access], check=True)
    subprocess.run([BINARY, "restore", vault, "--store", tmp_path / "new"], check=True)
    assert rows_in(tmp_path / "new") == 200


def test_an_idle_server_mends_an_entry_that_another_process_wrote(tmp_path):
    def bytes_read():
        return int(Path(f"/proc/{served['pid']}/io").read_text().split()[1])

    skyweave.open(tmp_path).close()
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        before = bytes_read()
        with skyweave.open(tmp_path) as sky:
            sky.ingest("stars", described(300_000))
        # Its checks have read that entry, though nobody has asked it for anything.
        eventually(lambda: bytes_read() > before + 600_000)
        rot(tmp_path, "log", "entry")
        # It is healthy once it has also scrubbed the other process's pack.
        eventually(lambda: check_health(served).returncode == 0)
    assert rows_in(tmp_path) == 1


def test_a_served_store_reads_another_processs_new_files_to_say_how_it_is(tmp_path):
    fill(tmp_path, 1)
    with serve(tmp_path, "--listen=127.0.0.1:0") as served, skyweave.open(tmp_path) as other:
        eventually(lambda: check_health(served).returncode == 0)
        for seed in range(3):
            other.ingest("stars", all_sky(seed + 1, 3000))
            assert check_health(served).returncode == 0
        before = packs_of(tmp_path)
        other.ingest("stars", all_sky(9, 3000))
        (pack,) = packs_of(tmp_path) - before
        flip(pack, pack.stat().st_size // 2)
        assert check_health(served).returncode == 1
