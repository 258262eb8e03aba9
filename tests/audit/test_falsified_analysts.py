"""A short story of statements, saves and cancels passes, and each lie told in it is caught."""

from dataclasses import replace

import numpy as np
import pytest

from tests.audit import checker
from tests.audit.digests import Digest, fingerprints
from tests.audit.record import (
    FLOODER,
    Cancel,
    Discard,
    Ingest,
    Listing,
    Prepare,
    Question,
    Record,
    Reread,
    Save,
    Select,
)
from tests.audit.reference import once_each, pairs_within
from tests.audit.rows import Universe
from tests.audit.statements import Statement

RANDOM = np.random.default_rng(1)
UNIVERSE = Universe(RANDOM)
FIRST, SECOND, THIRD = (UNIVERSE.observe(RANDOM, 20, field_count=1) for _ in range(3))
BOTH, ALL = np.concatenate([FIRST, SECOND]), np.concatenate([FIRST, SECOND, THIRD])
TWICE, JOIN = (Statement(shape, "c", "c", 600) for shape in ("twice", "pairs"))
OURS, THEIRS = (Prepare(source=each, version=2) for each in (Question("c", "c", 600), TWICE))
PAIRS = once_each(pairs_within(BOTH, BOTH, 600))
STREAM = fingerprints(JOIN.answer(ALL, ALL))[:5]
OVERLOAD = {"error": "Unavailable", "message": "overloaded: a share is full", "timeout_seconds": 1}


def failure(error):
    return {"error": error, "version": None}


def twice(left, right=None):
    return Digest.of(TWICE.answer(left, left if right is None else right))


def ingest(key, rows, version):
    return Ingest(catalog="c", key=key, rows=rows, row_count=len(rows), version=version)


def holding(pairs, **fields):
    return {"error": None, "answer": Digest.of(pairs), **fields}


STORY = {
    "first": ingest("first", FIRST, 1),
    "second": ingest("second", SECOND, 2),
    "select": Select(statement=TWICE, version=2, answer=twice(BOTH)),
    "flight": Select(statement=TWICE, is_by_flight=True, answer=twice(BOTH)),
    "doubt": Save(name="s", prepared=OURS, timeout_seconds=1, **failure("OutcomeUnknown")),
    "early look": Reread(name="s", **holding(PAIRS, version=3)),
    "save": Save(name="s", prepared=OURS, version=3),
    "save again": Save(name="s", prepared=OURS, version=3),
    "rival": Save(name="s", prepared=THEIRS, **failure("Conflict")),
    "catalog's name": Save(name="c", prepared=THEIRS, **failure("Conflict")),
    "refusal": Save(name="r", prepared=OURS, timeout_seconds=1, **failure("Unavailable")),
    "refused table": Reread(name="r", **failure("NotFound")),
    "third": ingest("third", THIRD, 4),
    "look": Reread(name="s", **holding(PAIRS, version=4)),
    "look back": Reread(name="s", at=2, **failure("NotFound")),
    "drop": Discard(name="s", version=5),
    "late look": Reread(name="s", **failure("NotFound")),
    "listing": Listing(user="ada", owners={"1": "ada"}),
    "stranger": Cancel(user="eve", id="1", owner="ada", **failure("NotFound")),
    "stream": Select(statement=JOIN, user="ada", version=5, fragment=STREAM, error="Cancelled"),
    "cancel": Cancel(user="ada", id="1", owner="ada"),
    "flood": Select(statement=JOIN, user=FLOODER, **OVERLOAD),
}


def broken_promises(changes):
    """Each call lasts into the next, if it is a stream, and otherwise ends before it."""
    calls = [
        replace(call, began=step, ended=step + 0.5 + (name == "stream"), **changes.get(name, {}))
        for step, (name, call) in enumerate(STORY.items())
    ]
    return {violation.promise for violation in checker.check(Record(calls))}


def with_swapped_separations():
    pairs = PAIRS.copy()
    pairs["sep_arcsec"][:2] = PAIRS["sep_arcsec"][1::-1]
    return pairs


def test_the_true_story_breaks_no_promise():
    assert broken_promises({}) == set()


LIES = {
    "a partial aggregate": ("selected", "select", {"answer": twice(BOTH[1:])}),
    "two versions in a statement": ("selected", "select", {"answer": twice(FIRST, BOTH)}),
    "a stale statement": ("selected", "select", {"version": 1, "answer": twice(FIRST)}),
    "a catalog lost to SQL": ("selected", "select", {"answer": None, **failure("NotFound")}),
    "a stale flight": ("selected", "flight", {"answer": twice(FIRST)}),
    "a flight from the future": ("selected", "flight", {"answer": twice(ALL)}),
    "two versions in a flight": ("selected", "flight", {"answer": twice(FIRST, BOTH)}),
    "a row twice in a stream": ("selected", "stream", {"fragment": STREAM[[0, 0]]}),
    "a false row in a stream": ("selected", "stream", {"fragment": STREAM + 1}),
    "a second table": ("saved", "save again", {"version": 6}),
    "two winners": ("saved", "rival", {"error": None, "version": 3}),
    "a conflict with itself": ("saved", "save again", failure("Conflict")),
    "a conflict with nothing": ("saved", "refusal", failure("Conflict")),
    "a catalog overwritten": ("saved", "catalog's name", {"error": None, "version": 6}),
    "a refusal that had committed": ("saved", "doubt", failure("Unavailable")),
    "a doubt settled wrongly": ("saved", "save", failure("Unavailable")),
    "a save in the past": ("saved", "refusal", {"error": None, "version": 3}),
    "a save that lost its catalog": ("saved", "refusal", failure("NotFound")),
    "a save at a batch's version": ("ordered", "refusal", {"error": None, "version": 4}),
    "half a table": ("kept", "early look", holding(PAIRS[::2])),
    "a piece twice": ("kept", "look", holding(np.append(PAIRS[1:], PAIRS[-1:]))),
    "swapped separations": ("kept", "look", holding(with_swapped_separations())),
    "a table that grows": ("kept", "look", holding(once_each(pairs_within(ALL, ALL, 600)))),
    "a table lost": ("kept", "look", failure("NotFound")),
    "a stale look": ("kept", "look", {"version": 3}),
    "a table before its version": ("kept", "look back", holding(PAIRS, version=2)),
    "a table after its drop": ("kept", "late look", holding(PAIRS, version=5)),
    "a refused table shown": ("kept", "refused table", holding(PAIRS, version=3)),
    "a table not found to drop": ("kept", "drop", failure("NotFound")),
    "a drop of nothing": ("kept", "drop", {"name": "r"}),
    "another's query listed": ("private", "listing", {"user": "eve"}),
    "another's query cancelled": ("private", "stranger", {"error": None}),
    "a stream cancelled unasked": ("private", "cancel", {"user": "eve", **failure("NotFound")}),
    "a bystander refused": ("fair", "flood", {"user": "ada"}),
    "a patient save given up": ("available", "doubt", {"timeout_seconds": 60}),
    "a patient statement given up": (
        "available",
        "flight",
        {"error": "Unavailable", "answer": None},
    ),
    "a strange error of a save": ("explicit", "refusal", failure("Cancelled")),
}


@pytest.mark.parametrize(("promise", "step", "change"), LIES.values(), ids=LIES)
def test_a_lie_to_an_analyst_is_caught(promise, step, change):
    assert promise in broken_promises({step: change})
