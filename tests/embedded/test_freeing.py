"""What nothing needs leaves the disk, whoever else has the store open."""

import fcntl
import gc
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import skyweave
from tests.embedded import child
from tests.embedded.test_evidence import packs_of
from tests.local_cluster import eventually
from tests.skies import all_sky


def rows_with_notes(notes, seed):
    ra, dec = np.random.default_rng(seed).uniform([0, -80], [360, 80], (len(notes), 2)).T
    return {"id": np.arange(len(notes)), "ra": ra, "dec": dec, "note": notes}


def send_with_a_secret(sky):
    """Sends batches that will be merged, and gives bytes that only the batch `bad` has.

    They are the start of a long random note. That makes any block that has it incompressible, so a
    search of the files sees every copy.
    """
    random = np.random.default_rng(1)
    note = random.bytes(8192)
    secret = note[:24]
    sky.ingest("stars", rows_with_notes([note], 99), key="bad")
    for number in range(40):
        sky.ingest("stars", rows_with_notes([random.bytes(24) for _ in range(300)], number))
    return secret


def is_in_a_pack(secret, folder):
    return any(secret in pack.read_bytes() for pack in folder.rglob("*.pack"))


def test_no_byte_of_an_expired_retraction_outlasts_the_next_opening(tmp_path):
    with skyweave.open(tmp_path) as sky:
        secret = send_with_a_secret(sky)
    with skyweave.open(tmp_path) as sky:
        sky.expire(sky.retract("stars", "bad"))
    assert is_in_a_pack(secret, tmp_path)
    with skyweave.open(tmp_path) as sky:
        assert not is_in_a_pack(secret, tmp_path)
        assert len(sky.search("stars").to_arrow()) == 12_000


def test_nor_one_that_follows_an_opening_which_could_not_rewrite_its_pack(tmp_path):
    opening = """
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (300_000, resource.RLIM_INFINITY))
        skyweave.open(arguments[0]).close()
    """
    with skyweave.open(tmp_path) as sky:
        secret = send_with_a_secret(sky)
    with skyweave.open(tmp_path) as sky:
        sky.expire(sky.retract("stars", "bad"))
    child.run(opening, tmp_path)
    assert is_in_a_pack(secret, tmp_path)
    skyweave.open(tmp_path).close()
    assert not is_in_a_pack(secret, tmp_path)


def replace_in_a_short_opening(store, number, count=20_000):
    """It comes a minute after the last, as far as the store can tell."""
    os.utime(store / "lock.users", (time.time() - 60,) * 2)
    with skyweave.open(store, timeout=60) as sky:
        rows = all_sky(number, count)
        sky.expire(sky.ingest("stars", rows, key=str(number), replaces=str(number - 1)).version)


def test_short_openings_free_space_beside_a_reader_and_it_lets_go_of_that_space(tmp_path):
    reader = """
        sky = skyweave.open(arguments[0])
        for _ in sys.stdin:
            print(len(sky.search("stars").to_arrow()))
    """
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", all_sky(0, 20_000), key="0")
    counts = []
    with child.start(reader, tmp_path) as process:
        for number in range(1, 41):
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == "20000\n"
            mapped = Path(f"/proc/{process.pid}/maps").read_text()
            assert ".pack (deleted)" not in mapped
            replace_in_a_short_opening(tmp_path, number)
            counts.append(len(packs_of(tmp_path)))
    assert max(counts) < 25, counts


def test_a_query_keeps_its_files_though_the_file_of_leases_is_deleted(tmp_path):
    with skyweave.open(tmp_path, rows_per_cell=100) as sky:
        sky.ingest("stars", all_sky(0, 200_000), key="0")
        needed, batches = packs_of(tmp_path), iter(sky.search("stars").batches())
        rows = len(next(batches))
        (tmp_path / "lock.users").unlink()
        skyweave.open(tmp_path).close()
        for number in range(1, 31):
            replace_in_a_short_opening(tmp_path, number, 10)
        assert needed <= packs_of(tmp_path)
        assert rows + sum(map(len, batches)) == 200_000


@pytest.mark.parametrize("name", ["ledger", "segments/purged-through"])
def test_the_drafts_of_a_killed_process_go_once_nobody_can_be_writing_them(tmp_path, name):
    draft, note = tmp_path / f"{name}.draft-{uuid.uuid4()}", tmp_path / "paper.draft-2"
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", all_sky(0, 10))
        draft.touch()
        note.touch()
        skyweave.open(tmp_path).close()
        assert draft.exists()
    skyweave.open(tmp_path).close()
    assert not draft.exists() and note.exists()


def test_no_batch_waits_for_a_process_that_is_paused_while_it_collects(tmp_path):
    collector = """
        import fcntl
        sky = skyweave.open(arguments[0])
        sweep = open(arguments[0] + "/segments/sweep.lock", "a")
        turn = open(arguments[0] + "/lock.users", "a")
        fcntl.flock(sweep, fcntl.LOCK_EX)
        fcntl.lockf(turn, fcntl.LOCK_EX, 1, 1 << 62)
        print("paused")
        sys.stdin.read()
    """
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", all_sky(0, 20_000), key="0")
    with child.start(collector, tmp_path) as process:
        assert process.stdout.readline() == "paused\n"
        for number in range(1, 31):
            replace_in_a_short_opening(tmp_path, number)


def test_an_expired_retraction_leaves_the_log_segment_that_it_shared(tmp_path):
    notes = [os.urandom(24) for _ in range(9)]

    def send(number):
        row = {"id": [number], "ra": [10.0], "dec": [20.0], "note": [notes[number]]}
        sky.ingest("stars", row, key=str(number))

    with skyweave.open(tmp_path) as sky, ThreadPoolExecutor(8) as pool:
        send(0)
        list(pool.map(send, range(1, 9)))
        packs = [pack.read_bytes() for pack in packs_of(tmp_path)]
        fullest = max(([n for n in range(9) if notes[n] in pack] for pack in packs), key=len)
        sky.expire(sky.retract("stars", str(fullest[0])))
    with skyweave.open(tmp_path) as sky:
        assert not is_in_a_pack(notes[fullest[0]], tmp_path)
        assert sky.search("stars").count() == 8


def test_closing_lets_go_of_a_store_after_a_batch_with_objects(tmp_path):
    gc.disable()
    try:
        with skyweave.open(tmp_path) as sky:
            sky.ingest("stars", all_sky(0, 10), associate=1)
        with (tmp_path / "lock").open() as lock:
            eventually(lambda: is_free(lock), within_seconds=30)
    finally:
        gc.enable()


def is_free(lock):
    with suppress(BlockingIOError):
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
