"""Plays the night on a cluster of five racks, and checks its record."""

from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from tests.audit import nights
from tests.audit.changes.night import describe
from tests.audit.console import Console
from tests.audit.crowds import checker
from tests.audit.crowds.clients import Clients
from tests.audit.crowds.record import Count, Submit
from tests.audit.deployment import Deployment
from tests.audit.direct.nights import OPTIONS
from tests.audit.faults import FAULTS
from tests.audit.nemesis import Nemesis, Stuck
from tests.audit.partitions import PARTITIONS
from tests.audit.record import Record
from tests.local_cluster import BINARY, Cluster

# The ledger keeps at most this many records of batches that are over ten seconds old.
OLD_AFTER_VERSIONS = 2048
KINDS = [
    "kill gateways in mid-commit",
    "pause gateways in mid-commit",
    "pause a rack and the leader",
    "wipe a rack and the leader",
    "wipe a rack and a node",
    "roll back a rack and the leader",
    "kill most of the ledger",
    "kill most nodes",
    "restart everything with an old rack",
]
CUTS = [
    "cut the leader from the other members, losing what it sends",
    "cut the leader from the other members, losing what it is sent",
    "cut two racks from three, losing what it sends",
    "cut a rack and a node from everyone, both ways",
    "cut a rack from the cluster, losing its calls",
    "cut all gateways from clients, losing what it sends",
]


def audit(folder: Path, seed: int, kinds: list[str]) -> nights.Verdict:
    with Cluster(folder, "--nodes=10", *OPTIONS) as cluster:
        console = Console(BINARY, cluster.description["url"], cluster.description["token"])
        played = _play(cluster, console, seed, kinds)
    return nights.judge(folder, *played, describe)


def audit_cuts(folder: Path, seed: int, kinds: list[str]) -> nights.Verdict:
    with Deployment(folder, 10, OPTIONS, BINARY) as cluster:
        played = _play(cluster, cluster.console, seed, kinds)
    return nights.judge(folder, *played, describe)


def _play(cluster, console, seed, kinds):
    """The record, and the function that checks it."""
    record, random = Record(), np.random.default_rng(seed)
    clients = Clients(console, record, random)
    with record.noting_a_breakdown(), suppress(Stuck), clients:
        nemesis = Nemesis(cluster, console, record, random, clients.await_progress)
        # So that every fault meets key files.
        while len(clients.stored) < 2 * OLD_AFTER_VERSIONS:
            clients.await_progress()
        for kind in kinds:
            nemesis.inflict(kind, (FAULTS | PARTITIONS)[kind])
        clients.await_progress()
    return record, partial(checker.check, clients.galaxies)


def tally(record: Record) -> Counter[str]:
    counts, newest = Counter(), 0
    for call in record.only(Submit):
        counts[call.error or "receipts"] += 1
        counts["rows of tables"] += sum(map(len, call.tables.values()))
        if call.version:
            newest = max(newest, call.version)
            counts["receipts of old keys"] += newest - call.version > OLD_AFTER_VERSIONS
    counts["batches"] = len({call.key for call in record.only(Submit) if call.version})
    counts["counts"] = sum(not call.error for call in record.only(Count))
    return Counter({f"crowds: {name}": count for name, count in counts.items()})
