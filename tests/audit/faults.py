"""Every fault that needs no root, by name."""

import signal
import time
from functools import partial

from tests.audit import blows

BLOWS = {
    "kill": blows.killed,
    "pause": blows.paused,
    "wipe": blows.wiped,
    "roll back": blows.rolled_back,
}
TARGETS = {
    "a node": lambda victims: victims.some(1, role="node"),
    "a rack": lambda victims: victims.rack(),
    "a rack and a node": lambda victims: victims.rack_and("node"),
    "the leader": lambda victims: [victims.leader()],
    "a rack and the leader": lambda victims: sorted({*victims.rack(), victims.leader()}),
}


def strike(blow, choose, nemesis):
    _prepare(blow, nemesis)
    names = choose(nemesis.victims)
    with nemesis.fault(names) as fault:
        with blow(nemesis, names):
            nemesis.hold(fault)
        if blow not in (blows.killed, blows.paused):
            # Clients must also meet the bad disks, before they have been mended.
            nemesis.await_progress(2)


def mid_commit(blow, nemesis):
    """Commits pile up at a frozen ledger, which wakes once their gateways cannot hear it."""
    _prepare(blow, nemesis)
    gateways, ledger = nemesis.victims.some(4, role="gateway"), nemesis.victims.all(role="ledger")
    with nemesis.fault(gateways + ledger) as fault:
        blows.send(nemesis, ledger, signal.SIGSTOP)
        time.sleep(0.4)
        with blow(nemesis, gateways):
            blows.send(nemesis, ledger, signal.SIGCONT)
            nemesis.hold(fault)


def mid_split(blow, nemesis):
    _prepare(blow, nemesis)
    steward = nemesis.catch_steward(nemesis.gateway_logs(), "rewriting")
    with nemesis.fault([steward]) as fault, blow(nemesis, [steward]):
        nemesis.hold(fault)
        nemesis.await_successor(steward)


def mid_repair(nemesis):
    node = nemesis.victims.some(1, role="node")
    with nemesis.fault(node) as fault, blows.wiped(nemesis, node):
        steward = nemesis.catch_steward(nemesis.gateway_logs(), "repairing")
        with blows.killed(nemesis, [steward]):
            nemesis.hold(fault)


def before_health(harm, nemesis):
    """Bad disks are left to answer nearly alone. Nodes start last, so that little is mended."""
    _prepare(harm, nemesis)
    victims = nemesis.victims
    harmed = victims.rack_and("node")
    nodes = [name for name in victims.all(role="node") if name in harmed]
    others = [name for name in harmed if name not in nodes]
    most = victims.most_nodes(but=harmed)
    with nemesis.fault(harmed + most) as fault:
        with blows.killed(nemesis, nodes), blows.killed(nemesis, others):
            harm(nemesis, harmed)
        with blows.killed(nemesis, most):
            nemesis.hold(fault)


def cold_start(harm, nemesis):
    """Everything starts at once, and one rack's disks are not as they were left."""
    _prepare(harm, nemesis)
    rack, everything = nemesis.victims.rack(), nemesis.victims.all()
    with nemesis.fault(everything) as fault, blows.killed(nemesis, everything):
        harm(nemesis, rack)
        nemesis.hold(fault)


def long_absence(nemesis):
    node = nemesis.victims.some(1, role="node")
    with nemesis.fault(node) as fault, blows.killed(nemesis, node):
        nemesis.hold(fault)
        nemesis.await_health("health without it")


def destroy(nemesis):
    name = nemesis.victims.spare_node()
    with nemesis.fault([name]) as fault:
        _discard(nemesis, name)
        nemesis.hold(fault)


def join(nemesis):
    cluster, known = nemesis.cluster, nemesis.victims.all() + list(nemesis.victims.gone)
    with nemesis.fault([]) as fault:
        cluster.command("add", "--rack", nemesis.victims.rack_name())
        cluster.description = cluster.status()
        [name] = nemesis.victims.but(known)
        nemesis.hold(fault)
        nemesis.wait_for("rows on it", lambda: nemesis.console.node(name).get("rows"))


def drain(nemesis):
    """A node that has left is owed nothing, so it is destroyed, and more are killed after it."""
    name = nemesis.victims.spare_node()
    with nemesis.fault([name]) as fault:
        nemesis.console.command("drain", name)
        nemesis.hold(fault)
        nemesis.wait_for("its leaving", lambda: nemesis.console.node(name).get("status") == "left")
        _discard(nemesis, name)
    strike(blows.killed, TARGETS["a rack and a node"], nemesis)


def _prepare(blow, nemesis):
    if blow in (blows.rolled_back, blows.roll_back):
        blows.keep_old_disks(nemesis)


def _discard(nemesis, name):
    blows.kill(nemesis, [name])
    blows.wipe(nemesis, [name])
    nemesis.victims.gone.add(name)


FAULTS = {
    **{
        f"{verb} {target}": partial(strike, blow, choose)
        for verb, blow in BLOWS.items()
        for target, choose in TARGETS.items()
    },
    **{f"{verb} gateways in mid-commit": partial(mid_commit, BLOWS[verb]) for verb in BLOWS},
    **{f"{verb} the steward in mid-split": partial(mid_split, BLOWS[verb]) for verb in BLOWS},
    **{
        f"{verb} {target}": partial(strike, BLOWS[verb], choose)
        for verb in ("kill", "pause")
        for target, choose in {
            "a gateway": lambda victims: victims.some(1, role="gateway"),
            "most nodes": lambda victims: victims.most_nodes(),
        }.items()
    },
    **{
        f"flip bytes of a {state} rack and node": partial(
            strike, blow, TARGETS["a rack and a node"]
        )
        for state, blow in [
            ("running", blows.flipped_while_running),
            ("stopped", blows.flipped_while_stopped),
        ]
    },
    **{
        f"{verb} a rack and a node, then kill most nodes": partial(before_health, harm)
        for verb, harm in [
            ("wipe", blows.wipe),
            ("roll back", blows.roll_back),
            ("damage", blows.damage),
        ]
    },
    "kill most of the ledger": partial(
        strike, blows.killed, lambda victims: victims.some(3, role="ledger")
    ),
    "kill the steward in mid-repair": mid_repair,
    "restart everything": partial(strike, blows.killed, lambda victims: victims.all()),
    "restart everything with a wiped rack": partial(cold_start, blows.wipe),
    "restart everything with an old rack": partial(cold_start, blows.roll_back),
    "keep a node away until it is replaced": long_absence,
    "destroy a node": destroy,
    "join a node": join,
    "drain a node": drain,
}
