"""The visits or batches in the records of `skyweave bench`, and a table of their phases."""

import gzip
import json
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

Span = tuple[float, float]
Table = list[list[str]]

PERCENTS = [50, 90, 99, 100]
REST = "the rest: client, link and retries"


@dataclass
class Request:
    """A visit of a night, or a batch of a pipeline. A failure is an infinite wait."""

    due: float
    wait_ms: float
    phases_ms: dict[str, float]

    @property
    def span(self) -> Span:
        return self.due, self.due + self.wait_ms / 1000


def read(paths: Iterable[Path]) -> list[list[Request]]:
    """The requests of each run, from the records of all its senders, which may be gzipped."""
    runs: dict[float, list[Request]] = {}
    for path in paths:
        data = path.read_bytes()
        record = json.loads(gzip.decompress(data) if path.suffix == ".gz" else data)
        start = record["start"]["secs"] + record["start"]["nanos"] / 1e9
        for each in record.get("visits") or record["parts"]:
            if "visits" in record:
                due, phases = each["scheduled_unix_seconds"], dict(each["phases_ms"])
            else:
                due = start + each["due_seconds"]
                phases = {record["phases"][number]: ms for number, ms in each["phases_ms"]}
            wait_ms = math.inf if each["wait_ms"] is None else each["wait_ms"]
            phases[REST] = wait_ms - sum(phases.values())
            runs.setdefault(start, []).append(Request(due, wait_ms, phases))
    return [runs[start] for start in sorted(runs)]


def percentiles(values: Iterable[float]) -> list[float]:
    ordered = sorted(values)
    return [ordered[math.ceil(len(ordered) * percent / 100) - 1] for percent in PERCENTS]


def slowest(requests: Sequence[Request]) -> list[Request]:
    """The slowest hundredth of those that were answered."""
    answered = _answered(requests)
    return answered[len(answered) * 99 // 100 :]


def waits(runs: Sequence[Sequence[Request]]) -> Table:
    """For each run, the wait for the slowest of the requests that were due at one instant."""
    table = [["run", "instants", "failed", "p50 ms", "p90", "p99", "last"]]
    for number, requests in enumerate(runs, 1):
        longest: dict[float, float] = {}
        for each in requests:
            longest[each.due] = max(longest.get(each.due, 0), each.wait_ms)
        counts = [number, len(longest), sum(map(math.isinf, longest.values()))]
        table.append([f"{value:,.0f}" for value in [*counts, *percentiles(longest.values())]])
    return table


def phases(requests: Sequence[Request]) -> Table:
    """Each phase's own percentiles, and its mean in the middle tenth and the slowest hundredth."""
    answered = _answered(requests)
    middle = answered[len(answered) * 45 // 100 : math.ceil(len(answered) * 0.55)]
    names = dict.fromkeys(name for each in middle + answered for name in each.phases_ms)
    table = [["phase", "p50 ms", "p90", "p99", "last", "in a typical one", "in the slowest 1%"]]
    for name in [*(name for name in names if name != REST), REST, "all"]:
        every, *some = (
            [each.wait_ms if name == "all" else each.phases_ms.get(name, 0) for each in group]
            for group in (answered, middle, slowest(answered))
        )
        table.append([name, *(f"{ms:,.1f}" for ms in [*percentiles(every), *map(fmean, some)])])
    return table


def _answered(requests: Sequence[Request]) -> list[Request]:
    answered = (each for each in requests if math.isfinite(each.wait_ms))
    return sorted(answered, key=lambda each: each.wait_ms)
