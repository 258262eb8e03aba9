"""Audits one seed: on a local cluster, on one in network namespaces, or on anyone's."""

import argparse
import pickle
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np

from tests.audit import checker, report, thirty_machines
from tests.audit.chores import BACK_UPS, EXPIRIES
from tests.audit.console import Console
from tests.audit.failing_disks import FAILING_DISKS
from tests.audit.faults import FAULTS
from tests.audit.floods import FLOODS
from tests.audit.full_disks import FULL_DISKS
from tests.audit.partitions import PARTITIONS
from tests.audit.run import run_local, run_on_ext4, run_on_small_disks, run_partitioned
from tests.audit.staging import STAGING
from tests.audit.strangers import STRANGERS
from tests.audit.watch import Watched, judge, watch
from tests.local_cluster import BINARY


def break_and_check(options):
    """If a promise is broken, the cluster's folder and the record are kept."""
    kinds = [kind for kind in options.faults if any(text in kind for text in options.only)]
    if not kinds:
        sys.exit("no fault has such a name; they are:\n" + "\n".join(options.faults))
    kinds = np.random.default_rng(options.seed).permutation(kinds).tolist()
    folder = Path(tempfile.mkdtemp(prefix=f"audit-{options.seed}-"))
    record = options.run(folder, options.seed, kinds, options.skyweave, options.nodes)
    print(*report.summary(record), sep="\n", flush=True)
    violations = checker.check(record)
    for violation in violations:
        print(report.describe(violation, record))
    if violations:
        (folder / "record.pickle").write_bytes(pickle.dumps(record))
        sys.exit(f"{len(violations)} violations; the logs and the record are in {folder}")
    shutil.rmtree(folder)
    print("0 violations")


def watch_and_check(options):
    options.out.mkdir(parents=True, exist_ok=True)
    console = Console(
        options.skyweave, options.url, options.token, options.authority, options.secrets
    )
    times = options.seconds, options.healing_seconds
    kind = options.within_promise, options.direct
    sys.exit(judge(options.out, watch(console, options.out, options.seed, *times, *kind)))


def play_thirty_machines(options):
    options.out.mkdir(parents=True)
    with tempfile.TemporaryDirectory(dir=options.work) as work:
        failures = thirty_machines.play(Path(work), options.out, options.seed, options.skyweave)
    print(*failures, f"{len(failures)} failures", sep="\n")
    sys.exit(bool(failures))


def check_again(options):
    sys.exit(judge(options.folder, Watched.kept_in(options.folder)))


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit", description=__doc__)
    modes = parser.add_subparsers(required=True)

    def add_mode(name, purpose, **defaults):
        mode = modes.add_parser(name, help=purpose, description=purpose)
        mode.set_defaults(**defaults)
        mode.add_argument("--seed", type=int, required=True)
        mode.add_argument("--skyweave", type=Path, default=BINARY, help="the binary to use")
        return mode

    for name, purpose, run, faults in [
        ("local", "every fault of processes and disks, in a seeded order", run_local, FAULTS),
        ("expiry", "versions that expire while machines fail", run_local, EXPIRIES),
        ("backup", "back-ups that are taken while machines fail", run_local, BACK_UPS),
        ("flood", "a user who floods the cluster while machines fail", run_local, FLOODS),
        ("full", "disks that fill up; needs root", run_on_small_disks, FULL_DISKS),
        ("staging", "disks that are lost under rows not yet committed", run_local, STAGING),
        ("strangers", "attacks on every port while machines fail", run_local, STRANGERS),
        (
            "failing",
            "disks that freeze, fail or lose power (root)",
            run_on_ext4,
            FAILING_DISKS,
        ),
        ("partitions", "every partition; needs root", run_partitioned, PARTITIONS),
    ]:
        mode = add_mode(name, purpose, act=break_and_check, run=run, faults=faults)
        mode.add_argument("--nodes", type=int, default=10)
        mode.add_argument("--only", nargs="+", default=[""], help="parts of the faults' names")

    mode = add_mode("watch", "a cluster that someone else runs and breaks", act=watch_and_check)
    mode.add_argument("--url", required=True)
    mode.add_argument("--token", required=True, help="with the admin right")
    mode.add_argument("--authority", type=Path)
    mode.add_argument("--seconds", type=float, required=True, help="end all faults within these")
    mode.add_argument("--healing-seconds", type=float, default=300, help="the wait for health")
    mode.add_argument("--out", type=Path, required=True, help="a folder for the record and account")
    mode.add_argument("--secrets", type=Path, help="the cluster's, so that other users take part")
    mode.add_argument(
        "--direct", action="store_true", help="send visits so large that they go to the nodes"
    )
    mode.add_argument(
        "--within-promise",
        action="store_true",
        help="no more than a rack and a node will be down, so patient calls must all succeed",
    )

    purpose = "the audit of 30 small machines, in about half an hour on this one; needs root"
    mode = add_mode("thirty", purpose, act=play_thirty_machines)
    mode.add_argument("--work", type=Path, help="where to make the machines' disks")
    mode.add_argument("--out", type=Path, required=True, help="a new folder for records and logs")

    purpose = "the record that a watch kept: exits with 1 if a promise broke, or 3 if incomplete"
    mode = modes.add_parser("check", help=purpose, description=purpose)
    mode.set_defaults(act=check_again)
    mode.add_argument("folder", type=Path, help="that watch's --out")
    options = parser.parse_args()
    options.act(options)


if __name__ == "__main__":
    main()
