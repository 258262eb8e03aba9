"""Keeps what an earlier call has left of a stream from passing for the whole of it.

A plain stream is refused the second time. A query of DuckDB or Polars may rightly be run again, but
it may also hide a stream, and neither library then says that rows are missing. Its plan shows
whether it could. If so, each later reading must give the same rows as the first.

A new query does not show which stream it reads. But one that follows a failed call for the same
batch must have the row that the failed one began with.
"""

import json
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

import pyarrow as pa

from skyweave.errors import InvalidInput

_begun: weakref.WeakSet[object] = weakref.WeakSet()
"""Streams that a call has read from, even one that failed."""

_first_digests: dict[int, int | None] = {}
"""What the first reading of each such query gave, by the query's id. None if it did not finish."""

_taken: OrderedDict[int, int | None] = OrderedDict()
"""The latest batches that have taken rows from such a query, by a hash of their name and columns.
Each has the hash of its first row, or None if it took them all."""

_MOST_TAKEN = 100_000

_MAKING_NO_ROWS = frozenset(
    ["FILTER", "PROJECTION", "ORDER_BY", "TOP_N", "LIMIT", "STREAMING_LIMIT"]
)
"""Steps of DuckDB that give no rows from a used stream. A count or a join may give some."""


class BatchName(NamedTuple):
    """What a retry of a batch has in common with the call that failed."""

    catalog: str
    key: str
    part: tuple[int, int] | None


def begin(argument: str, table: object) -> None:
    """Refuses a stream that can be read only once, and has been."""
    if not isinstance(table, pa.RecordBatchReader | Iterator):
        return
    # What cannot be remembered has to refuse a second reading itself.
    with suppress(TypeError):
        if table in _begun:
            raise InvalidInput(f"the stream given as {argument} has been read from; make a new one")
        _begun.add(table)


class _Reading:
    """One reading of a query that may hide a stream."""

    def __init__(self, argument: str, query: object):
        self._argument, self._query = argument, query
        self._is_first = id(query) not in _first_digests
        if self._is_first:
            _first_digests[id(query)] = None
            weakref.finalize(query, _first_digests.pop, id(query), None)
        elif _first_digests[id(query)] is None:
            raise self._refusal("an earlier call did not finish reading it")

    def finish(self, digest: int) -> None:
        """Takes a number that stands for its rows, and does not depend on their order."""
        if self._is_first:
            _first_digests[id(self._query)] = digest
        elif _first_digests[id(self._query)] != digest:
            raise self._refusal("it gave an earlier call other rows")

    def _refusal(self, reason: str) -> InvalidInput:
        return InvalidInput(
            f"{self._argument} may be made from a stream that can be read only once, and {reason}; "
            "make a new one, from a new stream if it has one"
        )


def collected(argument: str, frame: Any) -> Any:
    """The rows of a lazy frame of Polars."""
    import polars as pl

    if "PYTHON SCAN" not in frame.explain(optimized=False):
        return frame.collect()
    reading = _Reading(argument, frame)
    rows = frame.collect()
    # Python's own objects may have no hash.
    values = rows.drop(pl.selectors.by_dtype(pl.Object))
    reading.finish(rows.height + (values.hash_rows().sum() if values.width else 0))
    return rows


def stream_of_relation(
    argument: str, relation: Any, batch: BatchName | None
) -> pa.RecordBatchReader:
    """The rows of a relation of DuckDB. If they are not those of its first reading, it fails."""
    # An earlier reading that was left unfinished may still hold the connection, and so the plan.
    is_unfinished = _first_digests.get(id(relation), 0) is None
    watched = _digested if is_unfinished else _watcher_of(relation)
    if watched is None:
        return pa.RecordBatchReader.from_stream(relation)
    reading = _Reading(argument, relation)
    rows = pa.RecordBatchReader.from_stream(relation)
    batches = watched(rows, reading)
    if batch is not None and watched is _digested:
        batches = _from_its_start(argument, batches, hash((batch, *rows.schema.names)))
    return pa.RecordBatchReader.from_batches(rows.schema, batches)


def _from_its_start(
    argument: str, batches: Iterator[pa.RecordBatch], name: int
) -> Iterator[pa.RecordBatch]:
    """The same `batches`, which fail at their end if they are what an earlier call has left."""
    is_lacking, first_row = name in _taken, _taken.get(name)
    for batch in filter(len, batches):
        if first_row is None:
            [first_row], is_lacking = _hashes(batch.slice(0, 1)), False
            _taken[name] = first_row
        elif is_lacking:
            is_lacking = first_row not in _hashes(batch)
        yield batch
    if is_lacking:
        raise InvalidInput(
            f"{argument} lacks rows that an earlier call with this key has taken from its stream; "
            "make it from a new stream or, if it is meant to differ, pass it as a table"
        )
    if first_row is not None:
        _taken[name] = None
    if len(_taken) > _MOST_TAKEN:
        _taken.popitem(last=False)


def _hashes(batch: pa.RecordBatch) -> list[int]:
    import duckdb

    names = [f"c{place}" for place in range(batch.num_columns)]
    with duckdb.connect(config={"threads": 1}) as connection:
        values = connection.from_arrow(batch.rename_columns(names))
        return [each for (each,) in values.project(f"hash({', '.join(names)})").fetchall()]


def _watcher_of(relation: Any) -> Callable[..., Iterator[pa.RecordBatch]] | None:
    """How to compare its readings, or None if it reads no Arrow of an unknown length.

    DuckDB guesses such a length to be one row, and gives none where it has made no estimate.
    """
    import duckdb

    if duckdb.__version__.startswith(("0.", "1.")):
        # These only draw the plan. To refuse `format` they would print the relation, and read it.
        return _digested if "ARROW_SCAN" in relation.explain() else None
    steps = _last_plan(relation.explain(format="json"))
    lengths, names = set(), set()
    while steps:
        step = steps.pop()
        if "ARROW_SCAN" in step["name"]:
            lengths.add(step["extra_info"].get("Estimated Cardinality", "1"))
        names.add(step["name"].strip())
        steps += step["children"]
    if "1" in lengths:
        return _digested
    if "0" in lengths:
        samples = {name for name in names if "SAMPLE" in name}
        others = {name for name in names - samples if "ARROW_SCAN" not in name}
        return _outlined if samples and others <= _MAKING_NO_ROWS else _digested
    return None


def _last_plan(plans: str) -> list[Any]:
    """The setting `explain_output` can ask for several. The last is nearest to what is run."""
    while True:
        plan, end = json.JSONDecoder().raw_decode(plans := plans.strip())
        if not (plans := plans[end:]):
            return plan


def _outlined(rows: pa.RecordBatchReader, reading: _Reading) -> Iterator[pa.RecordBatch]:
    """A sample rightly has other rows each time, so this compares which columns have any value."""
    filled = 0
    for batch in rows:
        for place, values in enumerate(batch.columns):
            filled |= (values.null_count < len(values)) << place
        yield batch
    reading.finish(filled)


def _digested(rows: pa.RecordBatchReader, reading: _Reading) -> Iterator[pa.RecordBatch]:
    import duckdb

    digest = 0
    # The relation's own connection is busy with its stream.
    with duckdb.connect(config={"threads": 1}) as connection:
        for batch in rows:
            names = [f"c{place}" for place in range(batch.num_columns)]
            values = connection.from_arrow(batch.rename_columns(names))
            [(hashes,)] = values.aggregate(f"sum(hash({', '.join(names)}))").fetchall()
            digest += batch.num_rows + (hashes or 0)
            yield batch
    reading.finish(digest)
