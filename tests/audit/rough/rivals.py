"""Clients who work beside a night's usual ones: on each other's names, or without the right."""

import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace

import numpy as np
import pyarrow.compute as pc

import skyweave
from tests.audit.record import PATIENT_SECONDS, Ingest, Question
from tests.audit.recorder import Recorder
from tests.audit.rough import proxy
from tests.audit.rough.machines import HTTP_PORT
from tests.audit.rough.record import Census, Download, Move
from tests.audit.workload import MARGIN_ARCSEC

CATALOG, SAVED, CLUMP = "contested", "contested_result", "clump"
# Every row of the clump is within a degree of every other.
CLUMP_ROWS = 600
# So many rows in one place go straight to the nodes.
VISIT_ROWS = 1500
HASTE = 0.3
READERS_AT_DAWN = 8


def _rows(batch, count):
    ra, dec = np.random.default_rng(batch).normal(10, 0.02, (2, count))
    ids = batch * VISIT_ROWS + np.arange(count)
    return {"id": ids, "ra": ra, "dec": dec, "batch": np.full(count, batch)}


class Rivals:
    """They work for the length of a `with` block."""

    def __init__(self, cluster, record, survey, random):
        self.cluster, self.record, self.survey, self.random = cluster, record, survey, random
        # The keys that all clients use at once have the batches below these.
        self.numbers, self._stop = itertools.count(1_000_000), threading.Event()

    def __enter__(self):
        self.began, self.sky = time.monotonic(), self.cluster.console.connect()
        self.sky.ingest(CLUMP, _rows(0, CLUMP_ROWS), key="first")
        # Each habit has its rest, in seconds.
        habits = [(Rival.race, 0.3)] * 3 + [(Rival.load, 0.5), (Rival.trespass, 1)]
        habits += [(Rival.save, 0.5), (Rival.save, 0.5), (Rival.rematch, 1)]
        habits += [(Rival.upload, 1), (Rival.count, 1), (Rival.download, 1), (Rival.weigh, 0.5)]
        self._pool = ThreadPoolExecutor(len(habits))
        self._workers = [
            self._pool.submit(self._work, Rival(self, self.random.spawn(1)[0]), *habit)
            for habit in habits
        ]
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._pool.shutdown()
        for worker in self._workers:
            worker.result()

    def _work(self, rival, habit, rest_seconds):
        while not self._stop.wait(rival.random.exponential(rest_seconds)):
            habit(rival)

    def read_every_version(self):
        """So that even a change of which no client was told is known."""
        versions = range(1, self.sky.search(CLUMP, timeout=PATIENT_SECONDS).version + 1)
        with ThreadPoolExecutor(READERS_AT_DAWN) as pool:
            for name in (CATALOG, SAVED):
                states = pool.map(self._state, itertools.repeat(name), versions)
                self.record.states[name] = [None, *states]

    def _state(self, name, version):
        with suppress(skyweave.NotFound):
            rows = self.sky.search(name, columns=["batch"], at=version, timeout=PATIENT_SECONDS)
            counts = pc.value_counts(rows.to_arrow()["batch"]).to_pylist()
            return {each["values"]: each["counts"] for each in counts}


class Rival:
    def __init__(self, rivals, random):
        self.rivals, self.record, self.random = rivals, rivals.record, random
        self.console = rivals.cluster.console
        self.sky = self.console.connect()

    def race(self):
        """Everybody uses the key of this second, with one of two sets of rows."""
        second, draw = int(time.monotonic() - self.rivals.began), self.random.random()
        if draw < 0.15:
            self._remove("drop", CATALOG)
        elif draw < 0.3:
            self._remove("retract", CATALOG, f"second_{second}")
        else:
            batch = 1 + 2 * second + int(self.random.random() < 0.25)
            self._ingest(f"second_{second}", {batch: [40, VISIT_ROWS][second % 2]})

    def load(self):
        """A load may be retracted before its last part, and its parts may be sent again."""
        batches = {next(self.rivals.numbers): 200 for _ in range(self.random.integers(2, 4))}
        key, parts = f"load_{min(batches)}", self.random.permutation(len(batches)).tolist()
        for part in parts * self.random.choice([1, 1, 2]):
            if part == parts[-1] and self.random.random() < 0.3:
                self._remove("retract", CATALOG, key)
            self._ingest(key, batches, part)

    def save(self):
        if self.random.random() < 0.45:
            return self._remove("drop", SAVED)
        batch = next(self.rivals.numbers)
        move = Move(verb="save", name=SAVED, batches={batch: CLUMP_ROWS}, **self._timeout())
        try:
            result = self.sky.sql(f"SELECT {batch} AS batch FROM {CLUMP}", timeout=PATIENT_SECONDS)
        except skyweave.Unavailable:
            return None  # The usual clients' statements show whether that was right.
        with _recording(move, self.record.moves):
            move.version = result.save(SAVED, timeout=move.timeout_seconds)

    def trespass(self):
        """A guest sends a visit, and so learns its way to the nodes, before being revoked."""
        user = f"guest_{next(self.rivals.numbers)}"
        line = [self.console.binary, "token", "--secrets", self.console.secrets, "--user", user]
        token = subprocess.check_output([*line, "--rights=curate"], text=True).strip()
        with replace(self.console, token=token).connect() as guest:
            self._visit(guest)
            self._visit(guest, "InvalidInput")
            with (self.console.secrets / "gateway" / "revoked").open("a") as revoked:
                revoked.write(f"{user}\n")
            self._visit(guest, "Denied")
        reader = self.console.of_reader("reader")
        forger = replace(reader, token=reader.token.replace("read", "admin"))
        for console in (reader, forger):
            with console.connect() as sky:
                self._visit(sky, "Denied")
                self._remove("drop", CATALOG, sky=sky, owed_error="Denied")

    def upload(self):
        """A match whose right side is a table."""
        survey, pick = self.rivals.survey, self.random.choice
        find = str(pick(["all", "nearest", "mutual"]))
        question = Question(
            survey.optical,
            survey.universe.observe(self.random, pick([5, 2000])),
            radius_arcsec=float(pick([1.0, 6.0 * MARGIN_ARCSEC])),
            find=find,
            k=2 if find == "nearest" else None,
            keep=str(pick(["matched", "left", "unmatched"])),
        )
        Recorder(self.sky, self.record).ask(question)

    def rematch(self):
        """A recent visit is sent again with another radius, or is named in a match."""
        ingests = (call for call in self.record.calls[-200:] if isinstance(call, Ingest))
        if visits := [call for call in ingests if "night" in call.catalog and not call.error]:
            visit, is_sent_again = (
                visits[self.random.integers(len(visits))],
                self.random.random() < 0.5,
            )
            recorder = Recorder(self.sky, self.record)
            recorder.rematch(visit, self.rivals.survey.optical, 3.0, is_sent_again)

    def count(self):
        with _recording(census := Census(), self.record.censuses):
            catalogs = self.sky.catalogs(timeout=census.timeout_seconds)
            census.rows = {each.name: each.rows for each in catalogs}

    def download(self):
        gateways = self.rivals.cluster.processes(role="gateway")
        address = gateways[self.random.integers(len(gateways))]["host"], HTTP_PORT
        query = f"""SELECT a.id, b.ra FROM {CLUMP} AS a JOIN {CLUMP} AS b
            ON DISTANCE(a.ra, a.dec, b.ra, b.dec) <= 1"""
        with _recording(call := Download(owed_rows=CLUMP_ROWS**2), self.record.downloads):
            call.rows = proxy.count_rows(address, self.console, query)

    def weigh(self):
        peaks = self.record.peak_mib
        for name, mib in self.rivals.cluster.memory_mib().items():
            peaks[name] = max(mib, peaks.get(name, 0))

    def _timeout(self):
        is_hasty = self.random.random() < HASTE
        seconds = 10 ** self.random.uniform(-2.3, 0.5) if is_hasty else PATIENT_SECONDS
        return {"timeout_seconds": seconds}

    def _visit(self, sky, owed_error=None):
        batch = next(self.rivals.numbers)
        self._ingest(f"visit_{batch}", {batch: VISIT_ROWS}, sky=sky, owed_error=owed_error)

    def _ingest(self, key, batches, part=None, sky=None, owed_error=None):
        what = {"key": key, "batches": batches, "part": part, "owed_error": owed_error}
        move = Move(verb="ingest", name=CATALOG, **what, **self._timeout())
        rows = _rows(*list(batches.items())[part or 0])
        if owed_error == "InvalidInput":
            rows["dec"][-1] = 91
        options = {"part": None if part is None else (part, len(batches)), "key": key}
        with _recording(move, self.record.moves):
            receipt = (sky or self.sky).ingest(
                CATALOG, rows, **options, timeout=move.timeout_seconds
            )
            move.version, move.parts_awaited = receipt.version, receipt.parts_awaited

    def _remove(self, verb, name, key="", sky=None, owed_error=None):
        move = Move(verb=verb, name=name, key=key, owed_error=owed_error, **self._timeout())
        with _recording(move, self.record.moves):
            remove = getattr(sky or self.sky, verb)
            move.version = remove(name, *[key] * bool(key), timeout=move.timeout_seconds)


@contextmanager
def _recording(call, calls):
    call.began = time.monotonic()
    try:
        yield
    except skyweave.Error as error:
        call.error, call.message = type(error).__name__, str(error)
    call.ended = time.monotonic()
    calls.append(call)
