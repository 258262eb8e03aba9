"""Real file systems under a local cluster, which lose power, stand still or turn read-only."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
import time
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from tests.audit import blows
from tests.audit.faults import TARGETS, strike
from tests.local_cluster import is_alive

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL = 0x8004587D, 2
# Longer than the cluster waits before it repairs, collects, or replaces a steward.
FAILED_SECONDS = 8


@contextmanager
def mounted_ext4(processes):
    """Moves each stopped process to an ext4 file system in a file of its own, which needs root."""
    with ExitStack() as stack:
        for process in processes:
            disk = Path(process["dir"])
            aside = disk.rename(disk.with_name("aside"))
            disk.mkdir()
            _run("mkfs.ext4", "-q", _image(disk), "2G")
            _mount(disk)
            stack.callback(_run, "umount", "--lazy", disk)
            (disk / "lost+found").rmdir()
            shutil.copytree(aside, disk, dirs_exist_ok=True)
            shutil.rmtree(aside)
            _run("sync", "--file-system", disk)
        yield


@contextmanager
def powered_off(nemesis, names):
    """They lose all that they had not synced, which a killed process does not."""
    with nemesis.blow(names):
        blows.send(nemesis, names, signal.SIGSTOP)
        for disk in _disks(nemesis, names):
            folder = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL))
            os.close(folder)
    with _rebooted(nemesis, names):
        yield


@contextmanager
def frozen(nemesis, names):
    """Every write to their disks waits, while the processes go on answering."""
    with ExitStack() as stack:
        for disk in _disks(nemesis, names):
            _run("fsfreeze", "--freeze", disk)
            stack.callback(_run, "fsfreeze", "--unfreeze", disk)
        time.sleep(FAILED_SECONDS)
        yield


@contextmanager
def read_only(nemesis, names):
    """As after an error of the disk. A member of the ledger may die of it, and no other process."""
    for disk in _disks(nemesis, names):
        _run("mount", "-o", "remount,abort", disk)
    time.sleep(FAILED_SECONDS)
    yield
    for process in map(nemesis.victims.process, names):
        if process["role"] != "ledger" and not is_alive(process):
            nemesis.record.crashes.append(f"{process['name']}, on a read-only disk")
    with _rebooted(nemesis, names):
        pass


@contextmanager
def _rebooted(nemesis, names):
    with blows.killed(nemesis, names):
        for disk in _disks(nemesis, names):
            _run("umount", "--lazy", disk)
            # A copy, because a mount namespace that someone else made meanwhile keeps the failed
            # file system alive, and mounting the same file would give that one back.
            _run("cp", "--sparse=always", _image(disk), copy := disk.with_name("copy"))
            copy.replace(_image(disk))
            _mount(disk)
        yield


def _disks(nemesis, names):
    disks = [Path(nemesis.victims.process(name)["dir"]) for name in names]
    assert all(disk.is_mount() for disk in disks), "these faults would strike the machine's disk"
    return disks


def _image(disk):
    return disk.with_name(f"{disk.name}.ext4")


def _mount(disk):
    _run("mount", "-o", "loop,noinit_itable,discard", _image(disk), disk)


def _run(*line):
    subprocess.run(line, check=True, stdout=subprocess.DEVNULL)


FAILING_DISKS = {
    **{
        f"power off {target}": partial(strike, powered_off, choose)
        for target, choose in {
            "a rack and a node": TARGETS["a rack and a node"],
            "all nodes": lambda victims: victims.all(role="node"),
            "the whole ledger": lambda victims: victims.all(role="ledger"),
            "everything": lambda victims: victims.all(),
        }.items()
    },
    **{
        f"{verb} the disks of {target}": partial(strike, blow, TARGETS[target])
        for verb, blow in [("freeze", frozen), ("make read-only", read_only)]
        for target in ("a rack and a node", "a rack and the leader")
    },
}
