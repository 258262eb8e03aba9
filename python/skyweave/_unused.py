"""Keeps a column that cannot become Arrow from stopping a match that does not use it."""

from collections.abc import Callable, Mapping
from typing import Any

import pyarrow as pa

from skyweave._arguments import is_coordinate, is_instance
from skyweave.errors import InvalidInput

_FAILURES = (InvalidInput, pa.ArrowException, TypeError, ValueError, OverflowError)


def converted(table: Any, convert: Callable[[Any], Any]) -> Any:
    """`convert(table)`, in which a column that fails is refused only once it is read."""
    try:
        return _with_unions_refused(convert(table))
    except _FAILURES:
        names = _columns_of(table)
        flaws = {name: flaw for name in names if (flaw := _flaw_in(table, name, convert))}
        # Another pair of columns must not be taken for a position that could not be read.
        if len(flaws) in (0, len(names)) or any(is_coordinate(table[name]) for name in flaws):
            raise
    rows = convert(_select(table, [name for name in names if name not in flaws]))
    for name, flaw in flaws.items():
        rows = rows.append_column(_refused(str(name), flaw), pa.nulls(len(rows), pa.string()))
    return rows


def _refused(name: str, flaw: str) -> pa.Field:
    return pa.field(name, pa.string(), metadata={"skyweave.refusal": flaw})


def _with_unions_refused(rows: Any) -> Any:
    """No catalog and no query can hold one of Arrow's unions."""
    for place, kind in enumerate(rows.schema.types if isinstance(rows, pa.Table) else ()):
        if _has_union(kind):
            name = rows.schema.names[place]
            flaw = f"column '{name}' has a union, which cannot be stored; convert or leave it out"
            rows = rows.set_column(place, _refused(name, flaw), pa.nulls(len(rows), pa.string()))
    return rows


def _has_union(kind: pa.DataType) -> bool:
    inner = (kind.field(place).type for place in range(kind.num_fields))
    return pa.types.is_union(kind) or any(map(_has_union, inner))


def _columns_of(table: Any) -> list[Any]:
    if is_instance(table, "pandas", "DataFrame") or is_instance(table, "astropy.table", "Table"):
        return list(dict.fromkeys(table.columns))
    return list(table) if isinstance(table, Mapping) else []


def _select(table: Any, names: list[Any]) -> Any:
    return {name: table[name] for name in names} if isinstance(table, Mapping) else table[names]


def _flaw_in(table: Any, name: Any, convert: Callable[[Any], Any]) -> str | None:
    try:
        convert(_select(table, [name]))
    except InvalidInput as refusal:
        return str(refusal)[:1000]
    except _FAILURES as cause:
        return f"column '{name}' cannot be read as Arrow ({str(cause)[:1000]}); mend it"
    return None
