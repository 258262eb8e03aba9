"""Small disks in memory under a local cluster's processes, and the faults that fill them."""

import errno
import os
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from tests.audit import blows

MEGABYTES = {"node": 400, "gateway": 16, "ledger": 400}
# Longer than the cluster waits before it repairs, collects, or replaces a steward.
FULL_SECONDS = 8


@contextmanager
def mounted(processes):
    """Moves stopped processes to disks of their own, which needs root."""
    with ExitStack() as stack:
        for process in processes:
            disk, size = Path(process["dir"]), f"size={MEGABYTES[process['role']]}m"
            aside = disk.rename(disk.with_name("aside"))
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", size, "disk", disk], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
            shutil.copytree(aside, disk, dirs_exist_ok=True)
            shutil.rmtree(aside)
        yield


@contextmanager
def filled(nemesis, names):
    """With a file that has no name, so that no process finds a stranger in its folder."""
    with ExitStack() as stack:
        for name in names:
            disk = nemesis.victims.process(name)["dir"]
            assert os.path.ismount(disk), f"{disk} is not a disk of its own"
            ballast = stack.enter_context(tempfile.TemporaryFile(dir=disk, buffering=0))
            try:
                while True:
                    ballast.write(bytes(1 << 20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        yield


def _times_stopped(nemesis, member):
    return (nemesis.cluster.folder / "logs" / f"{member}.log").read_bytes().count(b"cannot write")


def fill(choose, is_restarted, nemesis):
    names = choose(nemesis.victims)
    members = [name for name in names if name in nemesis.victims.all(role="ledger")]
    before = {name: _times_stopped(nemesis, name) for name in members}

    def have_stopped():
        # Once three have, the ledger may give the others nothing more to write.
        stopped = sum(_times_stopped(nemesis, name) > times for name, times in before.items())
        return stopped >= min(len(members), 3)

    with nemesis.fault(names) as fault:
        blows.take_reserves(nemesis, members)
        with filled(nemesis, names):
            if is_restarted:
                with blows.killed(nemesis, names):
                    pass
            nemesis.hold(fault)
            nemesis.wait_for("members that say they cannot write", have_stopped)
            time.sleep(FULL_SECONDS)
        nemesis.await_progress()


def _nodes_of_a_rack_and_one(victims):
    return [name for name in victims.rack_and("node") if name in victims.all(role="node")]


TARGETS = {
    "a node": lambda victims: victims.some(1, role="node"),
    "a rack's nodes and one more": _nodes_of_a_rack_and_one,
    "all nodes": lambda victims: victims.all(role="node"),
    "all gateways": lambda victims: victims.all(role="gateway"),
    "a rack and the leader": lambda victims: sorted({*victims.rack(), victims.leader()}),
    "the whole ledger": lambda victims: victims.all(role="ledger"),
}
FULL_DISKS = {
    **{f"fill {target}": partial(fill, choose, False) for target, choose in TARGETS.items()},
    **{
        f"fill and restart {target}": partial(fill, TARGETS[target], True)
        for target in ("all nodes", "all gateways")
    },
}
