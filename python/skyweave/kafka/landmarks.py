"""Checks that a partition is still the one that was read, by fetching a message of it again.

An offset proves nothing. If a topic is made again, and is long enough by the next fetch, librdkafka
goes on at the old offset and says nothing, and Kafka takes a late commit for the old topic.
"""

import time
import zlib
from collections.abc import Collection
from typing import NamedTuple

from confluent_kafka import OFFSET_BEGINNING, Message, TopicPartition

from skyweave import Unavailable
from skyweave.kafka.clients import Address, new_consumer, offsets_at
from skyweave.kafka.settings import TIMEOUT_SECONDS, Kafka
from skyweave.kafka.troubles import translated

_LITTLE_AT_A_TIME = {
    "max.partition.fetch.bytes": 16 << 10,
    "queued.min.messages": 1,
    "fetch.wait.max.ms": 10,
    "fetch.min.bytes": 1,
}
_NO_MESSAGE = ("_PARTITION_EOF", "_AUTO_OFFSET_RESET")


class Landmark(NamedTuple):
    """Enough of a message to know it again."""

    offset: int
    time: int
    checksum: int

    @classmethod
    def of(cls, message: Message) -> "Landmark":
        """That of a `message`."""
        return cls(
            message.offset() or 0, message.timestamp()[1], zlib.crc32(message.value() or b"")
        )


class Scout:
    """Looks into partitions with a client of its own, which leaves the consumer where it is."""

    def __init__(self, kafka: Kafka) -> None:
        self._consumer = new_consumer(kafka | _LITTLE_AT_A_TIME, tells_of_ends=True)

    def oldest_offsets(self, addresses: Collection[Address]) -> dict[Address, int]:
        """Where each partition begins now. A fetch from `OFFSET_BEGINNING` trusts an old answer."""
        return offsets_at(self._consumer, addresses, OFFSET_BEGINNING)

    def first_messages(self, offsets: dict[Address, int]) -> dict[Address, Message]:
        """The first message of each partition from its offset on, if it has that offset and any."""
        found: dict[Address, Message] = {}
        if awaited := set(offsets):
            self._consumer.assign([TopicPartition(*at, offset) for at, offset in offsets.items()])
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while awaited:
            if time.monotonic() > deadline:
                raise Unavailable("Kafka did not give a message of {}/{}".format(*min(awaited)))
            message = self._consumer.poll(0.25)
            if message is None or (address := address_of(message)) not in awaited:
                continue
            if (error := message.error()) is None:
                found[address] = message
            elif error.name() not in _NO_MESSAGE:
                raise translated(error)
            awaited.remove(address)
            self._consumer.incremental_unassign([TopicPartition(*address)])
        return found

    def close(self) -> None:
        """Closes its client."""
        self._consumer.close()


def address_of(message: Message) -> Address:
    """An error may be of no topic or partition."""
    partition = message.partition()
    return message.topic() or "", -1 if partition is None else partition
