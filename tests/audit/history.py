"""The one history that a record's receipts claim: which rows came and went at which version."""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from tests.audit.record import Discard, Drop, Expire, Ingest, Lookup, Query, Retract, Save
from tests.audit.rows import ROW


def has_whole_receipt(call):
    return isinstance(call, Lookup) and call.version is not None and call.parts_awaited == 0


def may_commit(call):
    return call.error in (None, "OutcomeUnknown")


def newest_version_by(calls):
    """A function from an instant to the highest version that these calls had returned before it."""
    calls = sorted(calls, key=lambda call: call.ended)
    ends = [call.ended for call in calls]
    newest = [0, *itertools.accumulate((call.version for call in calls), max)]
    return lambda instant: newest[bisect.bisect_left(ends, instant)]


def grouped(calls, key):
    groups = defaultdict(list)
    for call in calls:
        groups[key(call)].append(call)
    return groups


@dataclass
class Batch:
    version: int
    # By part, the ingest whose rows were taken.
    parts: dict[tuple[int, int] | None, Ingest]

    def __post_init__(self):
        self.rows = np.concatenate([np.empty(0, ROW), *(part.rows for part in self.parts.values())])


class History:
    def __init__(self, record):
        self.calls_by_key = grouped(record.only(Lookup), lambda call: call.batch)
        self.retracts_by_key = grouped(record.only(Retract), lambda call: call.batch)
        self.drops_by_life = grouped(record.only(Drop), lambda call: (call.catalog, call.life))
        self.expiries = [call for call in record.only(Expire) if call.error != "Unavailable"]
        self.saves = {call.table: call for call in reversed(record.only(Save)) if not call.error}
        changes = [call for call in record.only(Retract | Drop | Save | Discard) if not call.error]
        receipts = filter(has_whole_receipt, record.calls)
        self.newest_change_by = newest_version_by([*changes, *receipts])
        self.batches = {}
        for key, calls in self.calls_by_key.items():
            if receipt := next(filter(has_whole_receipt, calls), None):
                # Rows in doubt count only where no rows were acknowledged.
                parts = {
                    call.part: call
                    for error in ("OutcomeUnknown", None)
                    for call in reversed(calls)
                    if isinstance(call, Ingest) and call.error == error
                }
                self.batches[key] = Batch(receipt.version, parts)
        self._keys_by_catalog = grouped(self.batches, lambda key: key[0])
        self.retracted = _acknowledged(self.retracts_by_key)
        self.dropped = _acknowledged(self.drops_by_life)
        # The version of each change that told one.
        self.versions = [
            *(batch.version for batch in self.batches.values()),
            *self.retracted.values(),
            *self.dropped.values(),
            *(call.version for call in self.saves.values()),
            *(call.version for call in record.only(Discard) if call.error is None),
        ]
        # A drop in doubt that leaves nothing to drop again has taken effect, and told no version.
        self._ends = self.dropped | {
            life: self._last_sighting(record, life) + 1
            for life, calls in self.drops_by_life.items()
            if life not in self.dropped and any(call.error == "NotFound" for call in calls)
        }

    def snapshot(self, catalog, version):
        rows = [
            self.batches[key].rows
            for key in self._living_keys(catalog, version)
            if version < self.retracted.get(key, math.inf)
        ]
        return np.concatenate([np.empty(0, ROW), *rows])

    def exists(self, catalog, version):
        return bool(self._living_keys(catalog, version))

    def may_have_expired(self, version, instant):
        return any(version < call.before and call.began < instant for call in self.expiries)

    def has_expired(self, version, instant):
        expiries = (call for call in self.expiries if call.error is None)
        return any(version < call.before and call.ended < instant for call in expiries)

    def last_change(self, life):
        """The version of the last batch or retraction in one life of a catalog."""
        keys = [key for key in self._keys_by_catalog[life[0]] if key[:2] == life]
        versions = (max(self.batches[key].version, self.retracted.get(key, 0)) for key in keys)
        return max(versions, default=0)

    def last_change_by(self, catalog, version):
        """The version from which a catalog that is never dropped had been as it was then."""
        keys = self._living_keys(catalog, version)
        changes = [self.batches[key].version for key in keys]
        changes += [self.retracted[key] for key in keys if key in self.retracted]
        return max((each for each in changes if each <= version), default=0)

    def _living_keys(self, catalog, version):
        return [
            key
            for key in self._keys_by_catalog[catalog]
            if self.batches[key].version <= version < self._ends.get(key[:2], math.inf)
        ]

    def _last_sighting(self, record, life):
        """A name is not used again after a doubtful drop, so no later life can be mistaken."""
        queries = (call for call in record.only(Query) if life[0] in call.question.catalogs)
        versions = [call.version for call in queries if call.was_served]
        # An attempt that was refused, or began once the catalog was found gone, cannot have met it.
        gone = min(call.ended for call in self.drops_by_life[life] if call.error == "NotFound")
        versions += [
            self.batches[call.batch].version - 1
            for call in filter(may_commit, record.only(Ingest))
            if life[0] in call.radii_arcsec and call.began < gone and call.batch in self.batches
        ]
        # So that no false answer vouches for itself, only what can precede the drop counts.
        latest = self._latest_unknown_change_by(record, gone)
        return max([self.last_change(life), *(each for each in versions if each < latest)])

    def _latest_unknown_change_by(self, record, instant):
        """The highest version that a change can have if it was done by then and told none."""
        changes = [
            (batch.version, [call for call in self.calls_by_key[key] if isinstance(call, Ingest)])
            for key, batch in self.batches.items()
        ]
        changes += [(version, self.retracts_by_key[key]) for key, version in self.retracted.items()]
        # It precedes whatever was first sent later, and every later query reflects it.
        bounds = [
            version - 1
            for version, calls in changes
            if calls and all(call.began > instant for call in calls)
        ]
        bounds += [
            call.version
            for call in record.only(Query)
            if call.was_served and call.question.at is None and call.began > instant
        ]
        latest = min(bounds, default=math.inf)
        while latest in self.versions:
            latest -= 1
        return latest


def _acknowledged(calls_by_subject):
    return {
        subject: call.version
        for subject, calls in calls_by_subject.items()
        for call in reversed(calls)
        if call.error is None
    }
