"""Arrow tables as pandas and astropy ones, with no null turned into a number."""

from __future__ import annotations

from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import pyarrow as pa

if TYPE_CHECKING:
    import astropy.table
    import numpy
    import pandas


def to_pandas(table: pa.Table) -> pandas.DataFrame:
    """Left to itself, pyarrow makes floats of integers with nulls, which rounds long ids."""
    import pandas as pd

    def series(column: pa.ChunkedArray) -> pd.Series:
        if _has_nanoseconds_in_a_structure(column.type):
            return pd.Series(column.to_pylist(), dtype=object)
        if not (column.null_count and pa.types.is_integer(column.type)):
            try:
                return column.to_pandas(integer_object_nulls=True)
            except (pa.ArrowNotImplementedError, pa.ArrowInvalid):
                # NumPy has no form for these values, but pandas can hold them as they are.
                return pd.Series(pd.arrays.ArrowExtensionArray(column))
        values = column.fill_null(0).to_numpy()
        return pd.Series(pd.arrays.IntegerArray(values, column.is_null().to_numpy(), copy=True))

    return pd.DataFrame({name: series(table[name]) for name in table.column_names})


def _has_nanoseconds_in_a_structure(kind: pa.DataType, is_member: bool = False) -> bool:
    """pyarrow would give such a time or duration as a bare integer."""
    if pa.types.is_timestamp(kind) or pa.types.is_duration(kind):
        return is_member and kind.unit == "ns"
    inner = (kind.field(place).type for place in range(kind.num_fields))
    return any(_has_nanoseconds_in_a_structure(each, pa.types.is_struct(kind)) for each in inner)


# What says that a position is, or may be, in another frame or unit than ICRS degrees.
_FRAME_MARKS = ("other_frame", "may_be_in", "values_allow")


def to_astropy(table: pa.Table) -> astropy.table.Table:
    """Columns with nulls are masked, and each gets back its unit and its description."""
    from astropy.table import Column, MaskedColumn, Table

    def column(field: pa.Field, values: pa.ChunkedArray) -> Column:
        filled, is_null = _filled(values)
        # Arrow's own buffers are read-only, and astropy's users assign to columns.
        described = {"name": field.name, "unit": unit_of(field), "copy": not filled.flags.writeable}
        description = (field.metadata or {}).get(b"description", b"").decode(errors="replace")
        described["description"] = description or None
        marks = {key: (field.metadata or {}).get(key.encode()) for key in _FRAME_MARKS}
        described["meta"] = {key: it.decode(errors="replace") for key, it in marks.items() if it}
        if is_null.any():
            return MaskedColumn(filled, mask=is_null, **described)
        return Column(filled, **described)

    return Table(list(map(column, table.schema, table.columns)), copy=False)


def unit_of(field: pa.Field) -> str | None:
    """The unit that a column came with, or that of a match's separations."""
    if field.name == "sep_arcsec":
        return "arcsec"
    return (field.metadata or {}).get(b"unit", b"").decode(errors="replace") or None


def _filled(values: pa.ChunkedArray) -> tuple[numpy.ndarray, numpy.ndarray]:
    """The values and their mask. Lists of a fixed size make a further dimension."""
    is_null = values.is_null().to_numpy()
    if pa.types.is_fixed_size_list(values.type):
        size = values.type.list_size
        items = [each.values.slice(each.offset * size, len(each) * size) for each in values.chunks]
        filled, is_item_null = _filled(pa.chunked_array(items, values.type.value_type))
        shape = (len(values), size, *filled.shape[1:])
        is_item_null[is_null.repeat(size)] = True
        return filled.reshape(shape), is_item_null.reshape(shape)
    if pa.types.is_nested(values.type):
        import numpy as np

        return np.fromiter(_objects(values), object, len(values)), is_null
    values = _with_fine_times_as_text(values)
    if pa.types.is_string(values.type):
        return values.fill_null("").to_numpy().astype(str), is_null
    if pa.types.is_integer(values.type) or pa.types.is_boolean(values.type):
        values = values.fill_null(pa.scalar(0).cast(values.type))
    return values.to_numpy(), is_null


def _objects(values: pa.ChunkedArray) -> Iterator[Any]:
    """Each list as an array, which is masked if it has nulls, and each structure as a dict."""
    import numpy as np
    import pyarrow.compute as pc

    if not (pa.types.is_list(values.type) or pa.types.is_large_list(values.type)):
        yield from _with_fine_times_as_text(values).to_pylist()
        return
    items, is_null = _filled(pc.list_flatten(values))
    if is_null.any():
        items = np.ma.array(items, mask=is_null)
    start = 0
    for length in pc.list_value_length(values).to_pylist():
        yield None if length is None else items[start : start + length]
        start += length or 0


def _with_fine_times_as_text(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """Python's times of day end at microseconds, and text keeps every digit."""
    if "time64[ns]" not in str(values.type):
        return values
    return values.cast(_type_for_every_digit(values.combine_chunks()))


def _type_for_every_digit(values: pa.Array) -> pa.DataType:
    import pyarrow.compute as pc

    kind = values.type
    if kind == pa.time64("ns"):
        return pa.string() if pc.max(pc.nanosecond(values)).as_py() else kind
    if pa.types.is_struct(kind):
        members = zip(kind, values.flatten(), strict=True)
        return pa.struct(field.with_type(_type_for_every_digit(own)) for field, own in members)
    if pa.types.is_map(kind):
        return pa.map_(_type_for_every_digit(values.keys), _type_for_every_digit(values.items))
    if pa.types.is_nested(kind):
        return pa.list_(_type_for_every_digit(values.flatten()))
    return kind
