"""Play the same nights against each engine, and fail if any visit's pairs differ."""

import argparse
import itertools
import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from bench import machine
from bench.night.engines import ENGINES
from bench.night.play import Load, Visit, make_night, play

WARM_UP_SHARE = 0.1
COLUMNS = ("round", "engine", "p50_ms", "p99_ms", "max_ms", "cpu_s_per_million", "load_average")


def parse_arguments() -> argparse.Namespace:
    """The command line, with its lists of visits, seconds and scales zipped into `loads`."""
    parser = argparse.ArgumentParser(prog="python -m bench.night", description=__doc__)
    option = parser.add_argument
    option("--work", type=Path, required=True, help="folder for scratch, on a disk and not tmpfs")
    option("--scale", type=float, default=0.01, help="of the sky: 1 is 2 billion optical rows")
    option("--seed", type=int, default=1)
    option("--cores", type=int, default=8, help="use the first so many of the allowed cores")
    option("--visits", type=int, nargs="+", default=[1000], help="one value, or one for each load")
    option("--seconds", type=float, nargs="+", default=[36.0], help="likewise")
    option("--detection-scale", type=float, nargs="+", help="likewise (default: the sky's)")
    option("--rounds", type=int, default=3)
    option("--engines", type=lambda text: text.split(","), default=list(ENGINES))
    option("--skyweave", type=Path, default=Path(sys.executable).with_name("skyweave"))
    option("--out", type=Path, help="JSON file for the raw figures (default: WORK/night.json)")
    arguments = parser.parse_args()
    if unknown := set(arguments.engines) - set(ENGINES):
        parser.error(f"no engine is called {unknown.pop()!r}: choose from {', '.join(ENGINES)}")
    lists = arguments.visits, arguments.seconds, arguments.detection_scale or [arguments.scale]
    arguments.loads = [Load(*(one.item() for one in load)) for load in np.broadcast(*lists)]
    arguments.work = arguments.work.resolve()
    arguments.out = arguments.out or arguments.work / "night.json"
    return arguments


def load_engines(arguments: argparse.Namespace, stack: ExitStack) -> dict:
    """Start every engine on one sky. They run until the stack closes."""
    binary, engines = arguments.skyweave.absolute(), {}
    with TemporaryDirectory(prefix="sky-", dir=arguments.work) as sky:
        flags = [f"--scale={arguments.scale}", f"--seed={arguments.seed}"]
        subprocess.run([binary, "synth", "sky", sky, *flags], check=True)
        for name in arguments.engines:
            print(f"loading {name}", file=sys.stderr)
            folder = stack.enter_context(TemporaryDirectory(prefix=f"{name}-", dir=arguments.work))
            engines[name] = stack.enter_context(ENGINES[name](binary, Path(folder), Path(sky)))
    os.sync()  # Otherwise the first turn pays for writing back the loads.
    return engines


def warm_up(engine, night: list[Visit]) -> list[dict]:
    """Play a night with each of the engine's tunings, and leave it with that of the lowest p99."""
    trials = []
    for tuning in engine.tunings:
        vars(engine).update(tuning)
        trials.append({"tuning": tuning} | play(engine, night)[0])
    vars(engine).update(min(trials, key=lambda trial: trial["p99_ms"])["tuning"])
    return trials


def play_round(engines: dict, number: int, night: list[Visit]):
    """Yield each engine's figures. A different engine goes first in each round."""
    names, checksums = list(engines), {}
    first = (number - 1) % len(names)
    for name in names[first:] + names[:first]:
        figures, checksums[name] = play(engines[name], night)
        for visit, expected, found in zip(
            night, checksums[names[first]], checksums[name], strict=True
        ):
            if found != expected:
                raise SystemExit(
                    f"ANSWERS DIFFER on {visit.key}: "
                    f"{names[first]} gave {expected}, but {name} gave {found}"
                )
        yield {"round": number, "engine": name} | figures


def main() -> None:
    """Load each engine once, and give it a night that it has not seen in every round."""
    arguments = parse_arguments()
    machine.pin(arguments.cores)
    arguments.work.mkdir(parents=True, exist_ok=True)
    results = {"machine": machine.describe(), "scale": arguments.scale, "seed": arguments.seed}
    results["loads"], numbers = [], itertools.count()

    def new_night(load):
        sky = [f"--seed={arguments.seed}", f"--scale={arguments.scale}"]
        return make_night(arguments.skyweave, arguments.work, sky, next(numbers), load)

    with ExitStack() as stack:
        engines = load_engines(arguments, stack)
        for load in arguments.loads:
            visits = max(min(load.visits, 10), round(load.visits * WARM_UP_SHARE))
            night = new_night(
                Load(visits, load.seconds * visits / load.visits, load.detection_scale)
            )
            warm_ups, turns = {name: warm_up(one, night) for name, one in engines.items()}, []
            results["loads"].append(load._asdict() | {"warm_ups": warm_ups, "turns": turns})
            print(f"\n{load}\n\n| {' | '.join(COLUMNS)} |\n|{'--:|' * len(COLUMNS)}")
            for number in range(1, arguments.rounds + 1):
                for turn in play_round(engines, number, new_night(load)):
                    turns.append(turn)
                    arguments.out.write_text(json.dumps(results, indent=1) + "\n")
                    print(f"| {' | '.join(str(turn[column]) for column in COLUMNS)} |", flush=True)


if __name__ == "__main__":
    main()
