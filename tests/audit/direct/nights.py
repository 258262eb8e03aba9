"""Each night's cluster and faults, and the playing of one."""

from collections import Counter
from contextlib import contextmanager, suppress
from typing import NamedTuple

import numpy as np

from tests.audit import report, tally
from tests.audit.chores import EXPIRIES
from tests.audit.console import Console
from tests.audit.deployment import Deployment
from tests.audit.direct import checker
from tests.audit.direct.faults import DIRECT_FAULTS, DirectNemesis
from tests.audit.direct.load import DirectLoad
from tests.audit.faults import BLOWS
from tests.audit.nemesis import Stuck
from tests.audit.nights import judge
from tests.audit.record import Ingest, Record
from tests.audit.workload import MARGIN_ARCSEC
from tests.local_cluster import BINARY, Cluster

OPTIONS = ["--rows-per-cell=4000", f"--margin={MARGIN_ARCSEC}"]
OPTIONS += ["--repair-after=5", "--collect-after=3"]


class Night(NamedTuple):
    node_count: int
    rack_count: int
    faults: list[str]
    # These are added, in a seeded order, when there is time.
    more_faults: list[str]
    # Whether visits go to a catalog that another client drops.
    is_sharing: bool = False
    has_sql: bool = False


NIGHTS = {
    "three racks": Night(
        6,
        3,
        ["stutter", "wipe the most promised after a receipt", "pause a rack", "kill a gateway"],
        [
            "kill nodes in turn",
            "kill a rack",
            "roll back a rack",
            "roll back the most promised after a receipt",
            "wipe the leader",
            "pause a gateway",
            "kill most nodes",
        ],
    ),
    "five racks": Night(
        10,
        5,
        [
            "wipe the most promised after a receipt from stand-ins",
            "kill gateways in mid-commit",
            "stutter",
            "roll back a rack and the leader",
        ],
        [
            "pause gateways in mid-commit",
            "roll back the most promised after a receipt",
            "pause a rack and the leader",
            "kill nodes in turn",
            "kill most of the ledger",
            "pause most nodes",
            "wipe a rack and a node, then kill most nodes",
            "restart everything with an old rack",
        ],
    ),
    "pods": Night(
        50,
        10,
        ["wipe the most promised after a receipt from stand-ins", "stutter", "kill a rack"],
        [
            "roll back the most promised after a receipt",
            "pause a rack and a node",
            "wipe a rack and the leader",
            "kill gateways in mid-commit",
            "kill most nodes",
            "join a node",
            "drain a node",
            "wipe the most promised after a receipt",
        ],
    ),
    "drops": Night(5, 5, ["strike only senders"], ["stutter", "kill nodes in turn"], True),
}
TARGETS = ["a node", "a rack", "a gateway", "a follower", "the leader", "the steward in mid-split"]
# These are played only when asked for by name. Cuts need root.
EXTRA_NIGHTS = {
    **{
        f"{verb} every role": Night(10, 5, [], [f"{verb} {each}" for each in TARGETS], has_sql=True)
        for verb in BLOWS
    },
    "cut every role": Night(
        10,
        5,
        [],
        [
            "cut a node from everyone, losing what it sends",
            "cut a rack from everyone, losing what it is sent",
            "cut a gateway from everyone, both ways",
            "cut a follower from everyone, both ways",
            "cut the leader from everyone, both ways",
            "cut the steward from the ledger, both ways",
        ],
        has_sql=True,
    ),
    "expiry": Night(10, 5, [], [kind for kind in EXPIRIES if "steward" not in kind]),
    "partitions": Night(
        10,
        5,
        [],
        [
            "cut most nodes from senders, both ways",
            "cut most nodes from senders, losing what it sends",
            "cut all nodes from senders, losing what it is sent",
            "cut most nodes from the other nodes, losing what it sends",
            "cut a rack and a node from everyone, both ways",
            "cut two racks from three, both ways",
            "cut all gateways from clients, losing what it sends",
        ],
    ),
}


@contextmanager
def _started(folder, night, kinds, binary):
    if any(kind.startswith("cut") for kind in kinds):
        with Deployment(folder, night.node_count, OPTIONS, binary) as cluster:
            yield cluster, cluster.console
        return
    shape = [f"--nodes={night.node_count}", f"--racks={night.rack_count}"]
    shape += ["--accept-weaker-promise"] * (night.rack_count < 5)
    with Cluster(folder, *shape, *OPTIONS, binary=binary) as cluster:
        yield cluster, Console(binary, cluster.description["url"], cluster.description["token"])


def play(folder, night, seed, kinds, binary=BINARY):
    record, random = Record(), np.random.default_rng(seed)
    with _started(folder, night, kinds, binary) as (cluster, console), record.noting_a_breakdown():
        load = DirectLoad(
            console, record, random, is_sharing=night.is_sharing, has_sql=night.has_sql
        )
        with load, suppress(Stuck):
            nemesis = DirectNemesis(cluster, console, load, random)
            for kind in kinds:
                nemesis.inflict(kind, DIRECT_FAULTS[kind])
        load.read_everything()
    return record


def audit(folder, night, seed, kinds, binary=BINARY):
    return judge(folder, play(folder, night, seed, kinds, binary), checker.check)


def audit_briefly(folder, name):
    """A night as `make test` plays it, with a seed of its own and without its `more_faults`."""
    return audit(folder, NIGHTS[name], 1 + list(NIGHTS).index(name), NIGHTS[name].faults)


def routes(record):
    """How many batches went each way. A repeat that adds nothing is not counted."""
    receipts = [call for call in record.only(Ingest) if call.error is None]
    direct = {call.version for call in receipts if call.is_direct}
    return Counter(direct=len(direct), other=len({call.version for call in receipts} - direct))


def summary(record):
    yield from report.summary(record)
    yield from tally.lines(tally.tally(record))


def account(folder, name, seed, kinds, binary):
    """The summary and the violations of a night with these faults, or else with all its own."""
    night = (NIGHTS | EXTRA_NIGHTS)[name]
    kinds = kinds or np.random.default_rng(seed).permutation(night.faults + night.more_faults)
    record, violations, _ = audit(folder, night, seed, list(map(str, kinds)), binary)
    return list(summary(record)), violations
