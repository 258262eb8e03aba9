"""A server whose log nobody reads."""

import fcntl
import json
import subprocess
from pathlib import Path

from tests.local_cluster import Cluster

# The smallest that a pipe can be. A few dozen lines fill it.
PIPE_BYTES = 4096
QUERIES = 100


def test_a_gateway_goes_on_answering_and_its_log_catches_up(tmp_path):
    with Cluster(tmp_path, "--nodes=5", "--gateways=1") as cluster, cluster.connect() as sky:
        sky.ingest("stars", {"id": [1], "ra": [1.0], "dec": [1.0]}, timeout=60)
        [first] = cluster.processes(role="gateway")
        line = Path(f"/proc/{first['pid']}/cmdline").read_text().split("\0")[:-1]
        cluster.send([first])
        with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as gateway:
            try:
                fcntl.fcntl(gateway.stderr, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
                for _ in range(QUERIES):
                    assert sky.search("stars", timeout=60).count() == 1
                news = (json.loads(line)["message"] for line in gateway.stderr)
                for _ in range(QUERIES):
                    assert "answered" in news
            finally:
                gateway.kill()
