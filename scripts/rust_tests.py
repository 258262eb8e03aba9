"""Runs the Rust test programs side by side, where `cargo test` would run them one after another.

It reads what `cargo test --no-run --message-format json` printed. `make test` calls it twice: for
`seeds`, which may share a full machine because their time is simulated, and then for the `rest`.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

# These start real clusters and choose ports for them, so only one of their programs runs at a time.
CRATES_WITH_CLUSTERS = ("cli", "launcher")
# So many of the other programs run beside that one, and together they get half of the cores.
OTHERS_AT_ONCE = 3


@dataclass(frozen=True)
class Program:
    folder: Path
    name: str
    executable: str

    def passes(self, threads: int) -> bool:
        began = time.monotonic()
        run = subprocess.run(
            [self.executable, f"--test-threads={threads}"],
            cwd=self.folder,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )
        print(f"{self} took {time.monotonic() - began:.0f} s:\n{run.stdout}", flush=True)
        return run.returncode == 0

    def __str__(self) -> str:
        return f"{self.folder.name}/{self.name}"


def programs_in(lines: Iterable[str]) -> list[Program]:
    return [
        Program(Path(built["manifest_path"]).parent, built["target"]["name"], built["executable"])
        for built in map(json.loads, lines)
        if built.get("executable") and built["profile"]["test"]
    ]


def failures_among(programs: list[Program]) -> list[Program]:
    cores = os.cpu_count() or 1
    share = max(2, cores // 2 // OTHERS_AT_ONCE)
    with (
        ThreadPoolExecutor(1) as in_turn,
        ThreadPoolExecutor(max(1, cores // 2 // share)) as beside,
    ):
        runs = {
            program: in_turn.submit(program.passes, cores)
            if program.folder.name in CRATES_WITH_CLUSTERS or len(programs) == 1
            else beside.submit(program.passes, share)
            for program in programs
        }
    return [program for program, run in runs.items() if not run.result()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("which", choices=["seeds", "rest"])
    wants_seeds = parser.parse_args().which == "seeds"
    programs = [each for each in programs_in(sys.stdin) if (each.name == "seeds") == wants_seeds]
    if not programs:
        sys.exit("Cargo's output names no such test program.")
    if failures := failures_among(sorted(programs, key=str)):
        sys.exit(f"These test programs failed: {', '.join(map(str, failures))}")


if __name__ == "__main__":
    main()
