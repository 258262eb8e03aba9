"""Columns from numpy and astropy as Arrow: byte order, masks, text and units."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

import pyarrow as pa

from skyweave import _arguments, _astropy, _native, _nested
from skyweave._arguments import is_instance
from skyweave._tables import Names
from skyweave.errors import InvalidInput


def table_of(given: Mapping[Any, Any], names: Names, known_names: Callable[[], Names]) -> pa.Table:
    """A table of these columns, with positions in degrees. Units are kept as field metadata."""
    columns = {_arguments.text("a column's name", name): given[name] for name in given}
    columns = _astropy.split_coordinates(columns)
    arrays, units = {}, {}
    for name, column in columns.items():
        arrays[name], units[name] = _array_and_unit(name, column)
    units = {name: unit for name, unit in units.items() if hasattr(unit, "is_equivalent")}
    if units:
        schema = pa.schema((name, array.type) for name, array in arrays.items())
        names = Names._make(a or b for a, b in zip(names, known_names(), strict=True))
        for name in units.keys() & _native.position_columns(schema, names):
            if (factor := _degrees_in(name, units[name])) != 1:
                arrays[name] = _scaled(name, arrays[name], factor)
            units[name] = "deg"
    fields = [
        pa.field(name, array.type, metadata=_labels(columns[name], units.get(name)))
        for name, array in arrays.items()
    ]
    return pa.Table.from_arrays(list(arrays.values()), schema=pa.schema(fields))


def _labels(column: Any, unit: Any) -> dict[str, str] | None:
    """What a column's file would keep of it: its unit, its description and its UCD."""
    labels = {"unit": None if unit is None else str(unit)}
    if is_instance(column, "numpy", "ndarray") and hasattr(column, "info"):
        labels |= {"description": column.info.description}
        labels |= {key: (column.info.meta or {}).get(key) for key in ("ucd", "utype", "xtype")}
    if is_instance(column, "astropy.time", "Time") and column.scale != "utc":
        labels |= {"description": f"In UTC, converted from {column.scale.upper()}"}
    return {key: text for key, text in labels.items() if isinstance(text, str)} or None


def _degrees_in(name: str, unit: Any) -> float:
    # Files often spell degrees in ways that astropy does not know.
    if str(unit).lower() in ("", "degree", "degrees", "deg"):
        return 1.0
    if not unit.is_equivalent("deg"):
        raise InvalidInput(f"column '{name}' is in '{unit}'; give positions a unit of angle")
    return unit.to("deg")


def _scaled(name: str, array: pa.Array, factor: float) -> pa.Array:
    import pyarrow.compute as pc

    try:
        return pc.multiply(array.cast(pa.float64(), safe=False), factor)
    except pa.ArrowInvalid as cause:
        raise InvalidInput(
            f"column '{name}' is not numbers; make a SkyCoord of sexagesimal positions"
        ) from cause


def _array_and_unit(name: str, column: Any) -> tuple[pa.Array | pa.ChunkedArray, Any]:
    try:
        if isinstance(column, Iterator):
            column = list(column)
        return _nested.restore(name, column, _array(name, column))
    except (pa.ArrowException, TypeError, ValueError, OverflowError) as cause:
        raise InvalidInput(
            f"column '{name}' cannot be stored ({cause}); convert it or leave it out"
        ) from cause


def _array(name: str, column: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    if is_instance(column, "numpy", "ndarray"):
        return _from_numpy(column)
    if is_instance(column, "astropy.time", "Time"):
        return _from_numpy(_astropy.timestamps(name, column))
    if isinstance(column, str | bytes):
        raise TypeError("it is one value")
    return pa.array(column)


def _from_numpy(column: Any) -> pa.Array:
    import numpy as np

    values = np.asarray(getattr(column, "unmasked", column))
    if values.ndim == 0:
        raise TypeError("it is one value")
    flat = values.astype(values.dtype.newbyteorder("="), copy=False).reshape(-1)
    mask = getattr(column, "mask", None)
    is_null = np.broadcast_to(mask, values.shape).reshape(-1) if np.any(mask) else None
    array = pa.array(flat, mask=is_null)
    if values.dtype.kind == "S":
        array = array.cast(pa.string())
    for length in reversed(values.shape[1:]):
        array = pa.FixedSizeListArray.from_arrays(array, length)
    return array
