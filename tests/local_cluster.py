"""A cluster of real processes on this machine, driven through the command line."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
import traceback
import urllib.request
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import ClassVar

import skyweave

BINARY = Path(sys.executable).with_name("skyweave")
BLOCK_PORTS = 32
LAST_LINES_OF_A_LOG = 25


def eventually(is_so, within_seconds=180, every_seconds=0.2):
    """Waits for a state that will last, for one that passes could be missed. Gives its value."""
    deadline = time.monotonic() + within_seconds
    while not (value := is_so()):
        if time.monotonic() >= deadline:
            caller = traceback.extract_stack(limit=2)[0]
            where = f"{Path(caller.filename).name}:{caller.lineno}"
            raise AssertionError(f"still {value!r} after {within_seconds} s: {where} {caller.line}")
        time.sleep(every_seconds)
    return value


def _states(process):
    """The kernel's letters for the threads that have not died, and `?` if one was missed."""

    def fields(folder):
        return (folder / "stat").read_text().rpartition(") ")[2].split()

    folder, states = Path(f"/proc/{process['pid']}"), []
    with suppress(OSError):  # The process, or one of its threads, has ended.
        for thread in (folder / "task").iterdir():
            with suppress(OSError):
                states.append(fields(thread)[0])
        states += "?" * (int(fields(folder)[17]) - len(states))
    return set(states) - {"Z", "X"}


def is_alive(process):
    return bool(_states(process))


def is_still(process):
    """A signal is only sent: until each thread has stopped or died, it may change the disk."""
    return _states(process) <= {"T"}


def _has_obeyed(process, number):
    states = _states(process)
    # Once one thread has stopped, the rest can only finish the system calls that they are in.
    is_stopping = not states or "T" in states
    return {signal.SIGKILL: not states, signal.SIGSTOP: is_stopping}.get(number, True)


class Cluster:
    """Up for the length of a `with` block."""

    all_up: ClassVar[list["Cluster"]] = []
    may_start: ClassVar[bool] = True

    def __init__(self, folder, *options, binary=BINARY):
        self.folder, self.options, self.binary = folder, options, binary
        self._claims = []

    def __enter__(self):
        assert self.may_start, "tests/untimed.py took this for a test that starts no cluster"
        self.description = json.loads(self.command("up", "--json", *self.options))
        self.all_up.append(self)
        return self

    def __exit__(self, kind=None, *_):
        try:
            if self in self.all_up:
                self.all_up.remove(self)
                if kind:
                    print(self.account(), file=sys.stderr)
            self.command("down")
        finally:
            while self._claims:
                self._claims.pop().close()

    def account(self):
        """What to keep of it when a test fails: who is dead or paused, and how each log ends."""
        lines = [f"The cluster in {self.folder}, at a load of {os.getloadavg()[0]:.0f}:"]
        for process in self.processes():
            states = _states(process) if "pid" in process else None
            state = f"has threads in {''.join(sorted(states))}" if states else "is dead"
            lines.append(f"{process['name']} {state}. Its log ends:")
            with suppress(OSError):
                log = Path(self.folder, "logs", f"{process['name']}.log")
                said = log.read_text(errors="replace").splitlines()[-LAST_LINES_OF_A_LOG:]
                lines += [f"  {line[:400]}" for line in said]
        return "\n".join(lines)

    def command(self, verb, *arguments):
        line = [self.binary, "cluster", verb, "--dir", self.folder, *arguments]
        output = subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout
        if verb in ("up", "add"):
            self._claim_ports()
        return output

    def _claim_ports(self):
        """Keeps other clusters off its ports while its processes are dead, as a launcher would."""
        ports = re.findall(r"127\.0\.0\.1:(\d+)", Path(self.folder, "cluster.json").read_text())
        for first in {int(port) // BLOCK_PORTS * BLOCK_PORTS for port in ports}:
            self._claims.append(socket.socket(type=socket.SOCK_DGRAM))
            with suppress(OSError):  # It is claimed already.
                self._claims[-1].bind(("127.0.0.1", first))

    def status(self):
        return json.loads(self.command("status", "--json"))

    def operate(self, *arguments, check=True):
        """Runs one of an operator's commands."""
        access = ["--url", self.description["url"], "--token", self.description["token"]]
        line = [self.binary, *arguments, *access]
        return subprocess.run(line, check=check, capture_output=True, text=True)

    def health(self):
        return json.loads(self.operate("health", "--json").stdout)

    def token(self, user, rights="read", *options):
        """A token with which `user` may read, or has other `rights`."""
        line = [self.binary, "token", "--secrets", Path(self.folder, "secrets"), "--user", user]
        return subprocess.check_output([*line, "--rights", rights, *options], text=True).strip()

    def connect(self, user=None):
        """Connects as the operator, or as a `user` who may only read."""
        token = self.token(user) if user else self.description["token"]
        authority = self.description.get("authority")
        return skyweave.connect(self.description["url"], token=token, authority=authority)

    def processes(self, **wanted):
        """The processes that have these fields, such as `role="node"`."""
        return [each for each in self.description["nodes"] if wanted.items() <= each.items()]

    def send(self, processes, number=signal.SIGKILL):
        """Returns once they are dead or paused, which on a full machine is not at once."""
        for process in processes:
            os.kill(process["pid"], number)
        for process in processes:
            eventually(partial(_has_obeyed, process, number), every_seconds=0.001)

    def start(self, processes, *, wiped=False):
        """Starts killed processes again, on their own disks or on empty ones."""
        for process in processes:
            if wiped:
                shutil.rmtree(process["dir"])
            self.command("start", process["name"])
        self.description = self.status()

    def counter(self, name, *, gateways=False):
        """A counter's sum over the first gateway and all the nodes or, if asked, all `gateways`."""
        count = len(self.processes(role="gateway")) if gateways else 1
        return sum(sum(self.counts(name, number).values()) for number in range(count))

    def counts(self, name, gateway=0):
        """A counter as one gateway shows it, by its labels. The gateway's own count has none."""
        page = self.processes(role="gateway")[gateway]["http"]
        headers = {"Authorization": f"Bearer {self.description['token']}"}
        request = urllib.request.Request(
            f"{page}/metrics?nodes=true&cluster=false", headers=headers
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            text = reply.read().decode()
        lines = re.findall(rf"^{name}(?:{{(.*)}})? (\S+)$", text, re.MULTILINE)
        return Counter({labels: float(count) for labels, count in lines})
