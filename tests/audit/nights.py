"""Short nights that between them meet every fault that needs no root."""

import multiprocessing
import os
import pickle
import shutil
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from tests.audit import checker, logs, report
from tests.audit.record import Record
from tests.audit.run import run_local

# A night that has the machine to itself keeps about seven cores busy, and a fifth of a disk.
CORES_PER_NIGHT = 8
MOST_VIOLATIONS_SHOWN = 10

# Each loss of disks is followed by another, which shows whether the health between them was real.
NIGHTS = {
    "outages": [
        "kill a node",
        "pause a rack and a node",
        "kill gateways in mid-commit",
        "pause the leader",
        "kill most nodes",
        "pause a gateway",
        "kill a rack and the leader",
        "pause the steward in mid-split",
        "kill most of the ledger",
        "pause a rack",
        "restart everything",
    ],
    "empty disks": [
        "wipe a node",
        "wipe a rack",
        "pause gateways in mid-commit",
        "wipe the leader",
        "wipe a rack and a node",
        "wipe gateways in mid-commit",
        "wipe the steward in mid-split",
        "restart everything with a wiped rack",
        "wipe a rack and the leader",
        "kill a rack and a node",
    ],
    "old disks": [
        "roll back a node",
        "roll back a rack",
        "pause most nodes",
        "roll back the leader",
        "roll back a rack and a node",
        "roll back gateways in mid-commit",
        "roll back the steward in mid-split",
        "restart everything with an old rack",
        "roll back a rack and the leader",
        "kill a rack",
    ],
    "damage and change": [
        "flip bytes of a running rack and node",
        "join a node",
        "flip bytes of a stopped rack and node",
        "kill the steward in mid-split",
        "destroy a node",
        "pause a node",
        "kill the leader",
        "drain a node",
        "kill the steward in mid-repair",
        "kill a gateway",
        "keep a node away until it is replaced",
        "pause a rack and the leader",
    ],
    "one fault upon another": [
        "wipe a rack and a node, then kill most nodes",
        "roll back a rack and a node, then kill most nodes",
        "damage a rack and a node, then kill most nodes",
    ],
    "expiry": [
        "expire, and pause gateways in mid-commit",
        "expire, and roll back a rack and the leader",
        "expire, and restart everything with an old rack",
    ],
    "back-ups": ["back up, and wipe a rack and a node", "back up, and kill most nodes"],
    "floods": ["flood, and kill a rack and a node", "flood, and pause a gateway"],
}


class Verdict(NamedTuple):
    record: Record
    violations: list[str]
    folder: Path

    def explain(self):
        """Enough to find the cause of a failure, even where only the test's output is kept."""
        sections = {
            f"The record and the logs are in {self.folder}": [],
            "The faults": report.timeline(self.record),
            "What the processes warned of": logs.complaints(self.folder),
            "The calls": report.summary(self.record),
            f"{len(self.violations)} violations": self.violations[:MOST_VIOLATIONS_SHOWN],
        }
        return "\n\n".join("\n".join([title, *lines]) for title, lines in sections.items())


def side_by_side(plays, cores_per_night=CORES_PER_NIGHT):
    """Calls each of `plays` in a process of its own. Gives their finished futures, by name."""
    count = max(1, len(os.sched_getaffinity(0)) // cores_per_night)
    with ProcessPoolExecutor(min(count, len(plays)), multiprocessing.get_context("spawn")) as pool:
        return {name: pool.submit(play) for name, play in plays.items()}


def audit(folder, name):
    return judge(folder, run_local(folder, 1 + list(NIGHTS).index(name), NIGHTS[name]))


def judge(folder, record, check=checker.check, describe=report.describe):
    """The logs and the record are kept, but not the disks, which are large."""
    for disks in ("data", "old-disks", "vault"):
        shutil.rmtree(folder / disks, ignore_errors=True)
    record.crashes += logs.panics(folder)
    (folder / "record.pickle").write_bytes(pickle.dumps(record))
    violations = [describe(each, record) for each in check(record)]
    return Verdict(record, violations, folder)
