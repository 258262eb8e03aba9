"""Crowds of batches go on while a member of the ledger is replaced, and its old machine runs on.

    python -m tests.audit.crowds.replaced SEED

The site is that of `tests.audit.replaced_machine`, so this needs root.
"""

import os
import shutil
import sys
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

from tests.audit import tally
from tests.audit.changes.night import describe
from tests.audit.console import Console
from tests.audit.crowds import checker, night
from tests.audit.crowds.clients import Clients
from tests.audit.nemesis import Stuck, wait_for
from tests.audit.record import Fault, Record
from tests.audit.replaced_machine import NODES, URL, Site, set_links, shell
from tests.local_cluster import BINARY, eventually

MEMBERS = [*"abcd", "e-new"]


@contextmanager
def outage(record, kind):
    record.faults.append(fault := Fault(kind, MEMBERS, False, time.monotonic()))
    yield
    fault.ended = time.monotonic()


def found(site):
    for number, name in enumerate("abcde"):
        site.start_member(name, "--found")
        node = [f"--name=n{number}", f"--rack=r{number}", f"--listen={NODES[number]}"]
        site.start(f"n{number}", "node", *node)
    ledger = ",".join(f"l{number}:2379" for number in range(1, 6))
    site.start("gateway", "gateway", f"--ledger={ledger}", f"--nodes={','.join(NODES)}")
    eventually(site.is_healthy)


def strike(site, record, await_progress):
    # Member a keeps the old address, and cannot be reached by the new machine.
    shell("ip -n a route add blackhole 10.9.0.55")
    site.give_the_last_name_to("e-new", but_for="a")
    site.start_member("e-new")
    site.wait(20)
    with outage(record, "leave a, b and the old e, and then only the others"):
        set_links("nomaster", "c", "d", "e-new")
        site.wait(8)
        set_links("nomaster", "a", "b", "e")
        set_links("master hub", "c", "d", "e-new")
        await_progress(10)
    with outage(record, "wipe c and d, and start cold with the old address"):
        # The new machine then has the last copy of the latest batches.
        site.stop(*MEMBERS)
        for name in "cd":
            shutil.rmtree(site.folder / name)
        site.give_the_last_name_to("e")
        set_links("master hub", "a", "b", "e")
        for name in "abcd":
            site.start_member(name)
        site.wait(10)
        shell("ip -n a route delete blackhole 10.9.0.55")
        site.give_the_last_name_to("e-new")
        for name in MEMBERS:
            site.start_member(name)
        wait_for(record, "health", "the cold start", site.is_healthy)
        await_progress()


def play(site, seed):
    found(site)
    record = Record()
    clients = Clients(Console(BINARY, URL, site.token), record, np.random.default_rng(seed))
    with record.noting_a_breakdown(), suppress(Stuck), clients:
        clients.await_progress()
        strike(site, record, clients.await_progress)
    violations = [describe(each, record) for each in checker.check(clients.galaxies, record)]
    print(*tally.lines(night.tally(record)), f"{len(violations)} violations", *violations, sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        inside = [sys.executable, "-m", __spec__.name, sys.argv[1], "--inside"]
        os.execvp("unshare", ["unshare", "-n", "-m", *inside])
    with tempfile.TemporaryDirectory() as folder:
        site = Site(Path(folder))
        try:
            play(site, int(sys.argv[1]))
        finally:
            site.stop(*site.processes)
