"""The roles that a process can have, and the lasting faults that can strike each."""

import subprocess
import time
from contextlib import contextmanager
from functools import partial

from tests.audit.network import CLIENTS
from tests.audit.victims import Victims
from tests.cluster.test_faulty_disks import disk_fault
from tests.local_cluster import eventually

ROLES = ["leader", "follower", "steward", "gateway", "node"]
# Every kind of link that is in use.
LINKS = {
    "leader": ["follower", "steward", "gateway"],
    "follower": ["steward", "gateway"],
    "steward": ["node", CLIENTS],
    "gateway": ["node", CLIENTS],
    "node": ["node", CLIENTS],
}
RATES = ["100mbit", "30mbit", "10mbit", "3mbit", "1mbit", "300kbit", "100kbit"]
SECONDS_AT_EACH_RATE = 4


class Roles(Victims):
    """Finds processes by the roles that they have just now."""

    def __init__(self, cluster, console, random):
        super().__init__(cluster, random)
        self.console = console

    def steward(self):
        called = eventually(lambda: self.console.health().get("steward"))
        gateways = self.cluster.processes(role="gateway")
        return next(each["name"] for each in gateways if called in (each["name"], each["address"]))

    def one(self, role, but=None):
        if role == CLIENTS:
            return CLIENTS
        if role in ("leader", "steward"):
            return getattr(self, role)()
        kind = "ledger" if role == "follower" else role
        return self._shuffled(self.but([but, self.leader(), self.steward()], role=kind))[0]


def bad_disk(kind, roles, name):
    return disk_fault(roles.cluster, name, kind)


@contextmanager
def slowing_link(roles, name):
    network = roles.cluster.network
    for rate in RATES:
        for machine, device in network.ends_of_link(name):
            limit = ["root", "tbf", "rate", rate, "burst", "16k", "latency", "400ms"]
            line = network.line(machine, "tc", "qdisc", "replace", "dev", device, *limit)
            subprocess.run(line, check=True)
        time.sleep(SECONDS_AT_EACH_RATE)
    yield


def cut_link(far_role, roles, name):
    far = roles.one(far_role, but=name)
    return roles.cluster.network.losing([(name, far), (far, name)])


DISKS = {"stuck disk": "stuck", "failing disk": "bad-syncs", "slow disk": "slow-syncs"}
# By the role that is struck, and the name of the fault.
FAULTS = {
    **{(role, name): partial(bad_disk, kind) for role in ROLES for name, kind in DISKS.items()},
    **{(role, "slowing link"): slowing_link for role in ROLES},
    **{(role, f"cut from {far}"): partial(cut_link, far) for role in ROLES for far in LINKS[role]},
}
