"""Any cluster, as its operator reaches it from outside."""

import json
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

import skyweave
from tests.audit.nemesis import HEALING_SECONDS

HEALTH_SECONDS = 10


@dataclass
class Console:
    binary: Path
    url: str
    token: str
    authority: Path | None = None
    secrets: Path | None = None

    def of_reader(self, user):
        """The cluster as a user reaches it who may only read. It takes `secrets`."""
        line = [self.binary, "token", "--secrets", self.secrets, "--user", user, "--rights=read"]
        return replace(self, token=subprocess.check_output(line, text=True).strip())

    def connect(self):
        return skyweave.connect(self.url, token=self.token, authority=self.authority)

    def command(self, *arguments):
        line = self._line(*arguments)
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL, timeout=HEALING_SECONDS)

    def run(self, *arguments):
        """A command that may fail."""
        return subprocess.run(self._line(*arguments), capture_output=True, text=True, check=False)

    def health(self):
        """What the cluster says of itself, or an empty dict if it does not answer."""
        line = self._line("health", "--json")
        try:
            done = subprocess.run(line, capture_output=True, text=True, timeout=HEALTH_SECONDS)
        except subprocess.TimeoutExpired:
            return {}
        # Bad usage or a bad token must not pass for an outage.
        if done.returncode in (2, 4):
            raise RuntimeError(done.stderr)
        return json.loads(done.stdout or "{}")

    def node(self, name):
        return next((node for node in self.health().get("nodes", []) if node["name"] == name), {})

    def _line(self, *arguments):
        trust = ["--authority", self.authority] if self.authority else []
        return [self.binary, *arguments, "--url", self.url, "--token", self.token, *trust]
