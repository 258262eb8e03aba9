"""Sorts every trouble by who is to blame, which decides what is done about it.

| to blame | it is raised as | what follows |
|---|---|---|
| the moment | one of `PASSING` | the job begins again |
| a message | `BadMessage` | it goes to the topic for bad messages |
| the settings | any other `skyweave.Error` | the command stops, and has skipped nothing |

Some troubles could be a message's or the settings'. A `Trial` blames the message only if the same
settings have worked for another.
"""

import hashlib
import threading
import time
from collections.abc import Iterable

from confluent_kafka import KafkaError

from skyweave import Denied, Error, InvalidInput, OutcomeUnknown, Unavailable
from skyweave.kafka.settings import Consuming

_TRIAL_SECONDS = 5.0
_MOST_REFUSED_ON_TRIAL = 5

_TOO_LARGE = ("MSG_SIZE_TOO_LARGE", "RECORD_LIST_TOO_LARGE")
_MISTAKES = ("_INVALID_ARG", "INVALID_SESSION_TIMEOUT", "TOPIC_EXCEPTION", "INVALID_RECORD")
# librdkafka calls every failure of a sign-in a failure of authentication. If the broker gave no
# answer, the text has the local error as its cause.
_NO_ANSWER = ("Disconnected", "failed: Local: ")


class PlaceLost(Exception):
    """The store or the topic has changed, so the job must find out again where to go on."""


PASSING = (PlaceLost, Unavailable, OutcomeUnknown)


class BadMessage(Exception):
    """No settings could store this message. The text says why."""


class Misfit(BadMessage):
    """These settings cannot store this message, though others might."""


def translated(error: KafkaError) -> Error:
    """The same error of Kafka's, as one of the moment or one of the settings."""
    name, said = error.name(), f"Kafka says: {error.str()}"
    is_refused = "AUTH" in name or "SASL" in name or (name == "_SSL" and "certificate" in said)
    if is_refused and not any(words in said for words in _NO_ANSWER):
        return Denied(f"{said}; check the settings for signing in, and your rights")
    if name in _TOO_LARGE:
        return InvalidInput(f"{said}; raise message.max.bytes, here and for the topic")
    if name in _MISTAKES:
        return InvalidInput(f"{said}; mend the settings")
    return Unavailable(said)


class Trial:
    """Keeps the proof that a consumer's settings can read an alert, and that they can store one.

    A proof is a hash of the settings that it is about. It is committed with the offsets, so it
    lasts until those settings are changed. Threads may share this.
    """

    def __init__(self, settings: Consuming, stored_columns: Iterable[str]) -> None:
        roles = [settings.ingest[role] for role in ("id", "ra", "dec")]
        reading = settings.detection, settings.keep, roles, bool(settings.registry)
        self._reading = _hash(reading, settings.registry and settings.registry.url)
        self._storing = _hash(reading, settings.ingest)
        self._unseen = set(settings.keep).difference(stored_columns)
        self._doubted_since: float | None = None
        self._refused, self._lock = 0, threading.Lock()
        self.proofs: set[str] = set()

    def recall(self, proofs: Iterable[str]) -> None:
        """Takes in those of an earlier run's `proofs` that are about the same settings."""
        self.proofs |= {self._reading, self._storing}.intersection(proofs)

    def note_read(self, columns: Iterable[str]) -> None:
        """A sound alert has been read, and has these `columns`."""
        self._unseen.difference_update(columns)
        if not self._unseen:
            self.proofs.add(self._reading)

    def note_stored(self) -> None:
        """The store has taken an alert."""
        self.proofs.add(self._storing)

    def admits(self, misfit: str | None, has_alerts: bool, can_wait: bool) -> bool:
        """Whether to deal with a round, whose first `misfit` this is, or to gather more first.

        If no message clears the settings in time, they are to blame, and this raises.
        """
        if self._reading in self.proofs or not (misfit or has_alerts):
            return True
        self._doubted_since = self._doubted_since or time.monotonic()
        if can_wait and time.monotonic() < self._doubted_since + _TRIAL_SECONDS:
            return False
        if has_alerts:
            raise InvalidInput(f"no alert has a field '{min(self._unseen)}'; check 'keep'")
        raise InvalidInput(
            f"these settings have not read any alert, and cannot read {misfit}; "
            "check 'topics', 'detection', 'id', 'ra', 'dec' and [registry]"
        )

    def note_refused(self, refusal: str) -> None:
        """The store has refused a message. If it has taken none of several, this raises."""
        with self._lock:
            self._refused += 1
            if self.is_open() and self._refused >= _MOST_REFUSED_ON_TRIAL:
                raise InvalidInput(f"the store takes no alert with these settings: {refusal}")

    def is_open(self) -> bool:
        """Whether some messages that were refused may yet turn out to be sound."""
        return self._refused > 0 and self._storing not in self.proofs


def _hash(*settings: object) -> str:
    return hashlib.sha256(repr(settings).encode()).hexdigest()[:12]
