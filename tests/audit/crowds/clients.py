"""Senders that submit crowds of batches, a reader and a follower, who write down every call."""

import itertools
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress

import numpy as np
import pyarrow as pa

import skyweave
from tests.audit.crowds.record import (
    CATALOG,
    REFERENCE,
    ROW,
    ROWS_PER_BATCH,
    TABLES,
    Count,
    LastReading,
    Submit,
)
from tests.audit.nemesis import wait_for
from tests.audit.record import PATIENT_SECONDS

SENDERS, CROWD, OLD_KEYS_PER_CROWD = 3, 40, 6
REST_SECONDS, HASTY_SECONDS, MOST_RESENDS = 0.2, 0.3, 5
GALAXIES = 3000
# One degree wide each: on the seam, at a corner of three base cells, and in the south.
FIELDS = np.array([(0.0, 0.0), (90.0, 41.81), (200.0, -70.0)])


def _scattered(random, first_id, count):
    rows = np.empty(count, ROW)
    places = FIELDS[random.integers(len(FIELDS), size=count)] + random.random((count, 2)) - 0.5
    rows["id"], rows["mag"] = first_id + np.arange(count), random.uniform(16, 24, count)
    rows["ra"], rows["dec"] = places[:, 0] % 360, places[:, 1]
    return rows


def _table(rows):
    return pa.table({name: rows[name].copy() for name in ROW.names})


def _tuples(table):
    names = ["left_id", "right_id", "sep_arcsec", "right_mag"]
    return [tuple(map(row.get, names)) for row in table.to_pylist()]


class Clients:
    """They work for the length of a `with` block. Each has a connection of its own."""

    def __init__(self, console, record, random):
        self.console, self.record, self.random = console, record, random
        self.galaxies, self.numbers = _scattered(random, 10**9, GALAXIES), itertools.count()
        self.stored, self.followed = [], []
        self.roles = [self._send_crowd] * SENDERS + [self._count]
        self.rounds = [0] * len(self.roles)
        self.stop, self.has_ended = threading.Event(), threading.Event()

    def __enter__(self):
        sky = self.console.connect()
        sky.ingest(REFERENCE, _table(self.galaxies), key="release")
        self._submit(sky, [self._new(self.random, PATIENT_SECONDS)])
        self.pool = ThreadPoolExecutor(len(self.roles) + 1)
        generators = self.random.spawn(len(self.roles))
        self.workers = [self.pool.submit(self._work, *each) for each in enumerate(generators)]
        self.follower = self.pool.submit(self._follow)
        return self

    def __exit__(self, *_):
        self.stop.set()
        try:
            for worker in self.workers:
                worker.result()
            self._read_everything()
        finally:
            self.has_ended.set()
            self.pool.shutdown()
            self.follower.result()

    def await_progress(self, rounds=3):
        goals = np.add(self.rounds, rounds)

        def have_got_on():
            for worker in self.workers:
                if worker.done():
                    worker.result()
            return (goals <= self.rounds).all()

        wait_for(self.record, "clients to get on", "a fault", have_got_on, rounds * PATIENT_SECONDS)

    def _work(self, number, random):
        sky = self.console.connect()
        while not self.stop.wait(REST_SECONDS):
            self.rounds[number] += self.roles[number](sky, random)

    @contextmanager
    def _noting(self, call):
        call.began = call.began or time.monotonic()
        try:
            yield call
        except skyweave.Error as error:
            call.error, call.message = type(error).__name__, str(error)
        call.ended = time.monotonic()
        self.record.calls.append(call)

    def _new(self, random, timeout_seconds):
        """Its key is in no order, so it must be looked up among the old ones."""
        rows = _scattered(random, next(self.numbers) * ROWS_PER_BATCH, ROWS_PER_BATCH)
        host = self.galaxies[random.integers(GALAXIES)]
        rows["ra"][:2], rows["dec"][:2] = host["ra"], host["dec"] + random.normal(0, 2 / 3600, 2)
        return Submit(key=random.bytes(8).hex(), rows=rows, timeout_seconds=timeout_seconds)

    def _send_crowd(self, sky, random):
        timeouts = random.choice([PATIENT_SECONDS, HASTY_SECONDS], CROWD, p=[0.8, 0.2])
        calls = [self._new(random, timeout) for timeout in timeouts.tolist()]
        places = random.integers(len(self.stored), size=OLD_KEYS_PER_CROWD)
        victim, *olds = (self.stored[place] for place in places)
        calls += [Submit(key=old.key, rows=old.rows) for old in olds]
        calls.append(Submit(key=victim.key, rows=self._new(random, 0).rows, is_forged=True))
        # A batch may meet its own twin in one group.
        twin = self._new(random, PATIENT_SECONDS)
        calls += [twin, Submit(key=twin.key, rows=twin.rows)]
        for _ in range(MOST_RESENDS):
            self._submit(sky, calls)
            doubts = (call for call in calls if call.error == "OutcomeUnknown")
            calls = [Submit(key=it.key, rows=it.rows, is_forged=it.is_forged) for it in doubts]
        return twin.error is None

    def _submit(self, sky, calls):
        futures = []
        for call in calls:
            call.began = time.monotonic()
            options = {"key": call.key, "match": TABLES, "timeout": call.timeout_seconds}
            try:
                futures.append(sky.submit(CATALOG, _table(call.rows), **options))
            except skyweave.Error as error:
                # A short timeout can run out before `submit` has returned.
                futures.append(Future())
                futures[-1].set_exception(error)
        for call, future in zip(calls, futures, strict=True):
            with self._noting(call):
                receipt = future.result()
                call.version = receipt.version
                self.stored.append(call)
                call.tables = {name: _tuples(receipt.matches[name]) for name in TABLES}

    def _count(self, sky, random):
        old = self.stored[random.integers(len(self.stored))].version
        with self._noting(Count(version=old if random.random() < 0.3 else None)) as call:
            call.is_of_the_past = call.version is not None
            result = sky.search(CATALOG, at=call.version, timeout=PATIENT_SECONDS)
            call.rows, call.version = result.count(), result.version
        return call.error is None

    def _follow(self):
        changes = self.console.connect().follow(CATALOG, timeout=1)
        while not self.has_ended.is_set():
            with suppress(skyweave.Unavailable):
                change = next(changes)
                self.followed.append((change.version, change.key))

    def _read_everything(self):
        sky = self.console.connect()
        with self._noting(LastReading(followed=self.followed)) as call:
            batches = sky.batches(CATALOG, timeout=PATIENT_SECONDS)
            call.listed = [(batch.version, batch.key) for batch in batches]
            table = sky.search(CATALOG, timeout=PATIENT_SECONDS).to_arrow()
            call.rows = np.empty(len(table), ROW)
            for name in ROW.names:
                call.rows[name] = table[name].to_numpy()
        count = len(call.listed)
        wait_for(self.record, "the follower", "the night", lambda: len(self.followed) >= count)
