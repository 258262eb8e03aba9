"""Each rough night's faults, and the playing of one."""

from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext, suppress
from typing import NamedTuple

import numpy as np

from tests.audit import checker as usual_checker
from tests.audit import report, run
from tests.audit.direct import checker as direct_checker
from tests.audit.direct import nights as direct
from tests.audit.direct.load import DirectLoad
from tests.audit.load import Load
from tests.audit.nemesis import Stuck
from tests.audit.nights import judge
from tests.audit.record import Query
from tests.audit.rough import checker, faults, mishaps
from tests.audit.rough.machines import Machines
from tests.audit.rough.record import Census, Download, Move, RoughRecord
from tests.audit.rough.rivals import Rivals
from tests.audit.staging import LONG_COLLECT_AFTER
from tests.local_cluster import BINARY

NODES = 10


class Night(NamedTuple):
    faults: dict[str, Callable]
    # Whether its visits are so large that they go straight to the nodes. It then has no rivals.
    is_direct: bool = False


NIGHTS = {
    "links": Night(faults.LINKS),
    "slowness": Night(faults.SLOWNESS),
    "bad disks": Night(faults.BAD_DISKS),
    "riots": Night(faults.RIOTS),
    "small visits": Night(faults.VISITS),
    "mishaps": Night(mishaps.MISHAPS),
    "stalled senders": Night(mishaps.STALLED_SENDERS, is_direct=True),
}


def play(night, folder, seed, kinds, binary):
    record, random = RoughRecord(), np.random.default_rng(seed)
    options = run.OPTIONS
    if night.is_direct:
        # What stalled senders have left on the nodes must still be theirs to commit.
        options = [each for each in direct.OPTIONS if each != run.COLLECT_AFTER]
        options.append(LONG_COLLECT_AFTER)
    with Machines(folder, NODES, options, binary) as cluster, record.noting_a_breakdown():
        load = (DirectLoad if night.is_direct else Load)(cluster.console, record, random)
        rivals = None if night.is_direct else Rivals(cluster, record, load.survey, random)
        with load, rivals or nullcontext(), suppress(Stuck):
            nemesis = faults.RoughNemesis(cluster, load, random)
            for kind in kinds:
                nemesis.inflict(kind, night.faults[kind])
        load.read_everything()
        if rivals:
            rivals.read_every_version()
    return record


def audit(night, folder, seed, kinds, binary=BINARY):
    def check(record):
        usual = direct_checker if night.is_direct else usual_checker
        return usual.check(record) + checker.check(record)

    return judge(folder, play(night, folder, seed, kinds, binary), check, describe)


def describe(violation, record):
    call = violation.call
    if not isinstance(call, Move | Census | Download):
        return report.describe(violation, record)
    kinds = [fault.kind for fault in record.faults if fault.overlaps(call)]
    return (
        f"{violation.promise}: {violation.detail}\n  {call}\n  began at "
        f"{report.clock(record, call.began)}, took {call.ended - call.began:.3f} s, under {kinds}"
    )


def tally(record):
    allowed = [move for move in record.moves if not move.owed_error]
    return Counter(
        {
            **Counter(f"contested: {move.verb}, {move.error or 'done'}" for move in allowed),
            **Counter(f"trespasses: {move.error}" for move in record.moves if move.owed_error),
            "contested: states read": sum(map(len, record.states.values())),
            "queries with an upload on the right": sum(
                not call.error and isinstance(call.question.right, np.ndarray)
                for call in record.only(Query)
            ),
            "lists of catalogs": sum(not call.error for call in record.censuses),
            "tables over HTTP/1.0 that were whole": sum(not c.error for c in record.downloads),
            "tables over HTTP/1.0 that failed": sum(bool(c.error) for c in record.downloads),
            "reports of health while machines were down": len(record.checkups),
            "runs of a restore under faults": sum(map(len, record.restores)),
        }
    )
