"""A record and its violations, in words."""

from collections import Counter, defaultdict

from tests.audit.record import PATIENT_SECONDS, Ingest, Query


def describe(violation, record):
    call, text = violation.call, f"{violation.promise}: {violation.detail}"
    if call is None:
        return text
    subject = call.question if isinstance(call, Query) else f"{call.catalog}/{call.key}"
    faults = [fault.kind for fault in record.faults if fault.overlaps(call)]
    return (
        f"{text}\n  {type(call).__name__} of {subject!s:.300}, at version {call.version}"
        f"\n  began at {call.began - record.calls[0].began:.2f} s, took "
        f"{call.ended - call.began:.3f} of {call.timeout_seconds:.3f} s, under {faults}"
        f"\n  {call.error}: {call.message:.400}"
    )


def summary(record):
    """Lines that count the outcomes, and give the longest patient call under each fault."""
    outcomes = Counter((type(call).__name__, _outcome(call)) for call in record.calls)
    for (kind, outcome), count in sorted(outcomes.items()):
        yield f"{count:7} {kind} {outcome}"
    by_kind = defaultdict(list)
    for fault in record.faults:
        by_kind[not fault.is_promised, fault.kind].append(fault)
    for (is_beyond, kind), faults in sorted(by_kind.items()):
        ingest, query = (_longest_seconds(record.only(each), faults) for each in (Ingest, Query))
        label = kind + " (beyond the promise)" * is_beyond
        yield f"{len(faults):7} {label:54} longest ingest {ingest:5.1f} s, query {query:5.1f} s"


def _outcome(call):
    return call.error or ("partial" if isinstance(call, Query) and call.missing else "answered")


def _longest_seconds(calls, faults):
    waits = (
        call.ended - call.began
        for call in calls
        if call.timeout_seconds >= PATIENT_SECONDS and any(each.overlaps(call) for each in faults)
    )
    return max(waits, default=0)
