"""The future of a submitted batch, which logs its error if the program never asks for it."""

import logging
import multiprocessing.util
import os
from concurrent.futures import Future

from skyweave import _exiting
from skyweave.records import Receipt

_unread: dict[int, str] = {}
"""What to say of each failed future that nobody has looked at, by its `id`."""

os.register_at_fork(after_in_child=_unread.clear)

_has_ended: dict[int, bool] = {}
"""Whether the work of each worker process that has submitted anything is over."""


class Submitted(Future[Receipt]):
    """A batch that is under way from the start, and so cannot be cancelled."""

    def __init__(self, catalog: object, key: object) -> None:
        super().__init__()
        self._batch = f"{'a batch' if key is None else f'batch {key!r}'} for {catalog!r}"
        self.set_running_or_notify_cancel()
        if os.getpid() not in _has_ended and multiprocessing.parent_process():
            _has_ended[os.getpid()] = False
            # A worker that was forked runs no exit handlers.
            multiprocessing.util.Finalize(None, _end_worker, exitpriority=0)

    def set_exception(self, exception: BaseException | None) -> None:
        _unread[id(self)] = f"{self._batch} failed, and its future was not read: {exception!r}"
        super().set_exception(exception)
        if _exiting.has_begun.is_set() or _has_ended.get(os.getpid()):
            _report(id(self))

    def result(self, timeout: float | None = None) -> Receipt:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        failure = super().exception(timeout)
        _unread.pop(id(self), None)
        return failure

    def __del__(self) -> None:
        # Late in Python's exit, this module's names may be None.
        if _unread:
            _report(id(self))


def report_unread() -> None:
    """Logs the errors of the futures that the program still holds as it exits."""
    for future in list(_unread):
        _report(future)


def _end_worker() -> None:
    _has_ended[os.getpid()] = True
    report_unread()


def _report(future: int) -> None:
    if failure := _unread.pop(future, None):
        logging.getLogger("skyweave").error("%s", failure)
