"""Runs one of the two jobs until it is stopped, and begins it again after a passing fault."""

import logging
import os
import signal
import sys
import threading
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from confluent_kafka import KafkaException

import skyweave
from skyweave.kafka import settings
from skyweave.kafka.consumer import consume
from skyweave.kafka.publisher import publish
from skyweave.kafka.troubles import PASSING, translated

_log = logging.getLogger(__package__)

_PAUSE_SECONDS = 1.0
_EXIT_CODES: dict[type[Exception], int] = {
    skyweave.InvalidInput: 2,
    skyweave.NotFound: 3,
    skyweave.Denied: 4,
    skyweave.Conflict: 5,
    skyweave.Cancelled: 8,
}


def main(job: str, path: str) -> NoReturn:
    """Runs `consume` or `publish` with the settings in a file, and ends the process."""
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s", level=logging.INFO)
    stop, code = _stop_at_a_signal(), 0
    try:
        if job == "consume":
            _keep_at(partial(consume, settings.of_consumer(path)), stop)
        else:
            _keep_at(partial(publish, settings.of_publisher(path)), stop)
    except skyweave.Error as error:
        print(f"error: {error}", file=sys.stderr, flush=True)
        code = _EXIT_CODES.get(type(error), 1)
    except Exception:  # noqa: BLE001 - it is logged.
        _log.exception("this is a bug; please report it")
        code = 1
    # Threads may still wait for a store that is down, and nothing that they do is needed.
    os._exit(code)


def _keep_at(job: Callable[[threading.Event], None], stop: threading.Event) -> None:
    """A job keeps nothing that it cannot find again, so it mends any fault by beginning anew."""
    while not stop.is_set():
        try:
            try:
                job(stop)
            except KafkaException as failure:
                raise translated(failure.args[0]) from failure
        except PASSING as reason:
            _log.warning("beginning again: %s", reason)
            stop.wait(_PAUSE_SECONDS)


def _stop_at_a_signal() -> threading.Event:
    """The first signal lets the job save its place. A second ends the process at once."""
    stop, signals = threading.Event(), (signal.SIGINT, signal.SIGTERM)

    def heed(*_: object) -> None:
        for number in signals:
            signal.signal(number, signal.SIG_DFL)
        # The handler may have interrupted a wait that holds the event's lock.
        threading.Thread(target=stop.set).start()

    for number in signals:
        signal.signal(number, heed)
    return stop
