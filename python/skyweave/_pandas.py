"""A pandas table as Arrow."""

from collections import defaultdict
from typing import Any

import pyarrow as pa

from skyweave import _columns, _nested

_MOST_ROWS_COPIED = 10_000
"""The numbers of a longer table are shared with Arrow, and not copied."""


def table_of_frame(frame: Any) -> pa.Table:
    """A named index becomes a column, and any other is left out."""
    frame = _in_native_order(frame)
    if named := [name for name in frame.index.names if name is not None and name not in frame]:
        frame = frame.reset_index(named)
    names = frame.columns.to_list()
    are_plain = all(type(name) is str for name in names) and len({*names}) == len(names)
    if len(frame) > _MOST_ROWS_COPIED or frame.attrs or not are_plain:
        return _by_pyarrow(frame)
    arrays = _numbers_in(frame)
    if not arrays:
        return _by_pyarrow(frame)
    fields = {place: pa.field(names[place], array.type) for place, array in arrays.items()}
    if others := [place for place in range(len(names)) if place not in arrays]:
        rest = _by_pyarrow(frame.take(others, axis=1))
        arrays |= zip(others, rest.columns, strict=True)
        fields |= zip(others, rest.schema, strict=True)
    schema = pa.schema([fields[place] for place in range(len(names))])
    return pa.Table.from_arrays([arrays[place] for place in range(len(names))], schema=schema)


def _in_native_order(frame: Any) -> Any:
    """Columns from a FITS file are big-endian, which pyarrow refuses."""
    import numpy as np

    kinds = enumerate(frame.dtypes.to_list())
    if swapped := [(at, it) for at, it in kinds if isinstance(it, np.dtype) and not it.isnative]:
        frame = frame.copy(deep=False)
        for place, kind in swapped:
            frame.isetitem(place, frame.iloc[:, place].to_numpy().astype(kind.newbyteorder("=")))
    return frame


def _numbers_in(frame: Any) -> dict[int, pa.Array]:
    """The columns of NumPy's own numbers and flags, by their places.

    All those of one type are taken at once. pyarrow makes a `Series` of each, which for a small and
    wide table is ten times the work of sending it.
    """
    import numpy as np

    alike = defaultdict(list)
    for place, kind in enumerate(frame.dtypes.to_list()):
        if isinstance(kind, np.dtype) and kind.kind in "biuf":
            alike[kind].append(place)
    arrays = {}
    for kind, places in alike.items():
        if kind.type is not np.longdouble:
            columns = np.ascontiguousarray(frame.take(places, axis=1).to_numpy().T)
            for place, values in zip(places, columns, strict=True):
                arrays[place] = pa.array(values, from_pandas=True)
    return arrays


def _by_pyarrow(frame: Any) -> pa.Table:
    table = pa.Table.from_pandas(frame, preserve_index=False)
    for position, field in enumerate(table.schema):
        if _nested.may_have_changed(field.type):
            rows = frame.iloc[:, position].array
            values, unit = _nested.restore(field.name, rows, table[position])
            labelled = (
                field
                if unit is None
                else field.with_metadata({"unit": _columns.unit_as_text(unit)})
            )
            table = table.set_column(position, labelled, values)
        elif field.type == pa.binary() and frame.dtypes.iloc[position].kind == "S":
            # This refuses the column if pyarrow has cut a value short.
            _columns.array_and_unit(field.name, frame.iloc[:, position])
    return table
