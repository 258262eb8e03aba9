"""Plays the night on a local cluster of five racks, and checks its record."""

from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np

from tests.audit import nights, report
from tests.audit.changes import checker
from tests.audit.changes.clients import Clients
from tests.audit.changes.record import Follow, ListBatches, Search, Send
from tests.audit.console import Console
from tests.audit.direct.nights import OPTIONS
from tests.audit.faults import FAULTS
from tests.audit.nemesis import Nemesis, Stuck
from tests.audit.record import Record, Violation
from tests.local_cluster import BINARY, Cluster

KINDS = ["kill gateways in mid-commit", "wipe a rack and the leader", "restart everything"]
# Only `make audit` adds these.
MORE_KINDS = [
    "pause gateways in mid-commit",
    "kill the steward in mid-split",
    "roll back a rack and a node",
    "pause a rack and the leader",
    "restart everything with an old rack",
]


def audit(folder: Path, seed: int, kinds: list[str]) -> nights.Verdict:
    record, random = Record(), np.random.default_rng(seed)
    with Cluster(folder, "--nodes=5", *OPTIONS) as cluster, record.noting_a_breakdown():
        console = Console(BINARY, cluster.description["url"], cluster.description["token"])
        with Clients(console, record, random) as clients, suppress(Stuck):
            nemesis = Nemesis(cluster, console, record, random, clients.await_progress)
            for kind in kinds:
                nemesis.inflict(kind, FAULTS[kind])
            clients.await_progress()
        clients.read_everything()
    return nights.judge(folder, record, checker.check, describe)


def tally(record: Record) -> Counter[str]:
    sends = [call for call in record.only(Send) if not call.error]
    errors = Counter(call.error for call in record.only(Send))
    return Counter(
        {
            "changes: batches that replaced others": len({it.key for it in sends if it.replaces}),
            "changes: batches that went directly": len({it.key for it in sends if it.is_direct}),
            "changes: receipts": len(sends),
            "changes: receipts that said retracted": sum(bool(it.retracted_at) for it in sends),
            "changes: ingests in doubt": errors["OutcomeUnknown"],
            "changes: replacements refused": errors["Conflict"],
            "changes: followed": sum(len(call.changes) for call in record.only(Follow)),
            "changes: lists": sum(not call.error for call in record.only(ListBatches)),
            "changes: searches": sum(not call.error for call in record.only(Search)),
        }
    )


def describe(violation: Violation, record: Record) -> str:
    text, call = f"{violation.promise}: {violation.detail}", violation.call
    return f"{text}\n  at {report.clock(record, call.began)}, {call}" if call else text
