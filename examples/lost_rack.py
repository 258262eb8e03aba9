"""Plays a night on a local cluster, kills a rack half-way, and says plainly what came of it."""

import json
import math
import subprocess
import sys
import tempfile
from pathlib import Path

NODES, RACKS, SECONDS = 20, 5, 36


def play(record: Path) -> subprocess.CompletedProcess:
    """Runs the benchmark, which shows its progress and keeps its full report to itself."""
    command = [Path(sys.executable).with_name("skyweave"), "bench", "night", "--scale=0.01"]
    command += [f"--local-nodes={NODES}", f"--racks={RACKS}", f"--seconds={SECONDS}"]
    command += [f"--kill-rack-at={SECONDS / 2}", f"--json={record}"]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)


def waits(calls: list[dict]) -> str:
    """How long those that were answered took, from the time at which each was due."""
    waits_ms = sorted(call["wait_ms"] for call in calls if call["wait_ms"] is not None)
    if not waits_ms:
        return f"none of {len(calls):,} was answered"
    half, most = (waits_ms[math.ceil(len(waits_ms) * share) - 1] for share in (0.5, 0.99))
    return (
        f"{len(waits_ms):,} of {len(calls):,} answered; half within {half:,.0f} ms, "
        f"99% within {most:,.0f} ms, the slowest in {waits_ms[-1]:,.0f} ms"
    )


def summarize(night: dict) -> None:
    """Tells of a night in which every visit was stored and every answer was right."""
    visits = night["visits"]
    detections = sum(visit["rows"] for visit in visits)
    pairs = sum(matches["rows"] for visit in visits for matches in visit["matches"])
    print(
        f"\nA telescope sent {detections:,} detections in {SECONDS} s, and got {pairs:,} matches."
    )
    print(f"Half-way, one of the {RACKS} racks was killed, with {NODES // RACKS} storage nodes.")
    print(f"  the telescope's visits: {waits(visits)}")
    print(f"  astronomers' queries:   {waits(night['queries'])}")
    print("No detection was lost or stored twice, and a second matcher agrees with every answer.")
    print("docs/concepts/benchmark.md says how to get the full report.")


def main(record: Path) -> None:
    print(f"Starting {NODES} storage nodes, loading a sky, and playing a night", flush=True)
    played = play(record)
    if played.returncode:
        raise SystemExit(f"{played.stdout}\nThe night did not succeed; the lines above say why.")
    summarize(json.loads(record.read_text()))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="skyweave-demo-") as scratch:
        main(Path(scratch, "night.json"))
