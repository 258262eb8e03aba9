"""Wall time, CPU time and sampled peak memory of this process and its descendants."""

import multiprocessing
import os
import time
from collections.abc import Callable

import psutil


class Meter:
    """Samples from a process of its own, so that it never waits for a peer's interpreter lock."""

    def __init__(self, shares_pages: bool):
        self._root = psutil.Process()
        self._shares_pages = shares_pages
        self._peak_bytes = multiprocessing.Value("q", 0)
        fork = multiprocessing.get_context("fork")
        self._sampler = fork.Process(target=self._sample, daemon=True)
        self._sampler.start()

    def time(self, call: Callable) -> tuple:
        """What the call returns, its wall seconds and its CPU seconds (in ticks of 10 ms)."""
        cpu_before_s, start_s = self._cpu_s(), time.perf_counter()
        result = call()
        wall_s = time.perf_counter() - start_s
        return result, round(wall_s, 6), round(self._cpu_s() - cpu_before_s, 2)

    def reset_peak(self) -> None:
        """Forget the samples so far."""
        self._peak_bytes.value = 0

    def peak_bytes(self) -> int:
        """The peak since the last reset; waits for a sample if there has been none."""
        while not self._peak_bytes.value and self._sampler.is_alive():
            time.sleep(0.01)
        return self._peak_bytes.value

    def _sample(self):
        # Proportional sizes count a shared page once, but are too slow to read often.
        if self._shares_pages:
            size, interval_s = (lambda process: process.memory_full_info().pss), 1.0
        else:
            size, interval_s = (lambda process: process.memory_info().rss), 0.05
        while self._root.is_running():
            total = self._sum(size, sampler_pid=os.getpid())
            with self._peak_bytes.get_lock():
                self._peak_bytes.value = max(self._peak_bytes.value, total)
            time.sleep(interval_s)

    def _cpu_s(self):
        # The first four are user and system time, of the process and of its reaped children.
        return self._sum(lambda process: sum(process.cpu_times()[:4]), self._sampler.pid)

    def _sum(self, quantity, sampler_pid):
        total = 0
        for process in [self._root, *self._root.children(recursive=True)]:
            try:
                total += quantity(process) if process.pid != sampler_pid else 0
            except psutil.Error:
                continue  # It ended after it was listed.
        return total
