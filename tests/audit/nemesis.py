"""Breaks a local cluster in seeded ways, one fault at a time, and mends it again."""

import os
import shutil
import signal
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext, suppress
from http.client import HTTPSConnection
from pathlib import Path

from tests.audit.record import Fault

# How long a fault beyond the promise lasts. One within it lasts until every client has got on.
OUTAGE_SECONDS = 3
LOSSES = ("flip-running", "flip-stopped", "roll-back", "wipe")


def _is_alive(process):
    line = ["ps", "-o", "stat=", "-p", str(process["pid"])]
    state = subprocess.run(line, capture_output=True, text=True, check=False).stdout.strip()
    return bool(state) and (not state.startswith("Z") or "l" in state)


class Nemesis:
    """Nothing makes lost copies again, so only the disks of one rack and one process are harmed."""

    def __init__(self, cluster, record, random, await_progress):
        self.cluster, self.record, self.random = cluster, record, random
        self.await_progress = await_progress
        self.doomed, self.harmed = self._rack_and_one(), set()

    def outages(self):
        """Faults that leave every disk as it was."""
        targets = {
            "a node": lambda: self._some(1, role="node"),
            "a gateway": lambda: self._some(1, role="gateway"),
            "the leader": lambda: [self._leader()],
            "a rack": self._rack,
            "a rack and one": self._rack_and_one,
            "a rack and the leader": lambda: sorted({*self._rack(), self._leader()}),
        }
        faults = [
            lambda blow=blow, label=label: blow(label, targets[label]())
            for blow in (self._kill, self._pause)
            for label in targets
        ]
        return self._shuffled(faults)

    def disasters(self):
        """Faults beyond the promise, under which calls may fail but never lie."""
        most = len(self._names(role="node")) * 2 // 3
        faults = [
            lambda: self._kill("most nodes", self._some(most, role="node")),
            lambda: self._pause("most nodes", self._some(most, role="node")),
            lambda: self._kill("most of the ledger", self._some(3, role="ledger")),
            lambda: self._kill("everything", self._names()),
            lambda: self._mid_commit("kill", self._killed),
            lambda: self._mid_commit("pause", self._paused),
        ]
        return self._shuffled(faults)

    def losses(self, kinds):
        """Faults that harm disks for good. `keep_old_disks` comes first."""
        return self._shuffled([lambda kind=kind: self._harm(kind) for kind in kinds])

    def keep_old_disks(self):
        with self._fault("pause to copy disks", self.doomed), self._paused(self.doomed):
            for name in self.doomed:
                shutil.copytree(self._process(name)["dir"], self._old_disk(name))

    def _kill(self, label, names):
        with self._fault(f"kill {label}", names) as fault, self._killed(names):
            self._hold(fault)

    def _pause(self, label, names):
        with self._fault(f"pause {label}", names) as fault, self._paused(names):
            self._hold(fault)

    def _mid_commit(self, label, blow):
        """Commits pile up at a frozen ledger, which wakes once their gateways cannot hear it."""
        gateways, ledger = self._some(4, role="gateway"), self._names(role="ledger")
        with self._fault(f"{label} gateways in mid-commit", gateways + ledger) as fault:
            self._signal(ledger, signal.SIGSTOP)
            time.sleep(0.4)
            with blow(gateways):
                self._signal(ledger, signal.SIGCONT)
                self._hold(fault)

    def _harm(self, kind):
        self.harmed.update(self.doomed)
        is_live = kind == "flip-running"
        damage = {"wipe": self._wipe, "roll-back": self._roll_back}.get(kind, self._flip_bytes)
        with self._fault(f"{kind} a rack and one", self.doomed) as fault:
            with nullcontext() if is_live else self._killed(self.doomed):
                for name in self.doomed:
                    damage(name)
            self._hold(fault)

    def _flip_bytes(self, name):
        # The number of packs depends on timing, and must not sway the choice of later faults.
        random = self.random.spawn(1)[0]
        for pack in sorted(Path(self._process(name)["dir"]).rglob("*.pack")):
            with suppress(FileNotFoundError), pack.open("r+b") as file:
                size = os.fstat(file.fileno()).st_size
                for offset in random.integers(size, size=5) if size else []:
                    byte = os.pread(file.fileno(), 1, offset)[0]
                    os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)

    def _wipe(self, name):
        shutil.rmtree(self._process(name)["dir"])

    def _roll_back(self, name):
        self._wipe(name)
        shutil.copytree(self._old_disk(name), self._process(name)["dir"])

    @contextmanager
    def _fault(self, kind, names):
        fault = Fault(kind, names, self._is_promised({*names, *self.harmed}), time.monotonic())
        self.record.faults.append(fault)
        yield fault
        fault.ended = time.monotonic()
        for name in set(self._names()) - self.harmed:
            if not _is_alive(self._process(name)):
                self.record.crashes.append(f"{name}, after {kind}")

    def _is_promised(self, names):
        racks = [self._process(name)["rack"] for name in names]
        return len(racks) - max(map(racks.count, racks)) <= 1

    def _hold(self, fault):
        if fault.is_promised:
            self.await_progress()
        else:
            time.sleep(OUTAGE_SECONDS)

    @contextmanager
    def _killed(self, names):
        with self._blow("kill", names):
            self._signal(names, signal.SIGKILL)
            while any(_is_alive(self._process(name)) for name in names):
                time.sleep(0.01)
        yield
        # Together, for a ledger member may wait for its peers, and a gateway for the ledger.
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(self._start, names))
        self.cluster.description = self.cluster.status()

    def _start(self, name):
        # One that stays dead is noted when the fault ends.
        with suppress(subprocess.CalledProcessError):
            self.cluster.command("start", name)

    @contextmanager
    def _paused(self, names):
        with self._blow("pause", names):
            self._signal(names, signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal(names, signal.SIGCONT)

    @contextmanager
    def _blow(self, kind, names):
        began = time.monotonic()
        yield
        if gateways := [name for name in self._names(role="gateway") if name in names]:
            self.record.gateway_blows.append(Fault(kind, gateways, True, began, time.monotonic()))

    def _signal(self, names, number):
        for process in map(self._process, names):
            if process["pid"]:
                with suppress(ProcessLookupError):
                    os.kill(process["pid"], number)

    def _leader(self):
        """Asks the members, as the cluster's operator. Clients are at work, so there is one."""
        secrets = self.cluster.folder / "secrets" / "ledger"
        context = ssl.create_default_context(cafile=secrets / "ledger-authority.pem")
        context.load_cert_chain(secrets / "ledger.pem", secrets / "ledger.key")
        for member in self.cluster.processes(role="ledger") * 20:
            connection = HTTPSConnection(member["address"], context=context, timeout=5)
            with suppress(ConnectionError, TimeoutError), closing(connection):
                connection.request("GET", "/metrics")
                if b"\netcd_server_is_leader 1" in connection.getresponse().read():
                    return member["name"]
        raise AssertionError("the ledger has no leader")

    def _rack(self):
        return self._names(rack=self._process(self._some(1)[0])["rack"])

    def _rack_and_one(self):
        rack = self._rack()
        role = self._shuffled(["node", "node", "node", "ledger"])[0]
        others = [name for name in self._names(role=role) if name not in rack]
        return rack + self._shuffled(others)[:1]

    def _some(self, count, **wanted):
        return self._shuffled(self._names(**wanted))[:count]

    def _shuffled(self, items):
        return [items[index] for index in self.random.permutation(len(items))]

    def _names(self, **wanted):
        return [process["name"] for process in self.cluster.processes(**wanted)]

    def _process(self, name):
        return self.cluster.processes(name=name)[0]

    def _old_disk(self, name):
        return self.cluster.folder / "old-disks" / name
