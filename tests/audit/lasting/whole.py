"""Strikes each role with each lasting fault, in a quiet cluster and a busy one. It needs root."""

import argparse
import multiprocessing
import os
import re
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.audit.lasting.faults import FAULTS
from tests.audit.lasting.trial import NODES, OPTIONS, Limits, play
from tests.audit.rough.machines import Machines
from tests.local_cluster import BINARY

CORES_PER_TRIAL = 2
LIMITS = Limits(call=30, healing=120, fault=30)
TRIALS = [(*fault, load) for load in ("busy", "quiet") for fault in FAULTS]


class FaultyMachines(Machines):
    ROLES_WITH_FAULTY_DISKS = ("node", "gateway", "ledger")


def play_on_new_machines(trial, seed, folder):
    with FaultyMachines(folder, NODES, OPTIONS, BINARY) as cluster:
        return play(cluster, cluster.operator, trial, LIMITS, seed)


def main():
    parser = argparse.ArgumentParser(
        prog="python -m tests.audit.lasting.whole", description=__doc__
    )
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--only", default="", metavar="PATTERN", help="such as 'leader, .* disk'")
    options, failures = parser.parse_args(), []
    count = max(1, len(os.sched_getaffinity(0)) // CORES_PER_TRIAL)
    # A trial takes its process off the network, so no process plays two.
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(count, context, max_tasks_per_child=1) as pool:
        begun = {}
        for trial in TRIALS:
            if re.search(options.only, name := ", ".join(trial)):
                folder = Path(tempfile.mkdtemp(prefix="lasting-"))
                begun[pool.submit(play_on_new_machines, trial, options.seed, folder)] = name, folder
        for future in as_completed(begun):
            name, folder = begun[future]
            if error := future.exception():
                print(f"{name}: FAILED, and its logs are in {folder}")
                print(*traceback.format_exception(error), sep="", flush=True)
                failures.append(name)
            else:
                waits = (f"{what} {seconds:.1f}" for what, seconds in future.result().items())
                print(f"{name}: most seconds for", ", ".join(waits), flush=True)
                shutil.rmtree(folder)
    sys.exit(f"these trials failed: {failures}" if failures else 0)


if __name__ == "__main__":
    main()
