"""One trial: a fault strikes, a node dies elsewhere, and the cluster must heal beside the fault."""

import os
import signal
import time
from dataclasses import dataclass

import numpy as np

from tests.audit.lasting.clients import CALLS, LITTLE_MEMORY, Clients
from tests.audit.lasting.faults import FAULTS, Roles
from tests.local_cluster import eventually, is_alive

NODES = 10
OPTIONS = ["--rows-per-cell=2000", "--repair-after=5", "--collect-after=12", LITTLE_MEMORY]


@dataclass(frozen=True)
class Limits:
    """In seconds: the most for a call and for healing, and the least for which the fault lasts."""

    call: float
    healing: float
    fault: float


def play(cluster, console, trial, limits, seed):
    """Gives the longest wait for each kind of call and for healing, or fails."""
    role, fault, load = trial
    roles = Roles(cluster, console, np.random.default_rng([seed, *str(trial).encode()]))
    clients = Clients(console.connect, limits.call)
    clients.make(CALLS)
    with getattr(clients, load)() as see_each_call_succeed:
        victim = roles.one(role)
        doomed = _fullest_node(console, but=victim)
        (cluster.folder / "victims").write_text(f"{victim} is struck, and {doomed} dies\n")
        with FAULTS[role, fault](roles, victim):
            began = time.monotonic()
            see_each_call_succeed()
            os.kill(roles.process(doomed)["pid"], signal.SIGKILL)
            healing_seconds = _await_healing(console, doomed, limits.healing)
            time.sleep(max(0, began + limits.fault - time.monotonic()))
            see_each_call_succeed()
    clients.make(["census"])
    # A member of the ledger may stop if its syncs fail.
    may_stop = [victim] * (role in ("leader", "follower") and fault == "failing disk")
    dead = [name for name in roles.but([doomed, *may_stop]) if not is_alive(roles.process(name))]
    assert not dead, f"{dead} crashed"
    return dict(clients.longest_seconds, healing=healing_seconds)


def _fullest_node(console, but):
    nodes = eventually(console.health)["nodes"]
    return max((each["rows"], each["name"]) for each in nodes if each["name"] != but)[1]


def _await_healing(console, dead, seconds):
    began = time.monotonic()
    while True:
        health = console.health()
        silent = [each["name"] for each in health.pop("nodes", []) if not each["answering"]]
        if dead in silent and health["endangered_segments"] == health["unreachable_segments"] == 0:
            return time.monotonic() - began
        assert time.monotonic() - began < seconds, f"not healed, with {silent} silent: {health}"
        time.sleep(0.5)
