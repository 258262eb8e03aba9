"""Every partition of a deployment, by name. Only one that looks like a crash is owed progress."""

import itertools
from contextlib import contextmanager
from functools import partial

from tests.audit.network import CLIENTS

# Longer than the cluster waits before it repairs, collects, or replaces a steward.
PARTITION_SECONDS = 8
BOTH, MUTE, DEAF = "both ways", "losing what it sends", "losing what it is sent"
# Packets lost one way soon stall a connection both ways. These leave half the connections whole.
NO_CALLS_OUT, NO_CALLS_IN = "losing its calls", "losing calls to it"
PACKETS, CALLS = [BOTH, MUTE, DEAF], [NO_CALLS_OUT, NO_CALLS_IN]


@contextmanager
def _cut(nemesis, inside, outside, way):
    outward, inward = (
        list(itertools.product(*each)) for each in [(inside, outside), (outside, inside)]
    )
    links = outward * (way not in (DEAF, NO_CALLS_IN)) + inward * (way not in (MUTE, NO_CALLS_OUT))
    is_like_a_crash = way == BOTH and {*inside, *outside} == {CLIENTS, *nemesis.victims.all()}
    with nemesis.fault(inside, is_like_a_crash) as fault:
        with nemesis.blow(inside), nemesis.cluster.network.losing(links, way in CALLS):
            nemesis.hold(fault, PARTITION_SECONDS)
            yield
        # Connections wake only at their next retransmission, so the fault outlasts the cut.
        nemesis.await_health()
        nemesis.await_progress()


def partition(sides, way, nemesis):
    with _cut(nemesis, *sides(nemesis.victims), way):
        pass


def depose(way, nemesis):
    """The old steward still reaches the nodes and the clients while its successor works."""
    steward = nemesis.catch_steward(nemesis.gateway_logs(), "rewriting")
    with _cut(nemesis, [steward], nemesis.victims.all(role="ledger"), way):
        nemesis.await_successor(steward)


def join(nemesis):
    """The newcomer is cut off while the steward is filling it."""
    name, address = (nemesis.cluster.newcomer[field] for field in ("name", "address"))
    nemesis.console.command("join", address)
    with _cut(nemesis, *from_everyone(lambda _: [name])(nemesis.victims), BOTH):
        pass
    nemesis.wait_for("rows on it", lambda: nemesis.console.node(name).get("rows"))


def from_everyone(choose, clients=(CLIENTS,)):
    def sides(victims):
        inside = choose(victims)
        return inside, [*victims.but(inside), *clients]

    return sides


def _from_the_cluster(choose):
    """Clients still reach both sides."""
    return from_everyone(choose, clients=())


def _leader_from_members(victims):
    leader = [victims.leader()]
    return leader, victims.but(leader, role="ledger")


SIDES = {
    "a rack from everyone": (from_everyone(lambda victims: victims.rack()), PACKETS),
    "a rack and a node from everyone": (
        from_everyone(lambda victims: victims.rack_and("node")),
        [BOTH],
    ),
    "a rack from the cluster": (_from_the_cluster(lambda victims: victims.rack()), [BOTH, *CALLS]),
    "two racks from three": (_from_the_cluster(lambda victims: victims.two_racks()), PACKETS),
    "the leader from everyone": (from_everyone(lambda victims: [victims.leader()]), [BOTH]),
    "the leader from the other members": (_leader_from_members, PACKETS + CALLS),
    "a gateway from most nodes": (
        lambda victims: (victims.some(1, role="gateway"), victims.most_nodes()),
        PACKETS,
    ),
    "most gateways from clients": (
        lambda victims: (victims.some(3, role="gateway"), [CLIENTS]),
        PACKETS,
    ),
    "all gateways from clients": (
        lambda victims: (victims.all(role="gateway"), [CLIENTS]),
        PACKETS,
    ),
}
PARTITIONS = {
    **{
        f"cut {label}, {way}": partial(partition, sides, way)
        for label, (sides, ways) in SIDES.items()
        for way in ways
    },
    **{f"cut the steward from the ledger, {way}": partial(depose, way) for way in PACKETS},
    "join a node and cut it off": join,
}
