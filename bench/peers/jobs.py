"""One peer's turn in a round: every job, timed, in a process that does nothing else."""

import json
import subprocess
import sys
from contextlib import closing
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from bench.peers.files import read_night
from bench.peers.meter import Meter
from bench.peers.pairs import Pairs, checksum, concatenate
from bench.peers.runners import Peer, open_peer
from bench.peers.sphere import Cone

REPEATS = 3
RADIUS_ARCSEC = 1.0
FIELD_RADIUS_ARCSEC = 2.0
FIELDS = {"field_centre": Cone(266.405, -28.936, 5.0), "field_high": Cone(180.0, 30.0, 5.0)}


def take_turn(name: str, sky: Path, work: Path, answers: Path) -> dict:
    """Run a peer in a new process and a new folder, and return its versions and figures."""
    with TemporaryDirectory(prefix=f"{name}-", dir=work) as scratch:
        command = [sys.executable, "-m", "bench.peers.jobs", name, sky, scratch, answers]
        if code := subprocess.call(command, stdout=sys.stderr):
            raise SystemExit(f"{name} failed with exit code {code}")
        return json.loads(Path(scratch, "turn.json").read_text())


def answer_path(answers: Path, answer: dict) -> Path:
    """Where an answer's pairs are kept. Peers that agree share one file."""
    return answers / f"{answer['pairs']}-{answer['checksum']}.npy"


def _keep(answers: Path, pairs: Pairs) -> dict:
    answer = {"pairs": len(pairs[0]), "checksum": checksum(pairs)}
    if not answer_path(answers, answer).exists():
        np.save(answer_path(answers, answer), pairs)
    return answer


def _run_jobs(peer: Peer, sky: Path, answers: Path) -> dict:
    meter, jobs = Meter(peer.shares_pages), {}

    def run(job, calls):
        meter.reset_peak()
        results, wall_s, cpu_s = zip(*map(meter.time, calls), strict=True)
        jobs[job] = {"wall_s": wall_s, "cpu_s": cpu_s, "peak_bytes": meter.peak_bytes()}
        return results

    def repeat(job, call):
        results = run(job, [call] * REPEATS)
        jobs[job]["answers"] = [_keep(answers, pairs) for pairs in results]

    run("load", [partial(peer.load, sky)])
    repeat("full", partial(peer.full, RADIUS_ARCSEC))
    for job, cone in FIELDS.items():
        repeat(job, partial(peer.field, cone, FIELD_RADIUS_ARCSEC))
    night = [partial(peer.visit, path, cone, RADIUS_ARCSEC) for path, cone in read_night(sky)]
    matches = concatenate(run("visit", night))
    jobs["visit"]["answers"] = [_keep(answers, matches)]
    return jobs


def _main(name: str, sky: str, scratch: str, answers: str) -> None:
    with closing(open_peer(name, Path(scratch))) as peer:
        jobs = _run_jobs(peer, Path(sky), Path(answers))
        Path(scratch, "turn.json").write_text(
            json.dumps({"versions": peer.versions(), "jobs": jobs})
        )


if __name__ == "__main__":
    _main(*sys.argv[1:])
