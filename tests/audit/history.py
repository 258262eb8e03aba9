"""The one history that a record's receipts claim: which rows came at which version."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from tests.audit.record import Ingest, Lookup
from tests.audit.rows import ROW


def has_whole_receipt(call):
    return isinstance(call, Lookup) and call.version is not None and call.parts_awaited == 0


@dataclass
class Batch:
    version: int
    # By part, the ingest whose rows were taken.
    parts: dict[tuple[int, int] | None, Ingest]

    def __post_init__(self):
        self.rows = np.concatenate([np.empty(0, ROW), *(part.rows for part in self.parts.values())])


class History:
    def __init__(self, record):
        self.calls_by_key = defaultdict(list)
        for call in record.only(Lookup):
            self.calls_by_key[call.catalog, call.key].append(call)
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

    def snapshot(self, catalog, version):
        rows = [
            batch.rows
            for (name, _), batch in self.batches.items()
            if name == catalog and batch.version <= version
        ]
        return np.concatenate([np.empty(0, ROW), *rows])
