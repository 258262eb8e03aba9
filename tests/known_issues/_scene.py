"""What the scripts share: their exit codes, made-up rows, and ways to make and report a call."""

import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy as np

import skyweave

FIXED, STANDS, NO_SCENE = 0, 1, 2


def play(stands):
    """Calls `stands` with an empty folder, and exits with the code for what it returns."""
    try:
        with tempfile.TemporaryDirectory() as folder:
            code = STANDS if stands(Path(folder)) else FIXED
    except Exception as error:  # noqa: BLE001, because Python's own exit code would mean STANDS.
        traceback.print_exc()
        print(f"could not set the scene: {error!r}")
        code = NO_SCENE
    sys.exit(code)


def rows(count, side_deg=30):
    """Rows that are spread evenly over a square of the sky, whose corner is at (10, 0)."""
    random = np.random.default_rng(count)
    ra, dec = side_deg * random.random((2, count))
    return {"id": np.arange(count), "ra": 10 + ra, "dec": dec}


def fails(what, call):
    """Makes a call, prints how it went, and says whether it raised one of Skyweave's errors."""
    began, error = time.monotonic(), None
    try:
        call()
    except skyweave.Error as raised:
        error = raised
    outcome = repr(error) if error else "done"
    print(f"{what}, after {time.monotonic() - began:.1f} s: {outcome}\n", end="", flush=True)
    return error is not None


def until(is_so, seconds, what=None, every=0.05):
    """Gives the first true value. After `seconds` it gives a false one, or fails for `what`."""
    deadline = time.monotonic() + seconds
    while not (value := is_so()):
        if time.monotonic() > deadline:
            if what:
                raise TimeoutError(f"waited in vain for {what}")
            break
        time.sleep(every)
    return value
