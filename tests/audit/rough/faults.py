"""Faults that strike a rack and a whole machine, and must not stop the clients; and riots."""

import itertools
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from tests.audit import blows, disks
from tests.audit.deployment import PORTS
from tests.audit.faults import strike
from tests.audit.nemesis import Nemesis
from tests.audit.network import CLIENTS
from tests.audit.recorder import Recorder
from tests.audit.rough.record import Checkup
from tests.audit.victims import Victims
from tests.cluster.test_faulty_disks import disk_fault
from tests.local_cluster import eventually, is_alive

# Longer than the cluster waits before it repairs, collects, or blames a disk.
LEAST_SECONDS = 12
SLOW_LINK = ["tbf", "rate", "300kbit", "burst", "16k", "latency", "400ms"]
CRAWLING_SHARE = 0.02
RIOT_BLOWS = 10
FLOODERS, FLOOD_SECONDS = 8, 20


class MachineVictims(Victims):
    """A machine may be a node, a gateway and a member of the ledger at once."""

    def rack_and_machine(self):
        """One of the two often has the ledger's leader."""
        first = self.process(self.leader())["rack"] if self.random.random() < 0.6 else None
        racks = self._shuffled(sorted({self.process(name)["rack"] for name in self.all()}))
        rack, other = self._shuffled(sorted(racks, key=lambda each: each != first)[:2])
        return self.all(rack=rack) + [self.some(1, rack=other, role=role)[0] for role in PORTS]

    def are_within_the_promise(self, names):
        processes = list(map(self.process, names))

        def are_one_machine(rest):
            roles = [each["role"] for each in rest]
            return len({each["rack"] for each in rest}) <= 1 and len(set(roles)) == len(roles)

        racks = {None, *(each["rack"] for each in processes)}
        return any(are_one_machine([p for p in processes if p["rack"] != r]) for r in racks)


class RoughNemesis(Nemesis):
    def __init__(self, cluster, load, random):
        super().__init__(cluster, cluster.operator, load.record, random, load.await_progress)
        self.load, self.victims = load, MachineVictims(cluster, random)

    def hold(self, fault, outage_seconds=LEAST_SECONDS):
        time.sleep(LEAST_SECONDS * fault.is_promised)
        super().hold(fault, outage_seconds)

    def cut(self, senders, receivers, calls_only=False):
        links = [(a, b) for a, b in itertools.product(senders, receivers) if a != b]
        return self.cluster.network.losing(links, calls_only)

    def cut_both_ways(self, inside, outside):
        links = [*itertools.product(inside, outside), *itertools.product(outside, inside)]
        return self.cluster.network.losing(links)

    def without_clients(self):
        """Their calls stand still wherever they are, as if they had been paused."""
        return self.cut_both_ways([CLIENTS], self.victims.all())


@contextmanager
def cut_one_way(is_outward, calls_only, nemesis, names):
    sides = [names, [*nemesis.victims.but(names), CLIENTS]]
    with nemesis.cut(*sides[:: 1 if is_outward else -1], calls_only):
        yield


@contextmanager
def cut_from(role, nemesis, names):
    with nemesis.cut_both_ways(names, nemesis.victims.but(names, role=role)):
        yield


@contextmanager
def on_slow_links(nemesis, names):
    with ExitStack() as stack:
        for name in names:
            for machine, device in nemesis.cluster.network.ends_of_link(name):
                qdisc = nemesis.cluster.network.line(machine, "tc", "qdisc")
                subprocess.run([*qdisc, "add", "dev", device, "root", *SLOW_LINK], check=True)
                stack.callback(subprocess.run, [*qdisc, "del", "dev", device, "root"], check=True)
        yield


@contextmanager
def crawling(nemesis, names):
    """They run for a fiftieth of the time."""
    period_seconds = nemesis.random.choice([0.1, 0.5, 2])

    def step():
        blows.send(nemesis, names, signal.SIGSTOP)
        time.sleep(period_seconds * (1 - CRAWLING_SHARE))
        blows.send(nemesis, names, signal.SIGCONT)
        time.sleep(period_seconds * CRAWLING_SHARE)

    with _repeating(step):
        yield


@contextmanager
def on_bad_disks(kind, nemesis, names):
    with ExitStack() as stack:
        for name in names:
            stack.enter_context(disk_fault(nemesis.cluster, name, kind))
        yield


@contextmanager
def rotting(nemesis, names):
    """Bytes flip under running processes. A member of the ledger is then restarted."""
    random = nemesis.random.spawn(1)[0]
    for name in names:
        disks.flip_bytes(nemesis.victims.process(name)["dir"], ["*.pack", "*.log"], random)
    yield
    with blows.killed(nemesis, [name for name in names if name.startswith("ledger")]):
        pass


@contextmanager
def cut_short(nemesis, names):
    with blows.killed(nemesis, names):
        for name in names:
            for pattern in disks.files_to_harm(name):
                for path in nemesis.victims.process(name)["dir"].rglob(pattern):
                    disks.cut_in_half(path)
        yield


@contextmanager
def terminated(nemesis, names):
    """As systemd would stop them."""
    blows.send(nemesis, names, signal.SIGTERM)
    eventually(lambda: not any(is_alive(nemesis.victims.process(name)) for name in names))
    with blows.killed(nemesis, names):
        yield


@contextmanager
def examined(blow, nemesis, names):
    with blow(nemesis, names):
        yield
        health = nemesis.wait_for("an answer from health", nemesis.console.health)
        members = nemesis.cluster.processes(role="ledger")
        named = [each["name"] for each in health["nodes"] if not each["answering"]]
        named += [m["name"] for m in members if m["address"] in health["absent_ledger_members"]]
        down = [name for name in names if not name.startswith("gateway")]
        checkup = Checkup(down, named, health["healthy"], health["unreachable_segments"])
        nemesis.record.checkups.append(checkup)


def endure(blow, nemesis):
    """A stream that has begun may break whenever its gateway is among the victims."""
    names = nemesis.victims.rack_and_machine()
    with nemesis.blow(names):
        strike(blow, lambda _: names, nemesis)


def stop_each_rack(nemesis):
    for rack in sorted({each["rack"] for each in nemesis.cluster.processes()}):
        names = nemesis.victims.all(rack=rack)
        with nemesis.fault(names), nemesis.blow(names), terminated(nemesis, names):
            nemesis.await_progress(2)
        nemesis.await_health()


def riot(is_losing_disks, nemesis):
    """Kills, pauses and cuts on top of each other. A rack and a machine may also lose disks."""
    victims, random, everyone = nemesis.victims, nemesis.random, nemesis.victims.all()
    doomed = victims.rack_and_machine() * is_losing_disks
    if doomed:
        blows.keep_old_disks(nemesis)
    with nemesis.fault(everyone, is_promised=False):
        with ExitStack() as cuts:
            for _ in range(RIOT_BLOWS):
                some = victims.some(random.integers(1, 7))
                verb = random.choice(["kill", "pause", "cut", "cut", "undo", "undo", "lose"])
                if verb == "kill":
                    blows.kill(nemesis, some)
                elif verb == "pause":
                    blows.send(nemesis, some, signal.SIGSTOP)
                elif verb == "cut":
                    cuts.close()
                    sides = [some, [*victims.but(some), CLIENTS]][:: random.choice([1, -1])]
                    cuts.enter_context(nemesis.cut(*sides, calls_only=random.random() < 0.5))
                elif verb == "undo":
                    cuts.close()
                    _revive(nemesis)
                elif doomed:
                    _lose_disks(nemesis, [name for name in doomed if random.random() < 0.6])
                time.sleep(random.uniform(0.2, 5))
        _revive(nemesis)
        nemesis.await_health()
        nemesis.await_progress()


def _lose_disks(nemesis, names):
    blows.kill(nemesis, names)
    for name in names:
        # It may have been killed again before it had made its folder.
        nemesis.victims.process(name)["dir"].mkdir(exist_ok=True)
        nemesis.random.choice([blows.wipe, blows.roll_back])(nemesis, [name])
        nemesis.cluster.command("start", name)


def _revive(nemesis):
    blows.send(nemesis, nemesis.victims.all(), signal.SIGCONT)
    for process in nemesis.cluster.processes():
        if not is_alive(process):
            nemesis.cluster.start(process)


def black_out(harm, nemesis):
    """Everything starts at once, and a rack and a machine have lost their disks."""
    blows.keep_old_disks(nemesis)
    harmed, everyone = nemesis.victims.rack_and_machine(), nemesis.victims.all()
    with nemesis.fault(everyone):
        with blows.killed(nemesis, everyone):
            harm(nemesis, harmed)
        nemesis.await_health()


def flood_of_visits(blow, nemesis):
    """Small visits to one patch, as fast as they are taken, of which most are retracted."""
    survey, keys = nemesis.load.survey, itertools.count()
    recorder = Recorder(nemesis.cluster.console.connect(), nemesis.record)
    random, prefix = nemesis.random.spawn(1)[0], f"flood_{len(nemesis.record.faults)}"
    patch = survey.universe.observe(random, 300, field_count=1)

    def visit():
        number = next(keys)
        rows = patch[: 1 + number % len(patch)].copy()
        rows["id"] = -(rows["id"] * 1_000_000 + number)
        batch = {"catalog": prefix, "key": str(number)}
        recorder.ingest(**batch, rows=rows, radii_arcsec={survey.plates: 2.0})
        if number % 3:
            recorder.retract(**batch)

    with ExitStack() as stack:
        for _ in range(FLOODERS):
            stack.enter_context(_repeating(visit))
        time.sleep(FLOOD_SECONDS)
        endure(blow, nemesis)
        nemesis.await_health()


@contextmanager
def _repeating(step):
    stop = threading.Event()

    def repeat():
        while not stop.is_set():
            step()

    with ThreadPoolExecutor(1) as pool:
        worker = pool.submit(repeat)
        try:
            yield
        finally:
            stop.set()
        worker.result()


def _endured(blows_by_name):
    return {
        name.format("a rack and a machine"): partial(endure, blow)
        for name, blow in blows_by_name.items()
    }


LINKS = _endured(
    {
        "cut {}, losing what they send": partial(cut_one_way, True, False),
        "cut {}, losing what they are sent": partial(cut_one_way, False, False),
        "cut {}, losing their calls": partial(cut_one_way, True, True),
        "cut {}, losing calls to them": partial(cut_one_way, False, True),
        **{f"cut {{}} from each {role}": partial(cut_from, role) for role in PORTS},
    }
)
SLOWNESS = _endured(
    {
        "slow the links of {}": on_slow_links,
        "let {} crawl": crawling,
        "kill {}, and ask for health": partial(examined, blows.killed),
        "pause {}, and ask for health": partial(examined, blows.paused),
    }
)
BAD_DISKS = _endured(
    {
        **{
            f"give {{}} disks that are {kind}": partial(on_bad_disks, kind)
            for kind in ("read-only", "slow-syncs", "stuck-syncs", "stuck-reads", "stuck")
        },
        "flip bytes under {}, and under the ledger": rotting,
        "damage {} by cutting files short": cut_short,
    }
)
RIOTS = {
    "riot": partial(riot, False),
    "riot, and lose disks": partial(riot, True),
    "restart everything with a rack and a machine wiped": partial(black_out, blows.wipe),
    "restart everything with a rack and a machine old": partial(black_out, blows.roll_back),
    "restart each rack in turn": stop_each_rack,
}
VISITS = {"flood with small visits, and wipe": partial(flood_of_visits, blows.wiped)}
