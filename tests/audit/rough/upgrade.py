"""A night that begins on an earlier build and goes on with this one. It needs root.

The earlier build's own clients work on its own cluster. Then every server is killed, and this build
starts on the same disks, of which a rack and a machine are wiped as soon as it is healthy. Its
clients go on with the same catalogs and keys, and the two halves are checked as one record.
"""

import argparse
import itertools
import pickle
import shutil
import subprocess
import sys
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from tests.audit import blows, report, run, tally
from tests.audit.load import Load
from tests.audit.nemesis import Stuck
from tests.audit.nights import judge
from tests.audit.rough import faults
from tests.audit.rough.machines import Machines
from tests.audit.rough.nights import NODES
from tests.audit.rough.record import RoughRecord
from tests.local_cluster import BINARY

EARLIER_ROUNDS = 40
FAULTS = {
    "wipe a rack and a machine": partial(faults.endure, blows.wiped),
    "restart everything with a rack and a machine old": partial(faults.black_out, blows.roll_back),
}


class LaterLoad(Load):
    """Its clients take over an earlier load's catalogs and visits, and use new keys."""

    def __init__(self, console, record, random, survey):
        super().__init__(console, record, random)
        self.survey = survey
        for number, client in enumerate(self.clients):
            client.survey, client.universe, client.visits = survey, survey.universe, survey.visits
            client.keys = map(f"later_{number}_{{}}".format, itertools.count())

    def _found(self):
        """The catalogs are there already."""


def play_the_first_half():
    """The earlier build's Python runs this, for a cluster refuses a newer client."""
    console, random = pickle.load(sys.stdin.buffer)
    record = RoughRecord()
    with Load(console, record, random) as load:
        load.await_progress(EARLIER_ROUNDS)
    load.read_everything()
    pickle.dump((record, load.survey), sys.stdout.buffer)


def play(folder, seed, earlier):
    first, random = np.random.default_rng(seed).spawn(2)
    with Machines(folder, NODES, run.OPTIONS, earlier / "skyweave") as cluster:
        code = "from tests.audit.rough.upgrade import play_the_first_half as play; play()"
        given = pickle.dumps((cluster.console, first))
        record, survey = pickle.loads(
            subprocess.check_output([earlier / "python", "-c", code], input=given)
        )
        cluster.binary = cluster.console.binary = BINARY
        load = LaterLoad(cluster.console, record, random, survey)
        nemesis = faults.RoughNemesis(cluster, load, random)
        with record.noting_a_breakdown(), suppress(Stuck):
            nemesis.kind, everyone = "restart everything on this build", nemesis.victims.all()
            with nemesis.fault(everyone), blows.killed(nemesis, everyone):
                pass
            nemesis.await_health()
            with load:
                for kind, fault in FAULTS.items():
                    nemesis.inflict(kind, fault)
            load.read_everything()
    return record


def main():
    program = "python -m tests.audit.rough.upgrade"
    parser = argparse.ArgumentParser(prog=program, description=__doc__)
    parser.add_argument("earlier", type=Path, help="the .venv/bin of a checkout that is built")
    parser.add_argument("--seed", type=int, required=True)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix=f"audit-upgrade-{options.seed}-"))
    record, violations, _ = judge(folder, play(folder, options.seed, options.earlier.absolute()))
    counts = tally.lines(tally.tally(record))
    print(*report.summary(record), *counts, *violations, f"{len(violations)} violations", sep="\n")
    if violations:
        sys.exit(f"the logs and the record are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
