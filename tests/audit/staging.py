"""Disks that are lost, one after another, under rows that are staged and not yet committed."""

import signal
import time
from functools import partial

from tests.audit import blows

# The paused gateways must keep their leases, or their rows are simply sent again.
LONG_COLLECT_AFTER = "--collect-after=120"


def lose_each_node(harm, nemesis):
    """Each loss waits for `health`, so the cluster has promised to survive them all."""
    victims = nemesis.victims
    blows.keep_old_disks(nemesis)
    gateways, nodes = victims.some(3, role="gateway"), victims.all(role="node")
    with nemesis.fault(gateways + nodes):
        # The gateways then stop with their rows on the nodes, and the replies unread.
        blows.send(nemesis, nodes, signal.SIGSTOP)
        time.sleep(0.4)
        with blows.paused(nemesis, gateways):
            blows.send(nemesis, nodes, signal.SIGCONT)
            for name in nodes:
                with harm(nemesis, [name]):
                    pass
                nemesis.wait_for("health", lambda: nemesis.console.health().get("healthy"))


STAGING = {
    f"{verb} each node in turn while gateways are paused": partial(lose_each_node, harm)
    for verb, harm in [("wipe", blows.wiped), ("roll back", blows.rolled_back)]
}
