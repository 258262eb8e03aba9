"""Finds where a consumer goes on in each partition, and makes sure that it never skips a message.

Reading a partition again is always safe, because the store takes no alert twice. So a place is only
a short cut, which counts if two things are shown: the store still has what was stored before it,
and the topic still has its landmark. Otherwise the partition is read from its beginning.
"""

import json
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from typing import NamedTuple

import pyarrow.compute as pc
from confluent_kafka import KafkaException, Message, TopicPartition

from skyweave import NotFound, Sky
from skyweave.kafka.alerts import OFFSET, read
from skyweave.kafka.bad_messages import BadMessages
from skyweave.kafka.chain import Chain, Link, find_ends, summary_of, version_to_read
from skyweave.kafka.clients import Address
from skyweave.kafka.landmarks import Landmark, Scout
from skyweave.kafka.settings import Consuming
from skyweave.kafka.troubles import PlaceLost, Trial

_log = logging.getLogger(__package__)


class _Note(NamedTuple):
    """What is committed with an offset."""

    first: int
    """The offset at which the partition was first read."""
    batch: Link | None
    """The last batch of its chain."""
    witness: Link | None
    """The catalog's newest batch, which vouches for the alerts that were passed over."""
    landmark: Landmark | None
    proofs: list[str] | None
    """Those of a `Trial`. None marks a note of release 0.6, which has only the batch."""

    @classmethod
    def parsed(cls, text: str | None) -> "_Note | None":
        try:
            fields = json.loads(text or "")
            if not isinstance(fields, dict):
                batch = fields and Link(*fields)
                return cls(0, batch, batch, None, None)
            batch, witness = (fields[name] and Link(*fields[name]) for name in ("batch", "witness"))
            landmark = fields["landmark"] and Landmark(*fields["landmark"])
            return cls(int(fields["first"]), batch, witness, landmark, list(fields["proofs"]))
        except (ValueError, TypeError, KeyError):
            return None


class _Claim(NamedTuple):
    """That all messages before `offset` were dealt with, if the topic still has one of them."""

    offset: int
    landmark_offset: int | None = None
    is_landmark: Callable[[Message], bool] = lambda _: True


@dataclass
class Place:
    """All of a partition's messages before `offset` have been stored, passed over, or reported."""

    chain: Chain
    first: int
    offset: int
    landmark: Landmark | None
    is_news: bool
    """One that has only gone back is not committed, for mended settings may find the old one."""

    def pass_over(self, messages: list[Message]) -> None:
        """Moves on, once these `messages` have been dealt with."""
        self.landmark, self.is_news = Landmark.of(messages[-1]), True
        self.offset = self.landmark.offset + 1

    def to_commit(self, address: Address, witness: Link | None, trial: Trial) -> TopicPartition:
        """Its offset, which also serves monitors of lag, with its note."""
        note = _Note(self.first, self.chain.last, witness, self.landmark, sorted(trial.proofs))
        return TopicPartition(*address, self.offset, json.dumps(note._asdict(), ensure_ascii=False))


@dataclass
class Finder:
    """Finds the places of partitions, when a consumer is given them."""

    sky: Sky
    settings: Consuming
    scout: Scout
    trial: Trial
    bad: BadMessages

    def places(self, committed: list[TopicPartition]) -> dict[Address, Place]:
        """Also reports the messages that Kafka has deleted before they were stored."""
        for failed in (it for it in committed if it.error is not None):
            raise KafkaException(failed.error)
        offsets = {(it.topic, it.partition): it.offset for it in committed}
        notes = {(it.topic, it.partition): _Note.parsed(it.metadata) for it in committed}
        chains = {address: Chain(*address) for address in notes}
        hints = {chains[at]: note.batch if note else None for at, note in notes.items()}
        find_ends(self.sky, self.settings.catalog, hints)
        has = cache(lambda link: link is None or link.is_in(self.sky, self.settings.catalog))
        claims = {}
        for at, note in notes.items():
            self.trial.recall((note and note.proofs) or [])
            if note and note.batch == chains[at].last and has(note.witness):
                claims[at] = self._claim_of_note(note, offsets[at], chains[at])
            elif claim := self._claim_of_store(chains[at]):
                claims[at] = claim
            elif note and chains[at].last is None:
                claims[at] = _Claim(note.first)

        sought = {at: it.landmark_offset for at, it in claims.items()}
        found = self.scout.first_messages({at: it for at, it in sought.items() if it is not None})
        landmarks = {at: Landmark.of(it) for at, it in found.items() if claims[at].is_landmark(it)}
        oldest = self.scout.oldest_offsets(notes.keys() - landmarks.keys())
        places = {}
        for at, note in notes.items():
            start = claims[at].offset if at in landmarks else oldest[at]
            if at in claims:
                self._account_for(at, claims[at].offset, start)
            first = min(note.first, start) if note else start
            places[at] = Place(chains[at], first, start, landmarks.get(at), start >= offsets[at])
        return places

    def _claim_of_note(self, note: _Note, offset: int, chain: Chain) -> _Claim:
        if (landmark := note.landmark) is not None:
            return _Claim(offset, landmark.offset, lambda it: Landmark.of(it) == landmark)
        if note.proofs is not None or chain.last is None:
            return _Claim(offset)
        # It is of release 0.6. If none of its rows is left, only the offset keeps them out.
        stored = self._claim_of_store(chain) or _Claim(offset, offset - 1)
        return stored._replace(offset=offset)

    def _claim_of_store(self, chain: Chain) -> _Claim | None:
        """The last message that the chain has stored, if its rows can still be read."""
        sky, catalog = self.sky, self.settings.catalog
        own = summary_of(sky, catalog)
        columns = [OFFSET, (own and own.id) or OFFSET]
        for link in filter(None, (chain.last, chain.last_kept)):
            with suppress(NotFound):
                if (batch := sky.receipt(catalog, link.key)) is None:
                    continue
                at = version_to_read(sky, catalog, batch)
                found = sky.search(catalog, batch=link.key, at=at, columns=columns)
                offsets, ids = found.to_arrow().select(columns).columns
                if (last := pc.max(offsets).as_py()) is not None:
                    wanted = set(ids.filter(pc.equal(offsets, last)).to_pylist())
                    return _Claim(last + 1, last, partial(self._has_alert, last, wanted))
        return None

    def _has_alert(self, offset: int, ids: set[object], message: Message) -> bool:
        found = read([message], self.settings, self.trial).alerts
        is_same = any(ids.intersection(it.table[it.id].to_pylist()) for it in found)
        return is_same and message.offset() == offset

    def _account_for(self, address: Address, claimed: int, start: int) -> None:
        if claimed < start:
            lost = f"Kafka deleted offsets {claimed} to {start - 1} before they were stored"
            self.bad.report(*address, [(claimed, None, lost)])
        elif start < claimed:
            _log.warning("%s/%d lacks a message that was read, so it is read again", *address)


def check_nothing_is_skipped(
    scout: Scout, places: dict[Address, Place], arrived: dict[Address, list[Message]]
) -> None:
    """Raises `PlaceLost` if a partition may have unread messages before those that have `arrived`.

    It has none if its landmark is still there. Kafka deletes those in time, and then the
    partition's very first message must be one that has arrived, or one that is still to come.
    """
    landmarks = {at: it.landmark for at, it in places.items() if it.landmark is not None}
    found = scout.first_messages({at: it.offset for at, it in landmarks.items()})
    intact = {at for at, message in found.items() if Landmark.of(message) == landmarks[at]}
    oldest = scout.oldest_offsets(places.keys() - intact)
    for at, message in scout.first_messages(oldest).items():
        first, messages = Landmark.of(message), arrived.get(at, [])
        to_come = Landmark.of(messages[-1]).offset + 1 if messages else places[at].offset
        if first.offset < to_come and first not in map(Landmark.of, messages):
            raise PlaceLost("{}/{} no longer has a message that was read".format(*at))
