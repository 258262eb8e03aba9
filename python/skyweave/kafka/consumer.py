"""`skyweave kafka consume`: takes messages in rounds, and stores each partition's side by side."""

import logging
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from confluent_kafka import Consumer, KafkaError, Message, TopicPartition

from skyweave import Sky
from skyweave.kafka.alerts import Reading, read
from skyweave.kafka.bad_messages import BadMessages
from skyweave.kafka.chain import Witness, summary_of
from skyweave.kafka.clients import Address, new_consumer
from skyweave.kafka.landmarks import Scout, address_of
from skyweave.kafka.places import Finder, Place, check_nothing_is_skipped
from skyweave.kafka.settings import TIMEOUT_SECONDS, Consuming
from skyweave.kafka.storing import Storer
from skyweave.kafka.troubles import Trial, translated

_log = logging.getLogger(__package__)

_MOST_MESSAGES = 10_000
_MOST_BYTES = 48 << 20
_PARTITIONS_AT_ONCE = 8
_IDLE_CHECK_SECONDS = 2.0
_QUIET_CHECK_SECONDS = 10.0
_POLL_SECONDS = 0.25
_ABSENT = ("UNKNOWN_TOPIC_OR_PART", "_UNKNOWN_TOPIC", "_UNKNOWN_PARTITION", "UNKNOWN_TOPIC_ID")


def consume(settings: Consuming, stop: threading.Event) -> None:
    """Stores the topics' alerts until it is told to `stop`, or meets a fault."""
    # Kafka's clients judge their settings first, for opening a folder creates a store there.
    bad = BadMessages(settings)
    with (
        closing(Scout(settings.kafka)) as scout,
        settings.store.open() as sky,
        closing(_Run(settings, sky, scout, bad)) as run,
        ThreadPoolExecutor(_PARTITIONS_AT_ONCE) as threads,
    ):
        while not stop.is_set():
            run.gather()
            run.store(threads)


class _Run:
    def __init__(self, settings: Consuming, sky: Sky, scout: Scout, bad: BadMessages) -> None:
        self._settings, self._sky, self._scout, self._bad = settings, sky, scout, bad
        own = summary_of(sky, settings.catalog)
        self._trial = Trial(settings, own.schema.names if own else [])
        self._witness = Witness(sky, settings.catalog)
        self._places: dict[Address, Place] = {}
        self._arrived: dict[Address, list[Message]] = {}
        self._count = self._bytes = 0
        self._failure: Exception | None = None
        self._checked, self._all_checked = 0.0, time.monotonic()
        self._consumer, self._is_closed = new_consumer(settings.kafka), False
        self._consumer.subscribe(settings.topics, on_assign=self._take, on_revoke=self._let_go)
        _log.info("waiting for partitions of %s", ", ".join(settings.topics))

    def close(self) -> None:
        self._is_closed = True
        self._consumer.close()

    def gather(self) -> None:
        """Polls for one message at a time, so that none outlives a rebalance."""
        deadline = time.monotonic() + self._settings.wait_seconds
        while self._has_room() and (seconds := deadline - time.monotonic()) > 0:
            message = self._consumer.poll(min(seconds, _POLL_SECONDS))
            if self._failure is not None:
                raise self._failure
            if message is None:
                continue
            if (error := message.error()) is not None:
                self._heed(error, message.topic())
                continue
            self._arrived.setdefault(address_of(message), []).append(message)
            self._count, self._bytes = self._count + 1, self._bytes + len(message)

    def store(self, threads: ThreadPoolExecutor) -> None:
        """Stores what has arrived, makes sure that the store still has it all, and commits."""
        arrived, now = self._arrived, time.monotonic()
        if not arrived and now < self._checked + _IDLE_CHECK_SECONDS:
            return
        readings = list(threads.map(self._read, arrived.values()))
        misfit = next(filter(None, (it.first_misfit() for it in readings)), None)
        if not self._trial.admits(misfit, any(it.alerts for it in readings), self._has_room()):
            return
        due = {at: self._places[at] for at in arrived}
        if now > self._all_checked + _QUIET_CHECK_SECONDS:
            due, self._all_checked = self._places, now
        check_nothing_is_skipped(self._scout, due, arrived)
        list(threads.map(self._store, arrived, readings))
        self._forget_arrived()
        self._witness.check(place.chain.last for place in self._places.values())
        self._checked = time.monotonic()
        if not self._trial.is_open():
            self._commit()

    def _has_room(self) -> bool:
        return self._count < _MOST_MESSAGES and self._bytes < _MOST_BYTES

    def _forget_arrived(self) -> None:
        self._arrived, self._count, self._bytes = {}, 0, 0

    def _read(self, messages: list[Message]) -> Reading:
        return read(messages, self._settings, self._trial)

    def _store(self, address: Address, reading: Reading) -> None:
        place = self._places[address]
        Storer(self._sky, self._settings, place.chain, self._trial, self._bad, reading).store_all()
        place.pass_over(self._arrived[address])

    def _commit(self) -> None:
        news = {at: place for at, place in self._places.items() if place.is_news}
        if not news:
            return
        # The marks that end transactions have offsets, but are not messages.
        for fetched in self._consumer.position([TopicPartition(*at) for at in news]):
            place = news[fetched.topic, fetched.partition]
            place.offset = max(place.offset, fetched.offset)
        offsets = [it.to_commit(at, self._witness.newest, self._trial) for at, it in news.items()]
        self._consumer.commit(offsets=offsets, asynchronous=True)

    def _take(self, consumer: Consumer, given: list[TopicPartition]) -> None:
        # Closing a client delivers an assignment that was waiting, but answers no request any more.
        if self._is_closed:
            return
        try:
            finder = Finder(self._sky, self._settings, self._scout, self._trial, self._bad)
            places = finder.places(consumer.committed(given, TIMEOUT_SECONDS) if given else [])
            self._witness.check(place.chain.last for place in places.values())
            consumer.assign([TopicPartition(*at, place.offset) for at, place in places.items()])
        except Exception as failure:  # noqa: BLE001 - `gather` raises it.
            # Before Python 3.12, a `KafkaException` that passes through `poll` loses its type.
            self._failure = failure
            return
        self._places, self._checked = places, 0.0
        starts = (f"{topic}/{number} from {it.offset}" for (topic, number), it in places.items())
        _log.info("reading %s", ", ".join(starts) or "nothing, for others have all the partitions")

    def _let_go(self, *_: object) -> None:
        self._places = {}
        self._forget_arrived()

    def _heed(self, error: KafkaError, topic: str | None) -> None:
        if error.name() not in _ABSENT or any(topic == own for own, _ in self._places):
            raise translated(error)
        _log.info("there is no topic %s yet", topic)
