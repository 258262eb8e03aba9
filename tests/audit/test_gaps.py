"""A record is incomplete for as long as any change in it is in doubt."""

from dataclasses import replace

import pytest

from tests.audit.doubts import doubts, gaps
from tests.audit.record import Discard, Drop, Lookup, Prepare, Question, Record, Retract, Save
from tests.audit.test_falsified_story import ABSENCE, DOUBT, GOOD, REFUSAL, ingest

SENDING, LOOKUP = ingest("k", GOOD, 1), Lookup(catalog="c", key="k")
SAVE, RIVAL = (Save(name="t", prepared=Prepare(source=Question("c")), version=1) for _ in range(2))
RETRACTION, DROP = Retract(catalog="c", key="k", version=1), Drop(catalog="c", version=1)
DISCARD = Discard(name="t", version=1)


def record(*calls):
    return Record([replace(call, began=turn, ended=turn + 0.5) for turn, call in enumerate(calls)])


@pytest.mark.parametrize(
    ("noun", "change", "in_vain", "settling"),
    [
        ("keys", SENDING, replace(LOOKUP, **REFUSAL), [LOOKUP, SENDING]),
        ("retractions", RETRACTION, replace(RETRACTION, **REFUSAL), [RETRACTION]),
        ("drops", DROP, replace(DROP, **REFUSAL), [DROP, replace(DROP, **ABSENCE)]),
        ("drops", DISCARD, replace(DISCARD, **REFUSAL), [DISCARD]),
        ("saves", SAVE, replace(RIVAL, **REFUSAL), [SAVE, RIVAL, replace(SAVE, **REFUSAL)]),
    ],
)
def test_a_doubt_stands_until_an_answer_settles_it(noun, change, in_vain, settling):
    doubtful = replace(change, **DOUBT)
    assert not doubts(record(replace(change, **REFUSAL)))
    assert list(doubts(record(doubtful, in_vain))) == [noun]
    for call in settling:
        assert not doubts(record(doubtful, in_vain, call))


def test_a_lookup_settles_nothing_that_is_sent_after_it():
    assert doubts(record(LOOKUP, replace(SENDING, **DOUBT))) == {"keys": [("c", 0, "k")]}


def test_a_failure_is_a_gap_only_in_the_final_reading():
    night = record(SENDING, replace(LOOKUP, **REFUSAL), SENDING)
    assert list(gaps(night, reading_began=1)) == ["a call of the final reading failed"]
    assert not list(gaps(night, reading_began=2))
