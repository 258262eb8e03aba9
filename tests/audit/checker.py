"""Checks a record against what Skyweave promises. Each violation bears one of these names.

exact      An answer is the snapshot at its version: every pair once, no other, and every batch
           whole or absent, and gone from the version of its retraction or drop and no sooner.
           A partial one lacks just the left rows inside `missing`.
           What a stream yields before it raises is a part of that answer, with nothing twice.
matches    A receipt has the pairs with all committed before it, and those inside its batch once.
durable    An acknowledged batch keeps its receipt, whatever fails.
fresh      A query reflects every change acknowledged before it began, or is at the version asked.
ordered    Versions increase: no two changes share one, and none is slipped into the past.
keys       A key holds one set of rows and gives one receipt. Other rows, and only they, conflict.
refused    A batch that was only ever `Unavailable`, or that lacks a part, never appears.
settled    `Unavailable` settles a key: its rows had not committed, and will not unless sent again.
           So does `NotFound`, for want of a catalog to match.
retracted  A retraction follows its batch, and has one version however often it is sent. An
           acknowledged batch is always found. Its key stays used, under `durable` and `keys`.
dropped    A drop follows all that its catalog held, and finds it unless an earlier drop was in
           doubt. From then on the name gives no answer until it is filled again, with fresh keys.
expired    A version ends only by an `expire`, and within two seconds of it. Its receipts say so.
marked     Sky is missing only if the caller allows it, and only under faults beyond the promise.
available  Without one rack and one more process, patient calls succeed, and nothing crashes.
           Only a stream that has begun may raise, and only if a gateway is struck during it.
live       While such a fault is in full force, new batches commit and queries are answered.
heals      With nobody's help, health returns after every fault, a lost steward is succeeded,
           a joined node is given rows, and a drained one leaves.
explicit   A call fails only with an error that the interface gives for it.
finished   The night was played to its end. If not, the other checks may report false alarms.

The promises about SQL, saving and sharing are in `analyst_checker`.
"""

import math

import numpy as np

from tests.audit import analyst_checker, reference
from tests.audit.history import History, grouped, has_whole_receipt, may_commit, newest_version_by
from tests.audit.record import (
    NO_ANSWER,
    PATIENT_SECONDS,
    Cancel,
    Discard,
    Drop,
    Expire,
    Ingest,
    Listing,
    Lookup,
    Prepare,
    Query,
    Reread,
    Retract,
    Save,
    Select,
    Violation,
)

EXPIRY_SECONDS = 2


def check(record):
    history = History(record)
    return [violation for each in CHECKS for violation in each(record, history)]


def exact(record, history):
    for query in record.only(Query):
        if query.was_served:
            question = query.question
            left, right = (
                history.snapshot(side, query.version) if isinstance(side, str) else side
                for side in (question.left, question.right)
            )
            expected = reference.answer(question, left, right, query.missing)
            got = query.answer
            if query.error:
                got, expected = query.fragment, reference.among(expected, query.fragment)
            if difference := reference.difference(got, expected):
                yield Violation("exact", difference, query)


def matches(_, history):
    for key, batch in history.batches.items():
        yield from matches_of(history, key, batch)


def matches_of(history, key, batch):
    radii = batch.parts[None].radii_arcsec if None in batch.parts else {}
    expected = {}
    for catalog, radius in radii.items():
        before = history.snapshot(catalog, batch.version - 1)
        expected[catalog] = reference.pairs_within(batch.rows, before, radius)
        if catalog == key[0]:
            inside = reference.once_each(reference.pairs_within(batch.rows, batch.rows, radius))
            expected[catalog] = np.concatenate([expected[catalog], inside])
    for call in filter(has_whole_receipt, history.calls_by_key[key]):
        if call.is_expired:
            continue
        if call.matches.keys() != expected.keys():
            yield Violation("matches", f"it has matches with {list(call.matches)}", call)
            continue
        for catalog, pairs in expected.items():
            if difference := reference.difference(call.matches[catalog], pairs):
                yield Violation("matches", f"with {catalog}, {difference}", call)


def durable(_, history):
    for calls in history.calls_by_key.values():
        since = min((call.ended for call in calls if has_whole_receipt(call)), default=math.inf)
        for call in calls:
            is_denial = call.error in (None, "NotFound") and not has_whole_receipt(call)
            if call.began > since and is_denial:
                yield Violation("durable", "an acknowledged batch has no receipt", call)


def fresh(record, history):
    receipts = list(filter(has_whole_receipt, record.calls))
    newest_by = history.newest_change_by
    receipts = grouped(receipts, lambda call: call.catalog)
    for query in record.only(Query):
        question = query.question
        owed = (_must_find(history, receipts, query, each) for each in question.catalogs)
        if query.error == "NotFound" and all(owed):
            yield Violation("fresh", "an acknowledged catalog was not found", query)
        if query.version is None:
            continue
        if question.at is not None:
            if query.version != question.at:
                yield Violation("fresh", f"version {question.at} was asked for", query)
        elif query.version < (newest := newest_by(query.began)):
            yield Violation("fresh", f"version {newest} had been acknowledged", query)


def ordered(record, history):
    removals = [
        *((version, history.retracts_by_key[key]) for key, version in history.retracted.items()),
        *((version, history.drops_by_life[life]) for life, version in history.dropped.items()),
    ]
    if len(set(history.versions)) < len(history.versions):
        yield Violation("ordered", "two changes share a version")
    parts = [
        (batch.version, _sendings(history, key, taken))
        for key, batch in history.batches.items()
        for taken in batch.parts.values()
    ]
    newest_by = newest_version_by(call for call in record.calls if call.version is not None)
    for version, calls in parts + removals:
        first = min(filter(may_commit, calls), key=lambda call: call.began)
        if newest_by(first.began) >= version:
            yield Violation("ordered", f"version {version} had already passed", first)


def keys(_, history):
    for key, calls in history.calls_by_key.items():
        batch = history.batches.get(key)
        for call in calls:
            taken = batch and isinstance(call, Ingest) and batch.parts.get(call.part)
            if call.error == "Conflict" and (not taken or taken.rows is call.rows):
                yield Violation("keys", "no other rows hold this key", call)
            if call.error is None and taken and taken.rows is not call.rows:
                yield Violation("keys", "other rows hold this key", call)
            receipt = (call.version, call.row_count)
            if has_whole_receipt(call) and receipt != (batch.version, len(batch.rows)):
                yield Violation("keys", f"not {len(batch.rows)} rows at {batch.version}", call)


def refused(_, history):
    for key, batch in history.batches.items():
        part = next(iter(batch.parts), None)
        if len(batch.parts) < (part[1] if part else 1):
            yield Violation("refused", f"{key} appeared at version {batch.version}")


def settled(_, history):
    for key, batch in history.batches.items():
        for taken in batch.parts.values():
            sendings = _sendings(history, key, taken)
            for call in sendings:
                # What overlaps or follows a refusal may commit, unless a receipt came before it.
                is_open = any(may_commit(each) and each.ended > call.began for each in sendings)
                was_taken = any(each.error is None and each.ended < call.began for each in sendings)
                if call.error in ("Unavailable", "NotFound") and (was_taken or not is_open):
                    yield Violation("settled", f"it committed at version {batch.version}", call)


def retracted(_, history):
    for key, calls in history.retracts_by_key.items():
        batch, receipts = history.batches.get(key), history.calls_by_key.get(key, [])
        since = min((call.ended for call in receipts if has_whole_receipt(call)), default=math.inf)
        for call in calls:
            if call.error == "NotFound" and call.began > since:
                yield Violation("retracted", "an acknowledged batch was not found", call)
            if call.error is None and not (batch and batch.version < call.version):
                yield Violation("retracted", "no such batch came before it", call)
            if call.error is None and call.version != history.retracted[key]:
                yield Violation("retracted", f"it was at version {history.retracted[key]}", call)


def dropped(record, history):
    gone = {}
    for life, calls in history.drops_by_life.items():
        for call in calls:
            if call.error is None and call.version <= history.last_change(life):
                yield Violation("dropped", "its catalog changed after it", call)
            if call.error == "NotFound":
                gone[call.catalog] = call.ended
                if not any(each.error == "OutcomeUnknown" for each in calls):
                    yield Violation("dropped", "nothing had dropped this catalog", call)
    names = {catalog for catalog, _ in history.drops_by_life}
    for query in record.only(Query):
        for catalog in query.question.catalogs & names if query.was_served else ():
            is_late = query.question.at is None and query.began > gone.get(catalog, math.inf)
            if is_late or not history.exists(catalog, query.version):
                yield Violation("dropped", f"there was no {catalog} to answer from", query)


def expired(record, history):
    receipts = list(filter(has_whole_receipt, record.calls))
    for call in (call for call in receipts if call.is_expired):
        if call.matches or not history.may_have_expired(call.version, call.ended):
            yield Violation("expired", "it has matches, or nothing had ended its version", call)
    answers = [call for call in record.only(Query) if call.error is None]
    for call in answers + [call for call in receipts if not call.is_expired]:
        if history.has_expired(call.version, call.began - EXPIRY_SECONDS):
            yield Violation("expired", "its version had expired", call)


def marked(record, _):
    for query in record.only(Query):
        if query.missing and not (query.question.allow_partial and _is_excused(record, query)):
            yield Violation("marked", f"{len(query.missing)} ranges are missing", query)


def available(record, _):
    for call in record.calls:
        is_patient = call.timeout_seconds >= PATIENT_SECONDS
        has_failed = call.error in NO_ANSWER
        if is_patient and has_failed and not (_is_excused(record, call) or _was_cut(record, call)):
            yield Violation("available", "a patient call failed", call)
    for crash in record.crashes:
        yield Violation("available", f"a process is dead: {crash}")


def live(record, history):
    # A batch that is sent again proves nothing, for it need not commit.
    commits = [calls[0] for calls in history.calls_by_key.values() if isinstance(calls[0], Ingest)]
    for fault in record.faults:
        if fault.is_promised and fault.held:
            began, ended = fault.held
            for noun, calls in [("new batch", commits), ("query", record.only(Query))]:
                if not any(began <= c.began and c.ended <= ended and not c.error for c in calls):
                    yield Violation("live", f"no {noun} got through under: {fault.kind}")


def heals(record, _):
    for wait in record.waits:
        if wait.ended == math.inf:
            told = f"waited in vain for {wait.goal}, after: {wait.cause}{wait.last_word}"
            yield Violation("heals", told)


def explicit(record, _):
    allowed = {
        Ingest: ("Unavailable", "OutcomeUnknown", "Conflict"),
        Retract: ("Unavailable", "OutcomeUnknown", "NotFound"),
        Drop: ("Unavailable", "OutcomeUnknown", "NotFound"),
        Expire: ("Unavailable", "OutcomeUnknown"),
        Lookup: ("Unavailable", "NotFound"),
        Query: ("Unavailable", "NotFound"),
        Select: ("Unavailable", "NotFound", "Cancelled"),
        Listing: ("Unavailable",),
        Cancel: ("Unavailable", "NotFound"),
        Prepare: ("Unavailable", "NotFound"),
        Save: ("Unavailable", "OutcomeUnknown", "Conflict", "NotFound"),
        Reread: ("Unavailable", "NotFound"),
        Discard: ("Unavailable", "OutcomeUnknown", "NotFound"),
    }
    for call in record.calls:
        if call.error and call.error not in allowed[type(call)]:
            yield Violation("explicit", "this call has no such error", call)


def finished(record, _):
    if record.breakdown:
        yield Violation("finished", f"the audit itself raised\n{record.breakdown}")


def _sendings(history, key, taken):
    calls = history.calls_by_key[key]
    return [call for call in calls if isinstance(call, Ingest) and call.rows is taken.rows]


def _must_find(history, receipts, query, catalog):
    at = query.question.at if query.version is None else query.version
    if at is not None:
        return history.exists(catalog, at) and not history.may_have_expired(at, query.ended)
    lives = {call.life for call in receipts[catalog] if call.ended < query.began}
    drops = (history.drops_by_life.get((catalog, life), []) for life in lives)
    return any(
        not any(call.error != "Unavailable" and call.began < query.ended for call in calls)
        for calls in drops
    )


def _is_excused(record, call):
    return any(fault.overlaps(call) for fault in record.faults if not fault.is_promised)


def _was_cut(record, call):
    """Rows that a caller already holds cannot be taken back, so their stream cannot start again."""
    has_begun = isinstance(call, Query | Select) and call.fragment is not None
    return has_begun and any(blow.overlaps(call) for blow in record.gateway_blows)


CHECKS = [
    finished,
    exact,
    matches,
    durable,
    fresh,
    ordered,
    keys,
    refused,
    settled,
    retracted,
    dropped,
    expired,
    marked,
    available,
    live,
    heals,
    explicit,
    *analyst_checker.CHECKS,
]
