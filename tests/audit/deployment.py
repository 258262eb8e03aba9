"""A cluster set up as on real machines, with each process in a network namespace of its own."""

import subprocess
import time
from contextlib import ExitStack

from tests.audit.console import Console
from tests.audit.network import Network

RACKS = 5
PORTS = {"node": 7101, "gateway": 7100, "ledger": 7379}
PEER_PORT = 7380
STARTING_SECONDS = 60


class Deployment:
    """Up for the length of a `with` block. `options` are the gateways'."""

    def __init__(self, folder, node_count, options, binary):
        self.folder, self.options, self.binary = folder, options, binary
        counts = {"ledger": RACKS, "gateway": RACKS, "node": node_count + 1}
        self._processes = [
            {"name": f"{role}-{number}", "role": role, "rack": f"rack-{number % RACKS}"}
            for role, count in counts.items()
            for number in range(count)
        ]
        # It runs from the start, but no gateway is told of it until it is joined.
        self.newcomer = self._processes[-1]
        self.network = Network([process["name"] for process in self._processes])
        for process in self._processes:
            process["host"] = self.network.address(process["name"])
            process["address"] = f"{process['host']}:{PORTS[process['role']]}"
            process["dir"] = folder / "data" / process["name"]

    def __enter__(self):
        with ExitStack() as stack:
            stack.enter_context(self.network)
            self.console = self._make_secrets()
            (self.folder / "logs").mkdir()
            for process in self._processes:
                child = self._start(process)
                stack.callback(child.wait)
                stack.callback(child.kill)
                process["pid"] = child.pid
            deadline = time.monotonic() + STARTING_SECONDS
            while not self.status().get("healthy"):
                if time.monotonic() > deadline:
                    raise RuntimeError(f"the cluster did not start; see {self.folder}/logs")
                time.sleep(0.2)
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._stack.close()

    def status(self):
        return self.console.health()

    def processes(self, **wanted):
        return [each for each in self._processes if wanted.items() <= each.items()]

    def _make_secrets(self):
        secrets = self.folder / "secrets"
        hosts = [f"--host={each['host']}" for each in self._processes if each["role"] != "node"]
        subprocess.run([self.binary, "secrets", secrets, *hosts], check=True, capture_output=True)
        line = [self.binary, "token", "--secrets", secrets, "--user=audit", "--rights=admin"]
        token = subprocess.check_output(line, text=True).strip()
        url = f"grpc+tls://{self._addresses('gateway')}"
        return Console(self.binary, url, token, secrets / "authority.pem", secrets)

    def _addresses(self, role):
        known = (each for each in self.processes(role=role) if each is not self.newcomer)
        return ",".join(each["address"] for each in known)

    def _start(self, process):
        with (self.folder / "logs" / f"{process['name']}.log").open("ab") as log:
            return subprocess.Popen(self._line(process), stdout=log, stderr=log)

    def _line(self, process):
        name, role = process["name"], process["role"]
        members = [
            f"--member={each['name']}={each['address']},{each['host']}:{PEER_PORT}"
            for each in self.processes(role="ledger")
        ]
        peers = [f"--ledger={self._addresses('ledger')}", f"--nodes={self._addresses('node')}"]
        peer_listen = f"--peer-listen={process['host']}:{PEER_PORT}"
        options = {
            "node": [f"--name={name}", f"--rack={process['rack']}"],
            "gateway": ["--tls", *peers, *self.options],
            "ledger": [f"--name={name}", "--found", peer_listen, *members],
        }[role]
        options += [f"--listen={process['address']}", f"--secrets={self.folder / 'secrets'}"]
        options += ["--dir", process["dir"]]
        return self.network.line(process.get("machine", name), self.binary, role, *options)
