"""The two places where a call's progress is drawn: a terminal, and a notebook."""

import html
import os
import sys

_WIDTH = 24


class TerminalBar:
    """One line of standard error, drawn over and over."""

    def __init__(self) -> None:
        self._drawn_width = 0

    def draw(self, label: str, share: float, counts: str) -> None:
        self._print(f"{label} [{'#' * round(share * _WIDTH):-<{_WIDTH}}] {counts}")

    def wipe(self) -> None:
        self._print("")

    def _print(self, line: str) -> None:
        # A line that wrapped could not be drawn over. Its end is what changes.
        if columns := _columns():
            line = line[1 - columns :]
        # This is noted first, for Ctrl-C may come at any moment after the line is seen.
        self._drawn_width = max(self._drawn_width, len(line))
        print(f"\r{line:<{self._drawn_width}}\r", end="", file=sys.stderr, flush=True)


class NotebookBar:
    """One output of the cell, in plain HTML, which every front end shows without widgets."""

    def __init__(self) -> None:
        from IPython.display import DisplayHandle

        self._output = DisplayHandle()
        self._publish = self._output.display

    def draw(self, label: str, share: float, counts: str) -> None:
        # With no value, the bar shows only that something is going on.
        value = f' value="{share:.3f}"' if share else ""
        self._show(
            f"{html.escape(label)} <progress{value}></progress> {counts}", f"{label}: {counts}"
        )

    def wipe(self) -> None:
        # Clearing the cell's output would also take whatever else it had printed.
        self._show("", "")

    def _show(self, markup: str, text: str) -> None:
        self._publish({"text/html": markup, "text/plain": text}, raw=True)
        self._publish = self._output.update


def new_bar(is_demanded: bool) -> TerminalBar | NotebookBar | None:
    """The bar that suits this process, if anybody is watching it."""
    ipython = sys.modules.get("IPython")
    if ipython is not None and getattr(ipython.get_ipython(), "kernel", None) is not None:
        return NotebookBar()
    if sys.stderr is not None and (is_demanded or sys.stderr.isatty()):
        return TerminalBar()
    return None


def _columns() -> int:
    """How wide the terminal is, or 0 if that is not known."""
    try:
        return os.get_terminal_size(sys.stderr.fileno()).columns
    except (AttributeError, OSError, ValueError):
        return 0
