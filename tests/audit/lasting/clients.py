"""Clients that make each kind of call, check each answer, and never try a failed call again."""

import itertools
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pyarrow as pa

from skyweave import Match
from tests.local_cluster import eventually
from tests.skies import with_column

# The stars are on a grid, so that a row at a star's position has that star for its only partner.
SIDE, STEP_DEG, RADIUS_ARCSEC = 200, 0.01, 1
CALLS = [
    "small_batch",
    "visit",
    "objects",
    "save",
    "search",
    "fetch",
    "match",
    "upload",
    "statement",
]
REST_SECONDS = {"small_batch": 0.05, "objects": 0.2, "search": 0.2, "save": 3, "upload": 3}
# A connection learns to avoid a bad server, so new ones must keep coming.
CALLS_OF_A_CONNECTION = 5


def _grid():
    ids = np.arange(SIDE * SIDE)
    places = {"id": ids, "ra": 10 + STEP_DEG * (ids % SIDE), "dec": STEP_DEG * (ids // SIDE)}
    # With these, a node's share is far too much to copy or read over a slow link.
    fluxes = np.random.default_rng(0).random((80, len(ids)))
    return pa.table(places | {f"flux_{number}": each for number, each in enumerate(fluxes)})


STARS = _grid()
PLACES = STARS.select(["id", "ra", "dec"])
# With so little working memory, this upload has to wait on a gateway's disk.
LITTLE_MEMORY, UPLOAD = "--working-memory=30", pa.concat_tables(15 * [PLACES])


class Clients:
    def __init__(self, connect, timeout):
        self.connect, self.timeout, self._thread = connect, timeout, threading.local()
        self.counts, self.longest_seconds = Counter(), Counter()
        self._numbers, self._sent = itertools.count(1), {"night": [], "sources": []}
        with connect() as sky:
            sky.ingest("stars", STARS)

    @property
    def sky(self):
        return self._thread.sky

    def small_batch(self):
        self._send_and_match(50)

    def visit(self):
        self._send_and_match(12_000)

    def objects(self):
        self._send("sources", 50, associate=RADIUS_ARCSEC)

    def save(self):
        name = f"saved_{next(self._numbers)}"
        self.sky.search("stars", where="id < 1000").save(name, timeout=self.timeout)
        assert self.sky.search(name).count(timeout=self.timeout) == 1000

    def search(self):
        acknowledged = sum(map(len, self._sent["night"]))
        assert self.sky.search("night").count(timeout=self.timeout) >= acknowledged

    def fetch(self):
        rows = self.sky.search("stars", where="id % 10 = 0").to_arrow(timeout=self.timeout)
        assert np.array_equal(rows.sort_by("id")["flux_7"], STARS["flux_7"].to_numpy()[::10])

    def upload(self):
        pairs = self.sky.match(UPLOAD, "stars", RADIUS_ARCSEC, timeout=self.timeout)
        assert pairs.count(timeout=self.timeout) == len(UPLOAD)

    def match(self):
        rows = self._rows(2000)
        pairs = self.sky.match(rows, "stars", RADIUS_ARCSEC, timeout=self.timeout)
        _check_pairs(pairs.to_arrow(timeout=self.timeout), rows)

    def statement(self):
        answer = self.sky.sql("SELECT sum(id) AS total FROM stars", timeout=self.timeout)
        assert answer.to_arrow(timeout=self.timeout)["total"][0].as_py() == sum(range(len(STARS)))

    def make(self, calls):
        """Makes these calls in turn, on a new connection."""
        with self.connect() as self._thread.sky:
            for call in calls:
                began = time.monotonic()
                getattr(self, call)()
                took = time.monotonic() - began
                self.longest_seconds[call] = max(self.longest_seconds[call], took)
                self.counts[call] += 1

    @contextmanager
    def quiet(self):
        """Gives a way to see each kind of call succeed. No other calls are made."""
        yield lambda: [self.make(2 * [call]) for call in CALLS]

    @contextmanager
    def busy(self):
        """The same, while all kinds of call are made again and again, side by side."""
        is_over = threading.Event()

        def repeat(call):
            while not is_over.is_set():
                turns = range(CALLS_OF_A_CONNECTION)
                self.make(call for _ in turns if not is_over.wait(REST_SECONDS.get(call, 1)))

        def await_each_call():
            # The call that ends next may have begun before now.
            goal = self.counts + Counter(2 * CALLS)
            eventually(lambda: self.counts >= goal or any(each.done() for each in threads), 1000)

        with ThreadPoolExecutor(len(CALLS)) as pool:
            threads = [pool.submit(repeat, call) for call in CALLS]
            try:
                yield await_each_call
            finally:
                is_over.set()
        for thread in threads:
            thread.result()

    def census(self):
        """Each acknowledged row is there once. No batch may be under way."""
        for catalog, batches in self._sent.items():
            ids = np.concatenate(batches)
            statement = f"SELECT count(*), count(DISTINCT id), sum(id) FROM {catalog}"
            answer = self.sky.sql(statement, timeout=self.timeout).to_arrow(timeout=self.timeout)
            assert [each[0].as_py() for each in answer.columns] == [len(ids), len(ids), ids.sum()]

    def _rows(self, count):
        """New rows, each on the star whose id is the remainder of its own."""
        number = next(self._numbers)
        stars = PLACES.slice(number * 7919 % (len(STARS) - count), count)
        return with_column(stars, "id", stars["id"].to_numpy() + number * len(STARS))

    def _send(self, catalog, count, **options):
        rows = self._rows(count)
        key = str(rows["id"][0])
        receipt = self.sky.ingest(catalog, rows, key=key, timeout=self.timeout, **options)
        self._sent[catalog].append(rows["id"].to_numpy())
        return receipt, rows

    def _send_and_match(self, count):
        wanted = {"stars": Match(RADIUS_ARCSEC, catalog="stars")}
        receipt, rows = self._send("night", count, match=wanted)
        assert not receipt.unread, "the receipt came without its pairs"
        _check_pairs(receipt.matches["stars"], rows)


def _check_pairs(pairs, rows):
    left, right = (pairs.sort_by("left_id")[side].to_numpy() for side in ("left_id", "right_id"))
    assert np.array_equal(left, rows["id"]) and np.array_equal(right, left % len(STARS))
