"""The faults of a night of large answers, the playing of one, and its account."""

from collections import Counter
from contextlib import contextmanager, suppress
from functools import partial

import numpy as np

from tests.audit import blows, faults, report
from tests.audit.console import Console
from tests.audit.history import grouped
from tests.audit.nemesis import Nemesis, Stuck
from tests.audit.nights import judge
from tests.audit.tally import lines
from tests.audit.web import checker
from tests.audit.web.gate import OPEN
from tests.audit.web.load import WebLoad
from tests.audit.web.record import ENDLESS_SECONDS, Fetch, WebRecord
from tests.local_cluster import BINARY, Cluster, is_alive

# With so little memory a gateway cannot read far ahead, so a held answer still needs its nodes.
OPTIONS = ["--rows-per-cell=4000", "--answer-memory=8", "--repair-after=5"]
LOSS = "lose most nodes' disks"


class WebNemesis(Nemesis):
    """Every fault begins with answers held up, which go on once it has its full force."""

    def __init__(self, cluster, load, random):
        console = Console(cluster.binary, cluster.description["url"], cluster.description["token"])
        super().__init__(cluster, console, load.record, random, load.await_progress)
        self.load = load

    @contextmanager
    def fault(self, names, is_promised=True):
        self.load.ambush()
        with super().fault(names, is_promised) as fault:
            yield fault

    def hold(self, fault):
        self.load.gate.set(OPEN)
        super().hold(fault)

    def wait_for(self, goal, condition):
        return super().wait_for(goal, condition, limit_seconds=ENDLESS_SECONDS)

    def lose_data(self):
        """The night's last, for the cluster cannot heal from it."""
        self.kind, names = LOSS, self.victims.most_nodes()
        self.load.prepare_for_loss()
        with self.fault(names, is_promised=False):
            with blows.wiped(self, names):
                pass
            self.load.gate.set(OPEN)
            self.load.await_every_way()
        dead = [name for name in self.victims.all() if not is_alive(self.victims.process(name))]
        self.record.crashes += [f"{name}, after {LOSS}" for name in dead]


def _bounce(choose, nemesis):
    """They are back before the answers go on, and know nothing of them."""
    names = choose(nemesis.victims)
    with nemesis.fault(names) as fault:
        with blows.killed(nemesis, names):
            pass
        nemesis.hold(fault)


def _gateways(victims):
    return victims.all(role="gateway")


def _nodes(victims):
    return victims.all(role="node")


FAULTS = faults.FAULTS | {
    "kill all gateways": partial(faults.strike, blows.killed, _gateways),
    "kill all nodes": partial(faults.strike, blows.killed, _nodes),
    "bounce all nodes": partial(_bounce, _nodes),
}
KINDS = [
    "kill a rack and a node",
    "pause a rack and a node",
    "wipe a rack and the leader",
    "roll back a rack and a node",
    "kill all gateways",
    "pause gateways in mid-commit",
    "kill most of the ledger",
    "kill most nodes",
    "pause most nodes",
    "kill all nodes",
    "bounce all nodes",
    "wipe a rack and a node, then kill most nodes",
    "restart everything with an old rack",
]


def play(folder, seed, kinds, node_count, binary):
    record, random = WebRecord(), np.random.default_rng(seed)
    with (
        Cluster(folder, f"--nodes={node_count}", *OPTIONS, binary=binary) as cluster,
        record.noting_a_breakdown(),
        WebLoad(cluster, record, random) as load,
        suppress(Stuck),
    ):
        nemesis = WebNemesis(cluster, load, random)
        load.await_every_way()
        for kind in kinds:
            nemesis.lose_data() if kind == LOSS else nemesis.inflict(kind, FAULTS[kind])
    return record


def audit(folder, seed, kinds, node_count=10, binary=BINARY):
    return judge(folder, play(folder, seed, kinds, node_count, binary), checker.check, describe)


def describe(violation, record):
    call = violation.call
    if not isinstance(call, Fetch):
        return report.describe(violation, record)
    kinds = [fault.kind for fault in record.faults if fault.overlaps(call)]
    return (
        f"{violation.promise}: {violation.detail}\n  {call.way} at {call.gateway}: {call.question}"
        f"\n  began at {report.clock(record, call.began)}, took "
        f"{call.ended - call.began:.3f} s, under {kinds}\n  {call.error}: {call.message}"
    )


def struck_midway(record, calls):
    return [call for call in calls if any(call.was_midway_at(f.began) for f in record.faults)]


def summary(record):
    yield from report.summary(record)
    yield f"{'':24}  calls  whole  struck midway  and then failed"
    for way, calls in [*grouped(record.fetches, lambda c: c.way).items(), ("all", record.fetches)]:
        struck = struck_midway(record, calls)
        whole, failed = sum(not c.error for c in calls), sum(bool(c.error) for c in struck)
        yield f"{way:24}{len(calls):7}{whole:7}{len(struck):15}{failed:17}"
    for fault in record.faults:
        struck = [call for call in record.fetches if call.was_midway_at(fault.began)]
        yield f"{fault.kind}: {dict(Counter(call.error or 'whole' for call in struck))}"
    yield from lines(tally(record))


def tally(record):
    struck = struck_midway(record, record.fetches)
    whole = [call for call in record.fetches if call.answer]
    return {
        "fetches": len(record.fetches),
        "fetches that were whole": len(whole),
        "fetches of HATS that were whole": sum(call.way == "export HATS" for call in whole),
        "fetches struck midway": len(struck),
        "fetches struck midway that failed": sum(bool(call.error) for call in struck),
        "fetches' rows": sum(call.answer.row_count for call in whole),
        "intrusions on jobs": sum(len(job.intrusions) for job in record.jobs),
    }
