"""A process whose clock is wrong takes no rows out of an embedded store, and hides none."""

import os
import resource
import signal
import subprocess
import time
from datetime import timedelta
from pathlib import Path
from unittest import mock

import pytest

import skyweave
from tests.embedded import child
from tests.local_cluster import BINARY, eventually
from tests.test_times import SECOND, ids, now, star

DAY = 86_400
SEARCH = "sky.search('stars', at=datetime.now(timezone.utc)).count()"
INGEST = f"sky.ingest('other', {star(9)})"


@pytest.fixture(scope="module")
def run_ahead(tmp_path_factory):
    """Runs a line on a store, in a process whose clock is so many seconds ahead."""
    library = tmp_path_factory.mktemp("clock") / "wrong_clock.so"
    source = Path(__file__).with_name("wrong_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)

    def run(seconds, store, line):
        opening = "from datetime import *\nsky = skyweave.open(arguments[0])\n"
        refusable = f"try: {line}\nexcept skyweave.InvalidInput: pass"
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), SECONDS_AHEAD=str(seconds)):
            child.run(opening + refusable, store)

    return run


@pytest.fixture
def store(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", star(0))
        sky.retain("stars", days=30)
    return tmp_path


@pytest.mark.parametrize(("line", "days"), [(SEARCH, 366), (INGEST, 366), (INGEST, -366)])
def test_one_process_is_outvoted(store, run_ahead, line, days):
    before = now()
    run_ahead(days * DAY, store, line)
    with skyweave.open(store) as sky:
        sky.ingest("stars", star(1))
        assert ids(sky.search("stars", at=now())) == [0, 1]
        for catalog in sky.catalogs():
            assert before <= sky.batches(catalog.name)[-1].time <= now()


def test_a_reader_changes_nothing_though_no_earlier_reading_is_known(store, run_ahead):
    (store / "clock").unlink()
    run_ahead(366 * DAY, store, SEARCH)
    with skyweave.open(store) as sky:
        sky.ingest("stars", star(1))
        assert ids(sky.search("stars", at=now())) == [0, 1]


def test_nor_does_one_who_finds_that_a_batch_is_really_due(store, run_ahead):
    with skyweave.open(store) as sky:
        sky.retain("stars", days=SECOND)
    time.sleep(1)
    (store / "clock").unlink()
    run_ahead(366 * DAY, store, SEARCH)
    with skyweave.open(store) as sky:
        sky.ingest("other", star(1))
        assert sky.batches("other")[0].time <= now()


def test_a_time_is_refused_if_later_batches_have_been_dated_after_it(store, run_ahead):
    (store / "clock").unlink()
    run_ahead(366 * DAY, store, INGEST)
    with skyweave.open(store) as sky:
        with pytest.raises(skyweave.NotFound, match="a wrong clock"):
            sky.search("stars", at=now())
        sky.ingest("stars", star(1))
        passed = now()
        first, second = sky.batches("stars")
        assert second.time > now() + timedelta(days=365)
        assert [ids(sky.search("stars", at=of.time)) for of in (first, second)] == [[0], [0, 1]]
    # That still holds once the clock has caught up.
    (store / "clock").unlink()
    with pytest.raises(AssertionError, match=r"NotFound: .* clock has gone back"):
        run_ahead(367 * DAY, store, f"sky.search('stars', at='{passed}')")


def test_a_retention_goes_on_in_a_store_that_is_only_read(store):
    with skyweave.open(store) as sky:
        sky.retain("stars", days=SECOND)

    def is_empty():
        with skyweave.open(store) as sky:
            return sky.search("stars").count() == 0

    eventually(is_empty)


def test_health_fails_while_old_batches_cannot_be_retracted(store):
    def fill_the_disk():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1, 1))

    with skyweave.open(store) as sky:
        sky.retain("stars", days=SECOND)
    time.sleep(1)
    line = [BINARY, "health", "--check", "--store", store]
    full = subprocess.run(line, preexec_fn=fill_the_disk, capture_output=True, text=True)
    assert full.returncode and "old batches of 'stars' stay" in full.stdout + full.stderr
    subprocess.run(line, check=True)
