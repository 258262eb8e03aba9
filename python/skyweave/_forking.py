"""Keeping `fork` from copying a lock that a library holds while it makes something on first use."""

# These two lock something for a fork, which that import may need. The hook that is registered last
# runs first, so they must have been imported before this module registers its own.
import concurrent.futures.thread  # noqa: F401
import logging  # noqa: F401
import os
import tempfile
import threading
from functools import cache

import pyarrow as pa

from skyweave import _native
from skyweave._question import Grouping, Pairing, Question, Statement

_no_fork = threading.Lock()
os.register_at_fork(
    before=_no_fork.acquire, after_in_parent=_no_fork.release, after_in_child=_no_fork.release
)


def prepare_extension(names: object) -> None:
    """Has the extension module convert `names` and each kind of question. Only for the import."""
    pairing = Pairing(0, None, None, "all", 1, "matched", None, None, None)
    question = Question(0, pairing, None, [], [], None, None)
    _native.make_first_uses(names, [question, Grouping([], 0, None, None), Statement("", [], None)])


@cache
def prepare_pyarrow() -> None:
    """Has pyarrow make its first conversion of Python's or NumPy's values. A fork waits for it."""
    with _no_fork:
        pa.array([0])


def make_temporary_folder() -> str:
    """A new one. `tempfile` finds its place, and begins its names, under a lock on first use."""
    with _no_fork:
        return tempfile.mkdtemp(prefix="skyweave-")
