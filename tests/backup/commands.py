"""Running `backup` and `restore` against a store's folder or a cluster, and halting them midway."""

import contextlib
import errno
import json
import os
import subprocess
from functools import partial

from tests.local_cluster import BINARY, Cluster, eventually

INVALID, NOT_FOUND, CONFLICT, UNAVAILABLE = 2, 3, 5, 6

# Only a test that is about to fail waits this long.
PATIENCE_SECONDS = 90
wait_for = partial(eventually, within_seconds=PATIENCE_SECONDS, every_seconds=0.05)


def start(target, *arguments):
    if isinstance(target, Cluster):
        where = ["--url", target.description["url"], "--token", target.description["token"]]
    else:
        where = ["--store", target]
    line = [BINARY, *arguments, *where, "--json"]
    return subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def finish(process):
    """The report of a command that must succeed."""
    report, errors = process.communicate(timeout=PATIENCE_SECONDS)
    assert process.returncode == 0, errors
    return json.loads(report)


def run(target, *arguments):
    return finish(start(target, *arguments))


def refusal(code, target, *arguments):
    """The message of a command that must fail."""
    process = start(target, *arguments)
    _, errors = process.communicate(timeout=PATIENCE_SECONDS)
    assert process.returncode == code, errors
    return errors


def files_of(vault):
    """The segments' files that the newest manifest names, in the order that they are restored."""
    newest = max(vault.glob("version-*"), key=lambda path: int(path.name.split("-")[1]))
    names = json.loads(newest.read_text().splitlines()[1])["files"]
    return [vault / "segments" / name for name in names]


@contextlib.contextmanager
def halted_at(file, target, *arguments, then=b""):
    """A command that has come to `file`, and is kept waiting for its bytes by a pipe in its place.

    In the end it reads `then`. Any later reader finds it as it was.
    """

    def open_once_read():
        assert process.poll() is None, process.communicate()
        try:
            return os.open(file, os.O_WRONLY | os.O_NONBLOCK)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise

    held = file.read_bytes()
    file.unlink()
    os.mkfifo(file)
    process = start(target, *arguments)
    pipe = wait_for(open_once_read)
    file.unlink()
    file.write_bytes(held)
    try:
        yield process
    finally:
        os.set_blocking(pipe, True)
        with open(pipe, "wb") as end:
            end.write(then)
