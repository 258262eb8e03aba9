"""Whatever a caller gives as a table, in the form that the extension module takes."""

import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple
from weakref import WeakSet, WeakValueDictionary

import pyarrow as pa

from skyweave import _addresses, _arguments, _astropy, _batch, _columns, _native, _nested
from skyweave._arguments import is_instance
from skyweave._call import Call
from skyweave._feeder import Feeder
from skyweave.errors import Error, InvalidInput
from skyweave.result import Result

_begun: WeakSet[object] = WeakSet()
"""Streams that a call has read from, even one that failed. The rest would pass for the whole."""

_have_had_rows: WeakValueDictionary[int, object] = WeakValueDictionary()
"""The lazy frames of Polars that have given a call some rows, by their ids."""


class Names(NamedTuple):
    """The columns that have these roles. One that is None is found among the usual names."""

    id: str | None = None
    ra: str | None = None
    dec: str | None = None

    @classmethod
    def checked(cls, *given: object, prefix: str = "") -> "Names":
        """From the arguments whose names are the roles after `prefix`."""
        return cls._make(
            None if column is None else _arguments.text(prefix + role, column)
            for role, column in zip(cls._fields, given, strict=True)
        )

    def completed_by(self, others: "Names | None") -> "Names":
        """These names, and those of `others` for the roles that have none."""
        pairs = zip(self, others or Names(), strict=True)
        return self._make(ours or theirs for ours, theirs in pairs)

    def check_may_convert(self, others: "Names | None") -> None:
        """Without the catalog's names, a guess could convert a column that is no position."""
        if others is None and not (self.ra and self.dec):
            raise InvalidInput(
                "the positions are not in degrees, and this token may not read which columns the "
                "catalog has them in; name them with `ra` and `dec`"
            )


@contextmanager
def sending(
    argument: str,
    table: object,
    names: Names,
    call: Call,
    known_names: Callable[[], Names | None] = Names,
    *,
    key: str | None = None,
    later: Iterable[object] = (),
) -> Iterator[_native.Table]:
    """`table`, for one call.

    `known_names` gives those of the catalog that it will join, or None if they may not be read.
    `key` is the one that the caller gave its batch. `later` are the tables that the same call sends
    after this one.
    """
    if isinstance(table, str | os.PathLike):
        is_address = isinstance(table, str) and table.startswith("s3://")
        yield _native.Table.of_path(
            table if is_address else _arguments.path(argument, table), names, call
        )
        return
    try:
        rows = _to_arrow(argument, table, names, known_names)
        if _is_from_duckdb(table) and any(map(_is_from_duckdb, later)):
            rows = _read_all(argument, rows)
        if isinstance(rows, pa.Table):
            batches = [batch for batch in rows.to_batches() if batch.num_rows]
            addresses = _addresses.Watch(rows.schema)
            for batch in batches:
                addresses.check(batch)
            native, feeder = _native.Table.of_memory(rows.schema, batches, names), None
        else:
            _begin_reading(argument, table)
            native, feed = _native.Table.of_feed(rows.schema, names)
            feeder = Feeder(rows, feed)
            feeder.start()
        schema = rows.schema
        # From here on only the feeder has a stream, and so it can end the stream's reading ahead.
        del rows
    except (pa.ArrowException, TypeError, ValueError, OverflowError) as cause:
        raise InvalidInput(f"{argument} cannot be read as Arrow ({cause}); mend it") from cause
    try:
        if native.positions_to_convert(names):
            completed = names.completed_by(known := known_names())
            names.check_may_convert(known)
            # A dataset reads its values from the very files that have the notes.
            if not is_instance(table, "pyarrow.dataset", "FileSystemDataset"):
                _check_units_are_own(argument, schema, native.positions_to_convert(completed))
            native = native.in_degrees(completed)
        yield native
    except InvalidInput:
        if feeder is None or (failure := feeder.failure) is None:
            raise
        if isinstance(failure, Error) or not isinstance(failure, Exception):
            with _batch.before_sending(key):
                raise failure from None
        raise _stream_failed(argument, failure) from failure
    finally:
        if feeder is not None:
            feeder.is_wanted = False


def _stream_failed(argument: str, failure: BaseException) -> InvalidInput:
    return InvalidInput(
        f"the stream given as {argument} failed ({failure!r}), and nothing was applied; "
        "mend it and send a new one"
    )


def _is_from_duckdb(table: object) -> bool:
    """A connection serves one relation at a time, so each must be read before the next begins."""
    return is_instance(table, "duckdb", "DuckDBPyRelation")


def _read_all(argument: str, stream: pa.RecordBatchReader) -> pa.Table:
    try:
        return stream.read_all()
    except OSError as failure:
        raise _stream_failed(argument, failure) from failure


def _to_arrow(
    argument: str, table: Any, names: Names, known_names: Callable[[], Names | None]
) -> pa.Table | pa.RecordBatchReader:
    if isinstance(table, pa.Table | pa.RecordBatchReader):
        return table
    if isinstance(table, pa.RecordBatch):
        return pa.Table.from_batches([table])
    if isinstance(table, Result):
        # Through Arrow's C interface, its errors would keep their words but lose their kinds.
        return pa.RecordBatchReader.from_batches(table.schema, table.batches())
    if is_instance(table, "pandas", "DataFrame"):
        return _from_pandas(table)
    if is_instance(table, "polars", "DataFrame", "LazyFrame"):
        return _from_polars(_collected(argument, table))
    if is_instance(table, "pyarrow.dataset", "Dataset"):
        _Agreement().check_dataset(table)
        return table.scanner().to_reader()
    if is_instance(table, "pyarrow.dataset", "Scanner"):
        return pa.RecordBatchReader.from_batches(table.projected_schema, _checked_batches(table))
    if _arguments.is_coordinate(table):
        table = {"id": pa.array(range(table.size), pa.int64()), "position": table.ravel()}
    if is_instance(table, "astropy.io.fits", "FITS_rec"):
        table = _astropy.table_of_records(table)
    if is_instance(table, "astropy.table", "Table"):
        return _columns.table_of_astropy(table, names, known_names)
    if is_instance(table, "numpy", "ndarray") and table.dtype.names:
        table = {name: table[name] for name in table.dtype.names}
    if isinstance(table, Mapping):
        return _columns.table_of(table, names, known_names)
    if hasattr(table, "__arrow_c_stream__"):
        return pa.RecordBatchReader.from_stream(table)
    raise _arguments.wrong(
        argument,
        table,
        "give a pyarrow, pandas, Polars or astropy table, an Arrow stream, a dict of columns, "
        "a SkyCoord, or the path or s3:// address of some files",
    )


def _check_units_are_own(argument: str, schema: pa.Schema, positions: list[str]) -> None:
    """A column's own unit goes when it is replaced, but astropy's note on the table stays."""
    labelled = {field.name for field in schema if b"unit" in (field.metadata or {})}
    for name in positions:
        if name not in labelled:
            raise InvalidInput(
                f"the metadata of {argument} says that '{name}' is not in degrees, but it may have "
                "been converted since its file was read; pass the file's path or, if it is in "
                "degrees by now, the table's replace_schema_metadata()"
            )


class _Agreement:
    """A dataset has the schema of its first file, and so loses the others' units and masks."""

    def __init__(self, is_read: Callable[[str], bool] = lambda _: True):
        self._is_read = is_read
        self._first: tuple[str, object] | None = None
        self._last = pa.schema([])

    def check(self, path: str, stored: pa.Schema) -> None:
        if stored.equals(self._last, check_metadata=True):
            return
        self._last = stored
        labels = _native.Table.of_memory(stored, [], Names()).meaning()
        masked = {name.removesuffix(".mask") for name in stored.names if name.endswith(".mask")}
        kept = {name: labels[name] for name in filter(self._is_read, labels)}
        meaning = kept, set(filter(self._is_read, masked))
        self._first = self._first or (path, meaning)
        if meaning != self._first[1]:
            raise InvalidInput(
                f"{self._first[0]} and {path} have different units, frames or masks, which "
                "their dataset would lose; pass the path of their folder instead"
            )

    def check_dataset(self, dataset: Any) -> None:
        if is_instance(dataset, "pyarrow.dataset", "UnionDataset"):
            for part in dataset.children:
                self.check_dataset(part)
        elif is_instance(dataset, "pyarrow.dataset", "FileSystemDataset"):
            # The public `get_fragments` refuses a dataset that has a filter.
            for file in dataset._get_fragments(None):
                self.check(file.path, file.physical_schema)


def _checked_batches(scanner: Any) -> Iterator[pa.RecordBatch]:
    """A scanner does not tell its files until it reads them, and may never read the first."""
    whole = scanner.dataset_schema
    # The stored columns of a coordinate are called `c.ra` and so on, and the coordinate's own `ra`.
    read = {*scanner.projected_schema.names}
    read |= {spelling for name in read for spelling in (name.replace(".", "_"), *name.split("."))}
    agreement = _Agreement(read.__contains__)
    is_labelled = bool(whole.metadata) or any(field.metadata for field in whole)
    for batch, file in scanner.scan_batches():
        if is_instance(file, "pyarrow.dataset", "FileFragment"):
            if is_labelled:
                agreement.check("the first file", whole)
                is_labelled = False
            agreement.check(file.path, file.physical_schema)
        yield batch


def _begin_reading(argument: str, table: object) -> None:
    """Refuses a stream that can be read only once, and has been."""
    if not isinstance(table, pa.RecordBatchReader | Iterator):
        return
    # What cannot be remembered has to refuse a second reading itself.
    with suppress(TypeError):
        if table in _begun:
            raise InvalidInput(f"the stream given as {argument} has been read from; make a new one")
        _begun.add(table)


def _collected(argument: str, table: Any) -> Any:
    """The rows of a frame of Polars. A lazy one that hides a stream has none the second time."""
    frame = table.lazy().collect()
    if is_instance(table, "polars", "LazyFrame") and frame.height:
        _have_had_rows[id(table)] = table
    elif _have_had_rows.get(id(table)) is table:
        raise InvalidInput(f"{argument} had rows before and has none now; make a new one")
    return frame


def _from_polars(frame: Any) -> pa.Table:
    """Of a column of Python objects, Polars would hand over only their addresses."""
    import polars as pl

    objects = [name for name, kind in frame.schema.items() if kind == pl.Object]
    table = frame.with_columns(pl.lit(None).alias(name) for name in objects).to_arrow()
    for name in objects:
        values, unit = _columns.array_and_unit(name, frame[name])
        field = pa.field(name, values.type, metadata=None if unit is None else {"unit": str(unit)})
        table = table.set_column(table.schema.get_field_index(name), field, values)
    return table


def _from_pandas(frame: Any) -> pa.Table:
    """A named index becomes a column, and any other is left out."""
    named = [name for name in frame.index.names if name is not None and name not in frame]
    frame = frame.reset_index(named)
    table = pa.Table.from_pandas(frame, preserve_index=False)
    for position, field in enumerate(table.schema):
        if _nested.may_have_changed(field.type):
            rows = frame.iloc[:, position].array
            values, unit = _nested.restore(field.name, rows, table[position])
            labelled = field if unit is None else field.with_metadata({"unit": str(unit)})
            table = table.set_column(position, labelled, values)
        elif field.type == pa.binary() and frame.dtypes.iloc[position].kind == "S":
            # This refuses the column if pyarrow has cut a value short.
            _columns.array_and_unit(field.name, frame.iloc[:, position])
    return table
