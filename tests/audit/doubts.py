"""What a record lacks. A change that it never learnt of makes true answers look wrong."""

from tests.audit.history import History, grouped
from tests.audit.record import NO_ANSWER, Discard, Ingest, Save


def is_in_doubt(removals):
    return {call.error for call in removals} - {"Unavailable"} == {"OutcomeUnknown"}


def doubts(record):
    """By kind, the changes that may or may not have been made."""
    history = History(record)
    removals = history.drops_by_life | grouped(record.only(Discard), lambda call: call.table)
    # Any other error settles a save, so only each rival's last attempt counts.
    saves = {id(call.prepared): call for call in record.only(Save)}.values()
    unanswered = {call.table for call in saves if call.error == "OutcomeUnknown"}
    found = {
        "keys": [
            key
            for key, calls in history.calls_by_key.items()
            if key not in history.batches and _was_never_looked_up(calls)
        ],
        "retractions": [key for key, each in history.retracts_by_key.items() if is_in_doubt(each)],
        "drops": [life for life, calls in removals.items() if is_in_doubt(calls)],
        "saves": sorted(unanswered - history.saves.keys()),
    }
    return {noun: subjects for noun, subjects in found.items() if subjects}


def gaps(record, reading_began):
    """A line for each. The final reading began at this instant, or None if it did not end."""
    if reading_began is None:
        yield "the final reading is not in it"
    elif any(call.began >= reading_began and call.error in NO_ANSWER for call in record.calls):
        yield "a call of the final reading failed"
    for noun, subjects in doubts(record).items():
        yield f"{noun} still in doubt: {len(subjects)}, such as {subjects[:5]}"


def _was_never_looked_up(calls):
    """Whether a sending ended in doubt, and no lookup was answered after it."""
    lookups = (call for call in calls if not isinstance(call, Ingest))
    looked = max((call.began for call in lookups if call.error not in NO_ANSWER), default=-1)
    return any(call.error == "OutcomeUnknown" and call.ended > looked for call in calls)
