"""Brings the index of a pandas table back in a match's answer, so that `.loc` finds its rows."""

from typing import Any

import pyarrow as pa

from skyweave._arguments import is_instance


def with_index_as_columns(table: Any) -> tuple[Any, list[str]]:
    """The table with its index as columns, and their names, unless the index only numbers rows."""
    if not is_instance(table, "pandas", "DataFrame"):
        return table, []
    import pandas as pd

    index = table.index
    if index.equals(pd.RangeIndex(len(index))):
        return table, []
    levels: dict[str, Any] = {}
    for number, given in enumerate(index.names):
        values = index.get_level_values(number)
        name = str(given) if given is not None else "index" if index.nlevels == 1 else None
        name = name or f"level_{number}"
        while name in levels or (name in table and not values.equals(pd.Index(table[name]))):
            name += "_"
        levels[name] = values if _has_one_type(values) else values.map(str)
    named = table.copy(deep=False)
    named.index = pd.RangeIndex(len(index))
    for name, values in reversed(levels.items()):
        if name not in named:
            named.insert(0, name, values)
    return named, list(levels)


def _has_one_type(values: Any) -> bool:
    try:
        pa.array(values, from_pandas=True)
    except (pa.ArrowException, OverflowError):
        return False
    return True
