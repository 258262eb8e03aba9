"""The lazy answer to a match, a search or a statement."""

from __future__ import annotations

import os
from collections.abc import Generator, Iterator
from contextlib import closing
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from skyweave import _arguments, _exiting, _html, _native
from skyweave._call import Call
from skyweave.errors import InvalidInput
from skyweave.partitions import Partition, _to_dask

if TYPE_CHECKING:
    import astropy.table
    import dask.dataframe
    import mocpy
    import pandas
    from matplotlib.axes import Axes


class Result:
    """Exactly the answer at one version, in no particular order unless its SQL gives one.

    Nothing is computed until it is read, and a reading may compute it again. A method's `timeout`
    is by default the one given to `match`, `search` or `sql`, counted afresh.

    If it was made from a table in memory, it has its own copy, so you may go on to edit the table.
    A match copies only the columns that it needs, and `sql` copies them all.

    >>> pairs = sky.match("optical", "infrared", radius=2.0)
    >>> len(pairs)
    2
    >>> pairs.to_pandas().sort_values("left_id").round(2).to_dict("list")
    {'left_id': [1, 2], 'right_id': [11, 12], 'sep_arcsec': [0.36, 1.44]}
    >>> pairs.write(folder / "pairs.parquet")
    2
    """

    def __init__(
        self,
        answer: _native.Answer,
        label: str,
        timeout: float | None,
        progress: bool | None,
        radius_arcsec: float | None,
    ):
        self._answer, self._label, self._timeout, self._progress = answer, label, timeout, progress
        self._radius_arcsec = radius_arcsec
        self._skipped: dict[str, int] = {}
        self._length: int | None = None
        # The temporary store of `skyweave.match`, which lasts as long as its results do.
        self._scratch: object = None
        # Opens its store or cluster in another process.
        self._way_to_read: Any = None

    @property
    def version(self) -> int:
        """The snapshot that this is the answer for."""
        return self._answer.version()

    @property
    def schema(self) -> pa.Schema:
        """The answer's columns."""
        return self._answer.schema()

    @property
    def missing(self) -> list[tuple[int, int]] | None:
        """None if the answer is whole, or else half-open ranges of NESTED order-29 indices.

        No left row inside them is answered, and every one outside them is.
        """
        return self._answer.missing() or None

    @property
    def skipped(self) -> dict[str, int]:
        """How many rows `skip_invalid` left out of the `"left"` table and the `"right"` one."""
        return dict(self._skipped)

    @property
    def missing_moc(self) -> mocpy.MOC | None:
        """`missing` as a coverage map, to draw, save or combine. It needs mocpy."""
        if self.missing is None:
            return None
        import mocpy
        import numpy as np

        return mocpy.MOC.from_depth29_ranges(29, np.array(self.missing, dtype=np.uint64))

    def count(self, *, timeout: float | None = None) -> int:
        """Counts the rows. It reads them only if their number could differ from run to run."""
        with self._call(timeout) as call:
            return self._answer.count(call)

    def head(self, rows: int = 5, *, timeout: float | None = None) -> pa.Table:
        """The first rows to be found, without computing the rest. They may differ each time."""
        wanted = _arguments.integer("rows", rows, 0, 2**63 - 1)
        first = []
        with closing(self._stream(self._call(timeout))) as batches:
            while wanted and (batch := next(batches, None)) is not None:
                first.append(batch.slice(0, wanted))
                wanted -= len(first[-1])
        return pa.Table.from_batches(first, self.schema)

    def write(self, path: str | os.PathLike[str], *, timeout: float | None = None) -> int:
        """Streams the rows to a file, which appears only whole, and counts them.

        Its name ends in .parquet, or in .fits, .vot, .ecsv, .csv or .tsv and perhaps then in .gz.
        It may not replace a file that this result is read from.
        """
        path = _arguments.path("path", path)
        with self._call(timeout) as call:
            return self._answer.write(path, call)

    def save(self, name: str, *, timeout: float | None = None) -> int:
        """Stores the rows as a table for `sql`, and gives the first version that has it.

        The nodes compute and store it, as durably as a batch, and it appears whole or not at all.
        A name that is taken is a `Conflict`; `drop` frees it. After `OutcomeUnknown`, saving this
        same result again settles the doubt.

        A name such as `"vera~pairs"` is in that user's private space. Any other is for everyone
        to read, and takes the right to ingest. It is `Denied` for a result that is made from a
        private table.

        >>> version = sky.match("optical", "infrared", radius=2.0).save("pairs")
        >>> sky.search("pairs").count()
        2
        """
        if self._scratch is not None:
            raise InvalidInput(
                "skyweave.match has no store to save in; write the result to a file, "
                "or match with skyweave.open(folder).match"
            )
        with self._call(timeout) as call:
            return self._answer.save(_arguments.text("name", name), call)

    def batches(self, *, timeout: float | None = None) -> Iterator[pa.RecordBatch]:
        """The rows, computed only as fast as they are read. A stream that breaks raises."""
        return self._stream(self._call(timeout))

    def to_arrow(self, *, timeout: float | None = None) -> pa.Table:
        """All the rows, in memory."""
        with self._call(timeout) as call:
            return self._answer.table(call)

    def to_pandas(self, *, timeout: float | None = None) -> pandas.DataFrame:
        """All the rows. Integers with nulls take pandas' nullable types, and keep every digit.

        Inside lists and structures, such integers become Python's own, with None for a null.
        """
        from skyweave._frames import to_pandas

        return to_pandas(self.to_arrow(timeout=timeout))

    def to_astropy(self, *, timeout: float | None = None) -> astropy.table.Table:
        """All the rows, with their units and with nulls masked. `QTable(...)` makes quantities."""
        from skyweave._frames import to_astropy

        return to_astropy(self.to_arrow(timeout=timeout))

    def partitions(self, count: int = 64, *, timeout: float | None = None) -> list[Partition]:
        """Divides the rows into up to `count` parts, for Dask, Spark or other processes to read.

        Together they have each row of this version once. A search, a match, a saved result and a
        plain `SELECT` are divided by cells of the sky. SQL that aggregates, sorts or has a limit
        is one part. A result that reads a table of your own must be saved first.

        >>> parts = sky.search("optical").partitions(8)
        >>> sum(len(part.to_arrow()) for part in parts)
        3
        """
        count = _arguments.integer("count", count, 1, 10_000)
        if self._scratch is not None or self._way_to_read is None:
            raise InvalidInput("this result has no store that others can read; write it to a file")
        with self._call(timeout) as call:
            questions = self._answer.partitions(count, call)
        reopen = self._way_to_read(self._answer)
        return [Partition(reopen, question, self._timeout) for question in questions]

    def to_dask(
        self, partitions: int = 64, *, timeout: float | None = None
    ) -> dask.dataframe.DataFrame:
        """A lazy Dask frame with Arrow's types, whose workers each read their own `partitions`.

        >>> len(sky.search("optical").to_dask())
        3
        """
        return _to_dask(self.partitions(partitions, timeout=timeout), self.schema)

    def plot_separations(
        self, *, bins: int = 50, ax: Axes | None = None, timeout: float | None = None
    ) -> Axes:
        """Draws a histogram of a match's separations, as they stream by. It needs matplotlib.

        Args:
            bins: How many bins lie between 0 and the match's radius, or else its widest pair.
            ax: The axes to draw on. By default, a new figure's.

        >>> sky.match("optical", "infrared", radius=2.0).plot_separations().get_title()
        'optical x infrared: 2 pairs'
        """
        from skyweave import _plots

        if self._radius_arcsec is None:
            raise InvalidInput("only a match has separations to plot; call this on Sky.match(...)")
        bins, widest = _arguments.integer("bins", bins, 1, 10_000), self._radius_arcsec
        if widest == float("inf"):
            widest = _plots.widest_separation(self.batches(timeout=timeout))
        return _plots.separations(self.batches(timeout=timeout), widest, bins, self._label, ax)

    def __len__(self) -> int:
        if self._length is None:
            self._length = self.count()
        return self._length

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        reader = pa.RecordBatchReader.from_batches(self.schema, self.batches())
        return reader.__arrow_c_stream__(requested_schema)

    def __repr__(self) -> str:
        partial = f", {len(self.missing)} ranges missing" if self.missing else ""
        columns = ", ".join(self.schema.names)
        return f"<Result of {self._label} at version {self.version}{partial}: {columns}>"

    def _repr_html_(self) -> str:
        note = f"At version {self.version}. It is computed when it is read, as by to_astropy()."
        if self.missing:
            share = sum(end - start for start, end in self.missing) / (12 * 4**29)
            note += f" It is partial: {100 * share:.3g}% of the sky is missing."
        return _html.card(f"Result of {self._label}", note, _html.columns(self.schema))

    def _decide(self, timeout: float | None) -> None:
        """Has it choose among its right answers, which two readings at once would not do alike."""
        if self._answer.is_undecided():
            for _ in self.batches(timeout=timeout):
                pass

    def _call(self, timeout: float | None) -> Call:
        seconds = self._timeout if timeout is None else _arguments.timeout_seconds(timeout)
        return Call(self._label, seconds, self._progress)

    def _stream(self, call: Call) -> Generator[pa.RecordBatch, None, None]:
        with call:
            for batch in self._answer.rows(call):
                yield batch
                _exiting.rest_if_due()
