"""`skyweave kafka consume`: takes messages in rounds, and stores each partition's side by side."""

import logging
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from confluent_kafka import Consumer, KafkaError, Message, TopicPartition

from skyweave import Sky
from skyweave.kafka.bad_messages import BadMessages
from skyweave.kafka.chain import PlaceLost, Witness, find_ends
from skyweave.kafka.clients import new_consumer, translated
from skyweave.kafka.landmarks import Landmarks, Place, place_of
from skyweave.kafka.partition import Partition
from skyweave.kafka.repeats import Sieve
from skyweave.kafka.settings import TIMEOUT_SECONDS, Consuming

_log = logging.getLogger(__package__)

_MOST_MESSAGES = 10_000
_MOST_BYTES = 48 << 20
_PARTITIONS_AT_ONCE = 8
_IDLE_CHECK_SECONDS = 2.0
_POLL_SECONDS = 0.25
_ABSENT = ("UNKNOWN_TOPIC_OR_PART", "_UNKNOWN_TOPIC", "_UNKNOWN_PARTITION", "UNKNOWN_TOPIC_ID")


def consume(settings: Consuming, sky: Sky, stop: threading.Event) -> None:
    """Stores the topics' alerts until it is told to `stop`, or meets a fault."""
    run = _Run(settings, sky)
    with closing(run), ThreadPoolExecutor(_PARTITIONS_AT_ONCE) as threads:
        run.subscribe()
        while not stop.is_set():
            run.gather()
            run.store(threads)


class _Run:
    def __init__(self, settings: Consuming, sky: Sky) -> None:
        self._settings, self._sky, self._bad = settings, sky, BadMessages(settings)
        self._witness = Witness(sky, settings.catalog)
        self._consumer, self._landmarks = new_consumer(settings.kafka), Landmarks(settings.kafka)
        self._partitions: dict[Place, Partition] = {}
        self._arrived: dict[Place, list[Message]] = {}
        self._checked = 0.0

    def close(self) -> None:
        self._consumer.close()
        self._landmarks.close()

    def subscribe(self) -> None:
        topics = self._settings.topics
        self._consumer.subscribe(topics, on_assign=self._take, on_revoke=self._let_go)
        _log.info("waiting for partitions of %s", ", ".join(topics))

    def gather(self) -> None:
        """Polls for one message at a time, so that none outlives a rebalance."""
        deadline, count, size = time.monotonic() + self._settings.wait_seconds, 0, 0
        while count < _MOST_MESSAGES and size < _MOST_BYTES:
            if (seconds := deadline - time.monotonic()) <= 0:
                break
            if (message := self._consumer.poll(min(seconds, _POLL_SECONDS))) is None:
                continue
            place = place_of(message)
            if (error := message.error()) is not None:
                self._heed(error, place[0])
            elif place in self._arrived:
                self._arrived[place].append(message)
            elif restart := self._partitions[place].restart_after(message):
                self._consumer.seek(restart)
            else:
                self._arrived[place] = [message]
            count, size = count + 1, size + len(message)

    def store(self, threads: ThreadPoolExecutor) -> None:
        """Stores what has arrived, makes sure that the store still has it all, and commits."""
        arrived, self._arrived = self._arrived, {}
        if not arrived and time.monotonic() < self._checked + _IDLE_CHECK_SECONDS:
            return
        self._landmarks.check(arrived)
        sieve = Sieve(self._sky, self._settings.catalog)
        storers = list(
            threads.map(lambda at: self._partitions[at].store(arrived[at], sieve), arrived)
        )
        try:
            fresh = self._witness.check(link for storer in storers for link in storer.stored)
        except PlaceLost:
            for storer in storers:
                storer.take_back_repeats()
            raise
        for storer in storers:
            if storer.has_rival_among(fresh):
                storer.take_back_repeats()
        self._checked = time.monotonic()
        self._commit()

    def _commit(self) -> None:
        places = [TopicPartition(it.topic, it.number) for it in self._partitions.values()]
        for fetched in self._consumer.position(places) if places else []:
            self._partitions[fetched.topic, fetched.partition].pass_to(fetched.offset)
        if offsets := [it.to_commit() for it in self._partitions.values() if it.offset]:
            self._consumer.commit(offsets=offsets, asynchronous=True)

    def _take(self, consumer: Consumer, given: list[TopicPartition]) -> None:
        partitions = [
            Partition(self._sky, self._settings, self._bad, committed)
            for committed in (consumer.committed(given, TIMEOUT_SECONDS) if given else [])
        ]
        find_ends(self._sky, self._settings.catalog, {it.chain: it.hint for it in partitions})
        starts = [partition.resume(consumer) for partition in partitions]
        self._witness.check(partition.chain.last for partition in partitions)
        self._partitions = {(it.topic, it.number): it for it in partitions}
        consumer.assign(starts)
        places = (f"{it.topic}/{it.number} from {it.offset}" for it in partitions)
        _log.info("reading %s", ", ".join(places) or "nothing, for others have all the partitions")

    def _let_go(self, *_: object) -> None:
        self._partitions, self._arrived = {}, {}
        self._landmarks.forget()

    def _heed(self, error: KafkaError, topic: str) -> None:
        is_read = any(topic == partition.topic for partition in self._partitions.values())
        if is_read or error.name() not in _ABSENT:
            raise translated(error)
        _log.info("there is no topic %s yet", topic)
