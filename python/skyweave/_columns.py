"""Columns from numpy and astropy as Arrow: byte order, masks, text and units."""

from collections.abc import Callable, Mapping
from typing import Any

import pyarrow as pa

from skyweave import _arguments, _native
from skyweave._arguments import is_instance
from skyweave._tables import Names
from skyweave.errors import InvalidInput


def table_of(given: Mapping[Any, Any], names: Names, known_names: Callable[[], Names]) -> pa.Table:
    """A table of these columns, with positions in degrees. Units are kept as field metadata."""
    columns = _split_coordinates({_arguments.text("a column's name", n): given[n] for n in given})
    arrays = {name: _array(name, column) for name, column in columns.items()}
    units = {name: getattr(column, "unit", None) for name, column in columns.items()}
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
    return {key: text for key, text in labels.items() if isinstance(text, str)} or None


def _split_coordinates(columns: dict[str, Any]) -> dict[str, Any]:
    """Each `SkyCoord` as ICRS `ra` and `dec` or, if those are taken, `NAME_ra` and `NAME_dec`."""
    split = {}
    for name, column in columns.items():
        if _arguments.is_coordinate(column):
            prefix = f"{name}_" if {"ra", "dec"} & {*columns, *split} else ""
            split[f"{prefix}ra"], split[f"{prefix}dec"] = _arguments.in_icrs(column)
        else:
            split[name] = column
    return split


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


def _array(name: str, column: Any) -> pa.Array | pa.ChunkedArray:
    try:
        if isinstance(column, pa.Array | pa.ChunkedArray):
            return column
        if is_instance(column, "numpy", "ndarray"):
            return _from_numpy(column)
        if is_instance(column, "astropy.time", "Time"):
            return _from_numpy(column.utc.datetime64)
        if isinstance(column, str | bytes):
            raise TypeError("it is one value")
        return pa.array(column)
    except (pa.ArrowException, TypeError, ValueError, OverflowError) as cause:
        raise InvalidInput(
            f"column '{name}' cannot be stored ({cause}); convert it or leave it out"
        ) from cause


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
