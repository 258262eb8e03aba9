"""What machines did during some spans of time, from the counters that sample.py has read."""

import json
import lzma
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import fmean, median

import numpy as np

from bench.time_table.requests import Span, Table, percentiles

SHARES = ["computing", "in the kernel", "network and the rest", "on disk", "stolen", "idle"]
RATES = ["received", "sent", "read", "written"]
FULLEST_SHOWN = 5


class Machine:
    def __init__(self, path: Path) -> None:
        data = path.read_bytes()
        first, *lines = (lzma.decompress(data) if path.suffix == ".xz" else data).splitlines()
        about = json.loads(first)
        self.name, self.role, self.cores = about["name"], about["role"], about["cores"]
        self.yardstick_ms = about["yardstick_ms"]
        # The last line may have been cut short.
        self._counters = dict(zip(about["columns"], np.loadtxt(lines[:-1]).T, strict=True))

    def during(self, spans: Sequence[Span]) -> dict[str, float]:
        """The share of its cores' time in each state, and its megabytes a second."""
        times, seconds = self._counters["unix"], sum(end - start for start, end in spans)
        rate = {
            name: float(np.diff(np.interp(spans, times, counts)).sum()) / seconds
            for name, counts in self._counters.items()
        }
        known = [rate[name] / self.cores for name in ("own_user", "own_system")]
        unused = [rate[name] / self.cores for name in ("iowait", "steal", "idle")]
        rest = max(0, 1 - sum(known) - sum(unused))
        shares = dict(zip(SHARES, [*known, rest, *unused], strict=True))
        busy = 1 - shares["idle"] - shares["on disk"]
        return shares | {"busy": busy} | {name: rate[name] / 1e6 for name in RATES}


def merged(spans: Iterable[Span]) -> list[Span]:
    """The same times, with none counted twice."""
    apart: list[Span] = []
    for start, end in sorted(spans):
        if apart and start <= apart[-1][1]:
            apart[-1] = (apart[-1][0], max(end, apart[-1][1]))
        else:
            apart.append((start, end))
    return apart


def by_role(machines: Sequence[Machine], spans: Sequence[Span]) -> Table:
    heads = [*SHARES, "busy: p50, p90, most", "MB/s in, out", "MB/s read, written"]
    table = [["role", *heads]]
    for role, count in Counter(machine.role for machine in machines).items():
        each = [machine.during(spans) for machine in machines if machine.role == role]
        mean = {name: fmean(one[name] for one in each) for name in each[0]}
        p50, p90, _, most = percentiles(one["busy"] for one in each)
        cells = [f"{mean[name]:.0%}" for name in SHARES] + [f"{p50:.0%}, {p90:.0%}, {most:.0%}"]
        cells += [f"{mean[a]:.1f}, {mean[b]:.1f}" for a, b in (RATES[:2], RATES[2:])]
        table.append([f"{role} ({count})", *cells])
    return table


def fullest(machines: Sequence[Machine], spans: Sequence[Span]) -> Table:
    """The busiest machines, and whether each was slower or had more to do than its like."""
    table = [["machine", "busy", "stolen", "slowness, over the median", "bytes, over the mean"]]
    states = {machine: machine.during(spans) for machine in machines}
    traffic = {machine: state["received"] + state["sent"] for machine, state in states.items()}
    for machine in sorted(machines, key=lambda each: -states[each]["busy"])[:FULLEST_SHOWN]:
        alike = [other for other in machines if other.role == machine.role]
        slowness = machine.yardstick_ms / median(other.yardstick_ms for other in alike)
        work = traffic[machine] / (fmean(traffic[other] for other in alike) or 1)
        shares = [f"{states[machine][name]:.0%}" for name in ("busy", "stolen")]
        table.append([machine.name, *shares, f"{slowness:.2f}", f"{work:.2f}"])
    return table
