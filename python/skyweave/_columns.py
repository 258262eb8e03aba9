"""Columns from numpy and astropy as Arrow: byte order, masks, text and units."""

from __future__ import annotations

import math
import re
from collections.abc import Callable, Iterator, KeysView, Mapping, Set
from contextlib import suppress
from itertools import compress
from numbers import Real
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from skyweave import _arguments, _astropy, _native, _nested
from skyweave._arguments import is_instance
from skyweave.errors import InvalidInput

if TYPE_CHECKING:
    from skyweave._tables import Names

_KEPT_META = (
    "ucd",
    "utype",
    "xtype",
    "other_frame",
    "stated_frame",
    "other_half_in",
    "values_allow",
)

_FROM_ASTROPY = {"table_meta_yaml": "datatype: []"}
"""The header of astropy's Parquet files, with nothing to declare. The table is then read as one."""


def table_of_astropy(table: Any, names: Names, known_names: Callable[[], Names]) -> pa.Table:
    """An astropy table, in the frame that its keywords declare. A `SkyCoord` has its own."""
    keywords = {str(key).upper(): value for key, value in table.meta.items()}
    if isinstance(of_ipac := keywords.get("KEYWORDS"), Mapping):
        for key, entry in of_ipac.items():
            value = entry.get("value") if isinstance(entry, Mapping) else entry
            keywords.setdefault(str(key).upper(), str(value).partition("/")[0].strip(" '\""))
    # A keyword may come with its comment.
    keywords = {key: v[0] if isinstance(v, tuple) and v else v for key, v in keywords.items()}
    keywords = {key: str(v).strip() for key, v in keywords.items() if isinstance(v, str | Real)}
    keywords = {key: v for key, v in keywords.items() if v}
    marks = _native.frame_marks(table.colnames, keywords, "\n".join(_remarks_in("", table.meta)))
    for (name, column), mark in zip(table.columns.items(), marks, strict=True):
        meta = _free_meta(column)
        # This is a mark that `to_astropy` has kept, and no free text.
        if isinstance(kept := meta.pop("may_be_in", None), str):
            mark["may_be_in"] = ", ".join(filter(None, [mark.get("may_be_in"), kept]))
        if own := "\n".join(_remarks_in("", meta)):
            for key, topics in _native.frame_marks([name], {}, own)[0].items():
                mark[key] = ", ".join(filter(None, [mark.get(key), topics]))
    plain = [not _arguments.is_coordinate(column) for column in table.itercols()]
    marks = dict(compress(zip(table.colnames, marks, strict=True), plain))
    rows = table_of(dict(table.columns.items()), names, known_names)
    if not any(marks.values()):
        return rows.replace_schema_metadata(_FROM_ASTROPY)
    fields = [
        field.with_metadata({k.encode(): v for k, v in mark.items()} | (field.metadata or {}))
        if (mark := marks.get(field.name))
        else field
        for field in rows.schema
    ]
    return pa.Table.from_arrays(rows.columns, schema=pa.schema(fields, _FROM_ASTROPY))


def _info_of(column: Any) -> Any:
    """Whatever has its `description` and `meta`. A `Column` has them itself, which is quicker."""
    is_own = is_instance(column, "astropy.table", "Column", "MaskedColumn")
    return column if is_own else getattr(column, "info", None)


def _free_meta(column: Any) -> dict[Any, Any]:
    """A column's own `meta`, without the labels that mean something to Skyweave."""
    meta = getattr(_info_of(column), "meta", None) or {}
    return {key: value for key, value in meta.items() if key not in _KEPT_META}


def _remarks_in(key: object, value: object) -> Iterator[str]:
    """Each text in a table's `meta`, however deep, after its key."""
    if isinstance(value, Mapping):
        for inner, item in value.items():
            # The keyword of an IPAC table has its value one level down.
            yield from _remarks_in(key if inner == "value" else inner, item)
    elif isinstance(value, list | tuple):
        for item in value:
            yield from _remarks_in(key, item)
    elif isinstance(value, str | Real):
        yield f"{key}: {value}"


def table_of(given: Mapping[Any, Any], names: Names, known_names: Callable[[], Names]) -> pa.Table:
    """A table of these columns, with positions in degrees. Units are kept as field metadata."""
    columns = {_arguments.text("a column's name", name): given[name] for name in given}
    columns = _astropy.split_coordinates(columns)
    arrays, units = {}, {}
    for name, column in columns.items():
        arrays[name], units[name] = array_and_unit(name, column)
    units = {name: unit for name, unit in units.items() if hasattr(unit, "is_equivalent")}
    unsure: dict[str, dict[str, str]] = {}
    if units and names.unit is None:
        schema = pa.schema((name, array.type) for name, array in arrays.items())
        names = names.completed_by(known_names())
        position = _native.position_columns(schema, names)
        # Sexagesimal text is parsed later, and its unit with it.
        position = [name for name in position if not _is_text(arrays[name].type)]
        bare = [name for name in position if not str(units.get(name, ""))]
        for name in [name for name in position if name not in bare]:
            if (factor := _degrees_in(name, units[name])) != 1:
                arrays[name] = _scaled(name, arrays[name], factor, names)
                # Beside an RA in hours, a declination can only be in degrees.
                if name != position[0] or round(factor, 9) != 15:
                    unsure = {half: {"other_half_in": str(units[name])} for half in bare}
            units[name] = "deg"
        units |= {name: "deg" for name in bare if name in units and name not in unsure}
    # Most columns share a few units, and astropy is slow to print one.
    texts = {key: unit_as_text(unit) for key, unit in {id(it): it for it in units.values()}.items()}
    labels = {name: _labels(columns[name], texts.get(id(units.get(name)))) or {} for name in arrays}
    fields = [
        pa.field(name, array.type, metadata=labels[name] | unsure.get(name, {}) or None)
        for name, array in arrays.items()
    ]
    return pa.Table.from_arrays(list(arrays.values()), schema=pa.schema(fields))


def _is_text(kind: pa.DataType) -> bool:
    return pa.types.is_string(kind) or pa.types.is_large_string(kind)


def _labels(column: Any, unit: str | None) -> dict[str, str] | None:
    """What a column's file would keep of it: its unit, description, UCD and frame."""
    labels = {"unit": unit}
    if is_instance(column, "numpy", "ndarray") and (info := _info_of(column)) is not None:
        labels["description"] = info.description
        if meta := info.meta:
            labels |= {key: meta.get(key) for key in _KEPT_META}
    if is_instance(column, "astropy.time", "Time") and column.scale != "utc":
        labels |= {"description": f"In UTC, converted from {column.scale.upper()}"}
    return {key: text for key, text in labels.items() if isinstance(text, str)} or None


def unit_as_text(unit: Any) -> str:
    """A unit as astropy prints it, but with all the digits of its scale, where that gives six."""
    scale = getattr(getattr(unit, "physical_unit", unit), "scale", 1)
    exact = float(scale) if isinstance(scale, Real) else 1.0
    is_whole = math.isclose(float(printed := f"{exact:g}"), exact, rel_tol=1e-15)
    return str(unit) if is_whole else str(unit).replace(printed, repr(exact), 1)


def _degrees_in(name: str, unit: Any) -> float:
    # Files often spell degrees in ways that astropy does not know.
    if str(unit).lower() in ("", "degree", "degrees", "deg"):
        return 1.0
    # VizieR gives an RA in hours the unit of time.
    if str(unit) == "h":
        return 15.0
    if not unit.is_equivalent("deg"):
        raise InvalidInput(f"column '{name}' is in '{unit}'; give positions a unit of angle")
    return unit.to("deg")


def _scaled(name: str, array: pa.Array, factor: float, names: Names) -> pa.Array:
    """A value that stands for a missing one is looked for first, in the column's own unit."""
    import pyarrow.compute as pc

    for text in (text for column, text in names.null or () if column in (None, name)):
        # Such a null may be a word, or beyond the column's type.
        with suppress(ValueError):
            array = pc.if_else(
                pc.equal(array, pa.scalar(float(text)).cast(array.type)), None, array
            )
    try:
        return pc.multiply(array.cast(pa.float64(), safe=False), factor)
    except pa.ArrowInvalid as cause:
        raise InvalidInput(
            f"column '{name}' is not numbers; make a SkyCoord of sexagesimal positions"
        ) from cause


def array_and_unit(name: str, column: Any) -> tuple[pa.Array | pa.ChunkedArray, Any]:
    """One column of any library as Arrow, and its unit if it has one."""
    try:
        if is_instance(column, "polars", "Series") and str(column.dtype) == "Object":
            column = column.to_list()
        if isinstance(column, Iterator) and not (column := list(column)):
            raise ValueError(
                "it is an iterator with no values, which an earlier call may have read"
            )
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
    if isinstance(column, Mapping | Set) and not isinstance(column, KeysView):
        # pyarrow would take a dict's keys for its values, and a set's values in any order.
        raise TypeError(
            f"it is a {type(column).__name__}, where a list or an array of its values is needed"
        )
    if is_instance(column, "polars", "Series") and re.search(r"'ns'|\bTime\b", str(column.dtype)):
        # pyarrow takes its values one by one, as Python's own times.
        _check_has_no_nanoseconds(column.to_arrow())
    if is_instance(column, "polars", "Series") and re.search("Float(16|32)", str(column.dtype)):
        # Python's own floats would make doubles of them, and a cut treats those differently.
        return column.to_arrow()
    is_pandas_array = is_instance(column, "pandas.api.extensions", "ExtensionArray")
    if (is_pandas_array or is_instance(column, "pandas", "Series")) and column.dtype.kind == "S":
        _check_text_is_whole(column.to_numpy(), None)
    return pa.array(column)


def _check_has_no_nanoseconds(values: pa.Array) -> None:
    if pa.types.is_nested(values.type):
        parts = values.flatten()
        for part in parts if isinstance(parts, list) else [parts]:
            _check_has_no_nanoseconds(part)
    elif getattr(values.type, "unit", None) == "ns":
        ticks = values.drop_null().cast(pa.int64()).to_pylist()
        if any(each % 1000 for each in ticks):
            raise ValueError("its nanoseconds would be lost, though its to_arrow() keeps them")


def _from_numpy(column: Any) -> pa.Array:
    import numpy as np

    values = np.asarray(getattr(column, "unmasked", column))
    if values.ndim == 0:
        raise TypeError("it is one value")
    mask = getattr(column, "mask", None)
    # For the short columns of a wide table, the rest would cost more than sending them does.
    if mask is None and values.ndim == 1 and values.dtype.kind in "biuf" and values.dtype.isnative:
        return pa.array(values)
    if values.dtype.kind == "c":
        values, mask = np.stack([values.real, values.imag], -1), np.expand_dims(mask, -1)
    if not values.dtype.isnative:
        values = values.astype(values.dtype.newbyteorder("="))
    flat = values.reshape(-1)
    is_null = np.broadcast_to(mask, values.shape).reshape(-1) if np.any(mask) else None
    if flat.dtype.kind in "mM":
        # pyarrow would read steps of `10s` as seconds and, beside a mask, a NaT as a time.
        flat = flat.astype(f"{flat.dtype.kind}8[{np.datetime_data(flat.dtype)[0]}]", copy=False)
        is_null = None if is_null is None else is_null | np.isnat(flat)
    if flat.dtype.kind in "SU":
        _check_text_is_whole(flat, is_null)
    # Among texts, a NaN can only stand for a missing one.
    has_text = flat.dtype.kind == "O" and any(isinstance(value, str) for value in flat)
    if has_text:
        is_nan = np.array([isinstance(value, np.floating) and np.isnan(value) for value in flat])
        flat = np.where(is_nan, np.array(None), flat)
    array = pa.array(flat, mask=is_null, from_pandas=has_text)
    if values.dtype.kind == "S":
        array = array.cast(pa.string())
    for length in reversed(values.shape[1:]):
        array = pa.FixedSizeListArray.from_arrays(array, length)
    return array


def _check_text_is_whole(texts: Any, is_null: Any) -> None:
    """pyarrow ends a text at its first NUL, so ids that differ only after one would become one."""
    import numpy as np

    if texts.size == 0 or texts.itemsize == 0:
        return
    codes = np.ascontiguousarray(texts).view("u1" if texts.dtype.kind == "S" else "u4")
    is_cut = np.count_nonzero(codes.reshape(texts.size, -1), axis=1) < np.char.str_len(texts)
    if np.any(is_cut if is_null is None else is_cut & ~is_null):
        raise ValueError(
            "a text goes on after a NUL, which may or may not be its end: a list would keep all "
            "of it, and the path of a FITS file only its start"
        )
