"""A reader that is paused behind a slow line keeps its query for longer than 25 seconds.

This needs root and tc, for a network of its own.
"""

import os
import signal
import subprocess
import sys
import time

from tests.known_issues._scene import play, rows, until
from tests.local_cluster import Cluster

READ = "import sys, skyweave; skyweave.connect(*sys.argv[1:]).match('a', 'a', 30).to_arrow()"
SLOW_LINE = """
ip link set lo mtu 1500 gso_max_size 1500
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 200kbit
tc qdisc add dev lo parent 1:1 pfifo limit 14
tc filter add dev lo parent 1: u32 match ip sport {port} 0xffff flowid 1:1
"""


def stands(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(folder, "--gateways=1") as cluster, cluster.connect() as sky:
        sky.ingest("a", rows(400_000, 1))
        url, token = cluster.description["url"], cluster.description["token"]
        subprocess.run(["sh", "-ec", SLOW_LINE.format(port=url.rsplit(":")[-1])], check=True)
        with subprocess.Popen([sys.executable, "-c", READ, url, token]) as reader:
            try:
                until(sky.queries, 60, "the query to begin", every=0.3)
                time.sleep(10)
                reader.send_signal(signal.SIGSTOP)
                paused = time.monotonic()
                until(lambda: not sky.queries(), 150, "the query to end", every=0.3)
            finally:
                reader.kill()
        print(f"the query ended {(seconds := time.monotonic() - paused):.0f} s after the pause")
        return seconds > 26


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        os.execlp("unshare", "unshare", "--net", *sys.orig_argv, "--inside")
    play(stands)
