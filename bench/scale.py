"""Measure how `skyweave match`, from files to pairs, grows in cost and memory with the sky."""

import argparse
import json
import os
import re
import resource
import subprocess
import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import pyarrow.dataset

from bench import machine

OPTICAL_ROWS_AT_SCALE_ONE = 2_000_000_000
SAMPLE_INTERVAL_S = 0.01


@dataclass
class Cost:
    """What one run of a command took."""

    wall_s: float
    cpu_s: float
    peak_unreclaimable_bytes: int


@dataclass
class Size:
    """The runs on one sky."""

    optical_rows: int
    infrared_rows: int
    pairs: int
    runs: list[Cost]

    def per_row_ns(self) -> tuple[float, float]:
        """The median wall and CPU time for each input row."""
        rows = self.optical_rows + self.infrared_rows
        wall_s = median(run.wall_s for run in self.runs)
        cpu_s = median(run.cpu_s for run in self.runs)
        return wall_s * 1e9 / rows, cpu_s * 1e9 / rows


def unreclaimable_bytes(pid: int) -> int:
    """Resident memory less mapped files, which the kernel can drop when memory is short."""
    status = Path(f"/proc/{pid}/status").read_text()
    return 1024 * sum(map(int, re.findall(r"^Rss(?:Anon|Shmem):\s*(\d+) kB", status, re.MULTILINE)))


def children_cpu_s() -> float:
    """User and system time of all the children that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure(command: list, temporary: Path) -> Cost:
    """Run a command to its end, with its temporary files in the given folder."""
    environment = os.environ | {"TMPDIR": str(temporary)}
    peak_bytes, cpu_before_s, start_s = 0, children_cpu_s(), time.perf_counter()
    with subprocess.Popen(command, env=environment, stdout=sys.stderr) as process:
        while process.poll() is None:
            peak_bytes = max(peak_bytes, unreclaimable_bytes(process.pid))
            time.sleep(SAMPLE_INTERVAL_S)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    return Cost(time.perf_counter() - start_s, children_cpu_s() - cpu_before_s, peak_bytes)


def count_rows(path: Path) -> int:
    """The rows in a Parquet file or folder."""
    return pyarrow.dataset.dataset(path).count_rows()


def run_size(skyweave: Path, folder: Path, rows: int, seed: int, repeats: int) -> Size:
    """Make a sky of about `rows` optical rows in `folder`, and match it `repeats` times."""
    sky, pairs, temporary = folder / "sky", folder / "pairs.parquet", folder / "tmp"
    temporary.mkdir()
    scale = str(rows / OPTICAL_ROWS_AT_SCALE_ONE)
    synth = [skyweave, "synth", "sky", sky, "--scale", scale, "--seed", str(seed)]
    subprocess.run(synth, stdout=sys.stderr, check=True)
    catalogs = [sky / "optical", sky / "infrared"]
    runs, counts = [], set()
    for _ in range(repeats):
        os.sync()  # Otherwise this run pays for writing back its own input.
        match = [skyweave, "match", *catalogs, "--radius", "1", "-o", pairs]
        runs.append(measure(match, temporary))
        counts.add(count_rows(pairs))
        pairs.unlink()
    if len(counts) != 1:
        raise SystemExit(f"runs on one sky found different numbers of pairs: {sorted(counts)}")
    return Size(*map(count_rows, catalogs), counts.pop(), runs)


def table(sizes: list[Size]) -> str:
    """Median times and the highest peak, with each cost as a multiple of the first size's."""
    lines = [
        "| optical x infrared rows | pairs | wall s | wall ns/row | CPU ns/row | peak GiB |",
        "|---|--:|--:|--:|--:|--:|",
    ]
    first_wall_ns, first_cpu_ns = sizes[0].per_row_ns()
    for size in sizes:
        wall_ns, cpu_ns = size.per_row_ns()
        lines.append(
            f"| {size.optical_rows:,} x {size.infrared_rows:,} | {size.pairs:,} "
            f"| {median(run.wall_s for run in size.runs):.2f} "
            f"| {wall_ns:.1f} ({wall_ns / first_wall_ns:.2f}x) "
            f"| {cpu_ns:.1f} ({cpu_ns / first_cpu_ns:.2f}x) "
            f"| {max(run.peak_unreclaimable_bytes for run in size.runs) / 2**30:.2f} |"
        )
    return "\n".join(lines)


def main() -> None:
    """Run every size in turn, deleting each sky before making the next."""
    parser = argparse.ArgumentParser(prog="python -m bench.scale", description=__doc__)
    option = parser.add_argument
    option("--work", type=Path, required=True, help="folder for scratch, on a disk and not tmpfs")
    option("--rows", type=int, nargs="+", default=[20_000_000, 200_000_000], help="optical rows")
    option("--seed", type=int, default=1)
    option("--cores", type=int, default=8, help="use the first so many of the allowed cores")
    option("--repeats", type=int, default=1, help="runs at each size")
    option("--skyweave", type=Path, default=Path(sys.executable).with_name("skyweave"))
    option("--out", type=Path, help="JSON file for the raw figures")
    arguments = parser.parse_args()

    machine.pin(arguments.cores)
    arguments.work.mkdir(parents=True, exist_ok=True)
    skyweave, sizes = arguments.skyweave.absolute(), []
    for rows in arguments.rows:
        with TemporaryDirectory(prefix="scale-", dir=arguments.work.resolve()) as folder:
            sizes.append(run_size(skyweave, Path(folder), rows, arguments.seed, arguments.repeats))
    if arguments.out:
        results = {
            "machine": machine.describe(),
            "seed": arguments.seed,
            "sizes": [asdict(size) for size in sizes],
        }
        arguments.out.write_text(json.dumps(results, indent=1) + "\n")
    print(table(sizes))


if __name__ == "__main__":
    main()
