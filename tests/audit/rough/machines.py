"""A deployment whose processes can be started again, and whose disks can be made to misbehave."""

import os
import subprocess
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from tests.audit.console import Console
from tests.audit.deployment import Deployment
from tests.audit.network import Network

HTTP_PORT = 7180
# The operator has a machine of their own, and so can work while the clients are cut off.
OPERATOR = "operator"
FAULTY_DISK = Path(__file__).parents[2] / "cluster" / "faulty_disk.c"


@dataclass
class RemoteConsole(Console):
    network: Network | None = None

    def _line(self, *arguments):
        return self.network.line(OPERATOR, *super()._line(*arguments))


class Machines(Deployment):
    """`newcomer` is a spare machine here, on which nothing runs at first."""

    ROLES_WITH_FAULTY_DISKS = ("node", "gateway")

    def __init__(self, folder, node_count, options, binary):
        super().__init__(folder, node_count, options, binary)
        self.network = Network([*(each["name"] for each in self._processes), OPERATOR])
        self._processes.remove(self.newcomer)
        self._children, self._library = [], folder / "faulty_disk.so"
        build = ["cc", "-shared", "-fPIC", "-o", self._library, FAULTY_DISK, "-ldl"]
        subprocess.run(build, check=True)

    def __exit__(self, *_):
        for child in self._children:
            child.kill()
            child.wait()
        super().__exit__()

    @property
    def operator(self):
        return RemoteConsole(**vars(self.console), network=self.network)

    def status(self):
        return self.operator.health()

    def command(self, verb, name):
        assert verb == "start"
        [process] = self.processes(name=name)
        self.start(process)

    def start(self, process):
        """A member of the ledger that has no `pid` yet founds a new ledger."""
        process["pid"] = self._start(process).pid

    def memory_mib(self):
        """Of each process that runs, not counting the files that it has mapped."""
        sizes = {}
        for process in self._processes:
            with suppress(OSError, IndexError, KeyError):
                status = Path(f"/proc/{process['pid']}/status").read_text()
                sizes[process["name"]] = int(status.split("RssAnon:")[1].split()[0]) // 1024
        return sizes

    def _start(self, process):
        line = [word for word in self._line(process) if "pid" not in process or word != "--found"]
        line += [f"--http={process['host']}:{HTTP_PORT}"] * (process["role"] == "gateway")
        may_fail = process["role"] in self.ROLES_WITH_FAULTY_DISKS
        preload = {"LD_PRELOAD": str(self._library)} if may_fail else {}
        # Linux shares the cores among sessions first, so one machine's visits do not starve
        # another's queries.
        with (self.folder / "logs" / f"{process['name']}.log").open("ab") as log:
            child = subprocess.Popen(
                line, stdout=log, stderr=log, env=os.environ | preload, start_new_session=True
            )
        self._children.append(child)
        return child
