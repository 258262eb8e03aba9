"""Makes an analyst's calls through the public clients, and writes each one down."""

from contextlib import closing

import numpy as np
import pyarrow as pa

from tests.audit.digests import Digest, fingerprints
from tests.audit.record import Cancel, Discard, Listing, Prepare, Reread, Save, Select
from tests.audit.recorder import Recorder
from tests.audit.reference import NO_PARTNER
from tests.audit.statements import Statement

FRAGMENT_ROWS = 2000


def _rows(table):
    columns = [column.fill_null(NO_PARTNER).to_numpy() for column in table.columns]
    return np.rec.fromarrays(columns, names=table.column_names)


class AnalystRecorder(Recorder):
    def __init__(self, sky, record, user=None):
        super().__init__(sky, record)
        self.user = user

    def select(self, statement, **fields):
        call = Select(statement=statement, user=self.user, **fields)
        with self._recording(call):
            result = self._lazy(statement, call)
            call.answer = Digest.of(_rows(result.to_arrow()))
        return call

    def select_by_flight(self, flight, statement, **fields):
        call = Select(statement=statement, user=self.user, is_by_flight=True, **fields)
        with self._recording(call):
            call.answer = Digest.of(_rows(flight.table(statement.text, call.timeout_seconds)))
        return call

    def stream(self, statement, meanwhile, **fields):
        """`meanwhile` is called after the first rows, and says whether to read the rest."""
        call = Select(statement=statement, user=self.user, **fields)
        with self._recording(call):
            result = self._lazy(statement, call)
            batches = []
            with closing(result.batches()) as stream:
                for batch in stream:
                    batches.append(batch)
                    if call.fragment is None:
                        first = pa.Table.from_batches(batches)[:FRAGMENT_ROWS]
                        call.fragment = fingerprints(_rows(first))
                        if not meanwhile():
                            break
                else:
                    call.answer = Digest.of(_rows(pa.Table.from_batches(batches, result.schema)))
        return call

    def list_queries(self, **fields):
        call = Listing(user=self.user, **fields)
        with self._recording(call):
            queries = self.sky.queries(timeout=call.timeout_seconds)
            call.owners = {query.id: query.user for query in queries}
        return call

    def cancel(self, **fields):
        call = Cancel(user=self.user, **fields)
        with self._recording(call):
            self.sky.cancel(call.id, timeout=call.timeout_seconds)
        return call

    def prepare(self, source, **fields):
        """The call, and the result that can be saved if it succeeded."""
        call, result = Prepare(source=source, **fields), None
        with self._recording(call):
            result = self._lazy(source, call)
        return call, result

    def save(self, result, **fields):
        call = Save(**fields)
        with self._recording(call):
            call.version = result.save(call.name, timeout=call.timeout_seconds)
        return call

    def reread(self, is_by_sql=False, **fields):
        call = Reread(**fields)
        with self._recording(call):
            options = {"at": call.at, "timeout": call.timeout_seconds}
            if is_by_sql:
                result = self.sky.sql(f"SELECT * FROM {call.name}", **options)
            else:
                result = self.sky.search(call.name, **options)
            call.version = result.version
            call.answer = Digest.of(_rows(result.to_arrow()))
        return call

    def discard(self, **fields):
        call = Discard(**fields)
        with self._recording(call):
            call.version = self.sky.drop(call.name, timeout=call.timeout_seconds)
        return call

    def _lazy(self, source, call):
        if isinstance(source, Statement):
            result = self.sky.sql(source.text, at=source.at, timeout=call.timeout_seconds)
        else:
            result = self._result(source, call.timeout_seconds)
        call.version = result.version
        return result
