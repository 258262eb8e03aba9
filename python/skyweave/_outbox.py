"""The batches that `Sky.submit` has under way, and the thread that completes their futures."""

import atexit
import itertools
import logging
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, NamedTuple

from skyweave import _exiting, _native, _submitted
from skyweave.errors import InvalidInput
from skyweave.records import Receipt

MOST_BATCHES = 500
MOST_VALUES = 32_000_000
"""Rows times columns, over all the batches under way. That is about 256 MB of numbers."""


class _Pending(NamedTuple):
    future: Future[Receipt]
    receipt_of: Callable[[dict[str, Any]], Receipt]
    values: int

    def complete(self, outcome: dict[str, Any] | BaseException) -> None:
        """Never raises, for the other futures need this thread, even if a callback calls `exit`."""
        try:
            if isinstance(outcome, BaseException):
                self.future.set_exception(outcome)
            else:
                self.future.set_result(self.receipt_of(outcome))
        except BaseException as failure:
            if self.future.done():
                logging.getLogger("skyweave").exception("a callback of a submitted batch failed")
            else:
                self.future.set_exception(failure)


class _Collector(threading.Thread):
    """The thread that completes an outbox's futures."""


def is_too_late() -> bool:
    """Whether the program has ended, but for its exit handlers, its daemons and its batches.

    Python might not wait for a batch that began now. And if it did, a daemon that went on
    submitting would keep it from ever exiting. It is never too late for a batch's callback, because
    Python waits for the thread that runs those.
    """
    if isinstance(threading.current_thread(), _Collector):
        return False
    if _exiting.has_begun.is_set():
        return True
    return not threading.main_thread().is_alive() and all(
        thread.daemon or isinstance(thread, _Collector) or not thread.is_alive()
        for thread in threading.enumerate()
    )


@atexit.register
def _finish() -> None:
    """Python has joined its threads by now, but not those that an exit handler has led to."""
    while collectors := [each for each in threading.enumerate() if isinstance(each, _Collector)]:
        for collector in filter(_Collector.is_alive, collectors):
            collector.join()
    _submitted.report_unread()


class Outbox:
    """Its threads run only while batches are under way, and Python waits for them at exit."""

    def __init__(self) -> None:
        self._process = os.getpid()
        self._changed = threading.Condition()
        self._numbers = itertools.count(1)
        self._pending: dict[int, _Pending] = {}
        self._values = 0
        self._native: _native.Outbox | None = None
        self._collector: threading.Thread | None = None

    def wait_for_room(self) -> None:
        """Holds back a sender that is faster than the store."""
        if os.getpid() != self._process:
            raise InvalidInput("this was opened before the process forked; open it again here")
        # A callback runs on the thread that makes room, so it could wait for ever.
        if threading.current_thread() is not self._collector:
            with self._changed:
                self._changed.wait_for(self._has_room)

    def put(
        self,
        sky: _native.Sky,
        batch: _native.Outgoing,
        call: object,
        future: Future[Receipt],
        receipt_of: Callable[[dict[str, Any]], Receipt],
    ) -> None:
        """Begins to send `batch`, whose outcome will be given to `future`."""
        pending = _Pending(future, receipt_of, batch.values())
        number = next(self._numbers)
        with self._changed:
            native = self._native = self._native or _native.Outbox(sky)
        try:
            self._add(number, pending, native)
            native.put(number, batch, call)
        except BaseException:
            self._remove(number)
            native.wake()
            raise

    def _has_room(self) -> bool:
        return len(self._pending) < MOST_BATCHES and self._values < MOST_VALUES

    def _add(self, number: int, pending: _Pending, native: _native.Outbox) -> None:
        with self._changed:
            self._pending[number] = pending
            self._values += pending.values
            if self._collector is None:
                collector = _Collector(
                    target=self._collect, args=[native], name="skyweave-outbox", daemon=False
                )
                collector.start()
                self._collector = collector

    def _remove(self, number: int) -> _Pending | None:
        with self._changed:
            if pending := self._pending.pop(number, None):
                self._values -= pending.values
                self._changed.notify_all()
            return pending

    def _collect(self, native: _native.Outbox) -> None:
        while True:
            with self._changed:
                if not self._pending:
                    self._collector = None
                    return
            for number, outcome in native.take():
                if pending := self._remove(number):
                    pending.complete(outcome)
