"""Matching two tables, with no store to set up."""

from __future__ import annotations

import os
import shutil
import weakref
from typing import Any

from skyweave import _forking, _native
from skyweave._arguments import timeout_seconds
from skyweave._call import Call
from skyweave.result import Result
from skyweave.sky import Sky


def match(left: Any, right: Any, radius: Any = None, **options: Any) -> Result:
    """The pairs between two tables, files or `SkyCoord`s that lie within `radius` arcseconds.

    It takes the options of `Sky.match`, such as `find`, `keep`, `columns` and `where`. A string is
    always a path. What does not fit in memory waits in `TMPDIR`, until the result is dropped.

    >>> stars = {"name": ["Vega", "Deneb"], "ra": [279.2347, 310.358], "dec": [38.7837, 45.2803]}
    >>> seen = {"ra": [10.0, 279.2348], "dec": [20.0, 38.7837]}
    >>> pairs = skyweave.match(seen, stars, radius=1.0)
    >>> len(pairs)
    1
    >>> pairs.head().select(["left_id", "right_id"]).to_pylist()
    [{'left_id': 1, 'right_id': 'Vega'}]
    """
    scratch = _scratches.get(os.getpid()) or _Scratch(options.get("timeout"))
    pairs = scratch.sky.match(_as_table(left), _as_table(right), radius, **options)
    pairs._scratch = scratch
    return pairs


class _Scratch:
    """An empty store, which a process's results share, and which goes with the last of them."""

    def __init__(self, timeout: float | None) -> None:
        folder = _forking.make_temporary_folder()
        weakref.finalize(self, _remove, folder, os.getpid())
        with Call("open", timeout_seconds(timeout), progress=False) as call:
            self.sky = Sky(_native.Sky.open_temporary(folder, call), folder, None, None)
        _scratches[os.getpid()] = self


_scratches: weakref.WeakValueDictionary[int, _Scratch] = weakref.WeakValueDictionary()


def _remove(folder: str, owner: int) -> None:
    # A forked child must leave its parent's store alone.
    if os.getpid() == owner:
        shutil.rmtree(folder, ignore_errors=True)


def _as_table(side: Any) -> Any:
    """A bare word would be the name of a stored catalog."""
    return os.path.join(os.curdir, side) if isinstance(side, str) and os.sep not in side else side
