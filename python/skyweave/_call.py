"""One call's deadline and progress bar, which the extension module consults as it waits."""

import time

from skyweave import _exiting
from skyweave._bars import NotebookBar, TerminalBar, new_bar

_QUIET_SECONDS = 1.0
"""A bar that nobody asked for appears only once a call has taken this long."""


class Call:
    """Begins when it is made. Leaving it as a context wipes its bar away."""

    def __init__(self, label: str, timeout: float | None, progress: bool | None):
        self._label, self._timeout, self._progress = label, timeout, progress
        self._began = time.monotonic()
        self._bar: TerminalBar | NotebookBar | None = None

    def __enter__(self) -> "Call":
        _exiting.enter()
        return self

    def __exit__(self, *_: object) -> None:
        if self._bar is not None:
            self._bar.wipe()
        _exiting.leave()

    def seconds_left(self) -> float | None:
        """The time to the deadline, if there is one."""
        return None if self._timeout is None else max(0.0, self._timeout - self._seconds())

    def show(self, sent: int, to_send: int | None, answered: int, share_answered: float) -> None:
        """Draws how many rows have gone in or, once any of the answer has come, out."""
        _exiting.rest_if_due()
        if self._bar is None and self._is_due():
            self._bar = new_bar(is_demanded=bool(self._progress))
        if self._bar is None:
            return
        if answered or share_answered:
            rows, share = answered, share_answered
        else:
            rows, share = sent, sent / to_send if to_send else 0.0
        self._bar.draw(self._label, min(share, 1.0), f"{rows:,} rows, {self._seconds():.0f} s")

    def _seconds(self) -> float:
        return time.monotonic() - self._began

    def _is_due(self) -> bool:
        return self._seconds() > _QUIET_SECONDS if self._progress is None else self._progress
