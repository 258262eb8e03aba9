"""Audits one seed. If a promise is broken, the cluster's folder and the record are kept."""

import argparse
import pickle
import shutil
import sys
import tempfile
from pathlib import Path

from tests.audit import checker, report
from tests.audit.nemesis import LOSSES
from tests.audit.run import run
from tests.local_cluster import BINARY


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit", description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--skyweave", type=Path, default=BINARY, help="the binary to audit")
    parser.add_argument("--losses", nargs="*", choices=LOSSES, default=LOSSES, help="harm to disks")
    options = parser.parse_args()

    folder = Path(tempfile.mkdtemp(prefix=f"audit-{options.seed}-"))
    record = run(
        folder, options.seed, options.seconds, options.skyweave, options.nodes, options.losses
    )
    (folder / "record.pickle").write_bytes(pickle.dumps(record))
    print(*report.summary(record), sep="\n", flush=True)
    violations = checker.check(record)
    for violation in violations:
        print(report.describe(violation, record))
    if violations:
        sys.exit(f"{len(violations)} violations; the logs and the record are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
