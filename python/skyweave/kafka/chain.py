"""Lets the store itself say how far a partition has been read, by a chain of batches.

The key of each batch is made from the one before it. So however two runs cut the messages, only
one of them can store the next batch, and the last batch of the chain says where to go on.
"""

import hashlib
from collections.abc import Iterable
from typing import NamedTuple

from skyweave import Batch, Catalog, NotFound, Receipt, Sky
from skyweave.kafka.troubles import PlaceLost


def summary_of(sky: Sky, catalog: str) -> Catalog | None:
    """What the `catalog` holds, if there is one."""
    return next((own for own in sky.catalogs() if own.name == catalog), None)


def version_to_read(sky: Sky, catalog: str, batch: Receipt) -> int:
    """That of the `batch` or, once that has expired, the last that has any of it."""
    if not batch.expired:
        return batch.version
    return batch.retracted_at - 1 if batch.retracted_at else sky.search(catalog).version


class Link(NamedTuple):
    """One stored batch. No batch of a restored store is equal to one that was lost."""

    key: str
    version: int
    rows: int

    @classmethod
    def of(cls, batch: Batch | Receipt) -> "Link":
        """The same batch."""
        return cls(batch.key, batch.version, batch.rows)

    def is_in(self, sky: Sky, catalog: str) -> bool:
        """Whether the catalog has this batch, even if it has been retracted."""
        return self == _stored_under(sky, catalog, self.key)


class Chain:
    """The batches of one partition. `last` is None until there is one."""

    def __init__(self, topic: str, partition: int) -> None:
        self.address, self.prefix = (topic, partition), f"kafka/{topic}/{partition}/"
        self.last: Link | None = None
        self.last_kept: Link | None = None
        """If its batches had to be listed, the last that has not been retracted."""

    def next_key(self) -> str:
        """The key of the batch that follows the last."""
        if self.last is None:
            return f"{self.prefix}first"
        key, version, rows = self.last
        return self.prefix + hashlib.sha256(f"{key} {version} {rows}".encode()).hexdigest()[:20]

    def catch_up(self, sky: Sky, catalog: str) -> None:
        """Moves past the batches that other runs have added."""
        while link := _stored_under(sky, catalog, self.next_key()):
            self.last = link


def find_ends(sky: Sky, catalog: str, hints: dict[Chain, Link | None]) -> None:
    """Moves each chain to its end. A hint is a link that was in it, and saves listing them all."""
    unhinted = []
    for chain, hint in hints.items():
        if hint is not None and hint.key.startswith(chain.prefix) and hint.is_in(sky, catalog):
            chain.last = hint
            chain.catch_up(sky, catalog)
        elif first := _stored_under(sky, catalog, chain.next_key()):
            unhinted.append((first.version, chain))
    if unhinted:
        since = min(version for version, _ in unhinted)
        links = {batch.key: batch for batch in sky.batches(catalog, since - 1)}
        for _, chain in unhinted:
            while batch := links.get(chain.next_key()):
                chain.last = Link.of(batch)
                chain.last_kept = chain.last_kept if batch.retracted else chain.last


def _stored_under(sky: Sky, catalog: str, key: str) -> Link | None:
    try:
        receipt = sky.receipt(catalog, key)
    except NotFound:
        return None
    return None if receipt is None else Link.of(receipt)


class Witness:
    """Notices that the store has been restored or replaced, or that the catalog was dropped.

    An ingest waits through an outage, so it can land in a store that lacks the batch before it.
    """

    def __init__(self, sky: Sky, catalog: str) -> None:
        self._sky, self._catalog = sky, catalog
        own = summary_of(sky, catalog)
        self._since = max(0, own.version - 1) if own else 0
        self.newest: Link | None = None
        """The catalog's newest batch at the last check. It vouches for all that are older."""
        self.check([])

    def check(self, links: Iterable[Link | None]) -> None:
        """Raises `PlaceLost` unless the store has these `links`, and all that it had before."""
        try:
            listed = [Link.of(batch) for batch in self._sky.batches(self._catalog, self._since)]
        except NotFound:
            if self._since:
                raise PlaceLost("the store has been restored, or the catalog dropped") from None
            listed = []
        expected = {link for link in (self.newest, *links) if link and link.version > self._since}
        if lost := expected.difference(listed):
            raise PlaceLost(f"the store no longer has the batch {min(lost).key}")
        if listed:
            self.newest, self._since = listed[-1], listed[-1].version - 1
