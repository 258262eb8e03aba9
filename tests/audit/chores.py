"""An operator's chores, each done over and over while machines fail."""

import json
import statistics
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import skyweave
from tests.audit.analyst_recorder import AnalystRecorder
from tests.audit.analysts import KEPT
from tests.audit.faults import FAULTS
from tests.audit.record import Ingest, Query, Question, Record, Save
from tests.audit.recorder import Recorder
from tests.audit.workload import MARGIN_ARCSEC

REST_SECONDS = 0.5
# Short of patient, for a back-up may fail and be run again.
BACK_UP_SECONDS = 30
UNAVAILABLE = 6
KINDS = [
    "pause gateways in mid-commit",
    "kill the steward in mid-split",
    "wipe a rack and a node",
    "roll back a rack and the leader",
    "flip bytes of a running rack and node",
    "kill most nodes",
    "restart everything with an old rack",
]


def expire(nemesis):
    """Close behind the clients, which ask for recent versions as well as for old ones."""
    versions = [call.version for call in nemesis.record.calls[-200:] if call.version]
    if versions:
        recorder = Recorder(nemesis.console.connect(), nemesis.record)
        recorder.expire(before=statistics.median_low(versions))


def back_up(nemesis):
    """What is restored from it is recorded as the answers to queries made at the time."""
    vault, console = nemesis.cluster.folder / "vault", nemesis.console
    times = {"timeout_seconds": BACK_UP_SECONDS, "began": time.monotonic()}
    done = console.run("backup", vault, "--json", f"--timeout={BACK_UP_SECONDS}")
    times["ended"] = time.monotonic()
    if done.returncode:
        error = "Unavailable" if done.returncode == UNAVAILABLE else f"exit {done.returncode}"
        failure = Query(question=Question("a back-up"), error=error, message=done.stderr, **times)
        nemesis.record.calls.append(failure)
        return
    with tempfile.TemporaryDirectory(dir=nemesis.cluster.folder) as folder:
        at = f"--at={json.loads(done.stdout)['version']}"
        line = [console.binary, "restore", vault, at, "--store", f"{folder}/store"]
        subprocess.run(line, check=True, capture_output=True)
        restored = AnalystRecorder(skyweave.open(f"{folder}/store"), Record())
        catalogs = {call.catalog for call in nemesis.record.only(Ingest)}
        questions = [Question("optical", "infrared", MARGIN_ARCSEC), *map(Question, catalogs)]
        nemesis.record.calls += [replace(restored.ask(each), **times) for each in questions]
        for name in {call.name for call in nemesis.record.only(Save) if KEPT in call.name}:
            nemesis.record.calls.append(replace(restored.reread(name=name), **times))


def meanwhile(chore, fault, nemesis):
    stop = threading.Event()

    def repeat():
        while not stop.wait(REST_SECONDS):
            chore(nemesis)

    with ThreadPoolExecutor(1) as pool:
        worker = pool.submit(repeat)
        try:
            fault(nemesis)
            nemesis.await_health()
        finally:
            stop.set()
        worker.result()


# They are kept apart from the other faults, and from each other, for expiry hides the past.
EXPIRIES, BACK_UPS = (
    {f"{verb}, and {kind}": partial(meanwhile, chore, FAULTS[kind]) for kind in KINDS}
    for verb, chore in [("expire", expire), ("back up", back_up)]
)
