"""Writes each row of a table as an object of JSON, a column at a time."""

import base64
import functools
import json
import math
from collections import defaultdict
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

_NULL = pa.scalar(None, pa.string())
_NOTHING = pa.scalar("")
_NULL_AS_TEXT = pc.JoinOptions("replace", "null")


def objects_of(table: pa.Table) -> list[bytes]:
    """JSON has no NaN or infinity, so those become null. Bytes become base64."""
    if not table.num_columns or not table.num_rows:
        return [b"{}"] * table.num_rows
    labels = _labels(tuple(table.schema.names))
    parts = [part for pair in zip(labels, _columns_as_texts(table), strict=False) for part in pair]
    joined = pc.binary_join_element_wise(*parts, labels[-1], _NOTHING, options=_NULL_AS_TEXT)
    return joined.cast(pa.binary()).to_pylist()


def encoded(value: Any) -> str:
    """One value of any type that a column can have."""
    return json.dumps(_finite(value), separators=(",", ":"), default=_as_text)


@functools.lru_cache(maxsize=256)
def _labels(names: tuple[str, ...]) -> list[pa.Scalar]:
    """What stands before each value, and after the last."""
    labels = [f"{',' if place else '{'}{json.dumps(name)}:" for place, name in enumerate(names)]
    return [pa.scalar(label) for label in [*labels, "}"]]


def _columns_as_texts(table: pa.Table) -> list[Any]:
    """Those of one type are written together, since each call into Arrow gives up the GIL."""
    columns, rows, places = table.columns, table.num_rows, defaultdict(list)
    for place, column in enumerate(columns):
        places[column.type].append(place)
    for kind, alike in places.items():
        texts = _texts(pa.chunked_array([it for at in alike for it in columns[at].chunks], kind))
        for number, place in enumerate(alike):
            columns[place] = texts.slice(number * rows, rows)
    return columns


def _texts(values: pa.ChunkedArray) -> Any:
    kind = values.type
    if pa.types.is_float32(kind) or pa.types.is_float64(kind):
        return pc.if_else(pc.is_finite(values), values.cast(pa.string()), _NULL)
    if pa.types.is_integer(kind) or pa.types.is_boolean(kind):
        return values.cast(pa.string())
    if pa.types.is_timestamp(kind) or pa.types.is_date(kind) or pa.types.is_time(kind):
        values = pc.replace_substring(values.cast(pa.string()), " ", "T")
        # Arrow writes its complaint in the place of a time that it cannot spell.
        values = pc.if_else(pc.starts_with(values, "<"), _NULL, values)
    write = json.dumps if pa.types.is_string(values.type) else encoded
    return pa.array(map(write, _in_python(values)), pa.string(), size=len(values))


def _in_python(values: pa.ChunkedArray) -> list[Any]:
    """A list or a structure with a time that Python cannot hold must not stop the stream."""
    try:
        return values.to_pylist()
    except (OverflowError, ValueError):
        if len(values) == 1:
            return [None]
        return [_in_python(values.slice(row, 1))[0] for row in range(len(values))]


def _finite(value: Any) -> Any:
    if isinstance(value, float):
        return value if math.isfinite(value) else None
    if isinstance(value, dict):
        return {name: _finite(inner) for name, inner in value.items()}
    return [_finite(inner) for inner in value] if isinstance(value, list | tuple) else value


def _as_text(value: Any) -> str:
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    return value.isoformat() if hasattr(value, "isoformat") else str(value)
