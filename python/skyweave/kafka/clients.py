"""Makes Kafka's clients, with the settings that the promises need."""

import logging
import math
import time
from collections.abc import Callable, Collection
from typing import Any, TypeVar

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

from skyweave import InvalidInput, Unavailable
from skyweave.kafka.settings import TIMEOUT_SECONDS, Kafka
from skyweave.kafka.troubles import translated

_log = logging.getLogger(__package__)

Address = tuple[str, int]
"""A topic, and the number of one of its partitions."""

_Client = TypeVar("_Client")

_POLL_SECONDS = 0.005
_SEQUELS = ("_GAPLESS_GUARANTEE", "_PURGE_QUEUE", "_PURGE_INFLIGHT")
"""These follow from a message's failure, but may be reported before it."""

_LOG_AGAIN_SECONDS = 10.0
_last_logged: dict[str, float] = {}

# librdkafka would log a broker that is down twenty times a second. `_heed` hears of it too.
_QUIET = {"log_level": 2}
_CONSUMER_DEFAULTS = {
    "topic.metadata.refresh.interval.ms": 10_000,
    # By default a consumer whose queue was full would fetch nothing for a second.
    "fetch.queue.backoff.ms": 10,
    "session.timeout.ms": 15_000,
}
_CONSUMER_MUSTS = {
    "enable.auto.commit": False,
    "auto.offset.reset": "error",
    "enable.partition.eof": False,
    "group.protocol": "classic",
    "partition.assignment.strategy": "roundrobin",
}
_PRODUCER_DEFAULTS = {
    "compression.type": "lz4",
    "queue.buffering.max.kbytes": 64 * 1024,
    # A broker takes any sequence number from a producer that it has not yet heard from, or has
    # forgotten. A request that is already on its way could then overtake one that is refused.
    "max.in.flight.requests.per.connection": 1,
}
_PRODUCER_MUSTS = {
    "enable.idempotence": True,
    # Without this, the messages behind one that has failed are still sent.
    "enable.gapless.guarantee": True,
    "acks": "all",
    "transactional.id": None,
    "delivery.report.only.error": True,
}
# One table of settings serves both clients, and each would warn of those that are for the other.
_ONLY_FOR_CONSUMERS = ("group.", "session.", "heartbeat.", "fetch.", "queued.", "max.poll.")
_ONLY_FOR_PRODUCERS = ("compression.", "linger.", "batch.", "queue.", "partitioner")


def _made(kind: Callable[[Kafka], _Client], given: Kafka, musts: Kafka, hooks: Kafka) -> _Client:
    for name in musts.keys() & given.keys():
        if str(given[name]).lower() != str(musts[name]).lower():
            raise InvalidInput(f"Kafka's setting {name} may not be changed; leave it out")
    musts = {name: value for name, value in musts.items() if value is not None}
    try:
        return kind(_QUIET | given | musts | hooks)
    except (KafkaException, TypeError, ValueError) as cause:
        said = cause.args[0].str() if isinstance(cause, KafkaException) else cause
        raise InvalidInput(f"Kafka's settings are wrong: {said}") from None


def _heed(error: KafkaError) -> None:
    """librdkafka mends a passing fault by itself. What is raised here ends the call that polls."""
    if error.fatal() or not isinstance(translated(error), Unavailable):
        raise translated(error)
    if time.monotonic() > _last_logged.get(error.name(), -math.inf) + _LOG_AGAIN_SECONDS:
        _last_logged[error.name()] = time.monotonic()
        _log.warning("Kafka says: %s", error.str())


def new_consumer(given: Kafka, tells_of_ends: bool = False) -> Consumer:
    """A consumer that neither commits nor skips anything by itself."""

    def note_commit(error: KafkaError | None, _: object) -> None:
        if error is not None:
            _log.warning("the offsets were not committed: %s", error.str())

    own = {name: it for name, it in given.items() if not name.startswith(_ONLY_FOR_PRODUCERS)}
    hooks = {"error_cb": _heed, "on_commit": note_commit, "enable.partition.eof": tells_of_ends}
    return _made(Consumer, _CONSUMER_DEFAULTS | own, _CONSUMER_MUSTS, hooks)


def offsets_at(consumer: Consumer, addresses: Collection[Address], end: int) -> dict[Address, int]:
    """The offset at one `end` of each partition, which is `OFFSET_BEGINNING` or `OFFSET_END`.

    A query for both watermarks would give one of them twice if its other half failed.
    """
    asked = [TopicPartition(*address, end) for address in addresses]
    answers = consumer.offsets_for_times(asked, TIMEOUT_SECONDS) if asked else []
    for answer in answers:
        if answer.error is not None:
            raise KafkaException(answer.error)
        if answer.offset < 0:
            raise Unavailable(f"Kafka gave no offset of {answer.topic}/{answer.partition}")
    return {(it.topic, it.partition): it.offset for it in answers}


class Outlet:
    """Sends messages in order. Once any has failed, `flush` raises. Threads may share it."""

    def __init__(self, given: Kafka) -> None:
        self._failure: KafkaError | None = None
        self._has_stopped = False
        own = {name: it for name, it in given.items() if not name.startswith(_ONLY_FOR_CONSUMERS)}
        hooks = {"error_cb": _heed, "on_delivery": self._note}
        self._producer = _made(Producer, _PRODUCER_DEFAULTS | own, _PRODUCER_MUSTS, hooks)

    def send(self, topic: str, value: bytes | None, key: bytes | None, **more: Any) -> None:
        """Waits only if too much is under way already."""
        try:
            self._producer.produce(topic, value, key, **more)
        except BufferError:
            self.flush()
            self._producer.produce(topic, value, key, **more)
        except KafkaException:
            # If an earlier message has failed, that is the cause.
            self.flush()
            raise

    def flush(self) -> None:
        """Returns once the brokers have all that was sent."""
        # The producer's own `flush` garbles a fatal error, and waits for messages that it strands.
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(self._producer) and self._failure is None and time.monotonic() < deadline:
            self._poll()
        if self._failure is not None:
            raise translated(self._failure)
        if self._has_stopped or time.monotonic() >= deadline:
            raise Unavailable("Kafka did not take all the messages")

    def partitions_of(self, topic: str) -> list[int]:
        """Asking as a producer makes the topic, if the brokers do that on demand."""
        try:
            found = self._producer.list_topics(topic, TIMEOUT_SECONDS / 6).topics[topic]
        finally:
            self._producer.poll(0)
        if found.error is not None:
            said = f"{found.error.str()} ({topic})"
            raise KafkaException(KafkaError(found.error.code(), said))
        return list(found.partitions)

    def close(self) -> None:
        """Drops what is still waiting, which could otherwise overtake what is sent again."""
        self._producer.purge()

    def _poll(self) -> None:
        try:
            self._producer.poll(_POLL_SECONDS)
        except KafkaException as stop:
            self._note(stop.args[0])

    def _note(self, error: KafkaError | None, _: Message | None = None) -> None:
        if error is not None and error.name() in _SEQUELS:
            self._has_stopped = True
        else:
            self._failure = self._failure or error
