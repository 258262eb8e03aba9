"""Brings daemon threads to rest before the interpreter exits.

Python kills a thread that outlives it the next time that it runs. If native code lies below on its
stack, ours or pyarrow's, that aborts the process. A thread that never runs again is left alone.
"""

import atexit
import importlib
import threading
import time

from skyweave.errors import Cancelled

# pyarrow imports pandas on first use, which may be in an exit handler. pandas needs this module,
# which cannot be imported so late.
importlib.import_module("concurrent.futures.thread")

_PATIENCE_SECONDS = 1.0

_working: set[threading.Thread] = set()
has_begun = threading.Event()


def enter() -> None:
    """Notes that this thread is about to go in and out of native code."""
    if threading.current_thread().daemon:
        _working.add(threading.current_thread())
    rest_if_due()


def leave() -> None:
    """Notes that it has finished."""
    _working.discard(threading.current_thread())


def rest_if_due() -> None:
    """Never returns, if this is a daemon thread and the interpreter is exiting.

    A thread that a library has started, such as pyarrow's for reading ahead, counts as a daemon
    too. But the library waits for it at exit, so it is sent back there with an error.
    """
    thread = threading.current_thread()
    if has_begun.is_set() and thread.daemon:
        if isinstance(thread, threading._DummyThread):
            raise Cancelled("Python is exiting")
        leave()
        threading.Event().wait()


@atexit.register
def _wait_for_rest() -> None:
    has_begun.set()
    deadline = time.monotonic() + _PATIENCE_SECONDS
    while _working and time.monotonic() < deadline:
        time.sleep(0.01)
    if any(thread.daemon for thread in threading.enumerate()):
        # One that has just announced its rest needs a moment more to begin it.
        time.sleep(0.02)
