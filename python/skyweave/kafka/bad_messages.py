"""Sends each message that cannot be stored to a topic of its own, with the reason."""

import logging

from confluent_kafka import Message

from skyweave import InvalidInput
from skyweave.kafka.clients import Outlet
from skyweave.kafka.settings import Consuming

_log = logging.getLogger(__package__)

_LONGEST_REASON = 2000


class BadMessages:
    """If the settings name no such topic, a bad message stops the consumer instead."""

    def __init__(self, settings: Consuming) -> None:
        self._topic = settings.bad_topic
        # The brokers' own limit is the one that counts, since they have taken the message once.
        roomy = {"message.max.bytes": 64 << 20} | settings.bad_kafka
        self._outlet = Outlet(roomy) if self._topic else None

    def report(
        self, topic: str, partition: int, bad: list[tuple[int, Message | None, str]]
    ) -> None:
        """Returns once the brokers have each of these, given by its offset and its reason."""
        if not bad:
            return
        first = f"{topic}/{partition} at offset {bad[0][0]}: {bad[0][2]:.{_LONGEST_REASON}}"
        if self._topic is None or self._outlet is None:
            raise InvalidInput(f"cannot store {first}. To go on, name a topic in [bad_messages]")
        for offset, message, reason in bad:
            notes = {"topic": topic, "partition": partition, "offset": offset, "reason": reason}
            headers = [
                (f"skyweave-{name}", str(it)[:_LONGEST_REASON]) for name, it in notes.items()
            ]
            if message is None:
                self._outlet.send(self._topic, b"", None, headers=headers)
            else:
                own = list(message.headers() or [])
                self._outlet.send(
                    self._topic, message.value(), message.key(), headers=own + headers
                )
        self._outlet.flush()
        _log.warning("bad messages sent to %s: %d. The first is %r", self._topic, len(bad), first)
