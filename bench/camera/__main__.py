"""Raise a camera's rate on each engine until its visits wait too long. Fail if any pairs differ."""

import argparse
import itertools
import os
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.camera.engines import ENGINES
from bench.camera.play import Play, play
from bench.camera.work import Camera


def parse_arguments() -> argparse.Namespace:
    """The command line."""
    parser = argparse.ArgumentParser(prog="python -m bench.camera", description=__doc__)
    option = parser.add_argument
    option("--work", type=Path, required=True, help="folder for scratch, on a disk and not tmpfs")
    option("--seed", type=int, default=1)
    option("--fields", type=int, default=16, help="each has 460,000 optical rows")
    option("--cores", type=int, default=8, help="the engine gets the first so many allowed cores")
    option("--senders", type=int, default=12, help="so many processes get one of the next each")
    option("--seconds", type=float, default=10.0, help="of each rate")
    option("--first-rate", type=int, default=200, help="in detectors' batches a second")
    option("--step", type=float, default=1.5, help="each rate is so many times the last")
    option("--p99-ms", type=float, default=500.0, help="the longest wait that counts as keeping up")
    option("--engines", nargs="+", choices=ENGINES, default=list(ENGINES))
    option("--skyweave", type=Path, default=Path(sys.executable).with_name("skyweave"))
    return parser.parse_args()


def main() -> None:
    """Give each engine the cores in turn, and print a line for each rate."""
    arguments, allowed = parse_arguments(), sorted(os.sched_getaffinity(0))
    cores = allowed[arguments.cores :][: arguments.senders]
    if len(cores) < arguments.senders:
        raise SystemExit(f"there are only {len(allowed)} cores; give fewer --cores or --senders")
    os.sched_setaffinity(0, allowed[: arguments.cores])
    camera, work = Camera(arguments.seed, arguments.fields), arguments.work.resolve()
    work.mkdir(parents=True, exist_ok=True)
    expected: dict[int, int] = {}
    print("| engine | detectors in a call | batches a second | p50 ms | p99 ms |")
    print("|---|--:|--:|--:|--:|")
    with TemporaryDirectory(dir=work) as sky:
        camera.write_sky(Path(sky))
        for name in arguments.engines:
            with (
                TemporaryDirectory(dir=work) as folder,
                ENGINES[name](arguments.skyweave, Path(folder), Path(sky), len(cores)) as engine,
            ):
                os.sync()
                for together in engine.detectors_in_a_call:
                    for power in itertools.count():
                        rate = round(arguments.first_rate * arguments.step**power)
                        connect = engine.begin(f"camera_{together}_{rate}", camera.batch(0, 0))
                        load = Play(camera, connect, rate, arguments.seconds, together, cores)
                        figures, checksums = play(load)
                        for visit, found in enumerate(checksums):
                            if expected.setdefault(visit, found) != found:
                                raise SystemExit(f"ANSWERS DIFFER on visit {visit}, from {name}")
                        cells = (name, together, rate, *figures.values())
                        print(f"| {' | '.join(map(str, cells))} |", flush=True)
                        if figures["p99_ms"] > arguments.p99_ms:
                            break


if __name__ == "__main__":
    main()
