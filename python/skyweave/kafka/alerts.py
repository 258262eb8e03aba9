"""Makes rows of the messages of one partition, and sets aside those that can give none."""

import itertools
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from confluent_kafka import Message

from skyweave import _native
from skyweave._tables import Names
from skyweave.kafka.avro import BadMessage, Records, Unwrapper, decoded
from skyweave.kafka.settings import Consuming

OFFSET = "kafka_offset"
"""The column that has the offset of each row's message."""

_DETECTIONS = ("candidate", "diaSource")
_IDS = ("candid", "diaSourceId", "id")

Refuse = Callable[[int, str], None]
"""Takes the offset of a bad message, and the reason."""


class Alerts(NamedTuple):
    """Rows in the order of their offsets, and the columns that have each role."""

    table: pa.Table
    id: str
    ra: str
    dec: str

    def where(self, is_kept: object) -> "Alerts":
        """Only some of the rows."""
        return self._replace(table=self.table.filter(is_kept))

    def part(self, start: int, end: int) -> "Alerts":
        """The rows between two places."""
        return self._replace(table=self.table.slice(start, end - start))

    def degrees(self) -> list[np.ndarray]:
        """RA and declination, with NaN for a null."""
        return [
            np.asarray(self.table[name].to_numpy(), dtype=float) for name in (self.ra, self.dec)
        ]


def alerts_in(messages: list[Message], settings: Consuming, refuse: Refuse) -> Iterator[Alerts]:
    """A table for each run of `messages` that have one schema. An empty message has no rows."""
    unwrap, found = Unwrapper(settings.registry), []
    for message in messages:
        offset = message.offset() or 0
        try:
            # A compacted topic deletes a key by a message with no value.
            if (value := message.value()) is not None:
                found.append((offset, unwrap(value)))
        except BadMessage as reason:
            refuse(offset, str(reason))
    for _, same in itertools.groupby(found, lambda each: each[1].heading):
        run = list(same)
        try:
            if tables := _decoded(run, refuse):
                yield _valid(_flattened(pa.concat_tables(tables), settings), refuse)
        except BadMessage as reason:
            for offset, _ in run:
                refuse(offset, str(reason))


def _decoded(run: list[tuple[int, Records]], refuse: Refuse) -> list[pa.Table]:
    """Halves the run until each message that cannot be read stands alone."""
    try:
        table = decoded(run[0][1].heading, (records.blocks for _, records in run))
    except BadMessage as reason:
        if len(run) > 1:
            middle = len(run) // 2
            return _decoded(run[:middle], refuse) + _decoded(run[middle:], refuse)
        refuse(run[0][0], str(reason))
        return []
    offsets = np.repeat([offset for offset, _ in run], [records.count_ for _, records in run])
    own = [at for at, name in enumerate(table.schema.names) if name != OFFSET]
    return [table.select(own).append_column(OFFSET, pa.array(offsets, pa.int64()))]


def _flattened(records: pa.Table, settings: Consuming) -> Alerts:
    """The fields of each alert's detection, and then its own that are plain or are to be kept."""
    structures = {field.name for field in records.schema if pa.types.is_struct(field.type)}
    if settings.detection is not None and settings.detection not in structures:
        raise BadMessage(f"it has no record called '{settings.detection}'")
    detection = settings.detection or next((it for it in _DETECTIONS if it in structures), None)
    columns: dict[str, tuple[pa.Field, pa.ChunkedArray]] = {}
    for outer, values in zip(records.schema, records.columns, strict=True):
        if outer.name == detection:
            # The notes say if the schema's words cast a doubt on the frame or the unit.
            fields = (it.with_metadata(outer.metadata or {}) for it in outer.type)
            pairs = zip(fields, values.flatten(), strict=True)
            columns = {field.name: (field, own) for field, own in pairs}
    columns.pop(OFFSET, None)
    for outer, values in zip(records.schema, records.columns, strict=True):
        is_plain = not (pa.types.is_nested(outer.type) or pa.types.is_binary(outer.type))
        if is_plain or outer.name in settings.keep:
            columns.setdefault(outer.name, (outer, values))
    schema = pa.schema(field for field, _ in columns.values())
    table = pa.Table.from_arrays([values for _, values in columns.values()], schema=schema)
    return Alerts(table, *_roles(schema, settings))


def _roles(schema: pa.Schema, settings: Consuming) -> tuple[str, str, str]:
    named = Names(*(settings.ingest[role] for role in ("id", "ra", "dec")))
    id = named.id or next((name for name in _IDS if name in schema.names), "")
    kind = schema.field(id).type if id in schema.names else pa.null()
    if not (pa.types.is_integer(kind) or pa.types.is_string(kind)):
        raise BadMessage(f"it has no id called {named.id or ' or '.join(_IDS)}")
    position = _native.position_columns(schema, named)
    if len(position) < 2 or not all(pa.types.is_floating(schema.field(it).type) for it in position):
        raise BadMessage("it has no position in degrees, or none under the names that are set")
    return id, position[0], position[1]


def _valid(alerts: Alerts, refuse: Refuse) -> Alerts:
    """The store would refuse the same rows, but only one at a time."""
    ra, dec = alerts.degrees()
    has_position = (ra >= -360) & (ra <= 720) & (np.abs(dec) <= 90)
    has_id = pc.is_valid(alerts.table[alerts.id]).to_numpy()
    if not len(bad := np.flatnonzero(~(has_position & has_id))):
        return alerts
    offsets = alerts.table[OFFSET].to_numpy()
    for row in bad:
        flaw = f"position is {ra[row]}, {dec[row]}" if has_id[row] else f"{alerts.id} is null"
        refuse(int(offsets[row]), f"its {flaw}")
    return alerts.where(~np.isin(offsets, offsets[bad]))
