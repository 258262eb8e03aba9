"""A short story of removals and faults passes, and each lie told in it is caught by its rule."""

import math
from dataclasses import replace

import numpy as np
import pytest

from tests.audit import checker
from tests.audit.record import (
    Drop,
    Expire,
    Fault,
    Ingest,
    Lookup,
    Query,
    Question,
    Record,
    Retract,
    Wait,
)
from tests.audit.reference import pairs_within
from tests.audit.rows import Universe

RANDOM = np.random.default_rng(1)
UNIVERSE = Universe(RANDOM)
BAD, GOOD, NEW = (UNIVERSE.observe(RANDOM, 10) for _ in range(3))
AGAIN = NEW.copy()
AGAIN["id"] *= -1
BOTH, NOTHING = np.concatenate([BAD, GOOD]), BAD[:0]
DOUBT = {"error": "OutcomeUnknown", "version": None}
REFUSAL = {"error": "Unavailable", "version": None}
ABSENCE = {"error": "NotFound", "version": None}


def ingest(key, rows, version, life=0):
    return Ingest(catalog="c", life=life, key=key, rows=rows, row_count=len(rows), version=version)


def search(version=None, answer=None, at=None):
    error = "NotFound" if version is None else None
    return Query(question=Question("c", at=at), version=version, answer=answer, error=error)


STORY = {
    "bad": ingest("bad", BAD, 1),
    "good": ingest("good", GOOD, 2),
    "refused retraction": Retract(catalog="c", key="good", **REFUSAL),
    "doubtful retraction": Retract(catalog="c", key="bad", **DOUBT),
    "whole": search(3, BOTH),
    "retraction": Retract(catalog="c", key="bad", version=4),
    "unknown key": Retract(catalog="c", key="unsent", **ABSENCE),
    "after retraction": search(4, GOOD),
    "before retraction": search(3, BOTH, at=3),
    "bad again": ingest("bad", BAD, 1),
    "retraction again": Retract(catalog="c", key="bad", version=4),
    "refused drop": Drop(catalog="c", **REFUSAL),
    "still there": search(6, GOOD),
    "drop": Drop(catalog="c", version=8),
    "after drop": search(),
    "before drop": search(7, GOOD, at=7),
    "old key": Lookup(catalog="c", life=1, key="good"),
    "new": ingest("bad", NEW, 9, life=1),
    "between lives": search(at=8),
    "new life": search(10, NEW),
    "doubtful drop": Drop(catalog="c", life=1, **DOUBT),
    "not yet dropped": search(12, NEW),
    "matched before it lands": Ingest(
        catalog="e",
        key="again",
        rows=AGAIN,
        row_count=len(AGAIN),
        version=14,
        radii_arcsec={"c": 1.0},
        matches={"c": pairs_within(AGAIN, NEW, 1.0)},
    ),
    "nothing to drop": Drop(catalog="c", life=1, **ABSENCE),
    "gone": search(),
    "before doubtful drop": search(11, NEW, at=11),
    "last": Ingest(catalog="d", key="last", rows=NEW, row_count=len(NEW), version=16),
    "later": Ingest(catalog="d", key="later", rows=BAD, row_count=len(BAD), version=17),
    "expiry": Expire(before=17),
    "not yet expired": search(11, NEW, at=11),
    "soon expired": search(at=11),
    "expired": search(at=11),
    "expired receipt": Lookup(
        catalog="d", key="last", row_count=len(NEW), version=16, is_expired=True
    ),
}


def broken_promises(changes=None, order=STORY, **others):
    """The calls take turns, one to a second, and `changes` alters some by name."""
    changes = changes or {}
    assert changes.keys() <= STORY.keys()
    calls = [
        replace(
            STORY[name], began=turn, ended=turn + 0.5, timeout_seconds=1, **changes.get(name, {})
        )
        for turn, name in enumerate(order)
    ]
    return {violation.promise for violation in checker.check(Record(calls, **others))}


def answered(version, answer):
    return {"error": None, "version": version, "answer": answer}


def outage(began, ended, is_promised=True):
    return Fault("kill a rack and a node", [], is_promised, began, ended, held=(began, ended))


def test_the_true_story_breaks_no_promise():
    faults, waits = (
        [outage(0, 5), outage(2, 4, is_promised=False)],
        [Wait("health", "a wipe", 5, 9)],
    )
    assert broken_promises(faults=faults, waits=waits) == set()


LIES = {
    "a retracted batch shown": ("exact", {"after retraction": {"answer": BOTH}}),
    "half a batch retracted": ("exact", {"after retraction": {"answer": BOTH[5:]}}),
    "a retraction that alters the past": ("exact", {"before retraction": {"answer": GOOD}}),
    "a retracted batch sent back in": ("exact", {"still there": {"answer": BOTH}}),
    "a refused retraction applied": ("exact", {"still there": {"answer": NOTHING}}),
    "a drop that empties the past": ("exact", {"before drop": {"answer": NOTHING}}),
    "old rows in a new life": ("exact", {"new life": {"answer": np.concatenate([GOOD, NEW])}}),
    "an answer from before a retraction": ("fresh", {"after retraction": answered(3, BOTH)}),
    "an answer from before a drop": ("fresh", {"after drop": answered(7, GOOD)}),
    "a stale absence": ("fresh", {"new life": ABSENCE | {"version": 8}}),
    "a stale refusal": ("fresh", {"new life": REFUSAL | {"version": 8}}),
    "an absence at another version": ("fresh", {"before drop": ABSENCE | {"version": 8}}),
    "a drop that hides the past": ("fresh", {"before drop": ABSENCE}),
    "a doubtful drop that hides the past": ("fresh", {"before doubtful drop": ABSENCE}),
    "a refused drop applied": ("fresh", {"still there": ABSENCE}),
    "a new life lost": ("fresh", {"new life": ABSENCE}),
    "a retracted key freed": ("keys", {"bad again": {"version": 5}}),
    "a key that stays used after a drop": ("keys", {"new": {"error": "Conflict", "version": None}}),
    "a receipt that outlives its catalog": ("refused", {"old key": {"version": 2}}),
    "a retraction slipped into the past": (
        "ordered",
        {"doubtful retraction": REFUSAL, "whole": answered(4, GOOD)},
    ),
    "a drop slipped into the past": ("ordered", {"drop": {"version": 6}}),
    "a drop that shares a version": ("ordered", {"drop": {"version": 9}}),
    "a retraction with two versions": ("retracted", {"retraction again": {"version": 5}}),
    "a retraction before its batch": ("retracted", {"retraction": {"version": 0}}),
    "a retraction of nothing": ("retracted", {"unknown key": {"error": None, "version": 5}}),
    "a batch not found to retract": ("retracted", {"retraction again": ABSENCE}),
    "a drop before the last change": ("dropped", {"drop": {"version": 3}}),
    "a catalog not found to drop": ("dropped", {"doubtful drop": REFUSAL}),
    "a dropped catalog left empty": ("dropped", {"after drop": answered(8, NOTHING)}),
    "an answer between lives": ("dropped", {"between lives": answered(8, NOTHING)}),
    "a catalog back after a doubtful drop": ("dropped", {"gone": answered(15, NEW)}),
    "a broken stream after a doubtful drop": (
        "dropped",
        {"gone": REFUSAL | {"version": 15, "fragment": NEW[:3]}},
    ),
    "an answer at a version after a doubtful drop": ("exact", {"not yet dropped": {"version": 16}}),
    "a broken stream at such a version": (
        "exact",
        {"not yet dropped": REFUSAL | {"version": 16, "answer": None, "fragment": NEW[:3]}},
    ),
    "a version that outlives its expiry": ("expired", {"expired": answered(11, NEW)}),
    "matches that outlive their expiry": ("expired", {"expired receipt": {"is_expired": False}}),
    "a receipt that expires unasked": ("expired", {"expiry": {"before": 16}}),
    "a version that expires unasked": ("fresh", {"expiry": {"before": 11}}),
    "a refused expiry applied": ("fresh", {"expiry": REFUSAL}),
    "a strange error of a retraction": ("explicit", {"unknown key": {"error": "Conflict"}}),
    "a strange error of a drop": ("explicit", {"refused drop": {"error": "InvalidInput"}}),
}


@pytest.mark.parametrize(("promise", "changes"), LIES.values(), ids=LIES)
def test_a_lie_about_a_removal_is_caught(promise, changes):
    assert promise in broken_promises(changes)


def test_a_visit_matched_with_a_catalog_that_was_found_gone_is_caught():
    order = [name for name in STORY if name != "matched before it lands"]
    order.insert(order.index("gone") + 1, "matched before it lands")
    assert "matches" in broken_promises(order=order)


@pytest.mark.parametrize(
    ("rows", "broken"), [(NEW, set()), (GOOD, {"exact"})], ids=["true rows", "an old life's"]
)
def test_a_stream_may_be_the_last_to_see_a_catalog_though_it_breaks(rows, broken):
    order = [name for name in STORY if name != "matched before it lands"]
    stream = {"error": "Unavailable", "answer": None, "fragment": rows[:3]}
    assert broken_promises({"not yet dropped": stream}, order) == broken


@pytest.mark.parametrize(("version", "is_false"), [(12, False), (13, True), (9999, True)])
def test_a_doubtful_drop_precedes_later_queries_and_shares_no_version(version, is_false):
    """A later query is at version 14, which is a visit's. So the drop was at 13 or before."""
    order = [*list(STORY)[: list(STORY).index("gone") + 1], "not yet expired"]
    changes = {
        "not yet dropped": REFUSAL | {"version": version, "answer": None, "fragment": NEW[:3]},
        "matched before it lands": {"radii_arcsec": {}, "matches": {}},
        "not yet expired": {"question": Question("e"), "version": 14, "answer": AGAIN},
    }
    assert ("exact" in broken_promises(changes, order)) == is_false


@pytest.mark.parametrize(
    "held", [(0, 4), (2, 8), (7, 11)], ids=["no query", "no batch", "only a batch sent again"]
)
def test_a_standstill_under_a_promised_fault_is_caught(held):
    assert broken_promises(faults=[outage(*held)]) == {"live"}


def test_a_cluster_that_never_heals_is_caught():
    assert broken_promises(waits=[Wait("health", "a wipe", 5, math.inf)]) == {"heals"}


def test_a_night_that_ends_early_is_caught_and_its_cause_is_told():
    record = Record()
    with record.noting_a_breakdown():
        raise FileNotFoundError("a pack")
    [violation] = checker.check(record)
    assert violation.promise == "finished"
    assert "FileNotFoundError: a pack" in violation.detail
