"""Checks the analysts' calls. Each violation bears one of these names.

selected   A statement's answer is that of one snapshot, and whole, however often it reads a table.
           It is as fresh as a query's. Flight SQL tells no version, so any of its time will do.
saved      A name goes to one result, at one new version, however often that is sent. Only a name
           that is taken conflicts. After any error but a doubt, the result is not there.
kept       A saved table has exactly its result's rows from its version until its drop, and is
           not there at any other.
private    A user neither sees nor cancels another's queries, and only a cancel makes `Cancelled`.
fair       A user who floods the cluster gets nobody else refused.
"""

import math

import numpy as np

from tests.audit import reference
from tests.audit.digests import Digest, fingerprints
from tests.audit.history import grouped, may_commit, newest_version_by
from tests.audit.record import (
    FLOODER,
    Cancel,
    Discard,
    Listing,
    Prepare,
    Reread,
    Save,
    Select,
    Violation,
)
from tests.audit.statements import Statement


def selected(record, history):
    # The large answers are all to a few statements, so the last one is worth keeping.
    newest_by, truths = history.newest_change_by, {}

    def is_true_at(call, version):
        changes = [history.last_change_by(each, version) for each in call.statement.catalogs]
        if (key := (call.statement, *changes)) not in truths:
            truths.clear()
            rows = _answer(history, call.statement, version)
            truths[key] = Digest.of(rows), fingerprints(rows)
        digest, prints = truths[key]
        if call.answer is not None:
            return call.answer.agrees_with(digest)
        return np.isin(prints, call.fragment).sum() == len(call.fragment)

    for calls in grouped(record.only(Select), lambda call: call.statement).values():
        for call in calls:
            if call.answer is None and call.fragment is None:
                continue
            versions = [call.version]
            if call.is_by_flight:
                versions = _versions_during(history, call, newest_by(call.began))
            if not any(is_true_at(call, version) for version in versions):
                yield Violation("selected", f"{call.answer} is true at none of {versions}", call)
    for call in record.only(Select | Prepare):
        source = call.statement if isinstance(call, Select) else call.source
        if call.error == "NotFound" and _must_find(history, source, call):
            yield Violation("selected", "an acknowledged catalog was not found", call)
        if _is_stale(call, source.at, newest_by):
            yield Violation("selected", "it is stale, or not at the version asked", call)


def saved(record, history):
    newest_by = newest_version_by(call for call in record.calls if call.version is not None)
    catalogs = {catalog for catalog, _, _ in history.batches}
    for table, calls in grouped(record.only(Save), lambda call: call.table).items():
        winner = history.saves.get(table)
        if winner and winner.name in catalogs:
            yield Violation("saved", "a catalog has this name", winner)
        for call in calls:
            has_won = winner is not None and winner.prepared is call.prepared
            if call.error is None and not (has_won and call.version == winner.version):
                yield Violation("saved", f"the name was given at version {winner.version}", call)
            if call.error == "Conflict" and not (winner or call.name in catalogs):
                yield Violation("saved", "nothing else has this name", call)
            if has_won and not may_commit(call):
                later = [each for each in calls if each.prepared is call.prepared]
                later = [each for each in later if may_commit(each) and each.began > call.ended]
                if not later or winner.version <= newest_by(later[0].began):
                    yield Violation("saved", f"it is there from version {winner.version}", call)
            if call.error == "NotFound" and _must_find(history, call.prepared.source, call):
                yield Violation("saved", "its catalogs were not found", call)
        if winner:
            began = min(call.began for call in calls if call.prepared is winner.prepared)
            if winner.version <= newest_by(began):
                yield Violation("saved", "its version had already passed", winner)


def kept(record, history):
    drops_by_table = grouped(record.only(Discard), lambda call: call.table)
    for table, drops in drops_by_table.items():
        save = history.saves.get(table)
        for call in drops:
            if call.error is None and not (save and save.version < call.version):
                yield Violation("kept", "there was nothing to drop", call)
            is_in_doubt = any(each.error == "OutcomeUnknown" for each in drops)
            if call.error == "NotFound" and save and not is_in_doubt:
                yield Violation("kept", "nothing had dropped this table", call)
    for table, calls in grouped(record.only(Reread), lambda call: call.table).items():
        save, drops = history.saves.get(table), drops_by_table[table]
        truth = save and Digest.of(_answer(history, save.prepared.source, save.prepared.version))
        for call in calls:
            if _is_stale(call, call.at, history.newest_change_by):
                yield Violation("kept", "it is stale, or not at the version asked", call)
            if call.error is None and not (save and _may_be_there(call, save, drops)):
                yield Violation("kept", "there was no such table", call)
            elif call.error is None and not call.answer.agrees_with(truth):
                yield Violation("kept", f"{call.answer} for {truth}", call)
            if call.error == "NotFound" and save and _must_be_there(history, call, save, drops):
                yield Violation("kept", f"it was saved at version {save.version}", call)


def private(record, _):
    for call in record.only(Listing):
        if set(call.owners.values()) - {call.user}:
            yield Violation("private", f"it shows {call.owners}", call)
    cancels = record.only(Cancel)
    for call in cancels:
        if call.error is None and call.user != call.owner:
            yield Violation("private", f"the query was that of {call.owner}", call)
    cancels = [call for call in cancels if call.user == call.owner]
    for call in record.only(Select):
        if call.error == "Cancelled" and not any(
            each.user == call.user and call.began < each.began < call.ended for each in cancels
        ):
            yield Violation("private", "its owner did not cancel it", call)


def fair(record, _):
    """The operator's many clients may fill a share of their own, but no other user can."""
    for call in record.only(Select):
        if call.message.startswith("overloaded:") and call.user not in (None, FLOODER):
            yield Violation("fair", "it was refused for another user's load", call)


def _answer(history, source, version):
    left, right = (
        history.snapshot(side, version) if isinstance(side, str) else side
        for side in (source.left, source.right)
    )
    if isinstance(source, Statement):
        return source.answer(left, right)
    return reference.answer(source, left, right, None)


def _versions_during(history, call, oldest):
    """Those at which its catalogs may have been, from the newest that had been acknowledged."""
    changes = [
        (batch.version, history.calls_by_key[key]) for key, batch in history.batches.items()
    ] + [(version, history.retracts_by_key[key]) for key, version in history.retracted.items()]
    newer = sorted(
        version
        for version, calls in changes
        if version > oldest
        and calls[0].catalog in call.statement.catalogs
        and any(each.began < call.ended for each in calls)
    )
    return [oldest, *newer]


def _is_stale(call, at, newest_by):
    if call.version is None:
        return False
    return call.version < newest_by(call.began) if at is None else call.version != at


def _must_find(history, source, call):
    """Analysts read only catalogs that have been acknowledged, and that are never dropped."""
    at = source.at or history.newest_change_by(call.began)
    if isinstance(call, Save):
        at = call.prepared.version
    is_there = all(history.exists(catalog, at) for catalog in source.catalogs)
    is_pinned = source.at or call.version or isinstance(call, Save)
    return is_there and not (is_pinned and history.may_have_expired(at, call.ended))


def _may_be_there(call, save, drops):
    end = min((each.version for each in drops if each.error is None), default=math.inf)
    is_gone = any(each.error == "NotFound" and each.ended < call.began for each in drops)
    return save.version <= call.version < end and not (is_gone and call.at is None)


def _must_be_there(history, call, save, drops):
    at = call.at or call.version
    if at and (at < save.version or history.may_have_expired(at, call.ended)):
        return False
    is_owed = at or save.version <= history.newest_change_by(call.began)
    return is_owed and not any(may_commit(each) and each.began < call.ended for each in drops)


CHECKS = [selected, saved, kept, private, fair]
