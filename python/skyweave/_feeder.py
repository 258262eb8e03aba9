"""Reads a caller's stream on a Python thread of its own.

The stream may be a generator that stalls or raises. Here it can neither hold a call past its
timeout nor tie one of the engine's threads to the interpreter.
"""

import threading

import pyarrow as pa

from skyweave import _addresses, _exiting, _native

_LETTING_GO_SECONDS = 5.0
"""A stream that is in the middle of a batch is given this long to finish it."""


class Feeder(threading.Thread):
    """Hands over batches until the stream ends or fails, or is no longer wanted."""

    def __init__(self, reader: pa.RecordBatchReader, feed: _native.Feed):
        # One that an exit handler starts must be let run.
        super().__init__(name="skyweave-feeder", daemon=not _exiting.has_begun.is_set())
        self._reader, self._feed = reader, feed
        self._addresses = _addresses.Watch(reader.schema)
        self.failure: BaseException | None = None
        self.is_wanted = True

    def run(self) -> None:
        _exiting.enter()
        try:
            if all(self._hand_over(batch) for batch in self._reader):
                self._feed.send(None)
        except BaseException as failure:  # noqa: BLE001 - the waiting call raises it.
            self.failure = failure
        finally:
            self._feed.close()
            # Ending a reader runs native code, which must be over before Python exits.
            del self._reader
            _exiting.leave()

    def let_go(self, seconds_left: float | None) -> None:
        """Stops reading, and waits for the stream to be closed, unless that takes long."""
        self.is_wanted = False
        self._feed.abandon()
        patience = _LETTING_GO_SECONDS
        self.join(patience if seconds_left is None else min(patience, seconds_left))

    def _hand_over(self, batch: pa.RecordBatch) -> bool:
        if not self.is_wanted:
            return False
        _exiting.rest_if_due()
        self._addresses.check(batch)
        return self.is_wanted and self._feed.send(batch)
