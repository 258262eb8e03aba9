"""Notices a column that holds the addresses of Python objects, where their values were meant.

Polars' `to_arrow()` makes such a column of a column of objects. Its type is that of any eight
bytes, so the only sign is that the values lead to objects in this very process.
"""

import ctypes
import os

import pyarrow as pa
import pyarrow.compute as pc

from skyweave.errors import InvalidInput

_WORD_BYTES = 8
_VALUES_TRIED = 64
_LOWEST_ADDRESS = 2**32
"""Some builds of Python keep objects at lower ones, which an honest small number could be."""


class Watch:
    """Looks at the first values of each column of one table, in however many batches they come."""

    def __init__(self, schema: pa.Schema):
        # By way of pandas, they become bytes of no fixed length.
        kinds = pa.binary(_WORD_BYTES), pa.binary(), pa.large_binary(), pa.binary_view()
        self._left_to_try = {
            place: _VALUES_TRIED for place, kind in enumerate(schema.types) if kind in kinds
        }

    def check(self, rows: pa.RecordBatch) -> None:
        """Refuses `rows` if one of those values is the address of an object."""
        for place, left in self._left_to_try.items():
            if left == 0:
                continue
            column = rows.column(place)
            filled = pc.indices_nonzero(column.is_valid())[:left].to_pylist()
            self._left_to_try[place] -= len(filled)
            buffers = (column[row].as_buffer() for row in filled)
            values = (buffer.to_pybytes() for buffer in buffers if buffer.size == _WORD_BYTES)
            if any(_is_object(int.from_bytes(value, "little")) for value in values):
                raise InvalidInput(
                    f"column '{rows.schema.field(place).name}' holds the addresses of Python "
                    "objects and not their values, as Polars' to_arrow() leaves it; pass the "
                    "Polars table itself"
                )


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
