"""Checks many statements at once, and keeps the score."""

import re
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tests.random_sql.checker import Checker


def run(sky, world, seeds, threads=3, faults=None, patience_s=60, shrink_s=0):
    """Gives a tally and the failures, which it also prints as they come."""
    tally, failures, seen, lock = Counter(), [], set(), threading.Lock()

    def check(checker, seed):
        allow_partial = seed % 3 > 0 and faults is not None and faults.is_excessive
        statement = checker.statement(seed, is_plain=allow_partial and seed % 3 == 1)
        verdict = checker.check(statement, seed, allow_partial)
        is_excused = (
            faults and verdict.calls and faults.excuses(verdict.calls[0][0], verdict.calls[-1][1])
        )
        is_failure = verdict.kind in ("wrong", "failed") or (
            verdict.kind in ("unavailable", "partial") and not is_excused
        )
        reason = re.sub(r"\d+", "N", verdict.detail)[:70] if verdict.kind != "wrong" else ""
        with lock:
            tally.update(["statements", f"{verdict.kind} {reason}".strip()])
            is_new = not reason or reason not in seen
            seen.add(reason)
            if verdict.kind == "right":
                tally.update(f"right, with {each}" for each in statement.features | verdict.checks)
                tally["right, and not empty"] += verdict.rows > 0
            for name in ("kills", "pauses") if faults else ():
                moments = list(getattr(faults, name))
                if any(
                    began < moment < ended for began, ended in verdict.calls for moment in moments
                ):
                    tally[f"under {name}: {verdict.kind}"] += 1
        if is_failure:
            if shrink_s and is_new and not allow_partial and verdict.kind in ("wrong", "failed"):
                simpler = checker.simplest(seed, verdict, shrink_s)
                if (again := checker.check(simpler, seed)).kind == verdict.kind:
                    statement, verdict = simpler, again
            age = len(world.snapshots) - 1 - world.snapshots.index(statement.snapshot)
            failures.append(f"seed {seed}, {age} snapshots ago, {verdict.kind}: {verdict.detail}")
            print(f"{failures[-1]}\n    {statement}\n", flush=True)

    def work(_):
        checker = Checker(sky, world, patience_s)
        for seed in seeds:
            check(checker, seed)

    seeds = iter(seeds)
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(work, range(threads)))
    return tally, failures
