"""Audits large visits: the nights side by side, each with all its faults in a seeded order."""

import argparse
import multiprocessing
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.audit.direct.faults import DIRECT_FAULTS
from tests.audit.direct.nights import EXTRA_NIGHTS, NIGHTS, account
from tests.local_cluster import BINARY


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit.direct", description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--nights", nargs="+", choices=NIGHTS | EXTRA_NIGHTS, default=list(NIGHTS))
    parser.add_argument("--faults", nargs="+", choices=DIRECT_FAULTS, metavar="FAULT")
    parser.add_argument("--skyweave", type=Path, default=BINARY, help="the binary to use")
    options, failures = parser.parse_args(), 0
    with ProcessPoolExecutor(len(options.nights), multiprocessing.get_context("spawn")) as pool:
        nights = {}
        for name in options.nights:
            folder = Path(tempfile.mkdtemp(prefix=f"audit-direct-{options.seed}-"))
            arguments = (folder, name, options.seed, options.faults, options.skyweave)
            nights[pool.submit(account, *arguments)] = name, folder
        for future in as_completed(nights):
            (name, folder), (lines, violations) = nights[future], future.result()
            print(f"\n{name}", *lines, *violations, f"{len(violations)} violations", sep="\n")
            if violations:
                failures += 1
                print(f"the logs and the record are in {folder}")
            else:
                shutil.rmtree(folder)
            sys.stdout.flush()
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
