"""The masks and units of the arrays inside a column of Python objects, which pyarrow overlooks.

A column of light curves is the usual case. Each row is a NumPy array of its own length, and may be
a masked array or an astropy quantity. pyarrow also forces times into the type of the first, and any
that this changes is refused here.
"""

import re
from collections.abc import Iterable
from datetime import datetime, time
from itertools import chain, compress, islice
from numbers import Real
from typing import Any

import pyarrow as pa

from skyweave.errors import InvalidInput


def may_have_changed(kind: pa.DataType) -> bool:
    """Whether pyarrow may have lost something as it made Python objects into this type."""
    return pa.types.is_nested(kind) or pa.types.is_temporal(kind)


def restore(name: str, column: Any, converted: Any) -> tuple[Any, Any]:
    """What pyarrow has `converted` of `column`, with nulls where it was masked, and its unit."""
    unit = getattr(column, "unit", None)
    if isinstance(unit, str):
        # pandas' times have a `unit` too, which is only their precision.
        unit = None
    is_whole = converted is column or not may_have_changed(converted.type)
    if is_whole or str(getattr(column, "dtype", "object")) != "object":
        return converted, unit
    rows, units = iter(column), set()
    chunks = converted.chunks if isinstance(converted, pa.ChunkedArray) else [converted]
    chunks = [_with_nulls(name, chunk, islice(rows, len(chunk)), units) for chunk in chunks]
    if unit is not None:
        # An array with no unit of its own is in its column's.
        units = units - {None} | {unit}
    if len(units) > 1:
        found = ", ".join(sorted("none" if each is None else f"'{each}'" for each in units))
        raise InvalidInput(
            f"column '{name}' has arrays in different units ({found}); convert them all to one"
        )
    return pa.chunked_array(chunks, converted.type), next(iter(units), None)


def _with_nulls(name: str, array: pa.Array, rows: Iterable[Any], units: set[Any]) -> pa.Array:
    """`array`, with nulls for what is masked at any depth of its `rows`. Adds to their `units`."""
    if pa.types.is_list(array.type):
        return _lists_with_nulls(name, array, rows, units)
    if pa.types.is_fixed_size_list(array.type) and not array.null_count:
        items = _with_nulls(name, array.flatten(), chain.from_iterable(rows), units)
        return pa.FixedSizeListArray.from_arrays(items, type=array.type)
    if pa.types.is_struct(array.type) and array.type.num_fields:
        return _structures_with_nulls(name, array, list(rows))
    if pa.types.is_temporal(array.type):
        _check_times(name, array, rows)
    return array


def _check_times(name: str, array: pa.Array, rows: Iterable[Any]) -> None:
    is_coarse = getattr(array.type, "unit", "ns") != "ns"
    for value in compress(rows, array.is_valid().to_pylist()):
        if pa.types.is_date(array.type) and isinstance(value, datetime):
            problem = "has both dates and times; make them all datetimes"
        elif isinstance(value, Real) and not type(value).__name__.startswith("timedelta"):
            problem = f"has the number {value} among its times; write None for a missing one"
        elif is_coarse and (getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0)):
            problem = "has objects whose nanoseconds would be lost; give a NumPy array of its times"
        elif isinstance(value, time) and value.tzinfo is not None:
            problem = "has a time of day whose zone would be lost; give it in UTC, with no zone"
        elif re.search(r"\[\d", str(getattr(value, "dtype", ""))):
            problem = f"has a time in steps of several units, {value.dtype}; give it in plain ones"
        else:
            continue
        raise InvalidInput(f"column '{name}' {problem}")


def _lists_with_nulls(name: str, array: pa.Array, rows: Iterable[Any], units: set[Any]) -> pa.Array:
    lengths = array.value_lengths().fill_null(0).to_pylist()
    filled = list(compress(rows, lengths))
    items = _with_nulls(name, array.flatten(), chain.from_iterable(filled), units)
    found = {getattr(row, "unit", None) for row in filled}
    units |= found - {None} if pa.types.is_nested(items.type) else found
    if any(hasattr(row, "mask") for row in filled):
        import numpy as np

        masks = [np.broadcast_to(getattr(row, "mask", False), len(row)) for row in filled]
        items = items.take(pa.array(np.arange(len(items)), mask=np.concatenate(masks)))
    return pa.ListArray.from_arrays(array.offsets, items, array.type, mask=array.is_null())


def _structures_with_nulls(name: str, array: pa.Array, rows: list[Any]) -> pa.Array:
    members, units = [], set()
    for field, member in zip(array.type, array.flatten(), strict=True):
        values = (row.get(field.name) if isinstance(row, dict) else None for row in rows)
        members.append(_with_nulls(name, member, values, units))
    if units - {None}:
        raise InvalidInput(
            f"column '{name}' has a quantity inside a structure, where its unit would be lost; "
            "make a column of that quantity"
        )
    return pa.StructArray.from_arrays(members, fields=list(array.type), mask=array.is_null())
