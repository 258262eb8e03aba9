"""Strikes a local cluster in the midst of a night, and prints how long the visits waited.

    python -m bench.failures --work /var/tmp/bench --blows rack-silent -- night --scale 0.01

What follows `--` is given to `skyweave bench`, and begins with `night` or `camera`. Each blow gets
a new cluster of ten nodes and five gateways. The rack that is struck has the ledger's leader.
"""

import argparse
import json
import os
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any

BLOWS = [
    "none",
    "rack-dies",
    "rack-silent",
    "rack-and-node-silent",
    "node-pauses",
    "leader-pauses",
    "gateway-starves",
    "gateway-resumes",
    "slow-disks",
]
FAULTY_DISK = Path(__file__).parents[1] / "tests/cluster/faulty_disk.c"
LONG_PAUSE_SECONDS = 11
RUNNING_SECONDS, STARVING_SECONDS = 0.002, 0.1

Process = dict[str, Any]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    option = parser.add_argument
    option("--work", required=True, type=Path, help="a folder for the clusters")
    option("--skyweave", type=Path, default=Path(sys.executable).with_name("skyweave"))
    option("--blows", nargs="+", choices=BLOWS, default=BLOWS)
    option("--seconds", type=int, default=36, help="of the night; the blow comes after a quarter")
    option("--lead", type=float, default=20, help="seconds in which the sender gets ready")
    option("load", nargs="+")
    options = parser.parse_args()
    for blow in options.blows:
        with tempfile.TemporaryDirectory(dir=options.work) as folder:
            print(f"== {blow}\n{play(options, blow, Path(folder))}", flush=True)


def play(options: argparse.Namespace, blow: str, folder: Path) -> str:
    library, place = folder / "faulty_disk.so", ["--dir", str(folder / "cluster")]
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, FAULTY_DISK, "-ldl"], check=True)
    up = [options.skyweave, "cluster", "up", *place, "--nodes=10", "--gateways=5", "--json"]
    cluster = json.loads(subprocess.check_output(up, env=os.environ | {"LD_PRELOAD": str(library)}))
    try:
        load = [options.skyweave, "bench", *options.load, f"--seconds={options.seconds}"]
        line, record = (
            [*load, f"--url={cluster['url']}", f"--token={cluster['token']}"],
            folder / "record.json",
        )
        is_camera = options.load[0] == "camera"
        if is_camera:
            subprocess.run([*line, "--load"], check=True, capture_output=True)
        start = time.time() + options.lead
        line += [f"--start-at={start}", f"--json={record}", *([] if is_camera else ["--unchecked"])]
        with subprocess.Popen(line, stdout=subprocess.DEVNULL) as sender:
            time.sleep(start + options.seconds / 4 - time.time())
            leader = find_leader(cluster["nodes"], folder / "cluster/secrets/ledger")
            strike(blow, cluster["nodes"], leader, lambda: sender.poll() is None)
    finally:
        send(cluster["nodes"], SIGCONT)
        subprocess.run(
            [options.skyweave, "cluster", "down", *place], check=True, capture_output=True
        )
    check = [*load, "--check"] if is_camera else [options.skyweave, "bench", "check"]
    return subprocess.run([*check, record], stdout=subprocess.PIPE, text=True, check=False).stdout


def find_leader(processes: list[Process], secrets: Path) -> Process:
    context = ssl.create_default_context(cafile=secrets / "ledger-authority.pem")
    context.load_cert_chain(secrets / "ledger.pem", secrets / "ledger.key")

    def leads(member: Process) -> bool:
        with closing(HTTPSConnection(member["address"], context=context)) as connection:
            connection.request("GET", "/metrics")
            return b"\nskyweave_ledger_is_leader 1" in connection.getresponse().read()

    return next(each for each in processes if each["role"] == "ledger" and leads(each))


def strike(
    blow: str, processes: list[Process], leader: Process, is_night: Callable[[], bool]
) -> None:
    rack = [each for each in processes if each["rack"] == leader["rack"]]
    [gateway] = [each for each in rack if each["role"] == "gateway"]
    node = next(each for each in processes if each["role"] == "node" and each not in rack)
    match blow:
        case "rack-dies":
            send(rack, SIGKILL)
            processes[:] = [each for each in processes if each not in rack]
        case "rack-silent":
            send(rack, SIGSTOP)
        case "rack-and-node-silent":
            send([*rack, node], SIGSTOP)
        case "node-pauses":
            send([node], SIGSTOP)
        case "leader-pauses":
            send([leader], SIGSTOP)
        case "gateway-starves":
            while is_night():
                send([gateway], SIGSTOP)
                time.sleep(STARVING_SECONDS)
                send([gateway], SIGCONT)
                time.sleep(RUNNING_SECONDS)
        case "gateway-resumes":
            send(rack, SIGSTOP)
            time.sleep(LONG_PAUSE_SECONDS)
            send([gateway], SIGCONT)
        case "slow-disks":
            for process in (leader, node):
                Path(f"{process['dir']}.slow-syncs").touch()


def send(processes: list[Process], signal: int) -> None:
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(process["pid"], signal)


if __name__ == "__main__":
    main()
