"""Takes a stream, or a query of DuckDB or Polars, only if its end is sure to be the table's end.

A stream that has been read from gives only what is left, so it is refused the second time. A query
may hide such a stream, and neither library shows which one, or says that rows are missing. So a
query is refused if its plan could read a stream at all.

DuckDB before 2.0 also ends a stream early, with no error, once its connection runs another query.
"""

import json
import sys
import threading
import weakref
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import pyarrow as pa

from skyweave._arguments import is_instance
from skyweave.errors import InvalidInput

_WIDEST_PLAN = 240

_begun: weakref.WeakSet[object] = weakref.WeakSet()
"""Streams that a call has read from, even one that failed."""


def begin(argument: str, table: object) -> None:
    """Refuses a stream that can be read only once, and has been."""
    if not isinstance(table, pa.RecordBatchReader | Iterator):
        return
    # What cannot be remembered has to refuse a second reading itself.
    with suppress(TypeError):
        if table in _begun:
            raise InvalidInput(f"the stream given as {argument} has been read from; make a new one")
        _begun.add(table)


def is_relation(table: object) -> bool:
    """Whether it is one of DuckDB's, whose connection serves one relation or stream at a time."""
    return is_instance(table, "duckdb", "DuckDBPyRelation")


def of_reader(argument: str, reader: pa.RecordBatchReader) -> pa.RecordBatchReader:
    """The same rows, unless the reader may be one that DuckDB 1 has closed.

    One that was closed beforehand is empty. If another thread closes it, DuckDB fills the batch
    that it is making with repeated rows, and gives no more. So only a short batch proves the end.
    """
    has_company = any(
        thread is not threading.current_thread() and not thread.name.startswith("skyweave-")
        for thread in threading.enumerate()
    )

    def unless_closed() -> Iterator[pa.RecordBatch]:
        batch, lengths = None, Counter[int]()
        for batch in reader:
            lengths[len(batch)] += 1
            yield batch
        if batch is None:
            raise InvalidInput(
                f"the stream given as {argument} has no batch, as when DuckDB 1 has closed it to "
                "run another query; pass the relation itself or, if no rows are meant, a table"
            )
        if has_company and _is_from_another_library(batch) and _may_all_be_full(lengths):
            raise InvalidInput(
                f"the stream given as {argument} ends on a full batch, as when another thread's "
                "query has made DuckDB 1 close it; pass the relation itself, or a table"
            )

    if not _has_old_duckdb():
        return reader
    return pa.RecordBatchReader.from_batches(reader.schema, unless_closed())


def _is_from_another_library(batch: pa.RecordBatch) -> bool:
    """What pyarrow gets through Arrow's C interface is read-only, and part of no larger buffer."""
    buffers = [it for column in batch.columns for it in column.buffers() if it]
    return not any(it.is_mutable or it.parent is not None for it in buffers)


def _may_all_be_full(lengths: Counter[int]) -> bool:
    """Whether batches have one length that somebody may have asked for, such as 1,000 or 2,048."""
    (length, count), *others = lengths.items()
    return not others and (count > 1 or (length > 0 and 0 in (length % 100, length % 128)))


def of_lazy_frame(argument: str, frame: Any) -> Any:
    """The rows of a lazy frame of Polars."""
    if "PYTHON SCAN" in frame.explain(optimized=False):
        raise _may_hide_a_stream(argument, "collect()")
    return frame.collect()


def of_relation(argument: str, relation: Any) -> pa.Table | pa.RecordBatchReader:
    """The rows of a relation of DuckDB."""
    import duckdb

    try:
        if _scans_arrow_of_unknown_length(relation):
            raise _may_hide_a_stream(argument, "to_arrow_table()")
        if _has_old_duckdb():
            # The relation itself would leave out any rows that have been fetched from it.
            return relation.set_alias(relation.alias).to_arrow_table()
        return pa.RecordBatchReader.from_stream(relation)
    except duckdb.Error as cause:
        raise InvalidInput(
            f"the relation given as {argument} failed ({cause}), and nothing was applied; mend it, "
            "and give each thread a cursor() of its own"
        ) from cause


def _has_old_duckdb() -> bool:
    return getattr(sys.modules.get("duckdb"), "__version__", "").startswith(("0.", "1."))


def _scans_arrow_of_unknown_length(relation: Any) -> bool:
    """DuckDB 2 guesses such a length to be one row, and gives none where it has made no estimate.

    Earlier ones know the length of no Arrow data. They only draw a plan, and cut off a wide one.
    """
    if _has_old_duckdb():
        plan = relation.explain()
        return "ARROW_SCAN" in plan or any(len(line) >= _WIDEST_PLAN for line in plan.splitlines())
    steps = _last_plan(relation.explain(format="json"))
    while steps:
        step = steps.pop()
        length = step["extra_info"].get("Estimated Cardinality", "0")
        if "ARROW_SCAN" in step["name"] and length in ("0", "1"):
            return True
        steps += step["children"]
    return False


def _last_plan(plans: str) -> list[Any]:
    """The setting `explain_output` can ask for several. The last is nearest to what is run."""
    while True:
        plan, end = json.JSONDecoder().raw_decode(plans := plans.strip())
        if not (plans := plans[end:]):
            return plan


def _may_hide_a_stream(argument: str, remedy: str) -> InvalidInput:
    return InvalidInput(
        f"{argument} may read a stream of Arrow data, and would not say if some of its rows "
        f"had been taken already; pass the stream or the dataset itself, or the query's {remedy}, "
        "and keep that for any retry"
    )
