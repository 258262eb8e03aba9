"""Sending a camera's visits on schedule from several processes, each for some of its detectors."""

import os
import time
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor
from functools import partial
from itertools import chain
from multiprocessing import get_context
from threading import Barrier, Semaphore
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from bench.camera.senders import Sender
from bench.camera.work import DETECTORS, ROWS, Camera
from bench.peers.pairs import checksum

# These visits open the connections and make the catalog. They are checked, but not timed.
WARM_UP_VISITS = 4


class Play(NamedTuple):
    """One load on one catalog."""

    camera: Camera
    connect: Callable[[], Sender]
    batches_per_second: int
    seconds: float
    detectors_in_a_call: int
    cores: list[int]
    """Those of the senders, which have one each."""


def play(load: Play) -> tuple[dict[str, float], list[int]]:
    """The waits for each visit's slowest detector, and a checksum of each visit's pairs."""
    context, count = get_context("spawn"), len(load.cores)
    with context.Manager() as manager, ProcessPoolExecutor(count, context) as pool:
        send = partial(_send_share, load, manager.Barrier(count))
        waits_s, checksums = zip(*pool.map(send, range(count)), strict=True)
    slowest_s = np.max(waits_s, axis=0)[WARM_UP_VISITS:]
    p50_s, p99_s = np.quantile(slowest_s, [0.5, 0.99], method="inverted_cdf")
    figures = {"p50_ms": round(p50_s * 1e3), "p99_ms": round(p99_s * 1e3)}
    return figures, [sum(shares) % 2**64 for shares in zip(*checksums, strict=True)]


def _send_share(load: Play, barrier: Barrier, share: int) -> tuple[list[float], list[int]]:
    os.sched_setaffinity(0, [load.cores[share]])
    sender, interval_s = load.connect(), DETECTORS / load.batches_per_second
    detectors = np.array_split(range(DETECTORS), len(load.cores))[share].tolist()
    step = load.detectors_in_a_call
    groups = [detectors[first : first + step] for first in range(0, len(detectors), step)]

    def prepare(visit: int, group: list[int]) -> Callable[[], Future[Any]]:
        rows = pa.concat_tables(load.camera.batch(visit, one) for one in group).combine_chunks()
        return sender.prepare(f"{visit}-{group[0]}", rows)

    def note_answer(visit: int, due_s: float, _: Future[Any]) -> None:
        waits_s[visit] = max(waits_s[visit], time.monotonic() - due_s)
        answered.release()

    visits = range(WARM_UP_VISITS + round(load.seconds / interval_s))
    calls = [[prepare(visit, group) for group in groups] for visit in visits]
    answers = [[call() for call in visit] for visit in calls[:WARM_UP_VISITS]]
    for answer in chain.from_iterable(answers):
        answer.result()
    waits_s, answered = [0.0 for _ in visits], Semaphore(0)
    barrier.wait()
    start_s = time.monotonic()
    for visit in visits[WARM_UP_VISITS:]:
        due_s = start_s + (visit - WARM_UP_VISITS) * interval_s
        time.sleep(max(0, due_s - time.monotonic()))
        answers.append([call() for call in calls[visit]])
        for answer in answers[-1]:
            answer.add_done_callback(partial(note_answer, visit, due_s))
    for _ in range(len(visits[WARM_UP_VISITS:]) * len(groups)):
        answered.acquire()
    return waits_s, [_check(sender, visit, len(detectors) * ROWS) for visit in answers]


def _check(sender: Sender, answers: list[Future[Any]], rows: int) -> int:
    tables, with_objects = zip(*(sender.read(answer.result()) for answer in answers), strict=True)
    if sum(with_objects) != rows:
        raise SystemExit(f"{sum(with_objects)} of {rows} rows got an object")
    return sum(int(checksum(pairs), 16) for call in tables for pairs in call)
