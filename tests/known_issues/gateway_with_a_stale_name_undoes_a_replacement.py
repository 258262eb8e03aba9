"""Health never returns if one gateway still finds the old machines under replaced nodes' names.

This needs root, for each process has a file of hosts of its own.
"""

import subprocess
from collections import defaultdict

from tests.known_issues._members import Site, until
from tests.known_issues._scene import play
from tests.local_cluster import BINARY


def with_hosts(file):
    return ["unshare", "--mount", "sh", "-ec", f'mount --bind {file} /etc/hosts; exec "$@"', "-"]


def point(file, replaced):
    lines = (f"127.0.0.{1 + (number < replaced)} n{number}\n" for number in range(5))
    file.write_text("127.0.0.1 localhost\n" + "".join(lines))


def stands(folder):
    def is_healthy():
        line = [BINARY, "health", "--check", "--url", site.url("g1"), "--token", site.token]
        return subprocess.run(line, capture_output=True).returncode == 0

    fresh, stale = folder / "hosts", folder / "stale-hosts"
    point(fresh, 0)
    point(stale, 0)
    with Site(folder, defaultdict(lambda: with_hosts(fresh), g0=with_hosts(stale))) as site:
        until(is_healthy, 60, "health")
        for number in range(4):
            site.node(f"n{number}", "127.0.0.2")
            point(fresh, number + 1)
            if not until(is_healthy, 60, every=0.5):
                print(f"health did not return after node {number} was replaced")
                return True
    return False


if __name__ == "__main__":
    play(stands)
