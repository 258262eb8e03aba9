"""A command does not end at its timeout while it writes to a paused terminal, or while its
standard error is a full pipe."""

import os
import subprocess
import termios

import skyweave
from tests.known_issues._scene import play, rows
from tests.local_cluster import BINARY

PATIENCE_SECONDS = 10


def outlasts(what, store, **outputs):
    line = [BINARY, "search", "stars", "--store", store, "--timeout=2"]
    with subprocess.Popen(line, **outputs) as command:
        try:
            print(f"with {what}, the command ended with {command.wait(PATIENCE_SECONDS)}")
        except subprocess.TimeoutExpired:
            print(f"with {what}, a timeout of 2 s had not ended it after {PATIENCE_SECONDS} s")
            command.kill()
            return True
    return False


def stands(folder):
    with skyweave.open(folder) as sky:
        # These rows are more than a pipe holds.
        sky.ingest("stars", rows(50_000))
    _, terminal = os.openpty()
    # This is what Ctrl-S does.
    termios.tcflow(terminal, termios.TCOOFF)
    _, pipe = os.pipe()
    is_held_by_terminal = outlasts("a paused terminal", folder, stdout=terminal)
    is_held_by_pipe = outlasts("one unread pipe for both outputs", folder, stdout=pipe, stderr=pipe)
    return is_held_by_terminal or is_held_by_pipe


if __name__ == "__main__":
    play(stands)
