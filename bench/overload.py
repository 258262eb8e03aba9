"""Offers a cluster from half to eight times its capacity, and plots what it gets done.

    python -m bench.overload --capacity 1800 --out plots -- camera --local-nodes 10 --pin

What follows `--` is given to `skyweave bench`, and begins with `camera` or `visits`. Each multiple
gets a new cluster and a new seed. It runs at half of its capacity, then has a surge at that
multiple, and then runs at half again. Every answer is checked. The plot needs matplotlib.
"""

import argparse
import json
import math
import subprocess
import sys
from pathlib import Path

USUAL_MULTIPLE = 0.5
COLUMNS = ["multiple", "offered_per_second", "goodput_per_second", "cost_ms", "usual_cost_ms"]
COLUMNS += ["cleared_after_s", "back_after_s"]

Figures = dict[str, float]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    option = parser.add_argument
    option("--capacity", required=True, type=float, help="the batches a second that it can answer")
    option("--multiples", nargs="+", type=float, default=[0.5, 1, 1.5, 2, 4, 8])
    option("--out", required=True, type=Path, help="a folder for the reports, figures and plot")
    option("--seed", type=int, default=0, help="of the first run")
    option("--no-plot", action="store_true")
    option("--skyweave", type=Path, default=Path(sys.executable).with_name("skyweave"))
    option("load", nargs="+")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    name, runs = options.out / f"overload-{options.load[0]}", []
    print(*COLUMNS)
    for seed, multiple in enumerate(options.multiples, options.seed):
        runs.append(play(options, multiple, seed, Path(f"{name}-{multiple:g}.txt")))
        print(*(f"{runs[-1][column]:{len(column)}.2f}" for column in COLUMNS), flush=True)
        name.with_suffix(".json").write_text(json.dumps(runs, indent=1))
    if not options.no_plot:
        plot(runs, name.with_suffix(".png"))


def play(options: argparse.Namespace, multiple: float, seed: int, report: Path) -> Figures:
    """Batches may fail in an overload, but a wrong or unchecked answer ends the sweep."""
    usual, offered = USUAL_MULTIPLE * options.capacity, multiple * options.capacity
    line = [options.skyweave, "bench", *options.load, f"--seed={seed}", "--trouble=surge"]
    line += [f"--batches-per-second={usual}", f"--trouble-rate={offered}"]
    ended = subprocess.run(line, capture_output=True, text=True, check=False)
    report.write_text(ended.stderr + ended.stdout)
    if "\ncorrect: " not in ended.stdout:
        raise SystemExit(f"the run at {multiple:g} times was not found right; see {report}")
    pairs = (word.split("=") for word in ended.stdout.splitlines()[-2].split())
    figures = {name: math.nan if value == "unknown" else float(value) for name, value in pairs}
    return {"multiple": multiple, "offered_per_second": offered} | figures


def plot(runs: list[Figures], path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(13, 4), layout="constrained")
    offered = [run["offered_per_second"] for run in runs]
    labels = {
        "goodput_per_second": "batches answered a second",
        "cost_ms": "ms of the servers' time for a batch",
    }
    for axes, (name, label) in zip(figure.subplots(1, 2), labels.items(), strict=True):
        axes.plot(offered, [run[name] for run in runs], marker="o")
        axes.margins(y=0.2)
        axes.set(xscale="log", xlabel="batches offered a second", ylabel=label, ylim=(0, None))
        ticks = [f"{run['offered_per_second']:,.0f}\n{run['multiple']:g}x" for run in runs]
        axes.set_xticks(offered, ticks)
        axes.minorticks_off()
    figure.savefig(path, dpi=100)


if __name__ == "__main__":
    main()
