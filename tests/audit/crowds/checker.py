"""Checks this night's record. The truth is worked out from what the senders were told, and no more.

keys      A key has one version, which no other has. Other rows under it are a `Conflict`.
tables    Each table of each receipt equals a k-d tree's at the batch's version.
counted   A count is that of its version, which has all that was acknowledged before it began.
kept      The last reading, the list and the follower have every acknowledged batch, and no other.
answered  A patient call fails only under a fault beyond the promise, and no error is without cause.
"""

import math
from collections import defaultdict

import numpy as np

from tests.audit import reference
from tests.audit.checker import heals
from tests.audit.crowds.record import ROWS_PER_BATCH, TABLES, Count, LastReading, Submit
from tests.audit.record import NO_ANSWER, PATIENT_SECONDS, Violation


class Truth:
    def __init__(self, record, galaxies):
        self.receipts = [call for call in record.only(Submit) if call.version]
        self.batches = {call.key: call for call in reversed(self.receipts)}
        self.order = sorted((call.version, key) for key, call in self.batches.items())
        self.rows = np.sort(np.concatenate([call.rows for call in self.batches.values()]))
        self.versions = {
            row: call.version for call in self.batches.values() for row in call.rows["id"].tolist()
        }
        self.hosts = _partners(self.rows, galaxies, TABLES["wide"].radius)
        self.neighbours = _partners(self.rows, self.rows, TABLES["earlier"].radius)

    def tables(self, call):
        tables = defaultdict(list)
        for row in call.rows["id"].tolist():
            hosts, alone = self.hosts[row], [(row, None, None, None)]
            tables["near"] += [pair for pair in hosts if pair[2] <= TABLES["near"].radius]
            tables["wide"] += hosts[: TABLES["wide"].k] or alone
            if not any(sep <= TABLES["hostless"].radius and mag < 20 for *_, sep, mag in hosts):
                tables["hostless"] += alone
            # A pair inside the batch comes once, with the smaller id on the left.
            tables["earlier"] += [
                pair
                for pair in self.neighbours[row]
                if (self.versions[pair[1]], row) < (call.version, pair[1])
            ]
        return tables


def _partners(left, right, radius_arcsec):
    """For each left id, its rows of a table, nearest first."""
    pairs, partners = reference.pairs_within(left, right, radius_arcsec), defaultdict(list)
    mags = dict(right[["id", "mag"]].tolist())
    for pair in pairs[np.argsort(pairs["sep_arcsec"])].tolist():
        partners[pair[0]].append((*pair, mags[pair[1]]))
    return partners


def _are_equal(got, expected):
    got, expected = (
        sorted(rows, key=lambda row: (row[0], row[1] or 0)) for rows in (got, expected)
    )
    return len(got) == len(expected) and all(
        (*one[:2], one[3]) == (*other[:2], other[3])
        and abs((one[2] or 0) - (other[2] or 0)) <= reference.SEPARATION_TOLERANCE_ARCSEC
        for one, other in zip(got, expected, strict=True)
    )


def keys(_, truth):
    for call in truth.receipts:
        if call.is_forged or call.version != truth.batches[call.key].version:
            yield "the key was taken twice", call
    if len(dict(truth.order)) < len(truth.order):
        yield "two batches have one version", None


def tables(_, truth):
    for call in truth.receipts:
        expected = truth.tables(call)
        for name, got in call.tables.items():
            if not _are_equal(got, expected[name]):
                yield f"{name} has {got} for {expected[name]}", call


def counted(record, truth):
    versions = [version for version, _ in truth.order]
    told, ended = np.array([(call.version, call.ended) for call in truth.receipts]).T
    for call in record.only(Count):
        if call.error:
            continue
        if call.rows != ROWS_PER_BATCH * np.searchsorted(versions, call.version, "right"):
            yield "it is not the count of its version", call
        if not call.is_of_the_past and call.version < told[ended < call.began].max(initial=0):
            yield "it lacks an acknowledged batch", call


def kept(record, truth):
    readings = [call for call in record.only(LastReading) if not call.error]
    if not readings:
        yield "there was no last reading", None
    for call in readings:
        if difference := reference.difference(call.rows, truth.rows):
            yield difference, call
        for name in ("listed", "followed"):
            if getattr(call, name) != truth.order:
                odd = sorted(set(getattr(call, name)) ^ set(truth.order))[:5]
                yield f"other batches were {name}, such as {odd}", call


def answered(record, _):
    beyond = [fault for fault in record.faults if not fault.is_promised]
    for call in record.calls:
        if call.error in NO_ANSWER:
            is_patient = math.isclose(call.timeout_seconds, PATIENT_SECONDS)
            if is_patient and not any(fault.overlaps(call) for fault in beyond):
                yield "a patient call got no answer", call
        elif call.error and not (call.error == "Conflict" and getattr(call, "is_forged", False)):
            yield "this error has no cause", call
    for trouble in filter(None, [*record.crashes, record.breakdown]):
        yield trouble, None


def check(galaxies, record):
    truth = Truth(record, galaxies)
    for each in (keys, tables, counted, kept, answered):
        for detail, call in each(record, truth):
            yield Violation(each.__name__, detail, call)
    yield from heals(record, truth)
