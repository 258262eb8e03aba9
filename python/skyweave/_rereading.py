"""Keeps what an earlier call has left of a stream from passing for the whole of it.

A plain stream is refused the second time. A query of DuckDB or Polars may rightly be run again, but
it may also hide a stream, and neither library then says that rows are missing. Its plan shows
whether it could. If so, each later reading must give the same rows as the first.
"""

import json
import weakref
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import pyarrow as pa

from skyweave.errors import InvalidInput

_begun: weakref.WeakSet[object] = weakref.WeakSet()
"""Streams that a call has read from, even one that failed."""

_first_digests: dict[int, int | None] = {}
"""What the first reading of each such query gave, by the query's id. None if it did not finish."""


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
        """Takes the sum of the hashes of its rows, which does not depend on their order."""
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


def stream_of_relation(argument: str, relation: Any) -> pa.RecordBatchReader:
    """The rows of a relation of DuckDB. If they are not those of its first reading, it fails."""
    # An earlier reading that was left unfinished may still hold the connection, and so the plan.
    if id(relation) not in _first_digests and not _may_hide_a_stream(relation):
        return pa.RecordBatchReader.from_stream(relation)
    reading = _Reading(argument, relation)
    rows = pa.RecordBatchReader.from_stream(relation)
    return pa.RecordBatchReader.from_batches(rows.schema, _digested(rows, reading))


def _may_hide_a_stream(relation: Any) -> bool:
    """Whether it reads Arrow of an unknown length, which DuckDB's plan guesses to be one row."""
    import duckdb

    if duckdb.__version__.startswith(("0.", "1.")):
        # These only draw the plan. To refuse `format` they would print the relation, and read it.
        return "ARROW_SCAN" in relation.explain()
    steps = json.loads(relation.explain(format="json"))
    while steps:
        step = steps.pop()
        rows = step["extra_info"].get("Estimated Cardinality", "1")
        if "ARROW_SCAN" in step["name"] and rows == "1":
            return True
        steps += step["children"]
    return False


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
