"""The course of every fault: it is written down, held while clients work, and then must heal."""

import time
from contextlib import contextmanager

from tests.audit.logs import Logs
from tests.audit.record import Fault, Wait
from tests.audit.victims import Victims
from tests.local_cluster import is_alive

# How long a fault beyond the promise lasts. One within it lasts until every client has got on.
OUTAGE_SECONDS = 3
HEALING_SECONDS = 120


class Stuck(Exception):
    """The cluster did not heal, so one more fault could rightly cost it data."""


def wait_for(record, goal, cause, condition, limit_seconds=HEALING_SECONDS, poll_seconds=0.2):
    """Returns the first true value of `condition`, and records how long that took."""
    wait = Wait(goal, cause, time.monotonic())
    record.waits.append(wait)
    while not (value := condition()):
        if time.monotonic() > wait.began + limit_seconds:
            raise Stuck
        time.sleep(poll_seconds)
    wait.ended = time.monotonic()
    return value


class Nemesis:
    def __init__(self, cluster, console, record, random, await_progress):
        self.cluster, self.console, self.record, self.random = cluster, console, record, random
        self.await_progress, self.victims = await_progress, Victims(cluster, random)
        self.kind = None

    def inflict(self, kind, fault):
        """Once the cluster calls itself healthy, it is owed no mercy for the faults before."""
        self.kind = kind
        self.await_progress(2)
        fault(self)
        for name in self.victims.all():
            if not is_alive(self.victims.process(name)):
                self.record.crashes.append(f"{name}, after {kind}")
        self.await_health()

    @contextmanager
    def fault(self, names, is_promised=True):
        is_promised = is_promised and self.victims.are_within_the_promise(names)
        fault = Fault(self.kind, names, is_promised, time.monotonic())
        self.record.faults.append(fault)
        try:
            yield fault
        finally:
            fault.ended = time.monotonic()

    def hold(self, fault, outage_seconds=OUTAGE_SECONDS):
        began = time.monotonic()
        if fault.is_promised:
            self.await_progress()
        else:
            time.sleep(outage_seconds)
        fault.held = began, time.monotonic()

    @contextmanager
    def blow(self, names):
        began = time.monotonic()
        yield
        if gateways := [name for name in self.victims.all(role="gateway") if name in names]:
            blow = Fault(self.kind, gateways, True, began, time.monotonic())
            self.record.gateway_blows.append(blow)

    def wait_for(self, goal, condition, **options):
        return wait_for(self.record, goal, self.kind, condition, **options)

    def await_health(self, goal="health"):
        try:
            self.wait_for(goal, lambda: self.cluster.status().get("healthy"))
        except Stuck:
            self.record.waits[-1].last_word = f"\n  health: {self.console.health() or 'no answer'}"
            raise

    def gateway_logs(self, but=()):
        return Logs(self.cluster.folder, self.victims.but(but, role="gateway"))

    def catch_steward(self, logs, message):
        """Its name, a few milliseconds into the work that it has just announced."""
        delay_seconds = self.random.uniform(0, 0.01)
        name = self.wait_for(message, lambda: logs.writer_of(message), poll_seconds=0.002)
        time.sleep(delay_seconds)
        return name

    def await_successor(self, steward):
        """So that the old steward comes back to find its work done by another."""
        logs = self.gateway_logs(but=[steward])
        self.wait_for("a successor", lambda: logs.writer_of("rewriting"))
