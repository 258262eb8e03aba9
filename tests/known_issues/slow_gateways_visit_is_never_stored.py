"""A large visit with `associate` is never stored through a gateway that sends 10 Mbit/s, while
another sender works in its field. This needs root, nftables and tc, for a network of its own."""

import os
import subprocess
import sys
import threading
import time

from tests.known_issues._members import Site
from tests.known_issues._scene import fails, play, rows

GROUP = 7100
SLOW_LINK = f"""
ip link set lo mtu 1500 gso_max_size 1500
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 10mbit
tc qdisc add dev lo parent 1:1 pfifo limit 100
nft add table ip rates
nft add chain ip rates out '{{ type filter hook output priority 0; }}'
nft add rule ip rates out meta skgid {GROUP} meta priority set 1:1
"""


def stands(folder):
    assert "--inside" in sys.argv, "this needs root"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Site(folder) as site:
        site.gateways = ["g0", "g1", "g2"]
        site.wrappers["g0"] = ["setpriv", f"--regid={GROUP}", "--clear-groups"]
        site.up()
        slow, other = site.connect("g0"), site.connect("g1", "g2")
        other.ingest("night", rows(20, 1), associate=1)

        def keep_sending():
            for count in range(50, 950):  # Each count gives other rows, which found new objects.
                other.ingest("night", rows(count, 1), associate=1)
                time.sleep(0.2)

        subprocess.run(["sh", "-ec", SLOW_LINK], check=True)
        threading.Thread(target=keep_sending, daemon=True).start()
        visit = rows(120_000, 1)
        return fails("the visit", lambda: slow.ingest("night", visit, associate=1, timeout=60))


if __name__ == "__main__":
    if "--inside" not in sys.argv and os.geteuid() == 0:
        os.execlp("unshare", "unshare", "--net", sys.executable, "-m", __spec__.name, "--inside")
    play(stands)
