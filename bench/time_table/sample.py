"""Reads this machine's counters ten times a second, until it is sent SIGTERM.

    python3 sample.py --name n17 --role node > n17.samples

Start it on every machine after the servers, and before the load. It needs only Linux and Python's
own library, so this one file can be copied there. The first line is a JSON object that describes
the machine. Each later line has the numbers that are named in its `columns`, which only rise.
"""

import argparse
import json
import os
import signal
import sys
import time
import zlib
from contextlib import suppress
from pathlib import Path

STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
COLUMNS = ["unix", *STATES, "own_user", "own_system", "sampler"]
COLUMNS += ["cpu_pressure", "io_pressure", "received", "sent", "read", "written"]
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    option = parser.add_argument
    option("--name", required=True, help="of the machine, as its server's --name")
    option("--role", required=True, help="such as node, gateway, ledger or sender")
    option("--every", type=float, default=0.1, help="seconds between readings")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    machine = {"name": options.name, "role": options.role, "cores": os.cpu_count()}
    print(json.dumps(machine | {"yardstick_ms": yardstick_ms(), "columns": COLUMNS}), flush=True)
    servers = Servers()
    while True:
        time.sleep(options.every - time.time() % options.every)
        seconds = [time.time(), *processor(), *servers.seconds(), time.process_time()]
        seconds += [pressure("cpu"), pressure("io")]
        print(*(f"{each:.3f}" for each in seconds), *network(), *disks(), flush=True)


def yardstick_ms() -> float:
    """The least processor time that a fixed piece of work takes here, to tell slow machines by."""
    text = b"".join(b"%d" % (number * number) for number in range(30_000))

    def once() -> float:
        began = time.process_time()
        zlib.compress(text)
        return time.process_time() - began

    return round(1000 * min(once() for _ in range(5)), 2)


class Servers:
    """The processes called skyweave. One that has ended keeps its last reading."""

    LOOK_EVERY_SECONDS = 2

    def __init__(self) -> None:
        self._living: list[Path] = []
        self._ticks: dict[Path, list[int]] = {}
        self._next_look = 0.0

    def seconds(self) -> list[float]:
        """Their time so far in their own code, and in the kernel."""
        if time.monotonic() > self._next_look:
            self._next_look = time.monotonic() + self.LOOK_EVERY_SECONDS
            self._living = list(Path("/proc").glob("[0-9]*/stat"))
        living, self._living = self._living, []
        for path in living:
            with suppress(OSError):
                name, _, rest = path.read_text().rpartition(")")
                if name.endswith("(skyweave"):
                    self._ticks[path] = [int(ticks) for ticks in rest.split()[11:13]]
                    self._living.append(path)
        return [sum(each[at] for each in self._ticks.values()) / TICKS_PER_SECOND for at in (0, 1)]


def processor() -> list[float]:
    with open("/proc/stat") as lines:
        ticks = next(lines).split()[1 : 1 + len(STATES)]
    return [int(each) / TICKS_PER_SECOND for each in ticks]


def pressure(resource: str) -> float:
    """Seconds in which some thread was waiting for it, or 0 if this kernel does not count them."""
    try:
        return int(Path("/proc/pressure", resource).read_text().split()[4].split("=")[1]) / 1e6
    except OSError:
        return 0


def network() -> list[int]:
    """Bytes received and sent on the busiest link, for a tunnel's bytes are on two."""
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    links = [line.partition(":") for line in lines]
    counts = [numbers.split() for name, _, numbers in links if name.strip() != "lo"]
    return [max((int(each[at]) for each in counts), default=0) for at in (0, 8)]


def disks() -> list[int]:
    """Bytes read and written on real devices, for those of a virtual one pass through them."""
    devices = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    real = [each for each in devices if os.path.exists(f"/sys/block/{each[2]}/device")]
    return [SECTOR_BYTES * sum(int(each[at]) for each in real) for at in (5, 9)]


if __name__ == "__main__":
    main()
