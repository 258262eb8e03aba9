"""Senders, followers and a reader, who write down every call."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import numpy as np
import pyarrow as pa

import skyweave
from tests.audit.changes.record import (
    CATALOG,
    RADIUS_ARCSEC,
    Follow,
    ListBatches,
    Search,
    Send,
    Withdraw,
)
from tests.audit.direct.patches import Patches
from tests.audit.nemesis import wait_for
from tests.audit.record import NO_ANSWER, PATIENT_SECONDS
from tests.audit.reference import PAIR

REST_SECONDS = 0.1
ROUNDS_UNDER_A_FAULT = 3
# Senders gain a column and may widen another this often, so that both happen under faults.
VISITS_PER_COLUMN = 8
WIDTHS = [pa.int8(), pa.int16(), pa.int32(), pa.int64()]
BASE = {"id": pa.int64(), "ra": pa.float64(), "dec": pa.float64(), "mag": pa.float64()}


class Clients:
    """They work for the length of a `with` block. Each has a connection of its own."""

    def __init__(self, console, record, random):
        self.console, self.record, self.random = console, record, random
        self.patches, self.numbers = Patches(random), itertools.count()
        self.stored: list[Send] = []
        self.roles = [self._send] * 3 + [self._read, self._follow_throughout, self._follow_in_turns]
        self.rounds = [0] * len(self.roles)
        self.stop, self.last_version, self.deadline = threading.Event(), None, None

    def __enter__(self):
        self._send_visit(self.console.connect(), self.random)
        self.pool = ThreadPoolExecutor(len(self.roles))
        generators = self.random.spawn(len(self.roles))
        self.workers = [self.pool.submit(self._work, *each) for each in enumerate(generators)]
        return self

    def __exit__(self, *_):
        """The followers go on until they have the last change that any sender was told of."""
        self.stop.set()
        try:
            for worker in self.workers[:-2]:
                worker.result()
        finally:
            self.deadline = time.monotonic() + PATIENT_SECONDS
            versions = (call.version or 0 for call in self.record.only(Send | Withdraw))
            self.last_version = max(versions)
            self.pool.shutdown()
        for worker in self.workers:
            worker.result()

    def await_progress(self, rounds=ROUNDS_UNDER_A_FAULT):
        """Only a round that got its answers counts."""
        goals = [done + rounds for done in self.rounds]

        def have_got_on():
            for worker in self.workers:
                if worker.done():
                    worker.result()
            return all(done >= goal for done, goal in zip(self.rounds, goals, strict=True))

        limit_seconds = rounds * PATIENT_SECONDS
        wait_for(self.record, "clients to get on", "a fault", have_got_on, limit_seconds, 0.05)

    def read_everything(self):
        sky = self.console.connect()
        self._list(sky, None)
        self._search(sky)

    def _work(self, number, random):
        for has_got_on in self.roles[number](self.console.connect(), random):
            self.rounds[number] += has_got_on

    @contextmanager
    def _noting(self, call):
        call.began = time.monotonic()
        try:
            yield call
        except skyweave.Error as error:
            call.error, call.message = type(error).__name__, str(error)
        call.ended = time.monotonic()
        self.record.calls.append(call)

    def _send(self, sky, random):
        while not self.stop.wait(REST_SECONDS):
            draw = random.random()
            if draw < 0.1:
                with self._noting(Withdraw(key=self._recent(random).key)) as call:
                    call.version = sky.retract(CATALOG, call.key, timeout=PATIENT_SECONDS)
            elif draw < 0.25:
                call = self._ingest(sky, self._old(random), PATIENT_SECONDS)
            else:
                call = self._send_visit(sky, random)
            yield call.error is None

    def _send_visit(self, sky, random):
        """A hasty first attempt may leave it in doubt, and a patient one must then settle it."""
        number = next(self.numbers)
        # The senders choose among the same few batches, and so race to replace them.
        count = random.choice([0, 0, 1, 2]) if self.stored else 0
        replaces = sorted({self._recent(random).key for _ in range(count)})
        visit = Send(key=f"visit-{number}", table=self._table(number, random), replaces=replaces)
        is_hasty = random.random() < 0.4
        call = self._ingest(sky, visit, random.uniform(0.005, 0.3) if is_hasty else PATIENT_SECONDS)
        if is_hasty and call.error in NO_ANSWER:
            call = self._ingest(sky, visit, PATIENT_SECONDS)
        if call.error is None:
            self.stored.append(call)
        return call

    def _table(self, number, random):
        """A large visit with no new columns may go straight to the nodes."""
        if self.stored and random.random() < 0.2:
            rows, schema = self.patches.visit(random, 1200), self._old(random).table.schema
        else:
            rows, age = self.patches.visit(random, 60), number // VISITS_PER_COLUMN
            width = WIDTHS[random.integers(min(age // 3 + 1, len(WIDTHS)))]
            extras = [f"extra_{abs(age - back)}" for back in random.integers(3, size=2)]
            schema = pa.schema(BASE | {"flags": width} | dict.fromkeys(extras, pa.float64()))

        def values(field):
            if field.name in BASE:
                return np.ascontiguousarray(rows[field.name])
            return random.integers(2 ** (field.type.bit_width - 1), size=len(rows))

        return pa.table(
            [pa.array(values(it)).cast(it.type, safe=False) for it in schema], schema=schema
        )

    def _ingest(self, sky, visit, timeout_seconds):
        sent = {"key": visit.key, "table": visit.table, "replaces": visit.replaces}
        with self._noting(Send(**sent, timeout_seconds=timeout_seconds)) as call:
            receipt = sky.ingest(
                CATALOG,
                call.table,
                key=call.key,
                radius={CATALOG: RADIUS_ARCSEC},
                evolve=True,
                replaces=call.replaces or None,
                timeout=timeout_seconds,
            )
            call.version, call.retracted_at = receipt.version, receipt.retracted_at
            call.is_direct = "route" in receipt.timings
            if not receipt.unread:
                pairs = receipt.matches[CATALOG]
                call.pairs = np.empty(len(pairs), PAIR)
                for name in PAIR.names:
                    call.pairs[name] = pairs[name].to_numpy()
        return call

    def _recent(self, random):
        recent = self.stored[-5:]
        return recent[random.integers(len(recent))]

    def _old(self, random):
        return self.stored[random.integers(len(self.stored))]

    def _read(self, sky, random):
        while not self.stop.wait(REST_SECONDS):
            old, is_past = self._old(random), random.random() < 0.5
            calls = [
                self._list(sky, old.version if is_past else None),
                self._search(sky, at=old.version if is_past else None),
                self._search(sky, key=old.key),
            ]
            yield not any(call.error for call in calls)

    def _list(self, sky, since):
        with self._noting(ListBatches(since=since)) as call:
            call.batches = sky.batches(CATALOG, since, timeout=PATIENT_SECONDS)
        return call

    def _search(self, sky, key=None, at=None):
        with self._noting(Search(key=key, at=at)) as call:
            result = sky.search(CATALOG, batch=key, at=at, timeout=PATIENT_SECONDS)
            call.table, call.version = result.to_arrow(), result.version
        return call

    def _follow_throughout(self, sky, _):
        """Keeps one iterator all night, through every failure of its gateways."""
        for _change in self._follow(sky, None):
            yield True

    def _follow_in_turns(self, sky, random):
        """Often starts afresh from its saved place, even in the middle of a version."""
        since = None
        while not self.stop.wait(REST_SECONDS):
            changes = self._follow(sky, since)
            for change in itertools.islice(changes, random.integers(1, 12)):
                if not change.retracted and random.random() < 0.3:
                    self._search(sky, change.key, change.version)
                since = change.version if change.ends_version else since
                yield True
            changes.close()
        yield from (True for _ in self._follow(sky, since))

    def _follow(self, sky, since):
        with self._noting(Follow(since=since)) as call, suppress(GeneratorExit):
            changes = None
            while not self._has_finished(since):
                # The timeout is short so that the night can end, and an outage may outlast it.
                with suppress(skyweave.Unavailable):
                    changes = changes or sky.follow(CATALOG, since, timeout=1)
                    call.changes.append(change := next(changes))
                    since = change.version if change.ends_version else since
                    yield change
            call.is_last = True

    def _has_finished(self, place):
        if self.last_version is None:
            return False
        return (place or 0) >= self.last_version or time.monotonic() > self.deadline
