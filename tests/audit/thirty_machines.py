"""The audit of 30 real machines, played on one.

Each machine is a process that has a network namespace of its own and is held to one core. The
settings, the load, the faults and the limits are those that journals 0048 and 0053 record. On real
machines an operator runs the same watches and the same benchmark, and inflicts the faults by hand.
"""

import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np

from tests.audit import blows, logs
from tests.audit.deployment import Deployment
from tests.audit.nemesis import Nemesis, Stuck
from tests.audit.network import CLIENTS
from tests.audit.record import Record
from tests.local_cluster import is_alive

NODES = 20
OPTIONS = ["--rows-per-cell=20000", "--repair-after=8", "--collect-after=10"]
MOST_MIB = 4096
HEALING_SECONDS = 300

# Two watches run at a time, for 26 minutes in all. More follow if there are faults left.
WATCH_SECONDS = [480, 360, 360, 360]
# Faults wait this long for the last two watches to end their readings, and then strike anyway.
READING_SECONDS = 200
# A fault outlasts `--repair-after`, and none begins just before its watches end.
FAULT_SECONDS, CALM_SECONDS = 10, 30

# 250 visits of 4,000 rows every 38 s, to a sky of 11 million rows.
SKY = ["--scale=0.004", "--visits=250", "--detection-scale=0.1", "--earlier-nights=0"]
NIGHT_EVERY_SECONDS = 38


@contextmanager
def cut_off(nemesis, names):
    others = [*nemesis.victims.but(names), CLIENTS]
    links = [*itertools.product(names, others), *itertools.product(others, names)]
    with nemesis.cluster.network.losing(links):
        yield


@contextmanager
def powered_off(nemesis, names):
    """They die in silence. But what they had written and not synced is kept, as it might not be."""
    with ExitStack() as until_restarted, cut_off(nemesis, names):
        until_restarted.enter_context(blows.killed(nemesis, names))
        yield


VICTIMS = {
    "a node": lambda victims: victims.some(1, role="node"),
    "a gateway": lambda victims: victims.some(1, role="gateway"),
    "a follower": lambda victims: victims.but([victims.leader()], role="ledger")[:1],
    "the leader": lambda victims: [victims.leader()],
    "a rack": lambda victims: victims.rack(),
    "a rack and a node": lambda victims: victims.rack_and("node"),
    "a rack and the leader": lambda victims: _rack_and(victims, victims.leader()),
}
BLOWS = {
    "kill": blows.killed,
    "pause": blows.paused,
    "cut off": cut_off,
    "power off": powered_off,
    "wipe": blows.wiped,
    "roll back": blows.rolled_back,
}
_STOPS = {"kill": 7, "pause": 7, "cut off": 6, "power off": 5}
_FIRST_LOSSES = [("roll back", "a node"), ("wipe", "a rack and a node")]
_LOSSES = itertools.product(["wipe", "roll back"], list(VICTIMS)[:6])
FAULTS = [(blow, whom) for blow, count in _STOPS.items() for whom in list(VICTIMS)[:count]]
FAULTS += _FIRST_LOSSES + [fault for fault in _LOSSES if fault not in _FIRST_LOSSES]


def _rack_and(victims, name):
    rack = victims.rack()
    return rack if name in rack else [*rack, name]


class SmallMachines(Deployment):
    """A deployment whose processes have one core each, and can be started again."""

    def __init__(self, folder, binary):
        super().__init__(folder, NODES, OPTIONS, binary)
        self._processes.remove(self.newcomer)
        cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
        for process in self._processes:
            process |= {"core": next(cores), "dir": folder / "data" / process["name"]}
        self._children = []

    def __exit__(self, *_):
        for child in self._children:
            child.kill()
            child.wait()
        super().__exit__()

    def command(self, verb, name):
        assert verb == "start"
        (process,) = self.processes(name=name)
        process["pid"] = self._start(process).pid

    def _start(self, process):
        is_first_start = "pid" not in process
        line = [word for word in self._line(process) if is_first_start or word != "--found"]
        line = ["taskset", "-c", str(process["core"]), *line]
        # Linux shares the cores among sessions first.
        with (self.folder / "logs" / f"{process['name']}.log").open("ab") as log:
            child = subprocess.Popen(line, stdout=log, stderr=log, start_new_session=True)
        self._children.append(child)
        return child


class Audit:
    """The load on a running cluster, and the faults that strike it meanwhile."""

    def __init__(self, cluster, out, seed):
        self.cluster, self.out, self.seeds = cluster, out, itertools.count(seed)
        self.nemesis = Nemesis(
            cluster, cluster.console, Record(), np.random.default_rng(seed), lambda: None
        )
        self.began, self.clients, self.failures = time.monotonic(), {}, []
        self.peak_mib, self.has_ended = {}, threading.Event()
        # Until when the present watches send, and whose readings the faults wait for.
        self.load_ends, self.reading, self.has_faults_left = 0, ([], 0), True

    def play(self):
        self._start("load", "bench", "load", *SKY).wait()
        blows.keep_old_disks(self.nemesis)
        self.began = time.monotonic()
        nights = [f"--nights={sum(WATCH_SECONDS) // NIGHT_EVERY_SECONDS}", "--night=0"]
        nights += [f"--every={NIGHT_EVERY_SECONDS}", "--queries-per-second=2"]
        self._start("nights", "bench", "night", *SKY, *nights, self._secrets())
        with ThreadPoolExecutor(2) as pool:
            sampling, watching = pool.submit(self._sample), pool.submit(self._keep_watching)
            try:
                self._inflict_all()
            finally:
                self.has_faults_left = False
                watching.exception()
                codes = {name: child.wait() for name, child in self.clients.items()}
                self.has_ended.set()
        sampling.result(), watching.result()
        self._say(f"the most MiB that each process had: {self.peak_mib}")
        self.failures += [f"{name} exited with {code}" for name, code in codes.items() if code]
        self.failures += [
            f"{of} had {mib} MiB" for of, mib in self.peak_mib.items() if mib > MOST_MIB
        ]
        return self.failures + logs.panics(self.cluster.folder)

    def _inflict_all(self):
        nemesis = self.nemesis
        for blow, whom in FAULTS:
            while not self._is_time_for_a_fault():
                time.sleep(0.5)
            nemesis.kind, names = f"{blow} {whom}", VICTIMS[whom](nemesis.victims)
            self._say(f"{nemesis.kind}: {' '.join(names)}")
            with BLOWS[blow](nemesis, names):
                time.sleep(FAULT_SECONDS)
            ended = time.monotonic()
            # One more fault before health could rightly cost data.
            try:
                nemesis.wait_for("health", self._is_healthy, limit_seconds=HEALING_SECONDS)
            except Stuck:
                self.failures.append(f"no health in {HEALING_SECONDS} s after: {nemesis.kind}")
                return
            self._say(f"healthy {time.monotonic() - ended:.0f} s after: {nemesis.kind}")
            if dead := [of["name"] for of in self.cluster.processes() if not is_alive(of)]:
                self.failures.append(f"{' '.join(dead)} died, after: {nemesis.kind}")
                return

    def _is_healthy(self):
        return self.cluster.status().get("healthy")

    def _is_time_for_a_fault(self):
        now, (names, since) = time.monotonic(), self.reading
        # A watch prints nothing until it has read everything.
        have_read = all((self.out / f"{name}.txt").stat().st_size for name in names)
        return now + CALM_SECONDS < self.load_ends and (have_read or now > since + READING_SECONDS)

    def _keep_watching(self):
        more = (WATCH_SECONDS[-1] for _ in iter(lambda: self.has_faults_left, False))
        for seconds in itertools.chain(WATCH_SECONDS, more):
            names = [self._watch(seconds), self._watch(seconds, "--direct")]
            self.load_ends = time.monotonic() + seconds
            time.sleep(seconds)
            self.reading = names, time.monotonic()
            # Watches of small visits have the same users, and would cancel each other's queries.
            record, watch = self.out / names[0] / "record.pickle", self.clients[names[0]]
            while not record.exists() and watch.poll() is None:
                time.sleep(0.2)

    def _watch(self, seconds, *flags):
        seed = next(self.seeds)
        name = f"watch-{seed}"
        options = [f"--seed={seed}", f"--seconds={seconds}", f"--out={self.out / name}"]
        options += [f"--healing-seconds={HEALING_SECONDS}", f"--skyweave={self.cluster.binary}"]
        options += ["--within-promise", self._secrets(), *flags]
        self._start(name, "watch", *options, program=[sys.executable, "-m", "tests.audit"])
        return name

    def _sample(self):
        """Asks for health each second, besides the watches, and notes what memory is used."""
        fields = ["segments", "unmerged_segments", "scattered_segments", "endangered_segments"]
        with (self.out / "health.csv").open("w", buffering=1) as file:
            print("seconds", "load_average", *fields, "slowed_catalogs", sep=",", file=file)
            while not self.has_ended.wait(1):
                for process in self.cluster.processes():
                    name = process["name"]
                    self.peak_mib[name] = max(self.peak_mib.get(name, 0), _mib(process))
                if answer := self.cluster.console.run("health", "--json", "--timeout=30").stdout:
                    health = json.loads(answer)
                    row = [round(time.monotonic() - self.began), round(os.getloadavg()[0])]
                    row += [*map(health.get, fields), len(health.get("slowed_catalogs", []))]
                    print(*row, sep=",", file=file)

    def _start(self, name, *arguments, program=None):
        console = self.cluster.console
        access = [f"--url={console.url}", f"--token={console.token}"]
        line = [*(program or [console.binary]), *arguments, *access]
        with (self.out / f"{name}.txt").open("w") as output, self._log(name) as log:
            self.clients[name] = subprocess.Popen(
                [*line, f"--authority={console.authority}"],
                stdout=output,
                stderr=log,
                start_new_session=True,
            )
        return self.clients[name]

    def _log(self, name):
        return (self.out / f"{name}.log").open("w")

    def _secrets(self):
        return f"--secrets={self.cluster.console.secrets}"

    def _say(self, news):
        print(f"{time.monotonic() - self.began:5.0f} s: {news}", flush=True)


def _mib(process):
    """The memory that the kernel could not take back."""
    with suppress(OSError, TypeError):
        status = Path(f"/proc/{process['pid']}/status").read_text()
        return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10
    return 0


def play(work, out, seed, binary):
    """Gives what went wrong. The records, the reports and the logs go to `out`."""
    try:
        with SmallMachines(work, binary) as cluster:
            return Audit(cluster, out, seed).play()
    finally:
        shutil.copytree(work / "logs", out / "logs")
