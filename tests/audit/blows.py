"""What is done to processes of a local cluster. Each lasts for a `with` block."""

import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from tests.audit import disks
from tests.local_cluster import eventually, is_alive, is_still


@contextmanager
def killed(nemesis, names):
    kill(nemesis, names)
    yield
    # Together, for a ledger member may wait for its peers, and a gateway for the ledger.
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: _start(nemesis.cluster, name), names))
    nemesis.cluster.description = nemesis.cluster.status()


@contextmanager
def paused(nemesis, names):
    with nemesis.blow(names):
        send(nemesis, names, signal.SIGSTOP)
    try:
        yield
    finally:
        send(nemesis, names, signal.SIGCONT)


@contextmanager
def wiped(nemesis, names):
    with killed(nemesis, names):
        wipe(nemesis, names)
        yield


@contextmanager
def rolled_back(nemesis, names):
    """`keep_old_disks` comes first."""
    with killed(nemesis, names):
        roll_back(nemesis, names)
        yield


@contextmanager
def flipped_while_stopped(nemesis, names):
    with killed(nemesis, names):
        damage(nemesis, names)
        yield


@contextmanager
def flipped_while_running(nemesis, names):
    _flip(nemesis, names, lambda name: ["*.pack"])
    yield


def keep_old_disks(nemesis):
    for name in nemesis.victims.all():
        if not _old_disk(nemesis, name).exists():
            with paused(nemesis, [name]):
                eventually(partial(is_still, nemesis.victims.process(name)), every_seconds=0.01)
                disks.copy(_disk(nemesis, name), _old_disk(nemesis, name))
    nemesis.await_progress()


def take_reserves(nemesis, members):
    """Frees the zeroed room that they have in hand, as a file system that copies on write does."""
    for name in members:
        with paused(nemesis, [name]):
            eventually(partial(is_still, nemesis.victims.process(name)), every_seconds=0.01)
            disks.free_zeros(_disk(nemesis, name))


def kill(nemesis, names):
    with nemesis.blow(names):
        send(nemesis, names, signal.SIGKILL)
        while any(is_alive(nemesis.victims.process(name)) for name in names):
            time.sleep(0.01)


def wipe(nemesis, names):
    for name in names:
        shutil.rmtree(_disk(nemesis, name))


def roll_back(nemesis, names):
    for name in names:
        disks.roll_back(_disk(nemesis, name), _old_disk(nemesis, name))


def damage(nemesis, names):
    _flip(nemesis, names, disks.files_to_harm)


def send(nemesis, names, number):
    for process in map(nemesis.victims.process, names):
        if process["pid"]:
            with suppress(ProcessLookupError):
                os.kill(process["pid"], number)


def _disk(nemesis, name):
    return Path(nemesis.victims.process(name)["dir"])


def _old_disk(nemesis, name):
    return nemesis.cluster.folder / "old-disks" / name


def _flip(nemesis, names, patterns_for):
    # The number of files depends on timing, and must not sway the choice of later faults.
    random = nemesis.random.spawn(1)[0]
    nodes = nemesis.victims.all(role="node")
    counts = {
        name: disks.flip_bytes(_disk(nemesis, name), patterns_for(name), random) for name in names
    }
    assert any(counts.get(name) for name in nodes), "the nodes had no packs to damage"


def _start(cluster, name):
    # One that stays dead is noted when the fault ends.
    with suppress(subprocess.CalledProcessError):
        cluster.command("start", name)
