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
from tests.upgrade.test_release_1bbd0934 import unpacked

DAY = 86_400
SEARCH = "sky.search('stars', at=datetime.now(timezone.utc)).count()"
INGEST = f"sky.ingest('other', {star(9)})"


@pytest.fixture(scope="module")
def run_ahead(tmp_path_factory):
    """Runs a line on a store, in a process whose clock is so many seconds ahead."""
    library = tmp_path_factory.mktemp("clock") / "wrong_clock.so"
    source = Path(__file__).with_name("wrong_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)

    def run(seconds, store, line, *switches):
        opening = "from datetime import *\nsky = skyweave.open(arguments[0])\n"
        refusable = f"try: {line}\nexcept skyweave.InvalidInput: pass"
        settings = {"LD_PRELOAD": str(library), "SECONDS_AHEAD": str(seconds)}
        with mock.patch.dict(os.environ, settings | dict.fromkeys(switches, "1")):
            return child.run(opening + refusable, store)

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


@pytest.mark.parametrize("seconds", [-1.8, 1.8])
def test_so_is_one_whose_clock_is_only_a_little_wrong(store, run_ahead, seconds):
    before = now()
    run_ahead(seconds, store, INGEST)
    after = now()
    with skyweave.open(store) as sky:
        assert before <= sky.batches("other")[0].time <= after


@pytest.mark.parametrize("seconds", [-60, 366 * DAY])
@pytest.mark.parametrize("is_restarted", [True, False])
def test_so_is_the_first_to_open_the_store(store, run_ahead, seconds, is_restarted):
    if not is_restarted:
        (store / "clock").unlink()
    before = now()
    run_ahead(seconds, store, INGEST, *["RESTARTED"] * is_restarted)
    with skyweave.open(store) as sky:
        assert before <= sky.batches("other")[0].time <= now()


@pytest.fixture(params=["it is the first to open the store", "its whole machine has jumped"])
def read_a_year_ahead(request, store, run_ahead):
    def read():
        if "first" in request.param:
            (store / "clock").unlink()
        run_ahead(366 * DAY, store, SEARCH, *["FILES_TOO"] * ("machine" in request.param))

    return read


def test_a_reader_changes_nothing_though_no_earlier_reading_outvotes_it(store, read_a_year_ahead):
    read_a_year_ahead()
    with skyweave.open(store) as sky:
        sky.ingest("stars", star(1))
        assert ids(sky.search("stars", at=now())) == [0, 1]


def test_nor_does_one_who_finds_that_a_batch_is_really_due(store, read_a_year_ahead):
    with skyweave.open(store) as sky:
        sky.retain("stars", days=SECOND)
    time.sleep(1)
    read_a_year_ahead()
    with skyweave.open(store) as sky:
        sky.ingest("other", star(1))
        assert sky.batches("other")[0].time <= now()


def test_a_time_is_refused_if_later_batches_have_been_dated_after_it(store, run_ahead):
    run_ahead(366 * DAY, store, INGEST, "FILES_TOO")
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
        run_ahead(367 * DAY, store, f"sky.search('stars', at='{passed}')", "FILES_TOO")


def test_an_answered_time_is_closed_to_the_writers_of_release_0_6(tmp_path, run_ahead):
    unpacked("f12d19dc", tmp_path)
    with skyweave.open(tmp_path / "store") as sky:
        sky.ingest("other", star(0))
        time.sleep(0.1)
        assert ids(sky.search("other", at=(then := now()))) == [0]
        # This batch is stamped before that time, as one is that such a writer has under way.
        run_ahead(-30, tmp_path / "store", INGEST, "FILES_TOO")
        assert sky.batches("other")[-1].time > then


def test_a_retention_goes_on_in_a_store_that_is_only_read(store):
    with skyweave.open(store) as sky:
        sky.retain("stars", days=SECOND)

    def is_empty():
        with skyweave.open(store) as sky:
            return sky.search("stars").count() == 0

    eventually(is_empty)


def test_and_on_a_machine_that_is_restarted_between_any_two_reads(store, run_ahead):
    with skyweave.open(store) as sky:
        sky.retain("stars", days=SECOND)

    def is_empty():
        time.sleep(1.1)
        return run_ahead(0, store, "print(sky.search('stars').count())", "RESTARTED") == "0\n"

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
