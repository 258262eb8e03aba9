"""Decodes messages of Avro, many at a time, with the reader that Skyweave has for files.

A message of ZTF's is a whole file, schema and all. One of Rubin's is a zero, the number of its
schema in a registry, and one record. The records of either kind are put in one file in memory.
"""

import functools
import json
from collections.abc import Iterable
from typing import Any, NamedTuple

import pyarrow as pa

from skyweave import InvalidInput, _native
from skyweave.kafka.registry import Registry
from skyweave.kafka.troubles import BadMessage, Misfit

_FILE_START = b"Obj\x01"
_MARKER = bytes(16)
_MOST_RECORDS = 100_000
_MOST_FIXED_BYTES_PER_BYTE = 100


class Records(NamedTuple):
    """What one message holds."""

    heading: bytes
    """How a file of these records begins, up to its marker. It has their schema."""
    blocks: bytes
    count_: int


class Unwrapper:
    """Finds the records in each message, without decoding them. It is for one thread."""

    def __init__(self, registry: Registry | None) -> None:
        self._registry = registry
        self._last_heading, self._fixed_bytes = b"?" * 64, 0
        self._headings: dict[bytes, bytes | None] = {}

    def __call__(self, message: bytes) -> Records:
        """Raises `BadMessage` unless the `message` is of either kind."""
        if message[:1] == b"\0" and len(message) >= 5:
            block = b"\x02" + _encoded(len(message) - 5) + message[5:] + _MARKER
            return Records(self._registered(message[1:5]), block, 1)
        if not message.startswith(_FILE_START):
            raise BadMessage("it is neither an Avro file nor a record with its schema's number")
        try:
            return self._of_file(message)
        except IndexError:
            raise BadMessage("it is an Avro file that is damaged or cut short") from None

    def _registered(self, tag: bytes) -> bytes:
        if (number := int.from_bytes(tag, "big", signed=True)) < 0:
            raise BadMessage(f"no schema can have the number {number}")
        if tag not in self._headings:
            if self._registry is None:
                raise Misfit("its schema would be in a registry, and the settings name none")
            schema = self._registry.schema(number)
            entry = schema and b"\x16avro.schema" + _encoded(len(schema)) + schema
            self._headings[tag] = entry and _FILE_START + b"\x02" + entry + b"\0"
        if not (heading := self._headings[tag]):
            raise Misfit(f"the registry has no schema {number}")
        return heading

    def _of_file(self, file: bytes) -> Records:
        if not file.startswith(self._last_heading):
            entries, end = _heading_of(file)
            self._fixed_bytes = _bytes_of_fixed_fields(entries.get(b"avro.schema", b""))
            self._last_heading = file[:end]
        at = len(self._last_heading) + len(_MARKER)
        marker, blocks, total = file[len(self._last_heading) : at], [], 0
        while at < len(file):
            count, sized = _number(file, at)
            end = _end_of_bytes(file, sized)
            if count < 0 or not file.startswith(marker, end):
                raise IndexError
            blocks += [file[at:end], _MARKER]
            at, total = end + len(marker), total + count
        if not 0 < total <= _MOST_RECORDS:
            raise BadMessage(f"it has {total:,} records, and should have 1 to {_MOST_RECORDS:,}")
        # A null takes as much memory as a value, so a short message could otherwise fill a machine.
        if self._fixed_bytes * total > _MOST_FIXED_BYTES_PER_BYTE * len(file):
            raise BadMessage("its fields of the type 'fixed' are far larger than it is itself")
        return Records(self._last_heading, b"".join(blocks), total)


def decoded(heading: bytes, blocks: Iterable[bytes]) -> pa.Table:
    """One row for each record of these `blocks`. If any is damaged, this raises `BadMessage`."""
    try:
        return _native.read_avro(b"".join([heading, _MARKER, *blocks]))
    except InvalidInput as cause:
        # What it advises is meant for a file.
        raise BadMessage(str(cause).rsplit("; copy it again", 1)[0]) from None


def _heading_of(file: bytes) -> tuple[dict[bytes, bytes], int]:
    """Its entries, and where it ends."""
    (count, at), texts = _number(file, len(_FILE_START)), []
    while count:
        if count < 0:
            _, at = _number(file, at)
        for _ in range(2 * abs(count)):
            start, at = _number(file, at)[1], _end_of_bytes(file, at)
            texts.append(file[start:at])
        count, at = _number(file, at)
    return dict(zip(texts[::2], texts[1::2], strict=True)), at


@functools.lru_cache(maxsize=16)
def _bytes_of_fixed_fields(schema: bytes) -> int:
    parts: list[dict[str, Any]] = []
    try:
        json.loads(schema, object_hook=parts.append)
        return sum(abs(it["size"]) for it in parts if it.get("type") == "fixed")
    except (ValueError, TypeError, KeyError, RecursionError):
        raise BadMessage("it is an Avro file that has no sound schema") from None


def _end_of_bytes(file: bytes, at: int) -> int:
    size, start = _number(file, at)
    if size < 0:
        raise IndexError
    return start + size


def _number(file: bytes, at: int) -> tuple[int, int]:
    """The integer that begins `at` a place, and where it ends."""
    zigzag = 0
    for place in range(10):
        zigzag |= (file[at + place] & 0x7F) << 7 * place
        if file[at + place] < 0x80:
            return (zigzag >> 1) ^ -(zigzag & 1), at + place + 1
    raise IndexError


def _encoded(size: int) -> bytes:
    rest, digits = size << 1, bytearray()
    while rest >= 0x80:
        digits.append(rest & 0x7F | 0x80)
        rest >>= 7
    digits.append(rest)
    return bytes(digits)
