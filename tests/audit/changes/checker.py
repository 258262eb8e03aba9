"""Checks this night's record. The truth is worked out from what the senders were told, and no more.

keys       A key has one version, which no other batch has, and a refused batch is never stored.
replaced   A batch leaves its catalog once, after it came. Of two that replace it, one is refused,
           and no batch is refused without such a cause.
receipts   A receipt says whether its batch has been retracted. It has the batch's pairs with what
           the catalog holds at its version, and so none with the rows that it replaces.
followed   A follower gets every change after `since`, once and in order, with a version's
           retractions first and its last change marked.
listed     `batches` gives the list of one version, which has all that was acknowledged before.
searched   A search gives the rows and the columns of its version, or those rows of one batch.
answered   Patient writes and the last readings get an answer. No call gets an error without cause.
"""

import math
from collections import defaultdict
from itertools import groupby, zip_longest

import numpy as np
import pyarrow as pa

from tests.audit import reference
from tests.audit.changes.record import RADIUS_ARCSEC, Follow, ListBatches, Search, Send, Withdraw
from tests.audit.checker import heals
from tests.audit.record import NO_ANSWER, PATIENT_SECONDS, Violation
from tests.audit.rows import ROW


class Truth:
    def __init__(self, record):
        self.acknowledged = [call for call in record.only(Send | Withdraw) if not call.error]
        sends = [call for call in self.acknowledged if isinstance(call, Send)]
        self.batches = {call.key: call for call in sorted(sends, key=lambda call: call.version)}
        self.removals = defaultdict(list)
        for call in self.acknowledged:
            for key in call.replaces if isinstance(call, Send) else [call.key]:
                self.removals[key].append(call)
        self.left_at = {key: calls[0].version for key, calls in self.removals.items()}

    def newest_before(self, call):
        """The newest version that a client had been told of when `call` began."""
        return max((it.version for it in self.acknowledged if it.ended < call.began), default=0)

    def held_at(self, version):
        return [
            batch
            for key, batch in self.batches.items()
            if batch.version <= version < self.left_at.get(key, math.inf)
        ]

    def changes(self):
        """As (version, is an arrival, key, rows), in order."""
        came = [(it.version, True, key, len(it.table)) for key, it in self.batches.items()]
        went = [(self.left_at[key], False, key, n) for _, _, key, n in came if key in self.left_at]
        return sorted(came + went)

    def listing(self, since, version):
        for key, batch in self.batches.items():
            if (since or 0) < batch.version <= version:
                is_gone = self.left_at.get(key, math.inf) <= version
                left_at = self.left_at[key] if is_gone else None
                yield key, batch.version, len(batch.table), is_gone, left_at

    def table(self, batches, version):
        """Their rows, with the columns of all batches up to `version`, even of retracted ones."""
        schemas = [it.table.schema for it in self.batches.values() if it.version <= version]
        empty = pa.unify_schemas(schemas, promote_options="permissive").empty_table()
        tables = [empty, *(batch.table for batch in batches)]
        return pa.concat_tables(tables, promote_options="permissive")


def check(record):
    truth = Truth(record)
    checks = keys, replaced, receipts, followed, listed, searched, answered, heals
    return [violation for each in checks for violation in each(record, truth)]


def keys(record, truth):
    owners = {batch.version: key for key, batch in truth.batches.items()}
    for call in record.only(Send):
        if call.error is None and owners.get(call.version) != call.key:
            yield Violation("keys", "its key has another version, or its version another key", call)
        if call.error == "Conflict" and call.key in truth.batches:
            yield Violation("keys", "the same batch was both stored and refused", call)


def replaced(record, truth):
    for key, calls in truth.removals.items():
        versions = {call.version for call in calls}
        if len(versions) > 1 or (
            key in truth.batches and min(versions) <= truth.batches[key].version
        ):
            yield Violation("replaced", f"{key} left at {sorted(versions)}", calls[-1])
    # A batch that was acknowledged may have been stored by an earlier attempt that ended in doubt.
    doubtful = [
        call
        for call in record.only(Send)
        if call.error == "OutcomeUnknown" and call.key in truth.batches
    ]
    for call in record.only(Send):
        rivals = [rival for key in call.replaces for rival in truth.removals.get(key, [])]
        others = (rival for rival in doubtful if rival.key != call.key)
        rivals += [rival for rival in others if set(rival.replaces) & set(call.replaces)]
        if call.error == "Conflict" and not any(rival.began < call.ended for rival in rivals):
            yield Violation("replaced", "nobody had retracted what it replaces", call)


def receipts(record, truth):
    positions = {key: _positions(batch.table) for key, batch in truth.batches.items()}
    for call in record.only(Send):
        if call.error:
            continue
        left_at = truth.left_at.get(call.key)
        is_known = left_at is not None and left_at <= truth.newest_before(call)
        if call.retracted_at != left_at and (is_known or call.retracted_at is not None):
            yield Violation("receipts", f"the batch was retracted at {left_at}", call)
        if call.pairs is not None:
            rows = positions[call.key]
            others = [positions[it.key] for it in truth.held_at(call.version) if it.key != call.key]
            outside = reference.pairs_within(
                rows, np.concatenate([rows[:0], *others]), RADIUS_ARCSEC
            )
            inside = reference.once_each(reference.pairs_within(rows, rows, RADIUS_ARCSEC))
            if difference := reference.difference(call.pairs, np.concatenate([outside, inside])):
                yield Violation("receipts", difference, call)


def followed(record, truth):
    changes = truth.changes()
    for call in record.only(Follow):
        owed = [change for change in changes if change[0] > (call.since or 0)]
        got = [(it.version, not it.retracted, it.key, it.rows) for it in call.changes]
        # The retractions of one version may come in any order among themselves.
        is_in_order = [change[:2] for change in got] == [change[:2] for change in owed[: len(got)]]
        ends = [end for _, run in groupby(owed, lambda it: it[0]) for end in _last_of(list(run))]
        if not is_in_order or len(set(got)) < len(got) or not set(got) <= set(owed):
            wrong = next(pair for pair in zip_longest(got, owed) if pair[0] != pair[1])
            yield Violation("followed", f"the first difference is {wrong}", call)
        elif [change.ends_version for change in call.changes] != ends[: len(got)]:
            yield Violation("followed", "the end of a version is marked wrongly", call)
        elif call.is_last and len(got) < len(owed):
            yield Violation("followed", f"it never got {owed[len(got)]}", call)


def listed(record, truth):
    for call in record.only(ListBatches):
        if call.error:
            continue
        got = [(it.key, it.version, it.rows, it.retracted, it.retracted_at) for it in call.batches]
        shown = (batch.retracted_at or batch.version for batch in call.batches)
        version = max([truth.newest_before(call), *shown])
        if got != (expected := list(truth.listing(call.since, version))):
            wrong = sorted(set(got) ^ set(expected), key=str)[:4]
            yield Violation("listed", f"it differs from version {version} in {wrong}", call)


def searched(record, truth):
    for call in record.only(Search):
        if call.error:
            continue
        if call.key and call.key not in truth.batches:
            yield Violation("searched", "no sender was told that it is stored", call)
            continue
        version = truth.batches[call.key].version if call.key else call.at
        if call.version != version if version else call.version < truth.newest_before(call):
            yield Violation("searched", "it is of the wrong version", call)
            continue
        batches = [truth.batches[call.key]] if call.key else truth.held_at(call.version)
        got, expected = _columns(call.table), _columns(truth.table(batches, call.version))
        if wrong := sorted(name for name in got | expected if got.get(name) != expected.get(name)):
            yield Violation("searched", f"these columns differ: {wrong}", call)


def answered(record, _):
    last_fault = max((fault.ended for fault in record.faults), default=0)
    settled = max([last_fault, *(wait.ended for wait in record.waits)])
    for call in record.calls:
        if isinstance(call, Send | Withdraw):
            excuses = NO_ANSWER if call.timeout_seconds < PATIENT_SECONDS else ()
            excuses += ("Conflict",) * isinstance(call, Send)
        else:
            is_excused = call.began < settled and not isinstance(call, Follow)
            excuses = ("Unavailable",) * is_excused
        if call.error and call.error not in excuses:
            yield Violation("answered", "it failed", call)
    for trouble in record.crashes + [record.breakdown] * bool(record.breakdown):
        yield Violation("answered", trouble)


def _last_of(changes):
    return [False] * (len(changes) - 1) + [True]


def _positions(table):
    return np.rec.fromarrays([table[name].to_numpy() for name in ROW.names], dtype=ROW)


def _columns(table):
    table = table.sort_by("id")
    return dict(zip(table.column_names, table.columns, strict=True))
