"""A cluster that is started by hand, and whose nodes are reached by host names."""

import socket
import subprocess
from collections import defaultdict

import skyweave
from tests.local_cluster import BINARY
from tests.skies import all_sky

MEMBERS, NODES = "abcde", [f"n{number}" for number in range(5)]
CLAIMS = []


def free_port():
    """It stays bound, so that nothing else is given it. A server can still listen there."""
    CLAIMS.append(claim := socket.socket())
    claim.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    claim.bind(("127.0.0.1", 0))
    return claim.getsockname()[1]


class Site:
    """Five members, five nodes and two gateways. Each runs under the command in `wrappers`."""

    def __init__(self, folder, wrappers):
        self.folder, self.secrets, self.wrappers = folder, folder / "secrets", wrappers
        self.ports, self.running = defaultdict(free_port), []

    def __enter__(self):
        try:
            self._start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.running:
            process.kill()
            process.wait()

    def _start(self):
        subprocess.run([BINARY, "secrets", self.secrets], check=True, capture_output=True)
        line = [BINARY, "token", "--secrets", self.secrets, "--user=operator", "--rights=admin"]
        self.token = subprocess.check_output(line, text=True).strip()
        members = [f"--member={of}={self._at(of)},{self._at(of + '-peer')}" for of in MEMBERS]
        for name in MEMBERS:
            listen = f"--listen={self._at(name)}", f"--peer-listen={self._at(name + '-peer')}"
            self._spawn(name, "ledger", name, *listen, *members, "--found")
        for name in NODES:
            self.node(name, "127.0.0.1")
        ledger = ",".join(map(self._at, MEMBERS))
        nodes = ",".join(f"{name}:{self.ports[name]}" for name in NODES)
        # The first becomes the steward.
        for name in "g0", "g1":
            listen = f"--listen={self._at(name)}", f"--http={self._at(name + '-http')}"
            self._spawn(name, "gateway", name, *listen, f"--ledger={ledger}", f"--nodes={nodes}")
            with skyweave.connect(self.url(name), self.token, timeout=90) as sky:
                sky.ingest(f"stars_{name}", all_sky(1, 10_000))

    def _at(self, name):
        return f"127.0.0.1:{self.ports[name]}"

    def _spawn(self, name, role, folder, *flags):
        line = [BINARY, role, "--name", name, "--dir", self.folder / folder]
        line += ["--secrets", self.secrets, *flags]
        self.running.append(
            subprocess.Popen([*self.wrappers[name], *line], stderr=subprocess.DEVNULL)
        )

    def node(self, name, machine):
        listen = f"--listen={machine}:{self.ports[name]}"
        self._spawn(name, "node", f"{name}-{machine}", f"--rack=rack-{name}", listen)

    def url(self, gateway):
        return f"grpc://{self._at(gateway)}"
