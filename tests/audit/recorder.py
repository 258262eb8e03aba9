"""Makes calls through the public client, and writes each one down."""

import time
from contextlib import contextmanager

import numpy as np
import pyarrow as pa

import skyweave
from tests.audit import text_ids
from tests.audit.record import Drop, Expire, Ingest, Lookup, Query, Question, Retract
from tests.audit.reference import NO_PARTNER, PAIR
from tests.audit.rows import ROW


def _table(rows, has_text_ids=False):
    columns = {name: rows[name] for name in ROW.names}
    return pa.table(columns | {"id": text_ids.spelt(rows["id"])} if has_text_ids else columns)


def _array(table, dtype):
    array = np.empty(len(table), dtype)
    for name in dtype.names:
        array[name] = text_ids.as_numbers(table[name]).fill_null(NO_PARTNER).to_numpy()
    return array


def _note_receipt(call, receipt):
    if receipt is not None:
        if receipt.unread:
            # No visit here has too many pairs, so they were late, and the call has failed.
            raise skyweave.OutcomeUnknown("the batch is stored, but its pairs did not come")
        call.version, call.row_count = receipt.version, receipt.rows
        call.parts_awaited, call.is_expired = receipt.parts_awaited, receipt.expired
        call.is_direct = "route" in receipt.timings
        call.matches = {name: _array(pairs, PAIR) for name, pairs in receipt.matches.items()}


def _read(result, query):
    dtype = ROW if query.question.right is None else PAIR
    if query.question.reading == "count":
        return result.count()
    if query.question.reading == "table":
        return _array(result.to_arrow(), dtype)
    batches = []
    try:
        for batch in result.batches():
            batches.append(batch)
    except skyweave.Error:
        if batches:
            query.fragment = _array(pa.Table.from_batches(batches), dtype)
        raise
    return _array(pa.Table.from_batches(batches, result.schema), dtype)


class Recorder:
    def __init__(self, sky, record):
        self.sky, self.record = sky, record

    @contextmanager
    def _recording(self, call):
        call.began = time.monotonic()
        try:
            yield
        except skyweave.Error as error:
            call.error, call.message = type(error).__name__, str(error)
        call.ended = time.monotonic()
        self.record.calls.append(call)

    def ingest(self, **fields):
        call = Ingest(**fields)
        with self._recording(call):
            receipt = self.sky.ingest(
                call.catalog,
                _table(call.rows, text_ids.are_in(call.catalog, call.life)),
                key=call.key,
                radius=call.radii_arcsec or None,
                part=call.part,
                timeout=call.timeout_seconds,
            )
            _note_receipt(call, receipt)
        return call

    def look_up(self, **fields):
        call = Lookup(**fields)
        with self._recording(call):
            receipt = self.sky.receipt(call.catalog, call.key, timeout=call.timeout_seconds)
            _note_receipt(call, receipt)
        return call

    def retract(self, **fields):
        call = Retract(**fields)
        with self._recording(call):
            call.version = self.sky.retract(call.catalog, call.key, timeout=call.timeout_seconds)
        return call

    def drop(self, **fields):
        call = Drop(**fields)
        with self._recording(call):
            call.version = self.sky.drop(call.catalog, timeout=call.timeout_seconds)
        return call

    def expire(self, **fields):
        call = Expire(**fields)
        with self._recording(call):
            self.sky.expire(call.before, timeout=call.timeout_seconds)
        return call

    def ask(self, question, **fields):
        call = Query(question=question, **fields)
        with self._recording(call):
            result = self._result(question, call.timeout_seconds)
            # A caller who looks at `missing` first must not be misled by what fails later.
            call.version, call.missing = result.version, result.missing
            call.answer = _read(result, call)
        return call

    def rematch(self, visit, right, radius_arcsec, is_sent_again):
        """A stored visit's pairs with another catalog: those of its rows, at its version."""
        call = Query(question=Question(visit.rows, right, radius_arcsec, at=visit.version))
        options = {"timeout": call.timeout_seconds}
        with self._recording(call):
            if is_sent_again:
                options |= {"key": visit.key, "radius": {right: radius_arcsec}}
                try:
                    receipt = self.sky.ingest(visit.catalog, _table(visit.rows), **options)
                    call.version, pairs = receipt.version, receipt.matches[right]
                except skyweave.OutcomeUnknown as error:
                    raise skyweave.Unavailable(str(error)) from error
            else:
                options |= {"batch": visit.key}
                result = self.sky.match(visit.catalog, right, radius_arcsec, **options)
                call.version, pairs = result.version, result.to_arrow()
            call.answer = _array(pairs, PAIR)
        return call

    def _result(self, question, timeout_seconds):
        options = {
            "region": question.cone and skyweave.Cone(*question.cone),
            "at": question.at,
            "allow_partial": question.allow_partial,
            "timeout": timeout_seconds,
        }
        where = {
            side: condition.text
            for side, condition in zip(("left", "right"), question.conditions, strict=True)
            if condition
        }
        if question.right is None:
            return self.sky.search(question.left, where=where.get("left"), **options)
        left, right = (
            side if isinstance(side, str) else _table(side)
            for side in (question.left, question.right)
        )
        options |= {"find": question.find, "k": question.k, "keep": question.keep}
        options["where"] = where or None
        return self.sky.match(left, right, question.radius_arcsec, **options)
