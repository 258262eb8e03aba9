"""Measures the processor time that one visit costs in each role, on a local cluster with TLS.

    python -m bench.visit_cost --work /var/tmp/bench --rows 40000 100

It loads a sky, and plays a night without queries for each size of visit, at 28 visits a second.
A role's time is all that its processes spend during the night, so it includes merging and idling.
Every answer is checked afterwards. Only the `skyweave` command is used, so any build can be timed.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

VISITS_A_SECOND = 28


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    option = parser.add_argument
    option("--work", required=True, type=Path, help="a folder on a real disk")
    option("--skyweave", type=Path, default=Path(sys.executable).with_name("skyweave"))
    option("--rows", type=int, nargs="+", default=[40_000, 100], help="in a visit, on average")
    option("--seconds", type=int, default=10, help="how long each night is")
    option("--lead", type=float, default=4, help="seconds in which the sender makes its visits")
    option("--scale", default="0.01", help="of the sky: 1 is 2.7 billion rows")
    option("--seed", default="7")
    option("--nodes", default="10")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.work) as folder:
        place = ["--dir", f"{folder}/cluster"]
        up = ["cluster", "up", *place, "--nodes", options.nodes, "--tls", "--json"]
        cluster = json.loads(subprocess.check_output([options.skyweave, *up]))
        try:
            sky = [f"--scale={options.scale}", f"--seed={options.seed}"]
            sky += [f"--{name}={cluster[name]}" for name in ("url", "token", "authority")]
            load = [options.skyweave, "bench", "load", *sky]
            subprocess.run(load, check=True, capture_output=True)
            roles = {pid: each["role"] for each in cluster["nodes"] for pid in family(each["pid"])}
            for number, rows in enumerate(options.rows):
                record = Path(folder, f"night-{number}.json")
                print(play(options, sky, roles, rows, record), flush=True)
        finally:
            down = [options.skyweave, "cluster", "down", *place]
            subprocess.run(down, check=True, capture_output=True)


def play(
    options: argparse.Namespace, sky: list[str], roles: dict[int, str], rows: int, record: Path
) -> str:
    """Plays and checks one night, and says what its visits cost."""
    visits, start = VISITS_A_SECOND * options.seconds, time.time() + options.lead
    night = [f"--visits={visits}", f"--seconds={options.seconds}", f"--start-at={start}"]
    night += [f"--detection-scale={rows / 40_000}", "--queries-per-second=0"]
    night += ["--unchecked", f"--json={record}"]
    line = [options.skyweave, "bench", "night", *sky, *night]
    with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as sender:
        roles = roles | {sender.pid: "sender"}
        time.sleep(start - time.time())
        before = cpu_seconds(roles)
        # The sender's clock can be read until it has been reaped.
        os.waitid(os.P_PID, sender.pid, os.WEXITED | os.WNOWAIT)
        spent = {role: after - before[role] for role, after in cpu_seconds(roles).items()}
        complaint = sender.communicate()[1]
    if sender.returncode:
        raise SystemExit(complaint.decode())
    check = [options.skyweave, "bench", "check", record]
    report = subprocess.run(check, check=True, capture_output=True, text=True).stdout
    waits = next(line for line in report.splitlines() if line.startswith("visits:"))
    each = ", ".join(f"{role} {1000 * seconds / visits:.1f}" for role, seconds in spent.items())
    return f"{rows} rows: {1000 * sum(spent.values()) / visits:.1f} ms ({each}); {waits}"


def family(pid: int) -> list[int]:
    """A process and its children."""
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [pid, *(int(child) for each in lists for child in each.read_text().split())]


def cpu_seconds(roles: dict[int, str]) -> dict[str, float]:
    """By each process's own CPU clock, for /proc counts only in hundredths of a second."""
    nanoseconds: Counter[str] = Counter()
    for pid, role in roles.items():
        nanoseconds[role] += time.clock_gettime_ns(~pid << 3 | 2)
    return {role: spent / 1e9 for role, spent in nanoseconds.items()}


if __name__ == "__main__":
    main()
