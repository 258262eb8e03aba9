"""Notices a column that holds the addresses of Python objects, where their values were meant.

Polars' `to_arrow()` makes such a column of a column of objects. Its type is that of any eight
bytes, so the only sign is that the values lead to objects in this very process.
"""

import ctypes
import os

import pyarrow as pa

from skyweave.errors import InvalidInput

_WORD_BYTES = 8
_VALUES_TRIED = 64
_LOWEST_ADDRESS = 2**32
"""Some builds of Python keep objects at lower ones, which an honest small number could be."""


def check_has_none(table: pa.Table) -> None:
    """Refuses `table` if one of the first values of a column is the address of an object."""
    for field, column in zip(table.schema, table.columns, strict=True):
        # By way of pandas, they become bytes of no fixed length.
        if field.type not in (pa.binary(_WORD_BYTES), pa.binary(), pa.large_binary()):
            continue
        buffers = (value.as_buffer() for value in column.drop_null()[:_VALUES_TRIED])
        values = (buffer.to_pybytes() for buffer in buffers if buffer.size == _WORD_BYTES)
        if any(_is_object(int.from_bytes(value, "little")) for value in values):
            raise InvalidInput(
                f"column '{field.name}' holds the addresses of Python objects and not their "
                "values, as Polars' to_arrow() leaves it; pass the Polars table itself"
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
