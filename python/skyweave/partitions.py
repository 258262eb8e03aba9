"""Parts of a result that other processes can read, and Dask on top of them."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from skyweave._call import Call

if TYPE_CHECKING:
    from skyweave.sky import Sky


@dataclass(frozen=True)
class Partition:
    """One of `Result.partitions()`. It can be pickled, and read by any process.

    It holds the cluster's address and a token that can read only this result, or else the path of
    the store, which its reader must be able to reach.
    """

    _reopen: Callable[[], Sky] = field(repr=False)
    _question: bytes = field(repr=False)
    _timeout: float | None = field(repr=False)

    def to_arrow(self) -> pa.Table:
        """Its rows, in memory."""
        with self._reopen() as sky, self._call() as call:
            return sky._open().partition(self._question).table(call)

    def batches(self) -> Iterator[pa.RecordBatch]:
        """Its rows, computed only as fast as they are read."""
        with self._reopen() as sky, self._call() as call:
            yield from sky._open().partition(self._question).rows(call)

    def _call(self) -> Call:
        return Call("partition", self._timeout, progress=False)


def _to_dask(partitions: list[Partition], schema: pa.Schema) -> Any:
    import dask.dataframe

    columns = _as_frame(schema.empty_table())
    return dask.dataframe.from_map(_read, partitions, meta=columns, label="skyweave")


def _read(partition: Partition) -> Any:
    return _as_frame(partition.to_arrow())


def _as_frame(table: pa.Table) -> Any:
    """Arrow's types are the same in every partition, whether or not it has nulls."""
    import pandas as pd

    return table.to_pandas(types_mapper=pd.ArrowDtype)
