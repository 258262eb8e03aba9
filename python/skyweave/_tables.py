"""Whatever a caller gives as a table, in the form that the extension module takes."""

import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any, Literal, NamedTuple

import pyarrow as pa

from skyweave import (
    _addresses,
    _arguments,
    _astropy,
    _batch,
    _columns,
    _datasets,
    _forking,
    _native,
    _pandas,
    _reading,
    _streams,
    _unused,
)
from skyweave._arguments import is_instance
from skyweave._call import Call
from skyweave._feeder import Feeder
from skyweave._motion import Declared
from skyweave.errors import Error, InvalidInput
from skyweave.result import Result


class Names(NamedTuple):
    """The columns that have these roles, and all else said of a table. None is found out."""

    id: str | None = None
    ra: str | None = None
    dec: str | None = None
    unit: str | None = None
    frame: str | None = None
    hdu: str | None = None
    null: list[tuple[str | None, str]] | None = None
    as_text: list[str] | None = None
    epoch: Declared | None = None
    pm: Declared | None = None
    error: Declared | None = None
    ellipse: Declared | None = None
    pm_error: Declared | None = None

    @classmethod
    def checked(cls, *given: object, prefix: str = "") -> "Names":
        """From the arguments whose names are the roles after `prefix`."""
        roles = (
            None if column is None else _arguments.text(prefix + role, column)
            for role, column in zip(cls._fields[:5], given[:5], strict=True)
        )
        return cls(*roles, **_reading.choices(*given[5:], prefix))

    def completed_by(self, others: "Names") -> "Names":
        """These names, and those of `others` for the roles that have none."""
        pairs = zip(self, others, strict=True)
        return self._make(ours or theirs for ours, theirs in pairs)


_forking.prepare_extension(Names())

_NUMBERS = ["i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f8", "timestamp[s]"]
_USUAL_TYPES = {pa.type_for_alias(name).id for name in [*_NUMBERS, "bool", "utf8", "large_utf8"]}


@contextmanager
def sending(
    argument: str,
    table: object,
    names: Names,
    call: Call,
    known_names: Callable[[], Names] = Names,
    *,
    purpose: Literal["ingest", "match", "sql"] = "ingest",
    skip_invalid: object = False,
    key: str | None = None,
    later: Iterable[object] = (),
) -> Iterator[tuple[_native.Table, int]]:
    """`table` for one call, and how many of its rows were skipped.

    `known_names` gives those of the catalog that it will join.
    `key` is the one that the caller gave its batch. `later` are the tables that the same
    call sends after this one.
    """
    skips = _arguments.flag("skip_invalid", skip_invalid)

    def with_plain_roles(native: _native.Table) -> tuple[_native.Table, Names]:
        if purpose == "sql" or not native.needs_known_roles():
            return native, names
        known = known_names()
        roles = known[:3] if known.ra else None
        native, (id, ra, dec) = native.with_plain_roles(names, roles, skips, call)
        return native, names._replace(id=id, ra=ra, dec=dec)

    def skipping(native: _native.Table) -> tuple[_native.Table, int]:
        if not skips:
            return native, 0
        completed = names.completed_by(known_names())
        return native.without_invalid_rows(completed, purpose == "match", call)

    if isinstance(table, str | os.PathLike):
        opened = _native.Table.of_path(_arguments.place(argument, table), names, call)
        native, names = with_plain_roles(opened)
        yield skipping(native.as_stated(names))
        return
    if (names.hdu or names.as_text) and purpose != "sql":
        raise InvalidInput(f"hdu and as_text are for files, and {argument} is none; leave them out")
    if isinstance(table, Result) and any(other is table for other in later):
        table._decide(call.seconds_left())
    try:
        convert = partial(_to_arrow, argument, names=names, known_names=known_names)
        rows = _unused.converted(table, convert) if purpose == "match" else convert(table)
        _check_positions_are_not_renamed(argument, rows.schema, names, known_names)
        unusual = _unusual_types(rows.schema)
        if purpose == "ingest":
            _check_names_are_whole(rows.schema.names, unusual.values())
        rows = _without_categories_of_extensions(rows, unusual)
        _streams.begin(argument, table)
        # Any reader may be DuckDB's, and so must be over before a relation runs.
        may_be_duckdbs = _streams.is_relation(table) or isinstance(table, pa.RecordBatchReader)
        if may_be_duckdbs and any(map(_streams.is_relation, later)):
            rows = _read_all(argument, rows)
        if isinstance(rows, pa.Table):
            batches = rows.to_batches()
            if unusual:
                addresses = _addresses.Watch(rows.schema)
                for batch in batches:
                    addresses.check(batch)
            native, feeder = _native.Table.of_memory(rows.schema, batches, names), None
        else:
            native, feed = _native.Table.of_feed(rows.schema, names)
            feeder = Feeder(rows, feed)
            feeder.start()
        schema = rows.schema
        # From here on only the feeder has a stream, and so it can end the stream's reading ahead.
        del rows
    except (pa.ArrowException, TypeError, ValueError, OverflowError) as cause:
        raise InvalidInput(f"{argument} cannot be read as Arrow ({cause}); mend it") from cause
    try:
        if dated := _datasets.dated_columns(schema):
            native = native.with_epochs_from(_datasets.EPOCHS, dated, call)
        if isinstance(table, Result) and purpose == "ingest":
            # Its rows come in another order each time, and a key needs the same batch again.
            native = native.in_one_order(call)
        native, names = with_plain_roles(native)
        if names.unit is not None:
            native = native.in_degrees(names.completed_by(known_names()))
        elif native.positions_to_convert(names):
            completed = names.completed_by(known_names())
            # A dataset reads its values from the very files that have the notes.
            if not is_instance(table, "pyarrow.dataset", "FileSystemDataset"):
                _check_units_are_own(argument, schema, native.positions_to_convert(completed))
            native = native.in_degrees(completed)
        elif names.frame is not None:
            native = native.in_degrees(names.completed_by(known_names()))
        yield skipping(native)
    except Error as error:
        if feeder is None:
            raise
        if (failure := feeder.failure) is None or not isinstance(error, InvalidInput):
            # Until then, the relation's connection would refuse the caller's next query.
            if _streams.is_relation(table):
                feeder.let_go(call.seconds_left())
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


def _read_all(argument: str, rows: pa.Table | pa.RecordBatchReader) -> pa.Table:
    try:
        return rows if isinstance(rows, pa.Table) else rows.read_all()
    except Error:
        raise
    except Exception as failure:
        raise _stream_failed(argument, failure) from failure


def _to_arrow(
    argument: str,
    table: Any,
    names: Names,
    known_names: Callable[[], Names],
) -> pa.Table | pa.RecordBatchReader:
    if isinstance(table, pa.Table):
        return table
    if isinstance(table, pa.RecordBatchReader):
        return _streams.of_reader(argument, table)
    if isinstance(table, pa.RecordBatch):
        return pa.Table.from_batches([table])
    if isinstance(table, Result):
        if table.missing:
            raise InvalidInput(
                f"{argument} is a partial result, and what is made from it would not say what it "
                "lacks; ask for it again once all is reachable, or pass its to_arrow() to do "
                "without the missing sky"
            )
        # Through Arrow's C interface, its errors would keep their words but lose their kinds.
        return pa.RecordBatchReader.from_batches(table.schema, table.batches())
    if is_instance(table, "pandas", "DataFrame"):
        return _pandas.table_of_frame(table)
    if is_instance(table, "polars", "DataFrame"):
        return _from_polars(table)
    if is_instance(table, "polars", "LazyFrame"):
        return _from_polars(_streams.of_lazy_frame(argument, table))
    if _streams.is_relation(table):
        return _streams.of_relation(argument, table)
    if is_instance(table, "pyarrow.dataset", "Dataset"):
        return _datasets.stream_of_dataset(table, names)
    if is_instance(table, "pyarrow.dataset", "Scanner"):
        return _datasets.stream_of_scanner(table, names)
    _forking.prepare_pyarrow()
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


def _unusual_types(schema: pa.Schema) -> dict[int, pa.DataType]:
    """The types of the columns that need a closer look, by their places. Most tables have none."""
    return {place: kind for place, kind in enumerate(schema.types) if kind.id not in _USUAL_TYPES}


def _check_names_are_whole(names: list[str], kinds: Iterable[pa.DataType]) -> None:
    """Arrow's C interface ends a name at its first NUL, which is harmless only if that pads it."""
    for name in names if "\0" in "".join(names) else ():
        if "\0" in name.rstrip("\0"):
            raise InvalidInput(f"column {name!r:.80} has a NUL character in its name; rename it")
    if inner := [kind.field(place) for kind in kinds for place in range(kind.num_fields)]:
        _check_names_are_whole([field.name for field in inner], (field.type for field in inner))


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


def _check_positions_are_not_renamed(
    argument: str, schema: pa.Schema, names: Names, known_names: Callable[[], Names]
) -> None:
    """Notes name their columns, so a column that a scanner has renamed has lost its unit.

    Only radians and hours matter. In a smaller unit, declinations are refused as out of range.
    """
    noted = _native.noted_angles(schema) if schema.metadata else {}
    absent = noted.keys() - {*schema.names} if noted else ()
    lost = sorted(name for name in absent if (noted[name] or 0) > 1)
    if not lost or names.unit is not None:
        return
    for name in _native.position_columns(schema, names.completed_by(known_names())):
        if name not in noted and b"unit" not in (schema.field(name).metadata or {}):
            raise InvalidInput(
                f"the metadata of {argument} says that '{lost[0]}' is not in degrees, and '{name}' "
                "may be that column under a new name; pass the file's path and name its positions "
                "with `ra` and `dec` or, if they are in degrees, a table's "
                "replace_schema_metadata()"
            )


def _without_categories_of_extensions(
    rows: pa.Table | pa.RecordBatchReader, unusual: dict[int, pa.DataType]
) -> pa.Table | pa.RecordBatchReader:
    """Arrow for Rust would forget what such categories are, and so the frequency of periods."""
    plain = {
        place: rows.schema.field(place).with_type(kind.value_type)
        for place, kind in unusual.items()
        if isinstance(kind, pa.DictionaryType) and isinstance(kind.value_type, pa.BaseExtensionType)
    }
    if not plain:
        return rows

    def decoded(batch: pa.RecordBatch) -> pa.RecordBatch:
        for place in plain:
            values = batch.column(place).dictionary_decode()
            batch = batch.set_column(place, batch.field(place).with_type(values.type), values)
        return batch

    fields = [plain.get(place, field) for place, field in enumerate(rows.schema)]
    schema = pa.schema(fields, rows.schema.metadata)
    if isinstance(rows, pa.Table):
        return pa.Table.from_batches(map(decoded, rows.to_batches()), schema)
    return pa.RecordBatchReader.from_batches(schema, map(decoded, rows))


def _from_polars(frame: Any) -> pa.Table:
    """Of a column of Python objects, Polars would hand over only their addresses."""
    import polars as pl

    objects = [name for name, kind in frame.schema.items() if kind == pl.Object]
    table = frame.with_columns(pl.lit(None).alias(name) for name in objects).to_arrow()
    for name in objects:
        values, unit = _columns.array_and_unit(name, frame[name])
        field = pa.field(
            name,
            values.type,
            metadata=None if unit is None else {"unit": _columns.unit_as_text(unit)},
        )
        table = table.set_column(table.schema.get_field_index(name), field, values)
    return table
