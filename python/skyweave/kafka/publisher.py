"""`skyweave kafka publish`: reads some batches ahead, and sends their rows in order."""

import difflib
import logging
import queue
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from typing import NamedTuple

from skyweave import Change, InvalidInput, NotFound, Sky, Unavailable
from skyweave.kafka.as_json import encoded
from skyweave.kafka.bookmark import Bookmark, Place
from skyweave.kafka.chain import Link, summary_of
from skyweave.kafka.clients import Outlet, new_consumer
from skyweave.kafka.enriching import Enriched, enriched
from skyweave.kafka.settings import Publishing
from skyweave.kafka.troubles import PlaceLost

_log = logging.getLogger(__package__)

_MOST_ROWS = 1_000_000
_BATCHES_AHEAD = 8
_MOST_ROWS_READ_AHEAD = 50_000
_IDS_IN_A_MESSAGE = 1000
_SAVE_SECONDS = 0.5
_IDLE_SAVE_SECONDS = 600.0
"""Kafka forgets an offset that has not been committed for some days."""
_LONGEST_WAIT_SECONDS = 30.0


class _Read(NamedTuple):
    change: Change
    time: float
    batch: Future[Enriched | None] | None


def publish(settings: Publishing, stop: threading.Event) -> None:
    """Sends the catalog's rows until it is told to `stop`, or meets a fault."""
    with (
        closing(Outlet(settings.kafka)) as outlet,
        closing(new_consumer(settings.kafka)) as consumer,
        settings.store.open() as sky,
    ):
        # Rows would be sent again and again if their removals had nowhere to go.
        if settings.removals_topic is not None:
            outlet.partitions_of(settings.removals_topic)
        partitions, bookmark = outlet.partitions_of(settings.topic), Bookmark(consumer, settings)
        bookmark.save(saved := bookmark.read(partitions).in_store(sky, settings.catalog))
        _log.info("sending what came to %s after version %d", settings.catalog, saved.version)
        place, saved_at = saved, time.monotonic()
        with closing(_Reader(settings, sky, place)) as reader:
            try:
                while not stop.is_set():
                    if (read := reader.next()) is not None:
                        place = _send(read, place, outlet, settings)
                    wait = _IDLE_SAVE_SECONDS if place == saved else _SAVE_SECONDS
                    if time.monotonic() > saved_at + wait:
                        outlet.flush()
                        bookmark.save(saved := place)
                        saved_at = time.monotonic()
                        consumer.poll(0)
            except NotFound as loss:
                raise PlaceLost(loss) from loss
            finally:
                # A fault of the store need not make anything come twice.
                outlet.flush()
                bookmark.save(place)


def _send(read: _Read, place: Place, outlet: Outlet, settings: Publishing) -> Place:
    """Hands one change to the `outlet`, and gives the place after it."""
    change, batch = read.change, read.batch and read.batch.result()
    if settings.removals_topic is not None:
        for removal in _removals(settings.catalog, change):
            outlet.send(settings.removals_topic, removal, settings.catalog.encode())
    for key, value in batch.messages(settings.columns) if batch else ():
        outlet.send(settings.topic, value, key)
    # Only a batch can show the next run that the store is still the same up to its version.
    if change.retracted or not change.ends_version:
        return place
    return Place(change.version, read.time, Link(change.key, change.version, change.rows))


def _removals(catalog: str, change: Change) -> Iterator[bytes]:
    heading = {"catalog": catalog, "batch": change.key, "version": change.version}
    if change.retracted:
        yield encoded(heading | {"retracted": True, "withdrawn": []}).encode()
    for start in range(0, len(change.withdrawn), _IDS_IN_A_MESSAGE):
        ids = change.withdrawn[start : start + _IDS_IN_A_MESSAGE]
        yield encoded(heading | {"retracted": False, "withdrawn": ids}).encode()


class _Reader:
    """Follows the catalog on a thread of its own, and has the next few batches read meanwhile."""

    def __init__(self, settings: Publishing, sky: Sky, start: Place) -> None:
        self._settings, self._sky, self._start = settings, sky, start
        self._ahead: queue.Queue[_Read | Exception] = queue.Queue()
        self._room = threading.Semaphore(_BATCHES_AHEAD)
        self._threads, self._is_closed = ThreadPoolExecutor(_BATCHES_AHEAD), False
        self._id: str | None = None
        threading.Thread(target=self._follow, daemon=True).start()

    def next(self) -> _Read | None:
        """The next change, unless none comes soon."""
        try:
            read = self._ahead.get(timeout=_SAVE_SECONDS / 2)
        except queue.Empty:
            return None
        if isinstance(read, Exception):
            raise read
        self._room.release(_room_for(read.change))
        return read

    def close(self) -> None:
        self._is_closed = True
        self._room.release(_BATCHES_AHEAD)
        self._threads.shutdown(wait=False, cancel_futures=True)

    def _follow(self) -> None:
        try:
            for change in self._changes():
                read_at = time.time()
                for _ in range(_room_for(change)):
                    self._room.acquire()
                self._ahead.put(_Read(change, read_at, self._begin_to_read(change)))
        except Exception as failure:  # noqa: BLE001 - `next` raises it.
            self._ahead.put(failure)

    def _changes(self) -> Iterator[Change]:
        catalog, since = self._settings.catalog, self._start.version
        # With no batch to vouch for it, the version might be that of a catalog that was dropped.
        vouched = since if self._start.batch else None
        try:
            changes = self._sky.follow(catalog, vouched, timeout=_LONGEST_WAIT_SECONDS)
        except NotFound:  # That version has expired, or was lost in a restore.
            changes = self._sky.follow(catalog, timeout=_LONGEST_WAIT_SECONDS)
        while not self._is_closed:
            with suppress(Unavailable):
                if (change := next(changes)).version > since:
                    yield change

    def _begin_to_read(self, change: Change) -> Future[Enriched | None] | None:
        if change.retracted or not change.rows:
            return None
        if change.rows > _MOST_ROWS:
            raise InvalidInput(
                f"the batch '{change.key}' has over {_MOST_ROWS:,} rows, which is too many to "
                f"publish; to go on after it, set since = {change.version}"
            )
        self._id = self._id or _id_column(self._sky, self._settings)
        return self._threads.submit(enriched, self._sky, self._settings, change, self._id)


def _id_column(sky: Sky, settings: Publishing) -> str:
    """Also refuses settings that do not suit the catalog."""
    if (own := summary_of(sky, settings.catalog)) is None:
        raise NotFound(f"there is no catalog '{settings.catalog}' any more")
    if own.id is None:
        raise InvalidInput(f"'{own.name}' is a saved result, and has no batches; name a catalog")
    for name in (it for it in settings.columns or [] if it not in own.schema.names):
        near = difflib.get_close_matches(name, own.schema.names, 1) or own.schema.names[:20]
        raise InvalidInput(
            f"'{own.name}' has no column '{name}' for 'columns'; try {', '.join(near)}"
        )
    return own.id


def _room_for(change: Change) -> int:
    return _BATCHES_AHEAD if change.rows > _MOST_ROWS_READ_AHEAD else 1
