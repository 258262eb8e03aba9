"""Checks this night's record.

keys      A key has one version, which no other has. Other rows under it are a `Conflict`.
objects   A receipt's object ids are those of a replay of the batches in the order of versions.
receipts  A receipt has the pairs of its version, with its own catalog and with the stars as moved.
fresh     An answer is of the version that was asked for, or has all that was acknowledged before.
exact     Rows, columns, light curves, objects, matches and groups are those of their version.
private   A user sees the private table only while they may, and always while they surely may.
answered  A patient call fails only under a fault beyond the promise, and no error is without cause.
"""

import math
from collections import defaultdict

import numpy as np
import pyarrow as pa

from tests.audit import reference
from tests.audit.checker import heals
from tests.audit.record import NO_ANSWER, PATIENT_SECONDS, Violation
from tests.audit.survey.clients import pairs_of
from tests.audit.survey.record import Ask, Look, Send, Step, Withdraw
from tests.audit.survey.truth import Truth

# The steps that let each user see the table, and those that end it.
DOORS = {"owner": ("create", ["drop"]), "guest": ("share", ["unshare", "drop"])}


def keys(_, truth):
    owners = {call.version: key for key, call in truth.batches.items()}
    for call in truth.receipts:
        if call.is_forged or owners.get(call.version) != call.key:
            yield "its key or its version was taken twice", call


def objects(_, truth):
    for call in truth.receipts:
        rows = truth.batch(call.version)
        ids = truth.object_ids[rows["place"]].tolist()
        expected = sorted(zip(rows["id"].tolist(), ids, strict=True))
        if call.objects is not None and sorted(call.objects) != expected:
            yield f"it differs in {sorted(set(call.objects) ^ set(expected))[:6]}", call


def receipts(_, truth):
    for call in truth.receipts:
        expected = truth.receipt_pairs(call.version)
        for name, got in call.pairs.items():
            if difference := reference.difference(got, expected[name]):
                yield f"with {name}, {difference}", call


def fresh(record, _):
    writes = [call for call in record.only(Send | Withdraw) if call.version]
    told, ended = np.array([(call.version, call.ended) for call in writes]).T
    for call in _answers(record):
        if call.at and call.version != call.at:
            yield "it is of another version", call
        if not call.at and call.version < told[ended < call.began].max(initial=0):
            yield "it lacks an acknowledged write", call


def exact(record, truth):
    if not any(call.kind == "rows" and not call.cone for call in _answers(record)):
        yield "there was no last reading", None
    for call in _answers(record):
        if difference := _difference(call, truth):
            yield difference, call


def _answers(record):
    return [call for call in record.only(Ask) if not call.error]


def _difference(call, truth):
    version, rows = call.version, truth.held(call.version, call.cone)
    match call.kind:
        case "rows" | "light curve":
            if call.object_id:
                rows = rows[truth.object_ids[rows["place"]] == call.object_id]
            return _table_difference(call.answer, truth.columns(rows, version), "id")
        case "objects":
            founded = truth.objects[truth.objects["came"] <= version]
            founded = reference.selected(founded, call.cone, None)
            columns = [founded[name].copy() for name in ("id", "ra", "dec")]
            expected = pa.table(columns, names=["object_id", "ra", "dec"])
            return _table_difference(call.answer, expected, "object_id")
        case "groups":
            return _group_difference(call.answer.sort_by("id"), *truth.groups(rows, version))
        case "self-match":
            expected = reference.once_each(truth.own_pairs(rows, version))
        case "outer match":
            expected = truth.outer_pairs(rows, version, call.cone)
        case "moving match":
            expected = truth.moving.of(rows)
    return reference.difference(pairs_of(call.answer), expected)


def _table_difference(got, expected, key):
    counts = f"{len(got)} rows for {len(expected)}"
    got, expected = (table.sort_by(key).to_pydict() for table in (got, expected))
    wrong = sorted(name for name in got | expected if got.get(name) != expected.get(name))
    return f"{counts}, and these columns differ: {wrong}" if wrong else None


def _group_difference(got, ids, labels):
    if got["id"].to_pylist() != ids.tolist():
        return f"{len(got)} rows are grouped, which are not the {len(ids)} that are stored"
    theirs, ours = got["group_id"].to_pylist(), labels.tolist()
    are_alike = len(set(theirs)) == len(set(ours)) == len(set(zip(theirs, ours, strict=True)))
    if not are_alike or got["group_size"].to_pylist() != np.bincount(labels)[labels].tolist():
        return "the groups are not the connected components"
    return None


def private(record, _):
    attempts = defaultdict(list)
    for step in record.only(Step):
        attempts[step.rows, step.verb].append(step)
    # By user and table: from when and until when it may be seen, and when it must be.
    may, must = defaultdict(dict), defaultdict(dict)
    for (rows, verb), opening in attempts.items():
        for user, (opener, closers) in DOORS.items():
            if verb == opener:
                closing = next(filter(None, (attempts.get((rows, it)) for it in closers)), None)
                may[user][rows] = opening[0].began, closing[-1].ended if closing else math.inf
                must[user][rows] = opening[-1].ended, closing[0].began if closing else math.inf
    for look in record.only(Look):
        if look.rows is not None:
            since, until = may[look.user].get(look.rows, (math.inf, 0))
            if look.ended < since or until < look.began:
                yield "it saw a table that it may not see", look
        elif not look.error and any(
            since < look.began and look.ended < until for since, until in must[look.user].values()
        ):
            yield "it did not see a table that it may see", look


def answered(record, _):
    beyond = [fault for fault in record.faults if not fault.is_promised]
    doubts = {(it.rows, it.verb) for it in record.only(Step) if it.error == "OutcomeUnknown"}
    for call in record.calls:
        is_short = isinstance(call, Send) and call.version and len(call.pairs) < 2
        if call.error in NO_ANSWER or is_short:
            is_patient = call.timeout_seconds == PATIENT_SECONDS
            if is_patient and not any(fault.overlaps(call) for fault in beyond):
                yield "a patient call did not get its whole answer", call
        elif isinstance(call, Step) and (call.verb, call.error) == ("drop", "NotFound"):
            if (call.rows, "drop") not in doubts:
                yield "the table was gone before it was dropped", call
        elif call.error and not (call.error == "Conflict" and getattr(call, "is_forged", False)):
            yield "this error has no cause", call
    for trouble in filter(None, [*record.crashes, record.breakdown]):
        yield trouble, None


def check(stars, record):
    truth = Truth(record, stars)
    for each in (keys, objects, receipts, fresh, exact, private, answered):
        for detail, call in each(record, truth):
            yield Violation(each.__name__, detail, call)
    yield from heals(record, truth)
