"""Kills, pauses and restarts a local cluster's nodes, and records when."""

import random
import signal
import threading
import time

from tests.local_cluster import eventually


class Faults:
    """Breaks things during a `with` block. Every `excess_every`th outage is too large."""

    def __init__(self, cluster, seed, excess_every):
        self.cluster, self.random, self.excess_every = cluster, random.Random(seed), excess_every
        # When each process was killed or paused, and the spans in which nothing is promised.
        self.kills, self.pauses, self.excesses = [], [], []
        self.is_excessive, self.outages = False, 0
        self._ending, self._thread = threading.Event(), threading.Thread(target=self._run)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._ending.set()
        self._thread.join()

    def excuses(self, began, ended):
        return any(start <= ended and began <= end for start, end in self.excesses)

    def _run(self):
        while not self._ending.wait(self.random.uniform(0.2, 0.8)):
            self.outages += 1
            nodes = self.cluster.processes(role="node")
            if self.outages % self.excess_every == 0:
                self._exceed(self.random.sample(nodes, self.random.randint(6, 8)))
                continue
            rack = self.random.choice(nodes)["rack"]
            others = [node for node in nodes if node["rack"] != rack]
            victims = [node for node in nodes if node["rack"] == rack] + [
                self.random.choice(others)
            ]
            if self.random.random() < 0.25:
                victims += self.cluster.processes(role="gateway", rack=rack)
            self._break(victims, self.random.uniform(0.3, 2), paused_share=0.2)

    def _exceed(self, victims):
        self.excesses.append(span := [time.monotonic(), float("inf")])
        self.is_excessive = True
        self._break(victims, 5, paused_share=0)
        eventually(lambda: self.cluster.status()["healthy"])
        self.is_excessive, span[1] = False, time.monotonic()

    def _break(self, victims, down_s, paused_share):
        paused = [each for each in victims if self.random.random() < paused_share]
        for victim in victims:
            time.sleep(self.random.uniform(0, 0.3))
            self.cluster.send([victim], signal.SIGSTOP if victim in paused else signal.SIGKILL)
            (self.pauses if victim in paused else self.kills).append(time.monotonic())
        time.sleep(down_s)
        self.cluster.send(paused, signal.SIGCONT)
        self.cluster.start([each for each in victims if each not in paused])
