"""Makes the messages of one batch: each row with its matches and its object."""

import logging
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.compute as pc

from skyweave import Change, NotFound, OutcomeUnknown, Receipt, Sky, Unavailable
from skyweave._follower import receipt_at, rows_at
from skyweave.kafka.alerts import OFFSET
from skyweave.kafka.as_json import encoded, objects_of
from skyweave.kafka.chain import version_to_read
from skyweave.kafka.settings import Publishing

_log = logging.getLogger(__package__)

_ROWS_AT_ONCE = 2000
_OBJECT_RADII_ARCSEC = (3, 30, 301)
"""An object is within the radius of `associate`, which is not recorded but is at most 300."""


@dataclass
class Enriched:
    """All that is known of one batch. A table of `matches` is None if it cannot be had."""

    heading: bytes
    rows: pa.Table
    id: str
    matches: dict[str, pa.Table | None] | None
    objects: pa.Table | None

    def messages(self, columns: list[str] | None) -> Iterator[tuple[bytes, bytes]]:
        """The key and the value of each row's message, in order."""
        names = self.rows.schema.names
        rows, occurrences = _in_order(self.rows, self.id), Counter[object]()
        has_owners = "object_id" in names and not pa.types.is_nested(rows["object_id"].type)
        tables = [
            (encoded(name).encode(), _by_row(it)) for name, it in (self.matches or {}).items()
        ]
        objects = {}
        if self.objects is not None:
            own = zip(self.objects["object_id"].to_pylist(), objects_of(self.objects), strict=True)
            objects = dict(own)
        for start in range(0, rows.num_rows, _ROWS_AT_ONCE):
            some = rows.slice(start, _ROWS_AT_ONCE)
            ids = some[self.id].to_pylist()
            owners = some["object_id"].to_pylist() if has_owners else [None] * len(ids)
            shown = some if columns is None else some.select([it for it in columns if it in names])
            for id, owner, row in zip(ids, owners, objects_of(shown), strict=True):
                lists = [
                    b"%s:%s" % (name, b"null" if pairs is None else pairs.get(id, b"[]"))
                    for name, pairs in tables
                ]
                matches = b"null" if self.matches is None else b"{%s}" % b",".join(lists)
                owned = b"null" if owner is None else objects.get(owner) or _bare_object(owner)
                occurrences[id] += 1
                value = b'%s%s,"row":%s,"matches":%s,"object":%s}' % (
                    self.heading,
                    b',"occurrence":%d' % occurrences[id] if occurrences[id] > 1 else b"",
                    row,
                    matches,
                    owned,
                )
                yield str(id if owner is None else owner).encode(), value


def _in_order(rows: pa.Table, id: str) -> pa.Table:
    """By offset and id, and then by all their values, so that the order is the same every time."""
    keys = {"id": rows[id]}
    if OFFSET in rows.schema.names and pa.types.is_integer(rows[OFFSET].type):
        keys = {"offset": rows[OFFSET]} | keys
    if pc.count_distinct(rows[id]).as_py() < rows.num_rows:
        keys["values"] = pa.array(objects_of(rows), pa.large_binary())
    return rows.take(pc.sort_indices(pa.table(keys), [(name, "ascending") for name in keys]))


def enriched(sky: Sky, settings: Publishing, change: Change, id: str) -> Enriched | None:
    """Reads the batch of a `change`, unless it was retracted and its rows have expired since."""
    catalog = settings.catalog
    receipt = receipt_at(sky, catalog, change)
    rows = (
        _rows_left(sky, catalog, change, receipt)
        if receipt.expired
        else rows_at(sky, catalog, change)
    )
    if rows is None:
        return None
    heading = encoded({"catalog": catalog, "batch": change.key, "version": change.version})
    matches = objects = None
    if not receipt.expired:
        matches = {name: _pairs(receipt, name) for name in receipt.matches}
        if any(pairs is None for pairs in matches.values()):
            receipt_at(sky, catalog, change)  # This raises if a restore or a drop is the cause.
        objects = None if receipt._objects is None else _objects(sky, catalog, change, rows)
    return Enriched(heading[:-1].encode(), rows, id, matches, objects)


def _rows_left(sky: Sky, catalog: str, change: Change, receipt: Receipt) -> pa.Table | None:
    """Those that the last version with an expired batch has of it, unless that has expired too."""
    last = version_to_read(sky, catalog, receipt)
    try:
        rows = sky.search(catalog, batch=change.key, at=last).to_arrow()
    except NotFound:
        if not receipt.retracted:
            raise
        rows = None
    receipt_at(sky, catalog, change)  # This raises if a restore or a drop came in between.
    return rows


def _pairs(receipt: Receipt, name: str) -> pa.Table | None:
    try:
        return receipt.matches[name]
    except OutcomeUnknown as failure:
        if isinstance(failure.__context__, Unavailable):
            raise
        # Its filter fails on some row, or its catalog is closed to us. Waiting mends neither.
        _log.warning("sending %s with null for one of its matches: %s", receipt.key, failure)
        return None


def _objects(sky: Sky, catalog: str, change: Change, rows: pa.Table) -> pa.Table | None:
    """The objects of these `rows`, as the batch left them, or `NotFound` if that is gone."""
    if "object_id" not in rows.schema.names or not pa.types.is_integer(rows["object_id"].type):
        return None
    if not (wanted := pc.count_distinct(rows["object_id"]).as_py()):
        return None
    for radius in _OBJECT_RADII_ARCSEC:
        pairs = sky.match(
            catalog,
            f"{catalog}@objects",
            radius,
            batch=change.key,
            at=change.version,
            columns={"right": ["*"]},
            where="left.object_id = right.object_id",
        ).to_arrow()
        if pc.count_distinct(pairs["right_id"]).as_py() == wanted:
            break
    names = [
        name for name in pairs.schema.names if name.startswith("right_") and name != "right_id"
    ]
    return pairs.select(names).rename_columns([name.removeprefix("right_") for name in names])


def _bare_object(object_id: object) -> bytes:
    return encoded({"object_id": object_id}).encode()


def _by_row(pairs: pa.Table | None) -> dict[object, bytes] | None:
    """The list of each left row's pairs, with the nearest first."""
    if pairs is None:
        return None
    order = [it for it in ("sep_arcsec", "right_id") if it in pairs.schema.names]
    pairs, lists = pairs.sort_by([(it, "ascending") for it in order]), defaultdict(list)
    for start in range(0, pairs.num_rows, _ROWS_AT_ONCE):
        some = pairs.slice(start, _ROWS_AT_ONCE)
        texts = objects_of(some.drop_columns("left_id"))
        for id, text in zip(some["left_id"].to_pylist(), texts, strict=True):
            lists[id].append(text)
    return {id: b"[%s]" % b",".join(texts) for id, texts in lists.items()}
