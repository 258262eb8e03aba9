"""Notices that a topic has been made again under a running consumer.

If the new topic is long enough by the next fetch, librdkafka goes on at the old offset and says
nothing. So a message that was read before is fetched again, before anything after it is stored.
"""

import time
import zlib

from confluent_kafka import Message, TopicPartition

from skyweave import Unavailable
from skyweave.kafka.chain import PlaceLost
from skyweave.kafka.clients import new_consumer
from skyweave.kafka.settings import TIMEOUT_SECONDS, Kafka

Place = tuple[str, int]
"""A topic, and the number of one of its partitions."""

_QUIET_CHECK_SECONDS = 10.0
_LITTLE_AT_A_TIME = {
    "max.partition.fetch.bytes": 16 << 10,
    "queued.min.messages": 1,
    "fetch.wait.max.ms": 10,
    "fetch.min.bytes": 1,
}


class Landmarks:
    """One message of each partition, and a client of its own to fetch them."""

    def __init__(self, kafka: Kafka) -> None:
        self._consumer = new_consumer(kafka | _LITTLE_AT_A_TIME, tells_of_ends=True)
        self._marks: dict[Place, tuple[int, object]] = {}
        self._all_checked = time.monotonic()

    def check(self, arrived: dict[Place, list[Message]]) -> None:
        """Raises `PlaceLost` unless what has `arrived` is of the same topics as all before it."""
        for place, messages in arrived.items():
            self._marks.setdefault(place, _mark_of(messages[0]))
        places = set(arrived)
        if time.monotonic() > self._all_checked + _QUIET_CHECK_SECONDS:
            places, self._all_checked = set(self._marks), time.monotonic()
        for place, message in self._fetched(places).items():
            if message.error() is None and _mark_of(message) == self._marks[place]:
                continue
            oldest, _ = self._consumer.get_watermark_offsets(
                TopicPartition(*place), TIMEOUT_SECONDS
            )
            if oldest <= self._marks.pop(place)[0]:
                raise PlaceLost("{}/{} no longer has a message that was read".format(*place))
        self._marks |= {place: _mark_of(messages[-1]) for place, messages in arrived.items()}

    def forget(self) -> None:
        """The consumer has lost its partitions."""
        self._marks = {}

    def close(self) -> None:
        """Closes its client."""
        self._consumer.close()

    def _fetched(self, places: set[Place]) -> dict[Place, Message]:
        """The first message or error that comes from each mark on."""
        found: dict[Place, Message] = {}
        if not places:
            return found
        self._consumer.assign([TopicPartition(*place, self._marks[place][0]) for place in places])
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(found) < len(places):
            if time.monotonic() > deadline:
                raise Unavailable("Kafka did not give a message a second time")
            if (message := self._consumer.poll(0.25)) is not None:
                place = place_of(message)
                if place in places and place not in found:
                    found[place] = message
                    self._consumer.incremental_unassign([TopicPartition(*place)])
        return found


def place_of(message: Message) -> Place:
    """An error may be of no topic or partition."""
    partition = message.partition()
    return message.topic() or "", -1 if partition is None else partition


def _mark_of(message: Message) -> tuple[int, object]:
    return message.offset() or 0, (message.timestamp(), zlib.crc32(message.value() or b""))
