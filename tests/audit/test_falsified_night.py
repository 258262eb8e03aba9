"""The record of a real night is caught out when it is falsified in any way."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from tests.audit import checker
from tests.audit.history import History, has_whole_receipt
from tests.audit.record import PATIENT_SECONDS, Fault, Ingest, Lookup, Query
from tests.audit.reference import PAIR

pytestmark = pytest.mark.night

WHOLE_SKY = [(0, 12 * 4**29)]


@pytest.fixture
def record(nights):
    return nights["outages"].result().record


def first(record, kind, condition=lambda _: True):
    """A call that succeeded, which the caller may alter without touching the true record."""
    for index, call in enumerate(record.calls):
        if type(call) is kind and call.error is None and condition(call):
            record.calls[index] = copy.copy(call)
            return record.calls[index]
    raise AssertionError("the record has no such call")


def has_pairs(query):
    return isinstance(query.answer, np.ndarray) and query.answer.dtype == PAIR and len(query.answer)


def alter_pairs(change):
    def tamper(record):
        query = first(record, Query, has_pairs)
        query.answer = change(query.answer.copy())

    return tamper


def shift_separations(pairs):
    pairs["sep_arcsec"] += 1e-4
    return pairs


def miscount(record):
    first(record, Query, lambda query: isinstance(query.answer, int)).answer += 1


def last_search(record):
    last = [call for call in record.only(Query) if call.question.right is None][-1]
    return first(record, Query, lambda query: query is last)


def apply_half_a_batch(record):
    search = last_search(record)
    search.answer = np.sort(search.answer, order="id")[:-10]


def answer_for_missing_sky(record):
    first(record, Query, has_pairs).missing = WHOLE_SKY


def visit(record):
    return first(record, Ingest, lambda call: len(call.matches.get(call.catalog, [])))


def drop_a_match(record):
    call = visit(record)
    call.matches = call.matches | {call.catalog: call.matches[call.catalog][1:]}


def later(record, call, **changes):
    """Adds the same call again, after all the others."""
    end = max(each.ended for each in record.calls)
    record.calls.append(replace(call, began=end + 1, ended=end + 2, **changes))


def lose_a_receipt(record):
    later(record, first(record, Lookup, has_whole_receipt), version=None)


def answer_from_the_past(record):
    search = last_search(record)
    search.version = max(batch.version for batch in History(record).batches.values()) - 1


def commit_in_the_past(record):
    later(record, visit(record), key="late", version=1)


def apply_a_key_twice(record):
    later(record, visit(record), version=10**9)


def accept_other_rows(record):
    call = visit(record)
    later(record, call, rows=call.rows[::-1])


def refuse_the_same_rows(record):
    later(record, visit(record), error="Conflict", version=None)


def show_a_refused_batch(record):
    call = visit(record)
    later(record, call, key="refused", error="Unavailable", version=None)
    later(record, Lookup(catalog=call.catalog, key="refused", version=10**9))


def refuse_a_batch_in_doubt_that_committed(record):
    call = replace(visit(record), key="doubtful", version=None)
    later(record, call, error="OutcomeUnknown")
    later(record, call, error="Unavailable")
    later(record, Lookup(catalog=call.catalog, key="doubtful", version=10**9))


def mark_reachable_sky(record):
    search = last_search(record)
    question = replace(search.question, allow_partial=True)
    later(record, search, question=question, missing=WHOLE_SKY, answer=0)


def fail_with(error):
    return lambda record: later(record, last_search(record), error=error)


def break_a_stream(fragment, blow_after_seconds=0.5):
    """The stream lasts a second, and yields `fragment` of its true pairs."""

    def tamper(record):
        query = first(record, Query, has_pairs)
        broken = {"error": "Unavailable", "answer": None, "fragment": fragment(query.answer.copy())}
        later(record, query, timeout_seconds=PATIENT_SECONDS, **broken)
        instant = record.calls[-1].began + blow_after_seconds
        record.gateway_blows = [Fault("kill", ["a gateway"], True, instant, instant)]

    return tamper


def swap_partners(pairs):
    pairs["right_id"] = pairs["left_id"]
    return pairs


def test_a_stream_may_break_with_its_gateway(record):
    broken = replace(record, calls=list(record.calls))
    break_a_stream(lambda pairs: pairs[::2])(broken)
    history, broken.calls = History(broken), broken.calls[-1:]
    assert [*checker.exact(broken, history), *checker.available(broken, history)] == []


TAMPERINGS = {
    "a pair dropped": (checker.exact, alter_pairs(lambda pairs: pairs[1:])),
    "a pair twice": (checker.exact, alter_pairs(lambda pairs: np.append(pairs, pairs[:1]))),
    "wrong separations": (checker.exact, alter_pairs(shift_separations)),
    "a wrong count": (checker.exact, miscount),
    "half a batch": (checker.exact, apply_half_a_batch),
    "pairs inside missing sky": (checker.exact, answer_for_missing_sky),
    "a pair twice in a fragment": (checker.exact, break_a_stream(lambda pairs: pairs[[0, 0]])),
    "false pairs in a fragment": (checker.exact, break_a_stream(swap_partners)),
    "wrong separations in a fragment": (checker.exact, break_a_stream(shift_separations)),
    "a match dropped": (checker.matches, drop_a_match),
    "a receipt lost": (checker.durable, lose_a_receipt),
    "a stale answer": (checker.fresh, answer_from_the_past),
    "a catalog lost": (checker.fresh, fail_with("NotFound")),
    "a commit in the past": (checker.ordered, commit_in_the_past),
    "a key applied twice": (checker.keys, apply_a_key_twice),
    "a conflict missed": (checker.keys, accept_other_rows),
    "a false conflict": (checker.keys, refuse_the_same_rows),
    "a refused batch shown": (checker.refused, show_a_refused_batch),
    "a doubt settled wrongly": (checker.settled, refuse_a_batch_in_doubt_that_committed),
    "reachable sky marked": (checker.marked, mark_reachable_sky),
    "a needless refusal": (checker.available, fail_with("Unavailable")),
    "a stream given up unbegun": (checker.available, break_a_stream(lambda _: None)),
    "a stream broken long after a blow": (checker.available, break_a_stream(np.copy, -0.5)),
    "a strange error": (checker.explicit, fail_with("InvalidInput")),
}


@pytest.mark.parametrize(("check", "tamper"), TAMPERINGS.values(), ids=TAMPERINGS)
def test_a_falsified_record_is_caught(record, check, tamper):
    falsified = replace(record, calls=list(record.calls))
    tamper(falsified)
    is_new = {id(call) for call in falsified.calls} - {id(call) for call in record.calls}
    if check is checker.exact:
        # The other answers are slow to check, and have no bearing on this one.
        kept = [call for call in falsified.calls if id(call) in is_new or type(call) is not Query]
        falsified.calls = kept
    violations = check(falsified, History(falsified))
    assert any(each.call is None or id(each.call) in is_new for each in violations)
