"""In a flood of batches with `Associate`, hundreds end as `OutcomeUnknown` where they should be
refused, even with a timeout of 40 s.
"""

import collections
import os
import threading
import time

import numpy as np

import skyweave
from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, seen

SENDERS, SECONDS, TIMEOUT, SIDE = (8, 50, 40, 141)


def stands(folder):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        raise RuntimeError("it needs four cores")
    star = np.arange(SIDE * SIDE)
    ra, dec = (50 + star % SIDE / 47, -1.5 + star // SIDE / 47)
    order = np.lexsort((ra, (4 * dec).astype(int)))
    os.sched_setaffinity(0, cores[-4:-2])
    with Watched(folder, "--gateways=3") as cluster:
        os.sched_setaffinity(0, cores[-2:])
        outcomes, end = ([], time.monotonic() + SECONDS)
        history = skyweave.Match(0.05, columns=["right_note"], where={"right": "star % 16 = 0"})
        options = {"match": {"sources": history}, "timeout": TIMEOUT}
        options |= {"associate": skyweave.Associate(0.3)}

        def send(sender):
            sky, random, futures = (cluster.connect_as("camera"), np.random.default_rng(sender), [])
            while time.monotonic() < end:
                at = order[random.integers(len(star) - 400) + random.choice(400, 30, replace=False)]
                ids = (sender << 40) + (len(futures) << 8) + np.arange(30)
                table = {
                    "id": ids,
                    "ra": ra[at],
                    "dec": dec[at],
                    "star": at,
                    "note": [bytes(300)] * 30,
                }
                futures.append(sky.submit("sources", table, **options))
            errors = (future.exception() for future in futures)
            outcomes.extend(type(error).__name__ if error else "stored" for error in errors)

        def send_large(sender):
            sky, random, futures = (cluster.connect_as("survey"), np.random.default_rng(sender), [])
            while time.monotonic() < end:
                at = random.choice(len(star), 5000, replace=False)
                ids = (sender << 40) + (len(futures) << 16) + np.arange(5000)
                table = {
                    "id": ids,
                    "ra": ra[at],
                    "dec": dec[at],
                    "star": at,
                    "note": [bytes(300)] * 5000,
                }
                futures.append(
                    sky.submit("visits", table, match={"visits": history}, timeout=TIMEOUT)
                )
            for future in futures:
                future.exception()

        threads = [threading.Thread(target=send, args=[sender]) for sender in range(SENDERS)]
        threads += [threading.Thread(target=send_large, args=[sender]) for sender in range(2)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        counts = collections.Counter(outcomes)
        return seen(
            counts["OutcomeUnknown"] > len(outcomes) / 100, f"the batches were {dict(counts)}"
        )


if __name__ == "__main__":
    play(stands)
