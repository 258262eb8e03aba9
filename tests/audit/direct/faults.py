"""Faults that are aimed at a visit on its way to the nodes, or just acknowledged."""

import time
from contextlib import ExitStack
from functools import partial

from tests.audit import blows
from tests.audit.chores import EXPIRIES
from tests.audit.conditions import Condition
from tests.audit.faults import BLOWS, FAULTS, strike
from tests.audit.nemesis import Nemesis
from tests.audit.network import CLIENTS
from tests.audit.partitions import PACKETS, PARTITIONS, from_everyone, partition
from tests.audit.record import Question
from tests.audit.victims import Victims

STUTTERS = 25
WITNESS_ROWS = 30_000


class RackedVictims(Victims):
    """With fewer than five racks, a cluster promises to survive one rack, and no more."""

    def has_five_racks(self):
        return len({process["rack"] for process in self.cluster.processes()}) >= 5

    def most_promised(self):
        return self.rack_and("node") if self.has_five_racks() else self.rack()

    def are_within_the_promise(self, names):
        if self.has_five_racks():
            return super().are_within_the_promise(names)
        return len({self.process(name)["rack"] for name in names}) <= 1


class DirectNemesis(Nemesis):
    def __init__(self, cluster, console, load, random):
        super().__init__(cluster, console, load.record, random, load.await_progress)
        self.load, self.victims = load, RackedVictims(cluster, random)


def stutter(nemesis):
    """Nodes freeze for so short a time that they wake to finish what others have taken over."""
    with nemesis.fault([]):
        for _ in range(STUTTERS):
            names = _nodes(nemesis, nemesis.victims.most_promised())
            names = names[-nemesis.random.integers(1, len(names) + 1) :]
            with blows.paused(nemesis, names):
                time.sleep(nemesis.random.choice([0.02, 0.1, 0.3, 0.8]))


def after_a_receipt(harm, is_by_stand_ins, nemesis):
    """Machines are lost before anything can be repaired, and the visit is read back."""
    victims, load = nemesis.victims, nemesis.load
    if harm is blows.rolled_back:
        blows.keep_old_disks(nemesis)
    frozen = _nodes(nemesis, victims.rack()) if is_by_stand_ins else []
    lost = victims.most_promised()
    while set(frozen) & set(lost):
        lost = victims.most_promised()
    rows = load.survey.universe.visit(nemesis.random, WITNESS_ROWS)
    batch = {"catalog": "optical", "key": f"witness_{len(nemesis.record.faults)}"}
    with ExitStack() as stack:
        with nemesis.fault(frozen), blows.paused(nemesis, frozen):
            load.recorder.ingest(**batch, rows=rows, radii_arcsec={"plates": 2.0})
        fault = stack.enter_context(nemesis.fault(lost))
        stack.enter_context(harm(nemesis, lost))
        ids = int(rows["id"].min()), int(rows["id"].max())
        condition = Condition("id BETWEEN {0} AND {1}", ids, is_on_text=False)
        load.recorder.ask(Question("optical", conditions=(condition, None)))
        load.recorder.look_up(**batch)
        nemesis.hold(fault)
    load.recorder.retract(**batch)


def senders_alone(nemesis):
    with nemesis.fault([]) as fault:
        for _ in range(10):
            nemesis.hold(fault)


def kill_nodes_in_turn(nemesis):
    for name in nemesis.victims.some(4, role="node"):
        with nemesis.fault([name]), blows.killed(nemesis, [name]):
            time.sleep(0.3)


def _nodes(nemesis, names):
    return [name for name in names if nemesis.victims.process(name)["role"] == "node"]


ROLES = {
    "a node": lambda victims: victims.some(1, role="node"),
    "a gateway": lambda victims: victims.some(1, role="gateway"),
    "a follower": lambda victims: victims.but([victims.leader()], role="ledger")[-1:],
}
SIDES = {
    **{f"{label} from everyone": from_everyone(choose) for label, choose in ROLES.items()},
    "most nodes from senders": lambda victims: (victims.most_nodes(), [CLIENTS]),
    "all nodes from senders": lambda victims: (victims.all(role="node"), [CLIENTS]),
    "most nodes from the other nodes": lambda victims: (
        most := victims.most_nodes(),
        victims.but(most, role="node"),
    ),
}
DIRECT_FAULTS = {
    **FAULTS,
    **EXPIRIES,
    **PARTITIONS,
    **{
        f"cut {label}, {way}": partial(partition, sides, way)
        for label, sides in SIDES.items()
        for way in PACKETS
    },
    **{
        f"{verb} {label}": partial(strike, blow, choose)
        for verb, blow in BLOWS.items()
        for label, choose in ROLES.items()
    },
    "stutter": stutter,
    "strike only senders": senders_alone,
    "kill nodes in turn": kill_nodes_in_turn,
    **{
        f"{verb} the most promised after a receipt{suffix}": partial(
            after_a_receipt, harm, bool(suffix)
        )
        for verb, harm in [("wipe", blows.wiped), ("roll back", blows.rolled_back)]
        for suffix in ("", " from stand-ins")
    },
}
