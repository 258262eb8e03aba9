"""Starves a whole night of processor time and of its disk, as a crowded machine would."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

# The cluster and its clients share these, where they would keep about seven busy.
CORES_PER_STARVED_NIGHT = 2
RIVAL_WRITERS = 32
RIVAL_BYTES = 16 << 10


def on_few_cores(number, play):
    """Calls `play` with all that it starts confined to the `number`th pair of cores."""
    allowed, first = sorted(os.sched_getaffinity(0)), number * CORES_PER_STARVED_NIGHT
    places = range(first, first + CORES_PER_STARVED_NIGHT)
    os.sched_setaffinity(0, {allowed[place % len(allowed)] for place in places})
    try:
        return play()
    finally:
        os.sched_setaffinity(0, allowed)


@contextmanager
def busy_disk(folder):
    """Keeps the disk of `folder` busy with synced writes, so that every other sync must queue."""
    # Linux shares the cores among sessions first. In ours, the rivals would use the clients' share.
    line = [sys.executable, __file__]
    with subprocess.Popen(
        line, cwd=folder, stdin=subprocess.PIPE, start_new_session=True
    ) as rivals:
        yield
    assert rivals.returncode == 0


def _write_until_input_ends():
    stop = threading.Event()

    def keep_writing(number):
        with open(f"rival-{number}", "wb", buffering=0) as file:
            while not stop.is_set():
                os.pwrite(file.fileno(), bytes(RIVAL_BYTES), 0)
                os.fsync(file.fileno())

    with ThreadPoolExecutor(RIVAL_WRITERS) as pool:
        writers = pool.map(keep_writing, range(RIVAL_WRITERS))
        sys.stdin.read()
        stop.set()
        list(writers)


if __name__ == "__main__":
    _write_until_input_ends()
