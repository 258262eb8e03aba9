"""Reads a caller's stream on a Python thread of its own.

The stream may be a generator that stalls or raises. Here it can neither hold a call past its
timeout nor tie one of the engine's threads to the interpreter.
"""

import atexit
import threading
import time

import pyarrow as pa

from skyweave import _native

_PATIENCE_AT_EXIT_SECONDS = 1.0


class Feeder(threading.Thread):
    """Hands over batches until the stream ends or fails, or is no longer wanted."""

    def __init__(self, reader: pa.RecordBatchReader, feed: _native.Feed):
        super().__init__(name="skyweave-feeder", daemon=True)
        self._reader, self._feed = reader, feed
        self.failure: BaseException | None = None
        self.is_wanted = True

    def run(self) -> None:
        try:
            if all(self.is_wanted and self._feed.send(batch) for batch in self._reader):
                self._feed.send(None)
        except BaseException as failure:  # noqa: BLE001 - the waiting call raises it.
            self.failure = failure
        finally:
            self._feed.close()


@atexit.register
def _let_feeders_finish() -> None:
    """Python kills a thread that outlives it, which aborts the process if it is inside pyarrow."""
    deadline = time.monotonic() + _PATIENCE_AT_EXIT_SECONDS
    for thread in threading.enumerate():
        if isinstance(thread, Feeder):
            thread.join(max(0.0, deadline - time.monotonic()))
