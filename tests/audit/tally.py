"""Counts what a night put to the test, so that no promise passes for want of a trial."""

import re
from collections import Counter

from tests.audit.history import has_whole_receipt
from tests.audit.record import (
    NO_ANSWER,
    PATIENT_SECONDS,
    Cancel,
    Drop,
    Expire,
    Ingest,
    Query,
    Reread,
    Retract,
    Save,
    Select,
)

_VERBS = re.compile(
    r"\b(kill|pause|stutter|cut|wipe|roll back|flip|damage|fill|restart|power off|freeze)\b"
)


def tally(record):
    return Counter(
        {
            "calls": len(record.calls),
            **_faults(record),
            **_changes(record),
            **_answers(record),
        }
    )


def lines(counts):
    return [f"{count:15,} {noun}" for noun, count in sorted(counts.items()) if count]


def _faults(record):
    """A fault is counted under the first blow that its name has."""
    verbs = (_VERBS.search(fault.kind) for fault in record.faults)
    promised = [fault for fault in record.faults if fault.is_promised]
    patient = (call for call in record.calls if call.timeout_seconds >= PATIENT_SECONDS)
    return {
        "faults": len(record.faults),
        **Counter(f"faults: {verb[0] if verb else 'other'}" for verb in verbs),
        "faults beyond the promise": len(record.faults) - len(promised),
        "calls that were patient, under a promised fault": sum(
            any(fault.overlaps(call) for fault in promised) for call in patient
        ),
        "senders killed or paused in mid-visit": len(record.sender_blows),
    }


def _changes(record):
    ingests = record.only(Ingest)
    receipts = list(filter(has_whole_receipt, record.calls))
    batches = {call.version: call.row_count for call in receipts}
    errors = Counter(call.error for call in ingests)
    return {
        "batches": len(batches),
        "batches that went directly": len({call.version for call in ingests if call.is_direct}),
        "batches' rows": sum(batches.values()),
        "receipts": len(receipts),
        "receipts' pairs": sum(len(pairs) for call in receipts for pairs in call.matches.values()),
        "receipts that had expired": sum(call.is_expired for call in receipts),
        **{f"ingests that were {error}": errors[error] for error in (*NO_ANSWER, "Conflict")},
        "saves that were OutcomeUnknown": sum(
            call.error == "OutcomeUnknown" for call in record.only(Save)
        ),
        **{
            noun: sum(not call.error for call in record.only(kind))
            for noun, kind in {
                "retractions": Retract,
                "drops": Drop,
                "expiries": Expire,
                "saves": Save,
                "saved tables read back": Reread,
                "queries cancelled": Cancel,
            }.items()
        },
    }


def _answers(record):
    queries, selects = record.only(Query), record.only(Select)
    answered = [call for call in queries if not call.error]
    asked = queries + selects
    return {
        "queries answered": len(answered),
        "queries answered at an older version": sum(bool(call.question.at) for call in answered),
        "queries answered in part": sum(bool(call.missing) for call in answered),
        "queries refused": sum(call.error == "Unavailable" for call in asked),
        "queries refused as overloaded": sum(
            call.message.startswith("overloaded:") for call in asked
        ),
        "streams that broke": sum(
            call.error == "Unavailable" and call.fragment is not None for call in asked
        ),
        "statements answered": sum(bool(call.answer) for call in selects),
        "statements answered by Flight SQL": sum(
            bool(call.answer) and call.is_by_flight for call in selects
        ),
    }
