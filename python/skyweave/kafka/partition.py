"""One of a consumer's partitions: where it goes on, and what it does with its messages."""

import json
import logging

import pyarrow.compute as pc
from confluent_kafka import OFFSET_BEGINNING, Consumer, Message, TopicPartition

from skyweave import NotFound, Sky
from skyweave.kafka.alerts import OFFSET, alerts_in
from skyweave.kafka.bad_messages import BadMessages
from skyweave.kafka.chain import Chain, Link
from skyweave.kafka.repeats import Sieve
from skyweave.kafka.settings import TIMEOUT_SECONDS, Consuming
from skyweave.kafka.storing import Storer

_log = logging.getLogger(__package__)


class Partition:
    """All its messages before `offset` have been stored, found stored already, or reported.

    Reading the partition again from its beginning is always safe, because an alert that the catalog
    has is passed over. So that is the answer to any doubt.
    """

    def __init__(
        self, sky: Sky, settings: Consuming, bad: BadMessages, committed: TopicPartition
    ) -> None:
        self._sky, self._settings, self._bad = sky, settings, bad
        self.topic, self.number, self.offset = committed.topic, committed.partition, 0
        self.chain = Chain(self.topic, self.number)
        self.hint, self._hinted_offset = self._read_note(committed)
        # The offset and the ids of the last stored message, until that has been read again.
        self._awaited: tuple[int, set[object]] | None = None
        self._has_had_messages = False

    def resume(self, consumer: Consumer) -> TopicPartition:
        """Where to fetch from, once the chain is at its end."""
        beginning = TopicPartition(self.topic, self.number, OFFSET_BEGINNING)
        if self.chain.last is None:
            return beginning
        last = self._last_stored(self.chain.last)
        if last is None and self.chain.last_kept is not None:
            last = self._last_stored(self.chain.last_kept)
        if self.hint != self.chain.last:
            self._hinted_offset = 0
        oldest, end = consumer.get_watermark_offsets(beginning, TIMEOUT_SECONDS)
        self.offset = max(self._hinted_offset, last[0] + 1 if last else 0)
        if self.offset > end:
            return self._start_over("it ends before the last stored message")
        if 0 < self.offset < oldest:
            lost = f"Kafka deleted offsets {self.offset} to {oldest - 1} before they were read"
            self._bad.report(self.topic, self.number, [(self.offset, None, lost)])
        if last and last[0] >= oldest:
            self._awaited = last
            return TopicPartition(self.topic, self.number, last[0])
        self.offset = max(self.offset, oldest)
        return TopicPartition(self.topic, self.number, self.offset)

    def restart_after(self, first: Message) -> TopicPartition | None:
        """Where to fetch from instead, if its `first` message shows that the topic is another."""
        if self._awaited is None:
            return None
        (offset, ids), self._awaited = self._awaited, None
        if first.offset() != offset:
            # Compaction takes messages away. A topic that is deleted loses its committed offsets.
            # One that is lower than this was committed while another topic was read from its start.
            is_same = self._hinted_offset > offset
        else:
            found = alerts_in([first], self._settings, lambda *_: None)
            is_same = any(ids.intersection(it.table[it.id].to_pylist()) for it in found)
        return None if is_same else self._start_over("it lacks the last stored message")

    def store(self, messages: list[Message], sieve: Sieve) -> Storer:
        """Deals with those `messages` that are new, and gives what has stored them."""
        new = {at: it for it in messages if (at := it.offset() or 0) >= self.offset}
        reasons: dict[int, str] = {}

        def refuse(offset: int, reason: str) -> None:
            reasons.setdefault(offset, reason)

        def settle(before: float) -> None:
            due = sorted(offset for offset in reasons if offset < before)
            self._bad.report(
                self.topic, self.number, [(at, new[at], reasons.pop(at)) for at in due]
            )

        storer = Storer(self._sky, self._settings, self.chain, sieve, (refuse, settle))
        for alerts in alerts_in(list(new.values()), self._settings, refuse):
            storer.store(alerts)
        settle(float("inf"))
        self.offset, self._has_had_messages = max(new, default=self.offset - 1) + 1, True
        return storer

    def pass_to(self, fetched_offset: int) -> None:
        """Goes past the marks that end transactions, which have offsets but are not messages."""
        # Until a message has come, the client may still tell of where it was before a seek.
        if self._has_had_messages:
            self.offset = max(self.offset, fetched_offset)

    def to_commit(self) -> TopicPartition:
        """The offset for a monitor of lag, with a note that lets the next run find the chain."""
        note = json.dumps(self.chain.last)
        return TopicPartition(self.topic, self.number, self.offset, note)

    def _read_note(self, committed: TopicPartition) -> tuple[Link | None, int]:
        try:
            key, version, rows = json.loads(committed.metadata or "")
            return Link(str(key), int(version), int(rows)), committed.offset
        except (ValueError, TypeError):
            return None, 0

    def _last_stored(self, link: Link) -> tuple[int, set[object]] | None:
        """Nothing, if the rows of that batch were taken out and their versions have expired."""
        catalog = self._settings.catalog
        id = next((own.id for own in self._sky.catalogs() if own.name == catalog), None) or OFFSET
        try:
            rows = self._sky.search(catalog, batch=link.key, columns=[OFFSET, id]).to_arrow()
        except NotFound:
            return None
        if (offset := pc.max(rows[OFFSET]).as_py()) is None:
            return None
        return offset, set(rows[id].filter(pc.equal(rows[OFFSET], offset)).to_pylist())

    def _start_over(self, reason: str) -> TopicPartition:
        _log.warning("reading %s/%d from its beginning, for %s", self.topic, self.number, reason)
        self.offset = 0
        return TopicPartition(self.topic, self.number, OFFSET_BEGINNING)
