"""Opening, tuning and closing an embedded store."""

import fcntl
import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest

import skyweave
from tests import brute_force
from tests.cluster.test_stopping_calls import ctrl_c_when
from tests.skies import crowds, rows_of

LEFT, RIGHT = crowds(1, spread_arcsec=40), crowds(2, spread_arcsec=40)


def test_tuning_changes_the_cells_and_not_the_answer(tmp_path):
    layouts = set()
    for tuning in [{}, {"rows_per_cell": 5, "margin": 0}, {"rows_per_cell": 20, "margin": 60}]:
        with skyweave.open(tmp_path / str(len(layouts)), **tuning) as sky:
            sky.ingest("left", LEFT)
            sky.ingest("right", RIGHT)
            pairs = sky.match("left", "right", radius=8).to_arrow()
            brute_force.assert_same(pairs, brute_force.match(LEFT, RIGHT, 8))
            layouts.add((sky.catalogs()[0].cells, sky.catalogs()[0].margin_rows))
    assert len(layouts) == 3


def test_a_closed_store_refuses_calls_and_keeps_its_rows(tmp_path):
    with skyweave.open(tmp_path) as sky:
        receipt = sky.ingest("stars", LEFT)
        lazy = sky.search("stars")
    with pytest.raises(skyweave.InvalidInput, match="closed"):
        sky.catalogs()
    assert lazy.count() == len(LEFT)
    with skyweave.open(tmp_path) as sky:
        assert sky.receipt("stars", receipt.key) == receipt
        assert rows_of(sky, "stars") == LEFT.sort_by("id")


def test_deleting_the_lock_of_a_store_in_use_does_no_harm(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", LEFT)
        (tmp_path / "lock").unlink()
        with skyweave.open(tmp_path) as other:
            sky.ingest("more", RIGHT)
            assert rows_of(other, "more") == RIGHT.sort_by("id")
    with skyweave.open(tmp_path) as sky:
        assert rows_of(sky, "stars") == LEFT.sort_by("id")
        assert rows_of(sky, "more") == RIGHT.sort_by("id")
        sky.ingest("stars", RIGHT)


@pytest.mark.parametrize(
    ("argument", "value"),
    [("folder", None), ("rows_per_cell", 0), ("margin", -1), ("timeout", -1), ("progress", 1)],
)
def test_open_refuses(tmp_path, argument, value):
    with pytest.raises(skyweave.InvalidInput, match=f"{argument} is "):
        skyweave.open(**{"folder": tmp_path, argument: value})


def test_a_file_is_not_a_store(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(skyweave.InvalidInput, match="check the path"):
        skyweave.open(tmp_path / "file")


@contextmanager
def held(path):
    """Holds a lock of a store for as long as the block lasts, as a paused process would."""
    if path.name == "ledger.sqlite":
        with closing(sqlite3.connect(path)) as ledger:
            ledger.execute("BEGIN EXCLUSIVE")
            yield
    else:
        with path.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield


def open_files():
    """The file of each of this process's descriptors. Other threads may close some meanwhile."""
    files = []
    for link in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            files.append(link.readlink())
    return files


OPEN_IN_VAIN = """
import sys, skyweave
try:
    skyweave.open(sys.argv[1], timeout=0.5)
except skyweave.Unavailable as error:
    print(error)
"""


@pytest.mark.parametrize(
    "lock", ["lock", "segments/label.lock", "ledger.sqlite", "segments/sweep.lock"]
)
def test_opening_heeds_its_timeout_whatever_it_waits_for(tmp_path, lock):
    skyweave.open(tmp_path).ingest("stars", LEFT)
    skyweave.open(tmp_path).close()
    with held(tmp_path / lock):
        # SQLite would give up by itself after a minute.
        line = [sys.executable, "-c", OPEN_IN_VAIN, tmp_path]
        assert "timed out" in subprocess.check_output(line, text=True, timeout=50)
    assert rows_of(skyweave.open(tmp_path), "stars") == LEFT.sort_by("id")


def test_nobody_is_let_in_while_the_sweep_of_an_opening_that_was_given_up_goes_on(tmp_path):
    """That sweep would take the rows of a new batch for garbage."""
    skyweave.open(tmp_path).ingest("stars", LEFT)
    skyweave.open(tmp_path).close()
    with held(tmp_path / "segments/sweep.lock"):
        # The sweep has begun once a second descriptor is open on its lock.
        def is_sweeping():
            return open_files().count(tmp_path.resolve() / "segments/sweep.lock") == 2

        with ctrl_c_when(is_sweeping):
            skyweave.open(tmp_path)
        with (tmp_path / "lock").open() as lock, pytest.raises(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    assert rows_of(skyweave.open(tmp_path), "stars") == LEFT.sort_by("id")
