"""The iterator that `Sky.follow` returns."""

from collections import deque
from collections.abc import Iterator

from skyweave import _native
from skyweave._call import Call
from skyweave.records import Change


class Follower(Iterator[Change]):
    """Unlike a generator, it can be read on after an error or Ctrl-C, from where it stopped."""

    def __init__(self, first: _native.Following, timeout: float | None, patience: float | None):
        self._timeout, self._patience = timeout, patience
        self._move_to(first)

    def __next__(self) -> Change:
        if not self._unread:
            with Call("follow", self._timeout, progress=False) as call:
                self._move_to(self._place.follow_on(self._patience, call))
        return self._unread.popleft()

    def _move_to(self, place: _native.Following) -> None:
        self._place, self._unread = place, deque(Change(*fields) for fields in place.changes())
