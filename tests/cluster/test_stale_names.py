"""Health returns though one gateway still finds the old machines under replaced nodes' names."""

import subprocess
from collections import defaultdict

import pytest

from tests.cluster.named_hosts import Site
from tests.local_cluster import BINARY, eventually


def with_hosts(file):
    return ["unshare", "--mount", "sh", "-ec", f'mount --bind {file} /etc/hosts; exec "$@"', "-"]


def point(file, replaced):
    lines = (f"127.0.0.{1 + (number < replaced)} n{number}\n" for number in range(5))
    file.write_text("127.0.0.1 localhost\n" + "".join(lines))


def test_a_gateway_with_stale_host_names_undoes_no_replacement(tmp_path):
    def is_healthy():
        line = [BINARY, "health", "--check", "--url", site.url("g1"), "--token", site.token]
        return subprocess.run(line, capture_output=True).returncode == 0

    fresh, stale = tmp_path / "hosts", tmp_path / "stale-hosts"
    point(fresh, 0)
    point(stale, 0)
    if subprocess.run([*with_hosts(fresh), "true"], capture_output=True).returncode:
        pytest.skip("it needs the right to mount")
    with Site(tmp_path, defaultdict(lambda: with_hosts(fresh), g0=with_hosts(stale))) as site:
        eventually(is_healthy, within_seconds=60)
        for number in range(4):
            site.node(f"n{number}", "127.0.0.2")
            point(fresh, number + 1)
            eventually(is_healthy, within_seconds=60, every_seconds=0.5)
