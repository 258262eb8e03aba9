"""Keeps a publisher's place in Kafka, as a note on a committed offset of its topic."""

import json
import logging
import time
from typing import NamedTuple

from confluent_kafka import OFFSET_END, Consumer, KafkaException, TopicPartition

from skyweave import InvalidInput, NotFound, Sky
from skyweave.kafka.chain import Link
from skyweave.kafka.clients import offsets_at
from skyweave.kafka.settings import TIMEOUT_SECONDS, Publishing

_log = logging.getLogger(__package__)


class Place(NamedTuple):
    """Every change up to `version` has been sent, and the last was read at `time`."""

    version: int
    time: float
    batch: Link | None
    """The batch of that version, by which to tell that the store is still the same."""

    def in_store(self, sky: Sky, catalog: str) -> "Place":
        """This place or, if the store has lost some of what was sent, the last that it kept."""
        if self.batch is None or self.batch.is_in(sky, catalog):
            return self
        try:
            batches = sky.batches(catalog)
        except NotFound:
            batches = []
        # An older copy of a folder gives the lost versions' numbers to batches that came later.
        early = [it for it in batches if it.time is None or it.time.timestamp() <= self.time]
        kept = [Link.of(it) for it in early if it.version < self.batch.version]
        place = Place(kept[-1].version, self.time, kept[-1]) if kept else Place(0, self.time, None)
        _log.warning("the store has lost version %d; going back to %d", self.version, place.version)
        return place


class Bookmark:
    """The consumer that it is given reads no message."""

    def __init__(self, consumer: Consumer, settings: Publishing) -> None:
        self._consumer, self._settings = consumer, settings

    def read(self, partitions: list[int]) -> Place:
        """Where to go on, given the `partitions` that the topic has."""
        topic, since = self._settings.topic, self._settings.since
        [committed] = self._consumer.committed([TopicPartition(topic, 0)], TIMEOUT_SECONDS)
        if committed.error is not None:
            raise KafkaException(committed.error)
        if (saved := self._parsed(committed.metadata)) and saved.version >= (since or 0):
            return saved
        addresses = [(topic, number) for number in partitions]
        if since is None and any(offsets_at(self._consumer, addresses, OFFSET_END).values()):
            raise InvalidInput(
                f"the topic {topic} has had messages, but Kafka has no place for this publisher; "
                "set 'since' to the version before that of its last message, or to 0 to send all"
            )
        return Place(since or 0, time.time(), None)

    def save(self, place: Place) -> None:
        """Returns once Kafka has it."""
        note = json.dumps([self._settings.catalog, *place], ensure_ascii=False)
        mark = TopicPartition(self._settings.topic, 0, 0, note)
        for committed in self._consumer.commit(offsets=[mark], asynchronous=False):
            if committed.error is not None:
                raise KafkaException(committed.error)

    def _parsed(self, note: str | None) -> Place | None:
        try:
            catalog, version, read_at, batch = json.loads(note or "")
            place = Place(int(version), float(read_at), Link(*batch) if batch else None)
        except (ValueError, TypeError):
            return None
        if catalog != self._settings.catalog:
            raise InvalidInput(f"the publisher of '{catalog}' has this group.id; choose another")
        return place
