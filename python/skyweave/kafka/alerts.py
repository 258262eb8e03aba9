"""Makes rows of the messages of one partition, and sets aside those that can give none."""

import itertools
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from confluent_kafka import Message

from skyweave import _native
from skyweave._tables import Names
from skyweave.kafka.avro import Records, Unwrapper, decoded
from skyweave.kafka.settings import Consuming
from skyweave.kafka.troubles import BadMessage, Misfit, Trial

OFFSET = "kafka_offset"
"""The column that has the offset of each row's message."""

_DETECTIONS = ("candidate", "diaSource")
_IDS = ("candid", "diaSourceId", "id")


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


class Reading:
    """What some messages of one partition have given: tables of `alerts`, and the bad messages."""

    def __init__(self, messages: list[Message]) -> None:
        self.messages = {message.offset() or 0: message for message in messages}
        self.alerts: list[Alerts] = []
        self._reasons: dict[int, BadMessage] = {}

    def refuse(self, offset: int, reason: BadMessage) -> None:
        """Notes that the message at `offset` is bad."""
        self._reasons.setdefault(offset, reason)

    def first_misfit(self) -> str | None:
        """Which is the first message that other settings might read, and why these cannot."""
        misfits = (at for at, reason in self._reasons.items() if isinstance(reason, Misfit))
        if (offset := min(misfits, default=None)) is None:
            return None
        message, reason = self.messages[offset], self._reasons[offset]
        return f"{message.topic()}/{message.partition()} at offset {offset}: {reason!s:.2000}"

    def take_bad_before(self, end: float) -> list[tuple[int, Message | None, str]]:
        """Each bad message before an offset, with its own offset and its reason, just once."""
        due = sorted(offset for offset in self._reasons if offset < end)
        return [(at, self.messages[at], str(self._reasons.pop(at))) for at in due]


def read(messages: list[Message], settings: Consuming, trial: Trial) -> Reading:
    """Makes a table of each run of `messages` with one schema. An empty message has no rows."""
    reading, unwrap, found = Reading(messages), Unwrapper(settings.registry), []
    for offset, message in reading.messages.items():
        try:
            # A compacted topic deletes a key by a message with no value.
            if (value := message.value()) is not None:
                found.append((offset, unwrap(value)))
        except BadMessage as reason:
            reading.refuse(offset, reason)
    for _, same in itertools.groupby(found, lambda each: each[1].heading):
        run = list(same)
        try:
            if not (tables := _decoded(run, settings, reading)):
                continue
            alerts = _valid(_flattened(pa.concat_tables(tables), settings), settings, reading)
        except BadMessage as reason:
            for offset, _ in run:
                reading.refuse(offset, reason)
            continue
        if alerts.table.num_rows:
            reading.alerts.append(alerts)
            trial.note_read(alerts.table.schema.names)
    return reading


def _decoded(
    run: list[tuple[int, Records]], settings: Consuming, reading: Reading
) -> list[pa.Table]:
    """Halves the run until each message that cannot be read stands alone."""
    try:
        table = decoded(run[0][1].heading, (records.blocks for _, records in run))
    except BadMessage as reason:
        if len(run) > 1:
            halves = run[: len(run) // 2], run[len(run) // 2 :]
            return [table for half in halves for table in _decoded(half, settings, reading)]
        # Another registry has other schemas under the same numbers.
        reading.refuse(run[0][0], Misfit(reason) if settings.registry else reason)
        return []
    offsets = np.repeat([offset for offset, _ in run], [records.count_ for _, records in run])
    own = [at for at, name in enumerate(table.schema.names) if name != OFFSET]
    return [table.select(own).append_column(OFFSET, pa.array(offsets, pa.int64()))]


def _flattened(records: pa.Table, settings: Consuming) -> Alerts:
    """The fields of each alert's detection, and then its own that are plain or are to be kept."""
    structures = {field.name for field in records.schema if pa.types.is_struct(field.type)}
    if settings.detection is not None and settings.detection not in structures:
        raise Misfit(f"it has no record called '{settings.detection}'")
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
        if not (is_plain or outer.name in settings.keep):
            continue
        _, inner = columns.setdefault(outer.name, (outer, values))
        if inner is not values and (own := _unless_the_same(values, inner)) is not None:
            name = f"alert_{outer.name}"
            columns[name] = outer.with_name(name).with_nullable(True), own
    schema = pa.schema(field for field, _ in columns.values())
    table = pa.Table.from_arrays([values for _, values in columns.values()], schema=schema)
    return Alerts(table, *_roles(schema, settings))


def _unless_the_same(values: pa.ChunkedArray, others: pa.ChunkedArray) -> pa.ChunkedArray | None:
    """The `values`, with a null wherever the `others` say the same, unless that leaves nothing."""
    if values.equals(others):
        return None
    pairs = zip(values.to_pylist(), others.to_pylist(), strict=True)
    rows = [row if str(value) != str(other) else None for row, (value, other) in enumerate(pairs)]
    own = values.take(pa.array(rows, pa.int64()))
    return own if own.null_count < len(own) else None


def _roles(schema: pa.Schema, settings: Consuming) -> tuple[str, str, str]:
    named = Names(*(settings.ingest[role] for role in ("id", "ra", "dec")))
    id = named.id or next((name for name in _IDS if name in schema.names), "")
    kind = schema.field(id).type if id in schema.names else pa.null()
    if not (pa.types.is_integer(kind) or pa.types.is_string(kind)):
        raise Misfit(f"it has no id called {named.id or ' or '.join(_IDS)}")
    position = _native.position_columns(schema, named)
    if len(position) < 2 or not all(pa.types.is_floating(schema.field(it).type) for it in position):
        raise Misfit("it has no position in degrees, or none under the names that are set")
    return id, position[0], position[1]


def _valid(alerts: Alerts, settings: Consuming, reading: Reading) -> Alerts:
    """The store would refuse the same rows, but only one at a time."""
    ra, dec = alerts.degrees()
    has_position = (ra >= -360) & (ra <= 720) & (np.abs(dec) <= 90)
    has_id = pc.is_valid(alerts.table[alerts.id]).to_numpy()
    if not len(bad := np.flatnonzero(~(has_position & has_id))):
        return alerts
    offsets = alerts.table[OFFSET].to_numpy()
    for row in bad:
        flaw = f"position is {ra[row]}, {dec[row]}" if has_id[row] else f"{alerts.id} is null"
        is_named = any(
            settings.ingest[role] for role in (("ra", "dec") if has_id[row] else ("id",))
        )
        reading.refuse(int(offsets[row]), (Misfit if is_named else BadMessage)(f"its {flaw}"))
    return alerts.where(~np.isin(offsets, offsets[bad]))
