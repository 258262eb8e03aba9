"""Time Skyweave and its peers side by side on one sky, and fail if any two answers differ."""

import argparse
import json
import os
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pyarrow.dataset

from bench import machine
from bench.peers import report
from bench.peers.files import CATALOGS
from bench.peers.jobs import answer_path, take_turn
from bench.peers.pairs import differences
from bench.peers.runners import PEERS
from bench.peers.sky import make


def parse_arguments() -> argparse.Namespace:
    """The command line, with its paths made absolute for peers that change folder."""
    parser = argparse.ArgumentParser(prog="python -m bench.peers", description=__doc__)
    option = parser.add_argument
    option("--work", type=Path, required=True, help="folder for scratch, on a disk and not tmpfs")
    option("--sky", type=Path, help="made if missing (default: in WORK, named by rows and seed)")
    option("--rows", type=int, default=20_000_000, help="optical rows of a new sky")
    option("--seed", type=int, default=1, help="seed of a new sky")
    option("--cores", type=int, default=8, help="use the first so many of the allowed cores")
    option("--rounds", type=int, default=3)
    option("--peers", type=lambda text: text.split(","), default=PEERS, help=",".join(PEERS))
    option("--out", type=Path, help="JSON file for the raw figures (default: WORK/results.json)")
    arguments = parser.parse_args()
    if unknown := set(arguments.peers) - set(PEERS):
        parser.error(f"no peer is called {unknown.pop()!r}: choose from {', '.join(PEERS)}")
    work = arguments.work = arguments.work.resolve()
    default_sky = work / f"sky-{arguments.rows}-seed-{arguments.seed}"
    arguments.sky = (arguments.sky or default_sky).resolve()
    arguments.out = arguments.out or work / "results.json"
    return arguments


def make_if_missing(sky: Path, rows: int, seed: int) -> None:
    """Make the sky under another name first, so that half a sky is never taken for a whole."""
    if sky.exists():
        return
    print(f"making a sky of {rows:,} rows in {sky}", file=sys.stderr)
    sky.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=sky.parent) as folder:
        make(Path(folder, "sky"), rows, seed)
        Path(folder, "sky").rename(sky)


def warm(sky: Path) -> None:
    """Read the sky into the page cache, so that no peer pays for following a hungry one."""
    for path in sky.rglob("*.parquet"):
        path.read_bytes()


def require_agreement(first: dict, turn: dict, sky: Path, answers: Path) -> None:
    """Stop unless every run of every job in `turn` gave the very first run's pairs."""
    for job, figures in turn["jobs"].items():
        for found in figures.get("answers", []):
            expected = first["jobs"][job]["answers"][0]
            if found != expected:
                pairs = [np.load(answer_path(answers, answer)) for answer in (expected, found)]
                raise SystemExit(
                    f"ANSWERS DIFFER on {job}: {first['peer']} gave {expected}, but "
                    f"{turn['peer']} in round {turn['round']} gave {found}, with\n"
                    + differences(sky, *pairs)
                )


def main() -> None:
    """Give every peer a turn in each round, so that a slow spell doesn't fall on one alone."""
    arguments = parse_arguments()
    sky, work = arguments.sky, arguments.work
    machine.pin(arguments.cores)
    work.mkdir(parents=True, exist_ok=True)
    make_if_missing(sky, arguments.rows, arguments.seed)
    rows = {name: pyarrow.dataset.dataset(sky / name).count_rows() for name in CATALOGS}
    turns = []
    results = {"machine": machine.describe(), "sky": sky.name, "rows": rows, "turns": turns}

    with TemporaryDirectory(prefix="answers-", dir=work) as answers:
        for number in range(1, arguments.rounds + 1):
            for peer in arguments.peers:
                print(f"round {number} of {arguments.rounds}: {peer}", file=sys.stderr)
                warm(sky)
                turn = {"round": number, "peer": peer, "load_average": os.getloadavg()[0]}
                turns.append(turn | take_turn(peer, sky, work, Path(answers)))
                arguments.out.write_text(json.dumps(results, indent=1) + "\n")
                require_agreement(turns[0], turns[-1], sky, Path(answers))

    print(f"{rows['optical']:,} x {rows['infrared']:,} rows on {arguments.cores} cores", end="")
    print(f" of {results['machine']['cpu']}; every run gave the same pairs.")
    print(report.markdown(turns))


if __name__ == "__main__":
    main()
