"""Three members of the ledger lose their disks at once, while the other two go on running.

Those two have every entry, and the nodes have every row. An operator who accepts the risk, by
naming the three in `--presume-lost`, should get the cluster back without a back-up.
"""

import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import BINARY, Cluster


def addresses(member):
    """Where a running member is reached by clients, and by the other members."""
    line = Path(f"/proc/{member['pid']}/cmdline").read_text().split("\0")
    flags = ["--advertise-client-urls", "--initial-advertise-peer-urls"]
    return [line[line.index(flag) + 1].removeprefix("https://") for flag in flags]


def stands(folder):
    with Cluster(folder / "cluster", "--nodes=5", "--gateways=1") as cluster, ExitStack() as ends:
        cluster.connect().ingest("stars", rows(10), timeout=60)
        members = {each["name"]: addresses(each) for each in cluster.processes(role="ledger")}
        lost = list(members)[:3]
        cluster.send(cluster.processes(role="ledger")[:3])
        shared = [f"--member={name}={client},{peer}" for name, (client, peer) in members.items()]
        shared += ["--secrets", folder / "cluster/secrets", "--presume-lost", ",".join(lost)]
        for name in lost:
            own = ["--name", name, "--dir", folder / name, "--listen", members[name][0]]
            line = [BINARY, "ledger", *own, "--peer-listen", members[name][1], *shared]
            replacement = ends.enter_context(subprocess.Popen(line))
            ends.callback(replacement.kill)

        def count():
            assert cluster.connect().search("stars", timeout=10).count() == 10

        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            if not fails("a search", count):
                return False
            assert replacement.poll() is None
        return True


if __name__ == "__main__":
    play(stands)
