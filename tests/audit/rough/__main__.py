"""Plays one rough night, with its faults in a seeded order. It needs root."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np

from tests.audit import report, tally
from tests.audit.rough import nights
from tests.local_cluster import BINARY


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit.rough", description=__doc__)
    parser.add_argument("night", choices=nights.NIGHTS)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--only", nargs="+", default=[""], help="parts of the faults' names")
    parser.add_argument("--skyweave", type=Path, default=BINARY, help="the binary to use")
    options = parser.parse_args()
    night = nights.NIGHTS[options.night]
    kinds = [kind for kind in night.faults if any(text in kind for text in options.only)]
    if not kinds:
        sys.exit("no fault has such a name; they are:\n" + "\n".join(night.faults))
    kinds = np.random.default_rng(options.seed).permutation(kinds).tolist()
    folder = Path(tempfile.mkdtemp(prefix=f"audit-rough-{options.seed}-"))
    record, violations, _ = nights.audit(night, folder, options.seed, kinds, options.skyweave)
    counts = tally.lines(tally.tally(record) + nights.tally(record))
    print(*report.summary(record), *counts, *violations, f"{len(violations)} violations", sep="\n")
    if violations:
        sys.exit(f"the logs and the record are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
