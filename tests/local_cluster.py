"""A cluster of real processes on this machine, driven through the command line."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import skyweave

BINARY = Path(sys.executable).with_name("skyweave")


def eventually(is_so):
    deadline = time.monotonic() + 180
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.2)


class Cluster:
    """Up for the length of a `with` block."""

    def __init__(self, folder, *options, binary=BINARY):
        self.folder, self.options, self.binary = folder, options, binary

    def __enter__(self):
        self.description = json.loads(self.command("up", "--json", *self.options))
        return self

    def __exit__(self, *_):
        self.command("down")

    def command(self, verb, *arguments):
        line = [self.binary, "cluster", verb, "--dir", self.folder, *arguments]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout

    def status(self):
        return json.loads(self.command("status", "--json"))

    def operate(self, *arguments, check=True):
        """Runs one of an operator's commands."""
        access = ["--url", self.description["url"], "--token", self.description["token"]]
        line = [self.binary, *arguments, *access]
        return subprocess.run(line, check=check, capture_output=True, text=True)

    def health(self):
        return json.loads(self.operate("health", "--json").stdout)

    def token(self, user, rights="read"):
        """A token with which `user` may read, or has other `rights`."""
        line = [self.binary, "token", "--secrets", Path(self.folder, "secrets"), "--user", user]
        return subprocess.check_output([*line, "--rights", rights], text=True).strip()

    def connect(self, user=None):
        """Connects as the operator, or as a `user` who may only read."""
        token = self.token(user) if user else self.description["token"]
        authority = self.description.get("authority")
        return skyweave.connect(self.description["url"], token=token, authority=authority)

    def processes(self, **wanted):
        """The processes that have these fields, such as `role="node"`."""
        return [each for each in self.description["nodes"] if wanted.items() <= each.items()]

    def send(self, processes, number=signal.SIGKILL):
        for process in processes:
            os.kill(process["pid"], number)

    def start(self, processes, *, wiped=False):
        """Starts killed processes again, on their own disks or on empty ones."""
        for process in processes:
            if wiped:
                shutil.rmtree(process["dir"])
            self.command("start", process["name"])
        self.description = self.status()

    def counter(self, name, *, gateways=False):
        """A counter's sum over the first gateway and all the nodes or, if asked, all `gateways`."""
        pages = [each["http"] for each in self.processes(role="gateway")]
        return sum(self._counter_at(page, name) for page in (pages if gateways else pages[:1]))

    def _counter_at(self, page, name):
        headers = {"Authorization": f"Bearer {self.description['token']}"}
        request = urllib.request.Request(f"{page}/metrics", headers=headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            text = reply.read().decode()
        return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))
