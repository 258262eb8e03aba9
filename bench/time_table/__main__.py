"""Prints where the time of a run went, as tables in Markdown.

    python -m bench.time_table --records night-*.json --samples *.samples

The records are those of `skyweave bench night`, or of a pipeline such as `camera`, from every
sender. Several runs of one load are taken together. The samples are those of sample.py.
"""

import argparse
from pathlib import Path

from bench.time_table import machines, requests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--records", required=True, nargs="+", type=Path, help="may end in .gz")
    parser.add_argument("--samples", required=True, nargs="+", type=Path, help="may end in .xz")
    options = parser.parse_args()
    runs = requests.read(options.records)
    sampled = sorted(map(machines.Machine, options.samples), key=lambda machine: machine.role)
    whole = [(min(each.due for each in run), max(each.due for each in run)) for run in runs]
    tail = machines.merged(each.span for run in runs for each in requests.slowest(run))
    show("The waits", requests.waits(runs))
    show("The phases", requests.phases([each for run in runs for each in run]))
    show("The machines, while the load was due", machines.by_role(sampled, whole))
    show("The machines, while the slowest 1% waited", machines.by_role(sampled, tail))
    show("The fullest machines then", machines.fullest(sampled, tail))


def show(title: str, table: requests.Table) -> None:
    heads, *rows = table
    lines = [f"| {' | '.join(row)} |" for row in [heads, *rows]]
    lines.insert(1, "|---|" + "--:|" * (len(heads) - 1))
    print(f"### {title}\n", *lines, "", sep="\n")


if __name__ == "__main__":
    main()
