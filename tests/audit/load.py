"""Clients at work on a cluster, and at last a reading of all that they wrote."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.audit.analysts import Analyst
from tests.audit.doubts import is_in_doubt
from tests.audit.history import History
from tests.audit.nemesis import Stuck
from tests.audit.record import (
    NO_ANSWER,
    PATIENT_SECONDS,
    Drop,
    Ingest,
    Question,
    Retract,
    Save,
    Wait,
)
from tests.audit.recorder import Recorder
from tests.audit.rows import Universe
from tests.audit.workload import MARGIN_ARCSEC, Client, Survey

ROLES = [Client.write] * 4 + [Client.read] * 4 + [Client.draft]
# Patient clients sit a disaster out, so it takes hasty ones to meet refusals.
HASTES = [0, 0.4, 0.4, 1] * 2 + [0.4]
ANALYSTS = [(Analyst.select, 0), (Analyst.select, 0.6), (Analyst.save, 0), (Analyst.save, 0.7)]
REST_SECONDS = 0.1
ROUNDS_UNDER_A_FAULT = 5


class Load:
    """The clients work for the length of a `with` block."""

    def __init__(self, console, record, random, prefix="", rest_seconds=REST_SECONDS):
        self.record, self.rest_seconds, connect = record, rest_seconds, console.connect
        self.survey, self.recorder = Survey(Universe(random), prefix), Recorder(connect(), record)
        self.clients = []
        for number, generator in enumerate(random.spawn(len(ROLES))):
            # Half share one connection, as threads may, and half have their own.
            recorder = Recorder(connect(), record) if number % 2 else self.recorder
            self.clients.append(
                Client(f"client_{number}", recorder, self.survey, generator, HASTES[number])
            )
        # Other users need tokens, which only a cluster's secrets can make.
        analysts = ANALYSTS + [(Analyst.interrupt, 0.2)] * (console.secrets is not None)
        self.analysts = [
            Analyst(f"analyst_{number}", console, record, self.survey, generator.spawn(1)[0], haste)
            for number, (_, haste) in enumerate(analysts)
        ]
        self.clients += self.analysts
        self.roles = ROLES + [role for role, _ in analysts]

    def __enter__(self):
        self._found()
        self._stop, self._pool = threading.Event(), ThreadPoolExecutor(len(self.roles))
        self._workers = [
            self._pool.submit(self._work, *each)
            for each in zip(self.clients, self.roles, strict=True)
        ]
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._pool.shutdown()
        for worker in self._workers:
            worker.result()

    def _found(self):
        self.clients[0].found()
        self.analysts[0].found()

    def _work(self, client, role):
        while not self._stop.wait(self.rest_seconds):
            role(client)
            client.rounds += 1

    def await_progress(self, rounds=ROUNDS_UNDER_A_FAULT):
        """So that a call cannot pass merely by outlasting the fault."""
        # An analyst's round is several calls, and large ones.
        goals = [
            each.rounds + (rounds // 2 if each in self.analysts else rounds)
            for each in self.clients
        ]
        began = time.monotonic()
        for client, worker, goal in zip(self.clients, self._workers, goals, strict=True):
            while client.rounds < goal:
                if worker.done():
                    worker.result()
                if time.monotonic() > began + rounds * PATIENT_SECONDS:
                    self.record.waits.append(Wait("clients to get on", "the last fault", began))
                    raise Stuck
                time.sleep(0.05)

    def read_everything(self):
        self._settle_removals()
        record, recorder = self.record, self.recorder
        gone = [call for call in record.only(Drop) if call.error in (None, "NotFound")]
        lives = {call.catalog: call.life + 1 for call in gone}
        keys = sorted({(call.catalog, call.key) for call in record.only(Ingest)})
        removals = {(call.catalog, call.version) for call in record.only(Retract | Drop)}
        edges = [
            Question(catalog, at=version - back, reading="count")
            for catalog, version in removals
            if version is not None
            for back in (0, 1)
        ]

        # A batch that committed unseen makes every later answer look wrong. So the keys with no
        # receipt go first, and a failure among the many others cannot leave them unread.
        known = {(catalog, key) for catalog, _, key in History(record).batches}
        lookups = [
            partial(recorder.look_up, catalog=catalog, life=lives.get(catalog, 0), key=key)
            for catalog, key in sorted(keys, key=known.__contains__)
        ]
        wholes = [
            question
            for catalog in sorted({catalog for catalog, _ in keys})
            for question in [
                Question(catalog),
                Question(catalog, self.survey.optical, MARGIN_ARCSEC),
            ]
        ]
        _until_one_fails(lookups + [partial(recorder.ask, each) for each in edges], len(ROLES))
        _until_one_fails([partial(recorder.ask, each) for each in wholes], 1)
        self._read_saved()

    def _read_saved(self):
        for analyst in self.analysts:
            analyst.settle_doubts()
        lives = {call.name: call.life for call in self.record.only(Save)}
        lives.pop(self.survey.optical, None)
        reread = self.analysts[0].recorder.reread
        rereads = [partial(reread, name=name, life=life) for name, life in lives.items()]
        _until_one_fails(rereads, len(ROLES))

    def _settle_removals(self):
        """Only sending it again tells whether a retraction or a drop in doubt took effect."""
        history = History(self.record)
        for (catalog, life, key), calls in history.retracts_by_key.items():
            if is_in_doubt(calls):
                self.recorder.retract(catalog=catalog, life=life, key=key)
        for (catalog, life), calls in history.drops_by_life.items():
            if is_in_doubt(calls):
                self.recorder.drop(catalog=catalog, life=life)


def _until_one_fails(calls, thread_count):
    """One failure already fails the audit, and each of the rest might wait out its timeout."""
    with ThreadPoolExecutor(thread_count) as pool:
        if any(call.error in NO_ANSWER for call in pool.map(lambda send: send(), calls)):
            pool.shutdown(cancel_futures=True)
