"""A short story of a contested name passes, and each lie told in it is caught by its rule."""

from dataclasses import replace

import numpy as np
import pytest

from tests.audit import checker as usual_checker
from tests.audit.record import PATIENT_SECONDS, Fault, Ingest, Query, Question, Retract
from tests.audit.reference import pairs_within
from tests.audit.rough import checker
from tests.audit.rough.record import Census, Checkup, Download, Move, RoughRecord
from tests.audit.rows import Universe

ONE, TWO, LOAD, LAST = {1: 10}, {2: 10}, {3: 5, 4: 5}, {5: 10}
DOUBT = {"error": "OutcomeUnknown", "version": None, "timeout_seconds": 1}


def move(verb, key="", batches=None, **outcome):
    return Move(verb=verb, name="c", key=key, batches=batches or {}, **outcome)


def failure(error):
    return {"error": error, "version": None}


STORY = {
    "first": move("ingest", "a", ONE, version=1),
    "other rows": move("ingest", "a", TWO, error="Conflict"),
    "stranger": move("ingest", "s", {9: 10}, error="Denied", owed_error="Denied"),
    "retraction": move("retract", "a", version=2),
    "lost batch": move("ingest", "b", {8: 10}, **DOUBT),
    "drop": move("drop", version=3),
    "nothing to drop": move("drop", error="NotFound"),
    "lost drop": move("drop", **DOUBT),
    "lost part": move("ingest", "m", {6: 5, 7: 5}, part=0, **DOUBT),
    "load given up": move("retract", "m", version=4),
    "its other part": move("ingest", "m", {6: 5, 7: 5}, part=1, **DOUBT),
    "part": move("ingest", "l", LOAD, part=0, version=5, parts_awaited=1),
    "last part": move("ingest", "l", LOAD, part=1, version=6),
    "unseen batch": move("ingest", "c", LAST, **DOUBT),
}
STATES = [None, ONE, {}, None, None, None, LOAD, LOAD | LAST]


def broken_promises(changes=None, states=None, **more):
    """The moves take turns, one to a second. `changes` alters some, and `states` some versions."""
    moves = [
        replace(each, **{"began": turn, "ended": turn + 0.5} | (changes or {}).get(name, {}))
        for turn, (name, each) in enumerate(STORY.items())
    ]
    states = list((dict(enumerate(STATES)) | (states or {})).values())
    return broken(RoughRecord(moves=moves, states={"c": states}, **more))


def broken(record):
    return {violation.promise for violation in checker.check(record)}


def test_the_true_story_breaks_no_promise():
    assert broken_promises() == set()


LIES = {
    "half a batch": ("authored", {}, {7: LOAD | {5: 4}}),
    "half a load": ("authored", {}, {5: {3: 5}}),
    "a batch that vanishes": ("authored", {}, {8: LAST}),
    "a refused batch applied": ("authored", {"unseen batch": failure("Unavailable")}, {}),
    "a stranger's batch applied": ("authored", {}, {8: LOAD | LAST | {9: 10}}),
    "a drop that leaves its catalog": ("done", {}, {3: {}}),
    "a retraction that leaves its batch": ("done", {}, {2: ONE}),
    "a receipt for another version": ("done", {"last part": {"version": 7}}, {}),
    "a receipt from before a drop": (
        "done",
        {"unseen batch": {"key": "a", "batches": ONE, "error": None, "version": 1}},
        {},
    ),
    "a batch that lands after a drop": ("void", {}, {8: LOAD | LAST | {8: 10}}),
    "a part that lands after its load's end": ("void", {}, {8: LOAD | LAST | {6: 5, 7: 5}}),
    "a late drop of a newer catalog": ("void", {}, {8: None}),
    "a conflict with nothing": ("grounded", {"other rows": {"key": "free"}}, {}),
    "a batch not found to retract": (
        "grounded",
        {"other rows": {"verb": "retract", "batches": {}, "error": "NotFound"}},
        {},
    ),
    "a catalog not found to drop": (
        "grounded",
        {"other rows": {"verb": "drop", "batches": {}, "error": "NotFound"}},
        {},
    ),
    "a drop that conflicts with nothing": (
        "grounded",
        {"nothing to drop": failure("Conflict")},
        {},
    ),
    "a patient call that fails": ("grounded", {"other rows": failure("Unavailable")}, {}),
    "a drop that is blamed falsely": (
        "grounded",
        {"other rows": failure("Unavailable") | {"message": "it was dropped"}},
        {},
    ),
    "a stranger let in": ("barred", {"stranger": failure("Conflict")}, {}),
}


@pytest.mark.parametrize(("promise", "changes", "states"), LIES.values(), ids=LIES)
def test_a_lie_about_a_contested_name_is_caught(promise, changes, states):
    assert promise in broken_promises(changes, states)


@pytest.mark.parametrize(("seconds", "found"), [(2, set()), (PATIENT_SECONDS - 1, {"grounded"})])
def test_a_write_that_a_drop_overtakes_may_fail_but_only_promptly(seconds, found):
    outcome = {
        "timeout_seconds": PATIENT_SECONDS,
        "message": "it was dropped",
        "ended": 4 + seconds,
    }
    assert broken_promises({"lost batch": outcome}) == found


@pytest.mark.parametrize(
    ("error", "message", "struck_at", "found"),
    [
        ("OutcomeUnknown", "the token lacks the right", 2, set()),
        ("OutcomeUnknown", "the token lacks the right", 3, {"barred"}),
        ("OutcomeUnknown", "the call timed out", 2, {"barred"}),
        ("Unavailable", "the token lacks the right", 2, {"barred"}),
    ],
)
def test_a_denial_is_in_doubt_only_beside_a_struck_gateway(error, message, struck_at, found):
    changes = {"stranger": {"error": error, "message": message}}
    blows = [Fault("cut", ["gateway-1"], True, struck_at, struck_at + 1)]
    assert broken_promises(changes, gateway_blows=blows) == found
    assert "authored" in broken_promises(changes, {8: LOAD | LAST | {9: 10}}, gateway_blows=blows)


RANDOM = np.random.default_rng(1)
UNIVERSE = Universe(RANDOM)
FEW, MANY = UNIVERSE.observe(RANDOM, 10), UNIVERSE.observe(RANDOM, 2000)
CALLS = [
    Ingest(catalog="a", key="k", rows=MANY, row_count=2000, version=1, began=0, ended=1),
    Ingest(catalog="b", key="k", rows=FEW, row_count=10, version=2, began=2, ended=5),
    Retract(catalog="a", key="k", version=3, began=6, ended=7),
]


@pytest.mark.parametrize(
    ("began", "rows", "is_true"),
    [
        (3, {"a": 2000}, True),
        (3, {"a": 2000, "b": 10}, True),
        (8, {"a": 0, "b": 10}, True),
        (3, {"a": 2000, "b": 9}, False),
        (3, {"a": 0, "b": 10}, False),
        (8, {"a": 2000, "b": 10}, False),
        (8, {"b": 10}, False),
    ],
)
def test_a_list_of_catalogs_must_be_of_one_version_of_its_time(began, rows, is_true):
    census = Census(rows=rows, began=began, ended=began + 1)
    assert broken(RoughRecord(CALLS, censuses=[census])) == (set() if is_true else {"counted"})


def test_a_match_with_an_upload_on_the_right_is_checked():
    upload = UNIVERSE.observe(RANDOM, 2000)
    pairs = pairs_within(MANY, upload, 3.0)
    for answer, found in [(pairs, []), (pairs[1:], ["exact"])]:
        query = Query(question=Question("a", upload, 3.0), version=1, answer=answer, ended=1)
        record = RoughRecord([CALLS[0], query])
        assert [each.promise for each in usual_checker.check(record)] == found


DOWN = ["node-1", "ledger-1"]
TRUTHS_AND_LIES = [
    ("timely", "censuses", *([Census(ended=end, error="Unavailable")] for end in (61, 70))),
    ("uncut", "downloads", *([Download(owed_rows=9, rows=rows)] for rows in (9, 8))),
    ("candid", "checkups", [Checkup(DOWN, DOWN, False, 0)], [Checkup(DOWN, DOWN[:1], False, 0)]),
    ("candid", "checkups", [Checkup(DOWN, DOWN, False, 0)], [Checkup(DOWN, DOWN, True, 0)]),
    ("candid", "checkups", [Checkup(DOWN, DOWN, False, 0)], [Checkup(DOWN, DOWN, False, 1)]),
    ("restored", "restores", [[6, 7, 0]], [[7, 5, 0]]),
    ("restored", "restores", [[0]], [[6, 6]]),
    ("untouched", "touched_disks", [], ["node-1"]),
    ("small", "peak_mib", {"node-1": 4096}, {"node-1": 4097}),
]


@pytest.mark.parametrize(("promise", "field", "truth", "lie"), TRUTHS_AND_LIES)
def test_a_lie_about_the_cluster_is_caught(promise, field, truth, lie):
    assert broken(RoughRecord(**{field: truth})) == set()
    assert broken(RoughRecord(**{field: lie})) == {promise}
