"""Audits a cluster that someone else runs and breaks, and keeps its record and a small account."""

import csv
import gzip
import itertools
import pickle
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

import numpy as np

from tests.audit import checker, report, tally
from tests.audit.console import HEALTH_SECONDS
from tests.audit.direct import checker as direct_checker
from tests.audit.direct.load import DirectLoad
from tests.audit.doubts import gaps
from tests.audit.load import REST_SECONDS, Load
from tests.audit.nemesis import Stuck, wait_for
from tests.audit.record import NO_ANSWER, Fault, Health, Ingest, Query, Record

# Every answer is held until it is checked, so clients rest for longer in a long watch.
MOST_ROUNDS = 2000
MOST_EVIDENCE_BYTES = 10_000_000
CAUSE = "what the operator did"
# Exit codes. Either fails the audit.
BROKEN, INCOMPLETE = 1, 3


@dataclass
class Watched:
    """All that is needed to judge a watch, then or later."""

    record: Record
    is_direct: bool
    # From the record's clock to Unix seconds.
    offset_seconds: float = field(default_factory=lambda: time.time() - time.monotonic())
    is_read: bool = False

    def keep(self, folder):
        """The last one stays until this one is whole."""
        draft = folder / "record.partial"
        with draft.open("wb") as file:
            pickle.dump(self, file, pickle.HIGHEST_PROTOCOL)
        draft.replace(folder / "record.pickle")

    @staticmethod
    def kept_in(folder):
        with (folder / "record.pickle").open("rb") as file:
            return pickle.load(file)


def watch(console, folder, seed, seconds, healing_seconds, is_promised, is_direct):
    record, random = Record(), np.random.default_rng(seed)
    watched, make_load = Watched(record, is_direct), DirectLoad if is_direct else Load
    # A wrong token or command should show now, and not when the night is over.
    console.health()
    prefix, rest_seconds = (
        f"audit_{uuid.uuid4().hex[:8]}_",
        max(REST_SECONDS, seconds / MOST_ROUNDS),
    )
    load = make_load(console, record, random, prefix, rest_seconds)
    fault = Fault(CAUSE, [], is_promised, time.monotonic())
    record.faults.append(fault)
    record.gateway_blows.append(fault)
    with _sampling(console, record):
        with load:
            time.sleep(seconds)
        with suppress(Stuck):
            wait_for(
                record, "health", CAUSE, lambda: console.health().get("healthy"), healing_seconds
            )
    fault.ended = time.monotonic()
    watched.keep(folder)
    try:
        load.read_everything()
        watched.is_read = True
    finally:
        watched.keep(folder)
    return watched


def judge(folder, watched):
    """Prints and writes the account, and returns the exit code."""
    record = watched.record
    lacks = list(gaps(record, record.faults[0].ended if watched.is_read else None))
    verdict = [f"INCOMPLETE RECORD: {each}" for each in lacks]
    if lacks:
        verdict.append("So the audit fails, and a mismatch may be only what the record lacks.")
    # At once, for the check is long, and may not cope with such a record.
    print(*verdict, sep="\n", flush=True)
    violations = (direct_checker if watched.is_direct else checker).check(record)
    print(*write_account(folder, watched, violations, verdict), sep="\n")
    return INCOMPLETE if lacks else BROKEN if violations else 0


@contextmanager
def _sampling(console, record):
    """Each second, whether or not the last asking has been answered."""
    stop = threading.Event()

    def sample():
        instant, health = time.monotonic(), console.health()
        if not health:
            return Health(instant)
        answering = sum(node["answering"] for node in health["nodes"])
        fields = (health[name] for name in ("healthy", "steward", "endangered_segments"))
        return Health(instant, *fields, answering)

    def tick():
        samples = [pool.submit(sample)]
        while not stop.wait(1):
            samples.append(pool.submit(sample))
        return [each.result() for each in [*samples, pool.submit(sample)]]

    with ThreadPoolExecutor(HEALTH_SECONDS + 2) as pool:
        ticking = pool.submit(tick)
        try:
            yield
        finally:
            stop.set()
            record.health = ticking.result()


def spells(record):
    """Each stretch without health: its first sample, and the next healthy one or None."""
    first = None
    for sample in record.health:
        if sample.healthy and first:
            yield first, sample
        first = None if sample.healthy else first or sample
    if first:
        yield first, None


def write_account(folder, watched, violations, verdict):
    """Returns the lines of the summary. Times are Unix seconds, to be set beside the faults'."""
    record, offset = watched.record, watched.offset_seconds
    lines = [*report.summary(record), *tally.lines(tally.tally(record))]
    for first, healed in spells(record):
        length = f"for {healed.instant - first.instant:.0f} s" if healed else "to the end"
        lines.append(f"not healthy from {first.instant + offset:.0f}, {length}")
    lines += verdict
    lines.append(f"{len(violations)} violations {dict(Counter(v.promise for v in violations))}")
    lines += [report.describe(violation, record) for violation in violations[:200]]
    (folder / "summary.txt").write_text("".join(f"{line}\n" for line in lines))
    with (folder / "seconds.csv").open("w", newline="") as file:
        csv.writer(file).writerows(_seconds(record, offset))
    with gzip.open(folder / "calls.csv.gz", "wt", newline="") as file:
        csv.writer(file).writerows(_calls(record, offset))
    if violations:
        sizes = itertools.accumulate(len(pickle.dumps(each)) for each in violations)
        count = sum(1 for _ in itertools.takewhile(lambda size: size < MOST_EVIDENCE_BYTES, sizes))
        (folder / "violations.pickle").write_bytes(pickle.dumps(violations[:count]))
    return lines


def _seconds(record, offset):
    """Each sample, with the calls that ended between it and the next."""
    counted = {
        "ingests": [call for call in record.only(Ingest) if not call.error],
        "queries": [call for call in record.only(Query) if not call.error and not call.missing],
        "partial": [call for call in record.only(Query) if call.missing],
        "failed": [call for call in record.calls if call.error in NO_ANSWER],
    }
    edges = [sample.instant for sample in record.health]
    edges.append(edges[-1] + 1)
    counts = [np.histogram([call.ended for call in each], edges)[0] for each in counted.values()]
    yield ["time", "healthy", "steward", "endangered_segments", "answering_nodes", *counted]
    for sample, *row in zip(record.health, *counts, strict=True):
        instant, *fields = vars(sample).values()
        yield [f"{instant + offset:.1f}", *fields, *row]


def _calls(record, offset):
    yield ["began", "seconds", "timeout", "call", "subject", "version", "error", "message"]
    for call in record.calls:
        times = (call.began + offset, call.ended - call.began, call.timeout_seconds)
        outcome = (call.version, call.error, call.message[:200])
        yield [*(f"{t:.3f}" for t in times), type(call).__name__, report.subject(call), *outcome]
