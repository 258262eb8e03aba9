"""A ledger that loses a whole page is written anew, and a mending that fails does no harm."""

import os
import shutil
import sqlite3
import subprocess
from contextlib import closing, suppress

import pytest

import skyweave
from tests.backup.commands import CONFLICT, run
from tests.embedded.test_copies import rows_in
from tests.embedded.test_evidence import check_health
from tests.embedded.test_wrong_ledger import as_of_an_earlier_build, described, fill
from tests.local_cluster import BINARY, eventually
from tests.skies import all_sky
from tests.web.sites import serve

PAGE_BYTES = 4096


def ask(store, question):
    with closing(sqlite3.connect(store / "ledger.sqlite")) as ledger:
        return ledger.execute(question).fetchone()


def lose_page(store, table):
    """Zeroes the table's first page. A new count of changes makes SQLite drop its cached pages."""
    (page,) = ask(store, f"SELECT rootpage FROM sqlite_master WHERE name = '{table}'") or (1,)
    with (store / "ledger.sqlite").open("r+b") as file:
        os.pwrite(file.fileno(), bytes(PAGE_BYTES), (page - 1) * PAGE_BYTES)
        os.pwrite(file.fileno(), bytes(4), 24)


def make_a_checkpoint_due(store):
    with skyweave.open(store) as sky:
        for number in range(4):
            sky.ingest(f"wide{number}", described(300_000))


@pytest.mark.parametrize("table", ["sqlite_master", "log", "writers", "checkpoints", "chunks"])
def test_a_ledger_that_loses_a_page_is_as_good_as_new_for_all_its_users(tmp_path, table):
    fill(tmp_path, 2)
    with serve(tmp_path, "--listen=127.0.0.1:0") as served, skyweave.open(tmp_path) as other:
        lose_page(tmp_path, table)
        eventually(lambda: check_health(served).returncode == 0)
        other.ingest("stars", all_sky(9, 100), key="later")
    assert ask(tmp_path, "PRAGMA integrity_check") == ("ok",)
    assert len(os.listdir(tmp_path / "ledger.damaged")) == 1
    mended_at = ask(tmp_path, newest := "SELECT position FROM checkpoints WHERE checksum NOT NULL")
    make_a_checkpoint_due(tmp_path)
    assert rows_in(tmp_path) == 300
    assert ask(tmp_path, newest) > (mended_at or (0,))


@pytest.mark.parametrize("is_opened_meanwhile", [False, True])
def test_a_ledger_that_is_cut_to_nothing_is_mended(tmp_path, is_opened_meanwhile):
    fill(tmp_path, 2)
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        os.truncate(tmp_path / "ledger.sqlite", 0)
        if is_opened_meanwhile:  # That gives the file its tables again.
            with suppress(skyweave.Unavailable):
                skyweave.open(tmp_path).close()
        with skyweave.connect(served["url"], served["token"]) as sky:
            assert sky.search("stars").count() == 200
        eventually(lambda: check_health(served).returncode == 0)
    fill(tmp_path, 1)
    assert rows_in(tmp_path) == 300


@pytest.mark.parametrize("damage", ["log", "emptied"])
@pytest.mark.parametrize("is_spare_whole", [True, False])
def test_a_process_that_is_behind_never_answers_without_the_last_entry(
    tmp_path, damage, is_spare_whole
):
    fill(tmp_path, 2)
    with skyweave.open(tmp_path) as behind, skyweave.open(tmp_path) as writer:
        older = (tmp_path / "ledger.spare").read_bytes()
        writer.ingest("stars", all_sky(9, 100), key="later")
        if damage == "emptied":
            os.truncate(tmp_path / "ledger.sqlite", 0)
        else:
            lose_page(tmp_path, damage)
        if is_spare_whole:
            assert [sky.search("stars").count() for sky in (behind, writer)] == [300, 300]
        else:
            (tmp_path / "ledger.spare").write_bytes(older)
            with pytest.raises(skyweave.Unavailable, match="cannot be mended"):
                behind.search("stars").count()


def test_a_process_that_is_behind_reads_on_though_the_page_of_checkpoints_is_lost(tmp_path):
    fill(tmp_path, 2)
    with skyweave.open(tmp_path) as behind:
        fill(tmp_path, 1)
        lose_page(tmp_path, "checkpoints")
        assert behind.search("stars").count() == 300


def test_a_server_that_is_behind_mends_the_page_of_checkpoints(tmp_path):
    fill(tmp_path, 2)
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        fill(tmp_path, 1)
        lose_page(tmp_path, "checkpoints")
        eventually(lambda: check_health(served).returncode == 0, within_seconds=60)
    assert rows_in(tmp_path) == 300


@pytest.mark.parametrize("damage", ["sqlite_master", "log", "emptied"])
@pytest.mark.parametrize("write", ["ingest", "retract"])
def test_a_writer_that_runs_into_the_damage_mends_it_and_goes_on(tmp_path, damage, write):
    fill(tmp_path, 2)
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", all_sky(8, 100), key="last")
        if damage == "emptied":
            os.truncate(tmp_path / "ledger.sqlite", 0)
        else:
            lose_page(tmp_path, damage)
        if write == "ingest":
            sky.ingest("stars", all_sky(9, 100))
        else:
            sky.retract("stars", "last")
    assert rows_in(tmp_path) == {"ingest": 400, "retract": 200}[write]


def test_a_sender_that_cannot_mend_the_ledger_is_told_how_to_save_the_store(tmp_path):
    store = tmp_path / "store"
    fill(store, 2)
    (store / "ledger.damaged").touch()  # It is in the way of the mending's last step.
    with skyweave.open(store) as sky:
        lose_page(store, "log")
        with pytest.raises(skyweave.Unavailable, match=r"can still be read.*take a back-up"):
            sky.ingest("stars", all_sky(9, 100), key="later")
        assert sky.export("stars", tmp_path / "export").rows == 200
        (store / "ledger.damaged").unlink()
        sky.ingest("stars", all_sky(9, 100), key="later")
    assert rows_in(store) == 300


def test_a_ledger_whose_last_entry_is_an_earlier_builds_is_mended_too(tmp_path):
    fill(tmp_path, 2)
    for _ in range(2):
        skyweave.open(tmp_path).close()
    as_of_an_earlier_build(tmp_path)
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        lose_page(tmp_path, "log")
        eventually(lambda: check_health(served).returncode == 0)
    fill(tmp_path, 1)
    assert rows_in(tmp_path) == 300


@pytest.mark.parametrize("table", ["log", "writers"])
def test_a_mending_that_fails_changes_nothing_and_the_store_is_backed_up(tmp_path, table):
    store, vault = tmp_path / "store", tmp_path / "vault"
    fill(store, 2)
    (store / "ledger.damaged").touch()  # It is in the way of the mending's last step.
    with serve(store, "--listen=127.0.0.1:0") as served:
        lose_page(store, table)
        damaged = (store / "ledger.sqlite").read_bytes()
        assert "take a back-up" in check_health(served).stdout
        access = "--url", served["url"], "--token", served["token"]
        subprocess.run([BINARY, "backup", vault, *access], check=True)
    assert (store / "ledger.sqlite").read_bytes() == damaged
    subprocess.run([BINARY, "restore", vault, "--store", tmp_path / "new"], check=True)
    assert rows_in(tmp_path / "new") == 200


def test_a_served_store_mends_the_number_of_its_last_entry(tmp_path):
    fill(tmp_path, 2)
    position, entry = ask(tmp_path, "SELECT max(position), entry FROM log")
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        eventually(lambda: check_health(served).returncode == 0)  # It first reads its packs.
        with (tmp_path / "ledger.sqlite").open("r+b") as file:
            # A row's number comes just before its heading, which has four bytes here.
            place = (held := file.read()).index(entry) - 5
            assert held[place] == position
            os.pwrite(file.fileno(), bytes([position + 64]), place)
        assert check_health(served).returncode == 0
    assert rows_in(tmp_path) == 200


@pytest.mark.parametrize("is_mended", [True, False])
@pytest.mark.parametrize("damage", ["sqlite_master", "emptied"])
def test_a_ledger_that_has_lost_its_writers_keeps_its_place_and_takes_no_copys(
    tmp_path, damage, is_mended
):
    store, copy = tmp_path / "store", tmp_path / "copy"
    fill(store, 1)
    shutil.copytree(store, copy)
    for seed, folder in enumerate([store, copy]):
        with skyweave.open(folder) as sky:
            sky.ingest("other", all_sky(seed, 10), key="k")
        run(folder, "backup", tmp_path / f"{folder.name}-vault")
    with skyweave.open(store) as sky:
        sky.drop("other")
        sky.set_quota("vera", 1 << 30)
    if not is_mended:
        (store / "ledger.damaged").touch()  # It is in the way of the mending's last step.
    with serve(store, "--listen=127.0.0.1:0") as served:
        if damage == "emptied":
            os.truncate(store / "ledger.sqlite", 0)
        else:
            lose_page(store, damage)
        eventually(lambda: (check_health(served).returncode == 0) == is_mended)
        for place, code in ("copy-vault", CONFLICT), ("store-vault", 0):
            access = "--url", served["url"], "--token", served["token"]
            assert subprocess.run([BINARY, "backup", tmp_path / place, *access]).returncode == code


def test_a_checkpoint_that_cannot_be_finished_leaves_nothing_behind(tmp_path):
    fill(tmp_path, 1)
    fails = "BEGIN SELECT RAISE(FAIL, 'bad sector'); END"
    ask(tmp_path, f"CREATE TRIGGER fault BEFORE UPDATE ON checkpoints {fails}")
    make_a_checkpoint_due(tmp_path)
    assert rows_in(tmp_path) == 100
    assert ask(tmp_path, "SELECT seq > 0 FROM sqlite_sequence") == (1,)
    assert ask(tmp_path, "SELECT count(*) FROM chunks") == (0,)
