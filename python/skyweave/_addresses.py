"""Notices a column that holds the addresses of Python objects, where their values were meant.

Polars' `to_arrow()` makes such a column of a column of objects. Its type is that of any eight
bytes, so the only sign is that the values lead to objects in this very process.
"""

import ctypes
import os
from collections import Counter
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from skyweave.errors import InvalidInput

_WORD_BYTES = 8
_KINDS = pa.binary(_WORD_BYTES), pa.binary(), pa.large_binary(), pa.binary_view()
"""By way of pandas, addresses become bytes of no fixed length."""
_VALUES_TRIED = 64
_LOWEST_ADDRESS = 2**32
"""Some builds of Python keep objects at lower ones, which an honest small number could be."""


class Watch:
    """Looks at the first values of each column of one table, in however many batches they come."""

    def __init__(self, schema: pa.Schema):
        self._places = [place for place, kind in enumerate(schema.types) if _may_hold_them(kind)]
        self._tried: Counter[tuple[int, int]] = Counter()

    def check(self, rows: pa.RecordBatch) -> None:
        """Refuses `rows` if one of those values is the address of an object."""
        for place in self._places:
            for number, leaf in enumerate(_leaves(rows.column(place))):
                if not (left := _VALUES_TRIED - self._tried[place, number]):
                    continue
                filled = pc.indices_nonzero(leaf.is_valid())[:left].to_pylist()
                self._tried[place, number] += len(filled)
                buffers = (leaf[row].as_buffer() for row in filled)
                values = (buffer.to_pybytes() for buffer in buffers if buffer.size == _WORD_BYTES)
                if any(_is_object(int.from_bytes(value, "little")) for value in values):
                    raise InvalidInput(
                        f"column '{rows.schema.field(place).name}' holds the addresses of Python "
                        "objects and not their values, as Polars' to_arrow() leaves it; pass the "
                        "Polars table itself"
                    )


def _may_hold_them(kind: pa.DataType) -> bool:
    if pa.types.is_dictionary(kind):
        return _may_hold_them(kind.value_type)
    inner = (kind.field(place).type for place in range(kind.num_fields))
    return any(map(_may_hold_them, inner)) if kind.num_fields else kind in _KINDS


def _leaves(values: pa.Array) -> Iterator[pa.Array]:
    """The arrays of bytes in `values`, however deep."""
    if not _may_hold_them(values.type):
        return
    if values.type in _KINDS:
        yield values
    elif pa.types.is_struct(values.type):
        for place in range(values.type.num_fields):
            yield from _leaves(values.field(place))
    elif pa.types.is_dictionary(values.type):
        yield from _leaves(values.dictionary)
    elif hasattr(values, "values"):
        yield from _leaves(values.values)


def _is_object(address: int) -> bool:
    """An object's second word leads to its class, whose own leads to `type` or to a metaclass."""
    if address < _LOWEST_ADDRESS:
        return False
    for _ in range(3):
        address = _word_at(address + _WORD_BYTES)
    return address == id(type)


def _word_at(address: int) -> int:
    """The word there, or else 0. The kernel reads it, so a bad address is an error and no crash."""
    if address >= 2**56 or address % _WORD_BYTES:
        return 0
    reading, writing = os.pipe()
    try:
        os.write(writing, (ctypes.c_char * _WORD_BYTES).from_address(address))
        return int.from_bytes(os.read(reading, _WORD_BYTES), "little")
    except OSError:
        return 0
    finally:
        os.close(reading)
        os.close(writing)
