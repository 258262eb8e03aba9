"""A record and its violations, in words."""

from collections import Counter
from dataclasses import replace
from datetime import datetime, timezone

import numpy as np

from tests.audit.history import grouped
from tests.audit.record import (
    PATIENT_SECONDS,
    Cancel,
    Expire,
    Ingest,
    Listing,
    OnBatch,
    OnSaved,
    Prepare,
    Query,
    Save,
    Select,
)


def subject(call):
    if isinstance(call, Query | Prepare):
        question = call.question if isinstance(call, Query) else call.source
        sides = {"left": question.left, "right": question.right}
        uploads = {name: "a table" for name, side in sides.items() if isinstance(side, np.ndarray)}
        return replace(question, **uploads)
    if isinstance(call, Select):
        return call.statement
    if isinstance(call, Listing | Cancel):
        return call.user
    if isinstance(call, OnSaved):
        source = f" from {subject(call.prepared)}" if isinstance(call, Save) else ""
        return f"{call.name}#{call.life}{source}"
    if isinstance(call, Expire):
        return f"the versions before {call.before}"
    return f"{call.catalog}#{call.life}" + (f"/{call.key}" if isinstance(call, OnBatch) else "")


def clock(record, instant):
    """An instant of the record as the time of day in UTC, which is what the logs show."""
    moment = datetime.fromtimestamp(instant + record.unix_offset_seconds, timezone.utc)
    return moment.strftime("%H:%M:%S.%f")[:-3]


def timeline(record):
    for fault in record.faults:
        span = f"{clock(record, fault.began)} to {clock(record, fault.ended)}"
        yield f"{span}: {fault.kind} ({' '.join(fault.victims)})"


def describe(violation, record):
    call, text = violation.call, f"{violation.promise}: {violation.detail}"
    if call is None:
        return text
    faults = [fault.kind for fault in record.faults if fault.overlaps(call)]
    return (
        f"{text}\n  {type(call).__name__} of {subject(call)}, at version {call.version}"
        f"\n  began at {clock(record, call.began)}, took "
        f"{call.ended - call.began:.3f} of {call.timeout_seconds:.3f} s, under {faults}"
        f"\n  {call.error}: {call.message}"
    )


def summary(record):
    """Lines that count the outcomes, and say how clients and the cluster fared under each fault."""
    outcomes = Counter((type(call).__name__, _outcome(call)) for call in record.calls)
    for (kind, outcome), count in sorted(outcomes.items()):
        yield f"{count:7} {kind} {outcome}"
    by_kind = grouped(record.faults, lambda fault: (not fault.is_promised, fault.kind))
    waits_by_cause = grouped(record.waits, lambda wait: wait.cause)
    for (is_beyond, kind), faults in sorted(by_kind.items()):
        ingest, query = (_longest_seconds(record.only(each), faults) for each in (Ingest, Query))
        label = kind + " (beyond the promise)" * is_beyond
        waits = "".join(
            f", {goal} in {max(wait.ended - wait.began for wait in waits):.1f} s"
            for goal, waits in grouped(waits_by_cause[kind], lambda wait: wait.goal).items()
        )
        longest = f"longest ingest {ingest:4.1f} s, query {query:4.1f} s"
        yield f"{len(faults):7} {label:70} {longest}{waits}"


def _outcome(call):
    if call.message.startswith("overloaded:"):
        return "overloaded"
    if isinstance(call, Select) and not call.error:
        return "by Flight SQL" if call.is_by_flight else "answered" if call.answer else "abandoned"
    return call.error or ("partial" if isinstance(call, Query) and call.missing else "answered")


def _longest_seconds(calls, faults):
    waits = (
        call.ended - call.began
        for call in calls
        if call.timeout_seconds >= PATIENT_SECONDS and any(each.overlaps(call) for each in faults)
    )
    return max(waits, default=0)
