"""Audits the HTTP port and written files: every fault in a seeded order, and then a loss."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np

from tests.audit.web.night import FAULTS, KINDS, LOSS, audit, summary
from tests.local_cluster import BINARY


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit.web", description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--faults", nargs="+", choices=[*FAULTS, LOSS], metavar="FAULT")
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--skyweave", type=Path, default=BINARY, help="the binary to use")
    options = parser.parse_args()
    shuffled = np.random.default_rng(options.seed).permutation(KINDS).tolist()
    folder = Path(tempfile.mkdtemp(prefix=f"audit-web-{options.seed}-"))
    kinds = options.faults or [*shuffled, LOSS]
    record, violations, _ = audit(folder, options.seed, kinds, options.nodes, options.skyweave)
    print(*summary(record), *violations, f"{len(violations)} violations", sep="\n")
    if violations:
        sys.exit(f"the logs and the record are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
