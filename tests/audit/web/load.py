"""Visits that come and go, a saver, and the readers, with the means to catch them all midway."""

import itertools
import multiprocessing
import pickle
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc

from tests.audit.analyst_recorder import AnalystRecorder
from tests.audit.direct.patches import Patches
from tests.audit.nemesis import wait_for
from tests.audit.record import NO_ANSWER, Question
from tests.audit.web.gate import ALL_CUED, CLOSED, OPEN, OWN_CUED, Gate
from tests.audit.web.questions import DETECTIONS, OPTICAL, PAIRS, WIDE_PAIRS
from tests.audit.web.readers import DONE, DOOMED, READERS, WORKING, Reader
from tests.audit.web.record import ENDLESS_SECONDS

PATIENT = {"timeout_seconds": ENDLESS_SECONDS}
FOUNDING_ROWS = {OPTICAL: [30_000] * 3, DETECTIONS: [25_000] * 2}
# Those of 1,000 rows go straight to the nodes.
VISIT_ROWS = {OPTICAL: [60, 200], DETECTIONS: [200, 1000]}
LIVING_VISITS, UPLOAD_ROWS, REST_SECONDS = 6, 1500, 0.3
# How long the stragglers are waited for. Nothing fails if they do not come.
AMBUSH_SECONDS, OWN_SECONDS, GRACE_SECONDS = 5, 1, 2
SAVER_SEAT = len(READERS)


class Annotating:
    """Gives each row a long note, so that an answer outgrows all buffers and still parses fast."""

    def __init__(self, sky):
        self.sky = sky

    def __getattr__(self, name):
        return getattr(self.sky, name)

    def ingest(self, catalog, table, **options):
        notes = pc.binary_repeat(pc.utf8_lpad(table["id"].cast(pa.string()), 25, "n"), 12)
        return self.sky.ingest(catalog, table.append_column("note", notes), **options)


class WebLoad:
    """The clients work for the length of a `with` block."""

    def __init__(self, cluster, record, random):
        self.record, self.random, self.sky = record, random, Patches(random)
        self.recorder = AnalystRecorder(Annotating(cluster.connect()), record)
        record.upload = self.sky.everywhere(random, UPLOAD_ROWS)
        self._context = multiprocessing.get_context("spawn")
        self.gate = Gate(self._context, SAVER_SEAT + 1)
        self._stage = self._context.RawValue("i", WORKING)
        tokens = {f"user_{n}": cluster.token(f"user_{n}") for n in range(len(READERS))}
        self.readers = [
            Reader(
                user=user,
                ways=ways,
                token=tokens[user],
                strangers=[cluster.token("stranger"), cluster.description["token"]],
                gateways=cluster.processes(role="gateway"),
                binary=cluster.binary,
                folder=cluster.folder / "readers" / user,
                upload=record.upload,
                random=random.spawn(1)[0],
                gate=self.gate,
                seat=seat,
                stage=self._stage,
                rounds=self._context.RawValue("i", 0),
            )
            for seat, (user, ways) in enumerate(zip(tokens, READERS, strict=True))
        ]
        self._visit_counts, self._stop = dict.fromkeys(VISIT_ROWS, 0), threading.Event()

    def __enter__(self):
        for catalog, counts in FOUNDING_ROWS.items():
            for number, count in enumerate(counts):
                batch = {"catalog": catalog, "key": f"first_{number}"}
                rows = self.sky.everywhere(self.random, count)
                _insist(self.recorder.ingest, **batch, rows=rows)
        roles = [*(partial(self._observe, catalog) for catalog in VISIT_ROWS), self._save]
        self._pool = ThreadPoolExecutor(len(roles))
        self._writers = [self._pool.submit(role, self.random.spawn(1)[0]) for role in roles]
        self._processes = [
            self._context.Process(target=reader.work, daemon=True) for reader in self.readers
        ]
        for process in self._processes:
            process.start()
        return self

    def __exit__(self, *_):
        self.gate.set(OPEN)
        self._stage.value = DONE
        self._stop_writers()
        for reader, process in zip(self.readers, self._processes, strict=True):
            process.join(ENDLESS_SECONDS)
            if process.exitcode != 0:
                process.kill()
                self.record.crashes.append(f"the reader of {reader.ways} died or hung")
                continue
            fetches, jobs = pickle.loads(reader.folder.with_suffix(".pickle").read_bytes())
            self.record.fetches += fetches
            self.record.jobs += jobs

    def ambush(self):
        """Returns with answers held up, and with jobs and a save just begun."""
        self.gate.set(CLOSED)
        self._await("answers to hold up", lambda: sum(self.gate.waiting) > SAVER_SEAT // 2)
        _linger(lambda: all(self.gate.waiting), AMBUSH_SECONDS)
        self.gate.set(OWN_CUED)
        time.sleep(0.05)
        _linger(lambda: all(self.gate.waiting), OWN_SECONDS)
        self.gate.set(ALL_CUED)
        time.sleep(self.random.uniform(0.01, 0.1))

    def await_progress(self, rounds=3):
        """A reader may be stuck at a frozen gateway, so only the visits must get on."""
        counts, have_read = self._visit_counts, self._have_read(lambda _: 1)
        goals = {catalog: count + rounds for catalog, count in counts.items()}
        self._await("visits", lambda: all(counts[each] >= goals[each] for each in goals))
        _linger(have_read, GRACE_SECONDS)

    def await_every_way(self):
        self._await("every way", self._have_read(lambda reader: len(reader.ways)))

    def prepare_for_loss(self):
        """Ends the calls that would wait for ever for rows that are gone."""
        self._stage.value = DOOMED
        self._stop_writers()
        self._await("patient readers", self._have_read(lambda _: 1))

    def _have_read(self, more):
        goals = [(each.rounds, each.rounds.value + more(each)) for each in self.readers]
        return lambda: all(rounds.value >= goal for rounds, goal in goals)

    def _await(self, goal, condition):
        def is_met():
            for writer in self._writers:
                if writer.done():
                    writer.result()
            assert all(process.is_alive() for process in self._processes)
            return condition()

        wait_for(self.record, goal, "a fault", is_met, ENDLESS_SECONDS, 0.02)

    def _stop_writers(self):
        self._stop.set()
        self._pool.shutdown()
        for writer in self._writers:
            writer.result()

    def _observe(self, catalog, random):
        living = []
        while not self._stop.wait(REST_SECONDS):
            batch = {"catalog": catalog, "key": f"visit_{self._visit_counts[catalog]}"}
            rows = self.sky.everywhere(random, random.choice(VISIT_ROWS[catalog]))
            radii = {OPTICAL: 2.0} if random.random() < 0.2 else {}
            _insist(self.recorder.ingest, **batch, rows=rows, radii_arcsec=radii)
            living.append(batch)
            if len(living) > LIVING_VISITS:
                _insist(self.recorder.retract, **living.pop(random.integers(len(living))))
            self.recorder.ask(Question(catalog, reading="count"), **PATIENT)
            self._visit_counts[catalog] += 1

    def _save(self, random):
        """One for each fault. It is read back whatever came of it, and then dropped."""
        for number in itertools.count():
            while self.gate.is_in(OPEN):
                if self._stop.wait(0.02):
                    return
            table, source = {"name": f"saved_{number}"}, [PAIRS, WIDE_PAIRS][random.integers(2)]
            prepared, result = self.recorder.prepare(source, **PATIENT)
            self.gate.wait_while(SAVER_SEAT, CLOSED, OWN_CUED)
            if result is not None:
                _insist(partial(self.recorder.save, result), prepared=prepared, **table)
                self.recorder.reread(**table, **PATIENT)
                _insist(self.recorder.discard, **table)
            while not self.gate.is_in(OPEN):
                time.sleep(0.02)


def _insist(send, **fields):
    while send(**fields, **PATIENT).error in NO_ANSWER:
        time.sleep(REST_SECONDS)


def _linger(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.02)
