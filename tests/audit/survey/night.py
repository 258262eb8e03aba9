"""Plays the night on a cluster of five racks, with a process for each client."""

import multiprocessing
import pickle
import subprocess
import time
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from tests.audit import nights
from tests.audit.changes.night import describe
from tests.audit.console import Console
from tests.audit.crowds.night import OLD_AFTER_VERSIONS
from tests.audit.deployment import Deployment
from tests.audit.direct.nights import OPTIONS
from tests.audit.faults import FAULTS
from tests.audit.nemesis import Nemesis, Stuck, wait_for
from tests.audit.partitions import PARTITIONS
from tests.audit.record import PATIENT_SECONDS, Record
from tests.audit.survey import checker
from tests.audit.survey.clients import CROWD, Onlooker, Owner, Reader, Sender
from tests.audit.survey.record import Ask, Look, Send, Step, Withdraw
from tests.audit.survey.sources import Sources
from tests.local_cluster import BINARY, Cluster

SENDERS, REST_SECONDS = 3, 0.1
# Each client's user, and what it does.
ROLES = [
    *(("camera", partial(Sender, number=1 + number)) for number in range(SENDERS)),
    ("reader", Reader),
    ("owner", Owner),
    *((user, partial(Onlooker, user=user)) for user in ("owner", "guest", "stranger")),
]


def audit(folder: Path, seed: int, kinds: list[str]) -> nights.Verdict:
    with Cluster(folder, "--nodes=10", *OPTIONS) as cluster:
        url, token = cluster.description["url"], cluster.description["token"]
        console = Console(BINARY, url, token, secrets=folder / "secrets")
        played = _play(folder, cluster, console, seed, kinds)
    return nights.judge(folder, *played, describe)


def audit_cuts(folder: Path, seed: int, kinds: list[str]) -> nights.Verdict:
    with Deployment(folder, 10, OPTIONS, BINARY) as cluster:
        played = _play(folder, cluster, cluster.console, seed, kinds)
    return nights.judge(folder, *played, describe)


def _play(folder, cluster, console, seed, kinds):
    """The record, and the function that checks it."""
    record, random = Record(), np.random.default_rng(seed)
    clients = Processes(folder, console, record, random)
    with record.noting_a_breakdown(), clients, suppress(Stuck):
        nemesis = Nemesis(cluster, console, record, random, clients.await_progress)
        # So that the faults meet keys that are old.
        while CROWD * sum(clients.turns[:SENDERS]) < 2 * OLD_AFTER_VERSIONS:
            clients.await_progress()
        for kind in kinds:
            nemesis.inflict(kind, (FAULTS | PARTITIONS)[kind])
        clients.await_progress()
    return record, partial(checker.check, clients.sources.stars)


class Processes:
    """They work for the length of a `with` block, and each writes its calls to a file."""

    def __init__(self, folder, console, record, random):
        self.console, self.record, self.random = console, record, random
        self.sources, context = Sources(random), multiprocessing.get_context("spawn")
        # These have no locks, which a client that dies might be holding.
        self.stop, self.turns = context.RawValue("b"), context.RawArray("q", len(ROLES))
        self.files = [folder / f"calls-{number}.pickle" for number in range(len(ROLES))]
        self.children = []
        for number, generator in enumerate(random.spawn(len(ROLES))):
            own = self._console_of(ROLES[number][0])
            if number == 0:
                # With another list of gateways, it sends the same sources to another gateway.
                own = replace(own, url=own.url.rpartition(",")[0])
            work = number, own, self.files[number], self.sources, generator, self.stop, self.turns
            self.children.append(context.Process(target=_work, args=work, daemon=True))

    def _console_of(self, user):
        line = [BINARY, "token", "--secrets", self.console.secrets, "--user", user]
        token = subprocess.check_output([*line, "--rights=read,ingest"], text=True).strip()
        return replace(self.console, token=token)

    def _client(self, role):
        sky = self._console_of("camera").connect()
        return role(sky, self.record.calls.append, self.sources, self.random)

    def __enter__(self):
        self._client(partial(Sender, number=0)).begin()
        for child in self.children:
            child.start()
        return self

    def __exit__(self, *_):
        self.stop.value = True
        for child, file in zip(self.children, self.files, strict=True):
            child.join(3 * PATIENT_SECONDS)
            if child.exitcode != 0:
                self.record.crashes.append(f"the client of {file.name} ended with {child.exitcode}")
                child.kill()
            with file.open("rb") as calls, suppress(EOFError):
                while True:
                    self.record.calls.append(pickle.load(calls))
            file.unlink()
        self._client(Reader).read_everything()

    def await_progress(self, turns=3):
        goals = np.add(self.turns[:], turns)

        def have_got_on():
            if not all(child.is_alive() for child in self.children):
                raise Stuck
            return (goals <= self.turns[:]).all()

        wait_for(self.record, "clients to get on", "a fault", have_got_on, turns * PATIENT_SECONDS)


def _work(number, console, file, sources, random, stop, turns):
    with file.open("wb", buffering=0) as calls, console.connect() as sky:
        client = ROLES[number][1](sky, lambda it: calls.write(pickle.dumps(it)), sources, random)
        while not stop.value and multiprocessing.parent_process().is_alive():
            turns[number] += client.take_turn()
            time.sleep(REST_SECONDS)


def tally(record: Record) -> Counter[str]:
    counts, newest = Counter(), 0
    for call in sorted(record.only(Send), key=lambda call: call.ended):
        counts[call.error or "receipts"] += 1
        counts["object ids in receipts"] += len(call.objects or [])
        counts["pairs in receipts"] += sum(map(len, call.pairs.values()))
        if call.version:
            newest = max(newest, call.version)
            counts["receipts of old keys"] += newest - call.version > OLD_AFTER_VERSIONS
    counts["batches"] = len({call.key for call in record.only(Send) if call.version})
    counts["retractions"] = len({call.key for call in record.only(Withdraw)})
    counts.update(f"answers: {call.kind}" for call in record.only(Ask) if not call.error)
    counts.update(f"private: {call.verb}, {call.error or 'done'}" for call in record.only(Step))
    for look in record.only(Look):
        counts[f"private: {look.user} saw {'it' if look.rows else 'nothing'}"] += not look.error
    return Counter({f"survey: {name}": count for name, count in counts.items()})
