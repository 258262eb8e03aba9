"""Draws the visits' waits from the records of `skyweave bench night`, which may be gzipped.

    python -m bench.plots --out docs/concepts/performance \\
        bench/results/whole-sky/night-[3579]-*.json.gz

It writes three files: waits through each night, waits against size, and their distribution.
"""

import argparse
import gzip
import json
import math
from dataclasses import dataclass, field
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

POINTINGS = {
    "Survey": ("survey", "#0072b2"),
    "SparseRun": ("run on a sparse field", "#009e73"),
    "BulgeRun": ("run through the bulge", "#e69f00"),
}
ALARM = "#d55e00"
TARGET_MS, TARGET_WITH_FAULT_MS = 250, 1000


@dataclass
class Night:
    number: int
    start_seconds: float
    fault_seconds: float | None = None
    verdicts: set = field(default_factory=set)
    visits: list = field(default_factory=list)

    def waits_ms(self):
        """In order. A failure is an infinite wait."""
        return sorted(math.inf if it["wait_ms"] is None else it["wait_ms"] for it in self.visits)

    def title(self):
        waits = self.waits_ms()
        p99 = waits[math.ceil(len(waits) * 99 / 100) - 1]
        notes = ["fault"] if self.fault_seconds else []
        notes = "".join(f", {note}" for note in notes + sorted(self.verdicts))
        return f"night {self.number}{notes}: p99 {p99:,.0f} ms, max {waits[-1]:,.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--out", required=True, type=Path, help="a folder for the plots")
    parser.add_argument("--format", choices=["png", "svg"], default="png")
    parser.add_argument("records", nargs="+", type=Path, help="of every sender of each night")
    options = parser.parse_args()
    nights = read_nights(options.records)
    options.out.mkdir(parents=True, exist_ok=True)
    for plot in (through_the_night, by_size, distribution):
        name = f"waits-{plot.__name__.replace('_', '-')}.{options.format}"
        plot(nights).savefig(options.out / name, dpi=100)


def read_nights(paths):
    nights = {}
    for path in paths:
        with (gzip.open if path.suffix == ".gz" else open)(path) as file:
            record = json.load(file)
        key = record["night"], seconds(record["start"])
        night = nights.setdefault(key, Night(*key))
        night.visits += record["visits"]
        night.fault_seconds = night.fault_seconds or seconds(record["fault"])
        if record["checked"] is None:
            night.verdicts.add("NOT CHECKED")
        elif record["checked"]["mistakes"]:
            night.verdicts.add("WRONG ANSWERS")
    return sorted(nights.values(), key=lambda night: night.start_seconds)


def seconds(time):
    return time and time["secs"] + time["nanos"] / 1e9


def through_the_night(nights):
    figure = Figure((8, 0.8 + 1.7 * len(nights)), layout="constrained")
    panels = figure.subplots(len(nights), sharex=True, sharey=True, squeeze=False)[:, 0]
    for axes, night in zip(panels, nights, strict=True):
        times = [visit["scheduled_unix_seconds"] - night.start_seconds for visit in night.visits]
        scatter(axes, times, night.visits)
        mark_target(axes.axhline, TARGET_WITH_FAULT_MS if night.fault_seconds else TARGET_MS)
        if night.fault_seconds:
            axes.axvline(night.fault_seconds - night.start_seconds, color=ALARM, label="fault")
        axes.set_title(night.title(), loc="left", fontsize="medium")
    panels[-1].set_xlabel("when the visit was due, in seconds from the start of the night")
    return with_legend(figure)


def by_size(nights):
    """Of the nights without a fault, if there are any."""
    nights = [night for night in nights if not night.fault_seconds] or nights
    visits = [visit for night in nights for visit in night.visits]
    figure = Figure((8, 4), layout="constrained")
    axes = figure.subplots()
    scatter(axes, [visit["rows"] for visit in visits], visits)
    mark_target(axes.axhline, TARGET_MS)
    axes.set(xscale="log", xlabel="rows in the visit")
    axes.set_title("; ".join(map(Night.title, nights)), loc="left", fontsize="small", wrap=True)
    number_plainly(axes.xaxis)
    return with_legend(figure)


def distribution(nights):
    figure = Figure((8, 4), layout="constrained")
    axes = figure.subplots()
    for night in nights:
        waits = night.waits_ms()
        percents = [100 * (len(waits) - rank) / len(waits) for rank in range(len(waits))]
        style = "--" if night.fault_seconds else "-"
        axes.step(waits, percents, style, where="pre", label=night.title())
    mark_target(axes.axvline, TARGET_MS)
    axes.set(xscale="log", xlabel="wait, ms", yscale="log", ylabel="% of visits that wait so long")
    axes.grid(alpha=0.2)
    number_plainly(axes.xaxis)
    number_plainly(axes.yaxis)
    return with_legend(figure, columns=2)


def scatter(axes, places, visits):
    """A failed visit is a cross along the top."""
    points = list(zip(places, visits, strict=True))
    for pointing, (label, colour) in POINTINGS.items():
        own = [(x, it["wait_ms"]) for x, it in points if it["pointing"] == pointing]
        own = [(x, wait_ms) for x, wait_ms in own if wait_ms is not None]
        axes.plot(*zip(*own, strict=True), ".", ms=3, color=colour, label=label, rasterized=True)
    if failed := [x for x, visit in points if visit["wait_ms"] is None]:
        top = axes.get_xaxis_transform()
        axes.plot(failed, [0.96] * len(failed), "x", color=ALARM, label="failed", transform=top)
    axes.set(yscale="log", ylabel="wait, ms")
    axes.grid(alpha=0.2)
    number_plainly(axes.yaxis)


def mark_target(draw_line, target_ms):
    draw_line(target_ms, color="grey", linestyle=":", label="target for the p99")


def number_plainly(axis):
    axis.set_major_locator(LogLocator(subs=(1, 3)))
    axis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:,.10g}"))
    axis.set_minor_formatter(NullFormatter())


def with_legend(figure, columns=6):
    lines = {line.get_label(): line for axes in figure.axes for line in axes.lines}
    figure.legend(
        lines.values(),
        lines.keys(),
        loc="outside lower center",
        ncols=columns,
        frameon=False,
        fontsize="small",
        markerscale=2,
    )
    return figure


if __name__ == "__main__":
    main()
