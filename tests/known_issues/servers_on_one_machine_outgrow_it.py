"""A node, a gateway and a member of the ledger may share a machine of 4 GiB.

Each keeps within 4 GiB, but none knows of the others. Together they should fit too.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from tests.known_issues._scene import play
from tests.sharing.crowd import crowded, own_mib
from tests.sharing.test_every_entrance import USERS, Caller, stock


def stands(folder):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise", "--tls"
    with crowded(folder, *options) as cluster, ExitStack() as held:
        stock(cluster)
        calls = [call for user in USERS for call in Caller(cluster, user, held).everything()]
        with ThreadPoolExecutor(len(calls)) as pool:
            under_way, peak_mib = [pool.submit(call) for call in calls], 0
            while not all(call.done() for call in under_way):
                peak_mib = max(peak_mib, sum(map(own_mib, cluster.processes())))
                time.sleep(0.01)
    print(f"the three processes together reached {peak_mib} MiB")
    return peak_mib > 4096


if __name__ == "__main__":
    play(stands)
