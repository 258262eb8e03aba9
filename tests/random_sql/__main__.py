"""Long runs: `python -m tests.random_sql --seeds 0..10000 [--cluster] [--faults]`."""

import argparse
import itertools
import sys
import tempfile
import time
from contextlib import ExitStack

import skyweave
from tests.local_cluster import Cluster
from tests.random_sql import campaign
from tests.random_sql.faults import Faults
from tests.random_sql.richer import RicherWorld
from tests.random_sql.world import World


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0..1000", help="a half-open range, a statement each")
    parser.add_argument("--world", type=int, default=0, help="the seed of the data and the faults")
    parser.add_argument("--richer", action="store_true", help="use more types and forms")
    parser.add_argument("--rows-per-cell", type=int, default=100)
    parser.add_argument("--cluster", action="store_true", help="use ten local nodes")
    parser.add_argument("--faults", action="store_true", help="and kill them meanwhile")
    parser.add_argument("--working-memory", default=1024, help="the gateways', in MiB; 2 spills")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="stop after this long")
    parser.add_argument("--shrink", type=float, default=20, help="seconds to simplify a failure")
    options = parser.parse_args()

    with ExitStack() as stack:
        folder, faults = stack.enter_context(tempfile.TemporaryDirectory()), None
        if options.cluster or options.faults:
            memory = f"--working-memory={options.working_memory}"
            cluster = Cluster(
                folder, "--nodes=10", memory, f"--rows-per-cell={options.rows_per_cell}"
            )
            sky = stack.enter_context(stack.enter_context(cluster).connect())
        else:
            sky = stack.enter_context(skyweave.open(folder, rows_per_cell=options.rows_per_cell))
        world = (RicherWorld if options.richer else World)(sky, options.world)
        if options.faults:
            faults = stack.enter_context(Faults(cluster, options.world, excess_every=8))
        deadline, seeds = (
            time.monotonic() + options.seconds,
            range(*map(int, options.seeds.split(".."))),
        )
        seeds = itertools.takewhile(lambda _: time.monotonic() < deadline, seeds)
        tally, failures = campaign.run(
            sky, world, seeds, options.threads, faults, 2, options.shrink
        )
    for name, count in sorted(tally.items()):
        print(f"{count:8} {name}")
    if faults:
        print(f"{len(faults.kills)} kills and {len(faults.pauses)} pauses")
        print(f"{faults.outages} outages, of which {len(faults.excesses)} were beyond the promise")
    print(f"{len(failures)} failures")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
