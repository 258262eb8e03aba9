"""One call's deadline and progress bar, which the extension module consults as it waits."""

import sys
import time

from skyweave import _exiting

_BAR_WIDTH = 24

_QUIET_SECONDS = 1.0
"""A bar that nobody asked for appears only once a call has taken this long."""


class Call:
    """Begins when it is made. Leaving it as a context wipes its bar away."""

    def __init__(self, label: str, timeout: float | None, progress: bool | None):
        self._label, self._timeout, self._progress = label, timeout, progress
        self._began = time.monotonic()
        self._drawn_width = 0

    def __enter__(self) -> "Call":
        _exiting.enter()
        return self

    def __exit__(self, *_: object) -> None:
        if self._drawn_width:
            self._draw("")
        _exiting.leave()

    def seconds_left(self) -> float | None:
        """The time to the deadline, if there is one."""
        return None if self._timeout is None else max(0.0, self._timeout - self._seconds())

    def show(self, sent: int, to_send: int | None, answered: int, share_answered: float) -> None:
        """Draws how many rows have gone in or, once any of the answer has come, out."""
        _exiting.rest_if_due()
        if not self._is_visible():
            return
        if answered or share_answered:
            rows, share = answered, share_answered
        else:
            rows, share = sent, sent / to_send if to_send else 0.0
        bar = "#" * round(min(share, 1.0) * _BAR_WIDTH)
        self._draw(f"{self._label} [{bar:-<{_BAR_WIDTH}}] {rows:,} rows, {self._seconds():.0f} s")

    def _seconds(self) -> float:
        return time.monotonic() - self._began

    def _is_visible(self) -> bool:
        if sys.stderr is None or self._progress is not None:
            return sys.stderr is not None and bool(self._progress)
        return self._seconds() > _QUIET_SECONDS and sys.stderr.isatty()

    def _draw(self, line: str) -> None:
        print(f"\r{line:<{self._drawn_width}}\r", end="", file=sys.stderr, flush=True)
        self._drawn_width = len(line)
