"""A local cluster whose memory and processor time are watched, for the scripts about limits."""

import os
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

import skyweave
from tests.local_cluster import Cluster

BUDGET_MIB = 4096

# A server that passes this is ended, to spare the machine.
ENDED_AT_MIB = 7000


def anonymous_mib(process):
    """Resident memory that is not the cache of a file."""
    with suppress(OSError, IndexError):
        status = Path(f"/proc/{process['pid']}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) >> 10
    return 0


def keep_to_cores(count):
    """Keeps this process, and the servers that it starts, to so many cores."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-count:])


def seen(stands, what):
    """Prints `what` a script saw, and gives whether its bug `stands`."""
    print(what)
    return stands


class Watched(Cluster):
    def __enter__(self):
        super().__enter__()
        self.forget_peaks()
        threading.Thread(target=self._watch, daemon=True).start()
        return self

    def _watch(self):
        while self in self.all_up:
            for process in self.processes():
                role, size = process["role"], anonymous_mib(process)
                self._peaks[role] = max(self.peak(role), size)
                if size > ENDED_AT_MIB:
                    os.kill(process["pid"], signal.SIGKILL)
            time.sleep(0.02)

    def peak(self, role):
        """The most memory that any server of this role has had, in MiB."""
        return self._peaks.get(role, 0)

    def forget_peaks(self):
        self._peaks = {}

    def cpu(self, role):
        """The processor time of all servers of this role, in seconds."""
        stats = (Path(f"/proc/{of['pid']}/stat").read_text() for of in self.processes(role=role))
        ticks = (int(field) for stat in stats for field in stat.rpartition(") ")[2].split()[11:13])
        return sum(ticks) / os.sysconf("SC_CLK_TCK")

    def values_read(self):
        """How many values the nodes have read from segments, once they have had time to say."""
        time.sleep(3)
        return self.counter("skyweave_values_read_total")

    def connect_as(self, user, rights="read,ingest"):
        return skyweave.connect(self.description["url"], self.token(user, rights), progress=False)
