"""The iterator that `Sky.follow` returns, and the rows and the receipt of each change."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import TYPE_CHECKING

import pyarrow as pa

from skyweave import _native
from skyweave._call import Call
from skyweave.errors import NotFound
from skyweave.records import Change, Receipt

if TYPE_CHECKING:
    from skyweave.sky import Sky


class Follower(Iterator[Change]):
    """Unlike a generator, it can be read on after an error or Ctrl-C, from where it stopped."""

    def __init__(
        self,
        first: _native.Following,
        timeout: float | None,
        patience: float | None,
        complete: Callable[[Change, Call], Change],
    ):
        self._timeout, self._patience, self._complete = timeout, patience, complete
        self._move_to(first)

    def __next__(self) -> Change:
        with Call("follow", self._timeout, progress=False) as call:
            if not self._unread:
                self._move_to(self._place.follow_on(self._patience, call))
            change = self._complete(self._unread[0], call)
        self._unread.popleft()
        return change

    def _move_to(self, place: _native.Following) -> None:
        self._place, self._unread = place, deque(Change(*fields) for fields in place.changes())


def completing(
    sky: Sky, catalog: str, rows: bool, receipts: bool
) -> Callable[[Change, Call], Change]:
    """What gives each change of a `catalog` its `table` and its `receipt`, if those are wanted."""

    def complete(change: Change, call: Call) -> Change:
        if change.retracted or not (rows or receipts):
            return change
        receipt = receipt_at(sky, catalog, change, call.seconds_left()) if receipts else None
        table = rows_at(sky, catalog, change, call) if rows else None
        return replace(change, table=table, receipt=receipt)

    return complete


def receipt_at(sky: Sky, catalog: str, change: Change, timeout: float | None = None) -> Receipt:
    """A later catalog of the same name, or a restored store, may have another under its key."""
    receipt = sky.receipt(catalog, change.key, timeout=timeout)
    if receipt is None or receipt.version != change.version:
        raise NotFound(
            f"the batch '{change.key}' of version {change.version} has no receipt any more, for "
            f"'{catalog}' was dropped or the store was restored; follow it anew"
        )
    return receipt


def rows_at(sky: Sky, catalog: str, change: Change, call: Call | None = None) -> pa.Table:
    """The rows as they were stored."""
    seconds_left = call.seconds_left if call else lambda: None

    def read(at: int | None) -> pa.Table:
        found = sky.search(catalog, batch=change.key, at=at, timeout=seconds_left(), progress=False)
        return found.to_arrow(timeout=seconds_left())

    try:
        return read(change.version)
    except NotFound:
        # That version has expired, or a saved result had another name in it.
        rows = read(None)
        receipt_at(sky, catalog, change, seconds_left())
        return rows
