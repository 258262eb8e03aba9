"""Plays every night on one seed, several at a time, and adds up what was checked. It needs root."""

import argparse
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from pathlib import Path

import numpy as np

from tests.audit import logs, nights, tally
from tests.audit.changes import night as changes
from tests.audit.crowds import night as crowds
from tests.audit.direct import nights as direct
from tests.audit.failing_disks import FAILING_DISKS
from tests.audit.full_disks import FULL_DISKS
from tests.audit.partitions import PARTITIONS
from tests.audit.rough import nights as rough
from tests.audit.run import run_local, run_on_ext4, run_on_small_disks, run_partitioned
from tests.audit.staging import STAGING
from tests.audit.strangers import STRANGERS
from tests.audit.survey import night as survey
from tests.audit.web import night as web

CORES_PER_NIGHT = 4
# A partition is mostly waiting, so they are shared among several nights.
PARTITIONED_NIGHTS = 3


def _small(run, folder, seed, kinds):
    return nights.judge(folder, run(folder, seed, kinds))


def _direct(night, folder, seed, kinds):
    return direct.audit(folder, night, seed, kinds)


def _web(folder, seed, kinds):
    return web.audit(folder, seed, [*kinds, web.LOSS])


# By name, how each is played and its faults. The longest come first.
NIGHTS = {
    "web": (_web, web.KINDS),
    **{
        f"partitions {first + 1}": (
            partial(_small, run_partitioned),
            list(PARTITIONS)[first::PARTITIONED_NIGHTS],
        )
        for first in range(PARTITIONED_NIGHTS)
    },
    **{
        f"direct: {name}": (partial(_direct, night), night.faults + night.more_faults)
        for name, night in (direct.NIGHTS | direct.EXTRA_NIGHTS).items()
    },
    **{
        f"rough: {name}": (partial(rough.audit, night), list(night.faults))
        for name, night in rough.NIGHTS.items()
    },
    "changes": (changes.audit, changes.KINDS + changes.MORE_KINDS),
    "crowds": (crowds.audit, crowds.KINDS),
    "crowds and cuts": (crowds.audit_cuts, crowds.CUTS),
    "survey": (survey.audit, crowds.KINDS),
    "survey and cuts": (survey.audit_cuts, crowds.CUTS),
    "full disks": (partial(_small, run_on_small_disks), list(FULL_DISKS)),
    "failing disks": (partial(_small, run_on_ext4), list(FAILING_DISKS)),
    "staging": (partial(_small, run_local), list(STAGING)),
    "strangers": (partial(_small, run_local), list(STRANGERS)),
    **{name: (partial(_small, run_local), kinds) for name, kinds in nights.NIGHTS.items()},
}


def account(name, seed, folder):
    """A night's counts, its longest wait for health, and its violations."""
    play, kinds = NIGHTS[name]
    # Each night draws from a generator of its own, or all would strike the same machines.
    random = np.random.default_rng([seed, *name.encode()])
    kinds = random.permutation(kinds).tolist()
    record, violations, _ = play(folder, int(random.integers(2**32)), kinds)
    offset = record.unix_offset_seconds
    stretches = [(fault.began + offset, fault.ended + offset) for fault in record.faults]
    upkeep = logs.upkeep((folder / "logs").glob("gateway*"), stretches)
    counts = tally.tally(record)
    counts.update({f"steward's {noun} begun during faults": each for noun, each in upkeep.items()})
    if name == "changes":
        counts.update(changes.tally(record))
    if name.startswith("crowds"):
        counts.update(crowds.tally(record))
    if name.startswith("survey"):
        counts.update(survey.tally(record))
    if name == "web":
        counts.update(web.tally(record))
    if name.startswith("rough"):
        counts.update(rough.tally(record))
    waits = (wait.ended - wait.began for wait in record.waits if wait.goal == "health")
    return counts, max(waits, default=0), violations


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit.whole", description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--nights", nargs="+", choices=NIGHTS, default=NIGHTS, metavar="NIGHT")
    options, total, failures = parser.parse_args(), Counter(), []
    began, count = time.monotonic(), max(1, len(os.sched_getaffinity(0)) // CORES_PER_NIGHT)
    # A night with partitions takes its process off the network, so no process plays two.
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(count, context, max_tasks_per_child=1) as pool:
        folders = {name: Path(tempfile.mkdtemp(prefix="audit-")) for name in options.nights}
        names = {pool.submit(account, name, options.seed, folders[name]): name for name in folders}
        for future in as_completed(names):
            name = names[future]
            print(f"{time.monotonic() - began:4.0f} s, {name}: ", end="")
            if error := future.exception():
                violations = ["it was not played to its end", *traceback.format_exception(error)]
            else:
                counts, healing_seconds, violations = future.result()
                total += counts
                print(
                    f"{counts['calls']} calls, {counts['faults']} faults,"
                    f" health within {healing_seconds:.0f} s, {len(violations)} violations"
                )
            if violations:
                print(*violations, f"its logs and record are in {folders[name]}", sep="\n")
                failures.append(name)
            else:
                shutil.rmtree(folders[name])
            sys.stdout.flush()
    print(*tally.lines(total), sep="\n")
    sys.exit(f"these nights failed: {failures}" if failures else 0)


if __name__ == "__main__":
    main()
