"""Random choices that are recorded, so that a failing statement can be made simpler."""

import random
import time


class Draws:
    """Draws from a seed, or replays a record. A zero always makes the simplest choice."""

    def __init__(self, seed=None, replay=None):
        self.record = []
        self._source = iter(random.Random(seed).random, None) if replay is None else iter(replay)

    def fraction(self):
        self.record.append(next(self._source, 0.0))
        return self.record[-1]

    def chance(self, probability):
        return self.fraction() > 1 - probability

    def pick(self, *options):
        return options[int(self.fraction() * len(options))]

    def between(self, low, high):
        return low + int(self.fraction() * (high - low + 1))

    def several(self, make, most):
        return [make() for _ in range(self.between(1, most))]


def shrink(record, size_if_failing, patience_s):
    """A record that still fails, with runs of its draws left out or made zero."""
    size, deadline = size_if_failing(record), time.monotonic() + patience_s
    for width in (32, 8, 3, 1, 4, 2, 1) if size else ():
        start = 0
        while start < len(record) and time.monotonic() < deadline:
            for filling in ([], [0.0] * width):
                tried = record[:start] + filling + record[start + width :]
                if smaller := size_if_failing(tried, below=size):
                    record, size = tried, smaller
                    break
            else:
                start += max(1, width // 2)
    return record
