"""One member of the ledger is gone for good, and the rest lose their quorum by restarting.

The cluster should resume without a person, since four members run on sound disks.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import Cluster

CASES = {
    "the power fails": lambda name: name != "ledger-0",
    "two members restart": lambda name: name in ("ledger-1", "ledger-2"),
}


def answers_within(seconds, cluster, what):
    def count():
        assert cluster.connect().search("stars", timeout=10).count() == 10

    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if not fails(what, count):
            return True
        time.sleep(5)
    return False


def stays_down(folder, case):
    with Cluster(folder / case.replace(" ", "-"), "--nodes=5", "--gateways=1") as cluster:
        lost = cluster.processes(name="ledger-0")
        cluster.send(lost)
        cluster.connect().ingest("stars", rows(10), timeout=60)
        struck = [process for process in cluster.processes() if CASES[case](process["name"])]
        cluster.send(struck)
        cluster.start(struck)
        if answers_within(60, cluster, case):
            return False
        # This shows that the lost member was all that the others were waiting for.
        cluster.start(lost, wiped=True)
        assert answers_within(40, cluster, f"{case}, and a person starts an empty replacement")
        return True


def stands(folder):
    with ThreadPoolExecutor() as pool:
        return any(list(pool.map(lambda case: stays_down(folder, case), CASES)))


if __name__ == "__main__":
    play(stands)
