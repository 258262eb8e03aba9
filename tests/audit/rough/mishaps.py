"""What an operator does to a cluster, on purpose or by mistake, while its clients go on."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.audit import blows
from tests.audit.rough.faults import LEAST_SECONDS
from tests.local_cluster import eventually, is_alive

MOST_RESTORES = 5


def swap_disks(nemesis):
    """Two nodes of a rack are started on each other's disks."""
    names = nemesis.victims.all(rack=nemesis.victims.rack_name(), role="node")[:2]
    nodes = list(map(nemesis.victims.process, names))
    with nemesis.fault(names) as fault, blows.killed(nemesis, names):
        before = list(map(_packs, nodes))
        strays = [node | {"dir": other["dir"]} for node, other in (nodes, nodes[::-1])]
        for stray in strays:
            nemesis.cluster.start(stray)
        nemesis.hold(fault)
        for stray in strays:
            _kill(stray)
        for node, packs in zip(nodes, before, strict=True):
            lost, gained = packs - _packs(node), _packs(node) - packs
            if lost or gained:
                nemesis.record.touched_disks.append(f"{node['name']} lost {lost}, got {gained}")


def replace_a_machine(nemesis):
    """Another takes a dead node's name. The old one boots again, and in the end takes it back."""
    cluster, [name] = nemesis.cluster, nemesis.victims.some(1, role="node")
    old, spare = nemesis.victims.process(name), cluster.newcomer
    new = old | {"machine": spare["name"], "address": spare["address"], "dir": spare["dir"]}
    with nemesis.fault([name]):
        with blows.killed(nemesis, [name]):
            cluster.start(new)
            _join(nemesis, new)
        for gateway in nemesis.victims.all(role="gateway"):
            with blows.killed(nemesis, [gateway]):
                pass
            nemesis.await_progress(2)
        nemesis.await_health()
        _kill(new)
        shutil.rmtree(new["dir"])
        _join(nemesis, old)


def put_the_ledger_back(nemesis):
    """The nodes, which know better, start late. In the end the newest ledger is found again."""
    victims = nemesis.victims
    members, nodes = victims.all(role="ledger"), victims.all(role="node")
    blows.keep_old_disks(nemesis)
    with nemesis.fault(victims.all()):
        with nemesis.without_clients():
            with blows.killed(nemesis, nodes):
                with blows.killed(nemesis, victims.but(nodes)):
                    blows.roll_back(nemesis, members)
                time.sleep(LEAST_SECONDS)
            time.sleep(3)
        time.sleep(LEAST_SECONDS)
        with blows.killed(nemesis, members):
            blows.roll_back(nemesis, members)
        nemesis.await_health()
        nemesis.await_progress()


def lose_each_node(harm, nemesis):
    """Senders stand still in mid-visit. Each loss waits for `health`, so all must be survived."""
    blows.keep_old_disks(nemesis)
    with nemesis.fault(nemesis.victims.all()):
        with nemesis.without_clients():
            for name in nemesis.victims.all(role="node"):
                with harm(nemesis, [name]):
                    pass
                nemesis.await_health()
        nemesis.await_progress()


def rebuild(nemesis):
    """Senders outlive their cluster, which is backed up, founded anew and restored under faults."""
    victims, vault = nemesis.victims, nemesis.cluster.folder / "vault"
    with nemesis.fault(victims.all()):
        with nemesis.without_clients():
            # So that nothing is under way which could commit after the back-up.
            with blows.killed(nemesis, victims.all(role="gateway")):
                pass
            nemesis.await_health()
            nemesis.console.command("backup", vault)
            with blows.killed(nemesis, victims.all()):
                blows.wipe(nemesis, victims.all())
                for member in nemesis.cluster.processes(role="ledger"):
                    del member["pid"]
            nemesis.await_health()
            _restore(nemesis, vault)
            shutil.rmtree(vault)
        nemesis.await_health()
        nemesis.await_progress()


def _restore(nemesis, vault):
    """The first run loses every gateway. Straight after the last, a rack and a node are wiped."""
    restore = partial(nemesis.console.run, "restore", vault, "--timeout=60")
    nodes = nemesis.cluster.processes(role="node")
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(restore)
        eventually(lambda: first.done() or any(map(_packs, nodes)), every_seconds=0.002)
        with blows.killed(nemesis, nemesis.victims.all(role="gateway")):
            pass
        codes = [first.result().returncode]
    while codes[-1] and len(codes) < MOST_RESTORES:
        codes.append(restore().returncode)
    nemesis.record.restores.append(codes)
    with blows.wiped(nemesis, nemesis.victims.rack_and("node")):
        pass


def _join(nemesis, node):
    nemesis.wait_for(
        "its joining", lambda: not nemesis.console.run("join", node["address"]).returncode
    )
    nemesis.await_health()


def _packs(node):
    return {path.name for path in node["dir"].rglob("*.pack")}


def _kill(process):
    if is_alive(process):
        os.kill(process["pid"], signal.SIGKILL)
    eventually(lambda: not is_alive(process))


MISHAPS = {
    "swap two nodes' disks": swap_disks,
    "replace a machine that then returns": replace_a_machine,
    "roll back the whole ledger": put_the_ledger_back,
}
STALLED_SENDERS = {
    "roll back each node under stalled senders": partial(lose_each_node, blows.rolled_back),
    "rebuild the cluster under stalled senders": rebuild,
}
