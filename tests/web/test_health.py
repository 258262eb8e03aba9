"""`skyweave health`, asked of a store that is served."""

import subprocess

from tests.local_cluster import BINARY, eventually
from tests.web.sites import serve


def test_a_sound_store_is_healthy_once_its_server_has_read_it_through(store):
    with serve(store) as served:
        line = [BINARY, "health", "--check", "--url", served["url"], "--token", served["token"]]
        eventually(lambda: subprocess.run(line, capture_output=True).returncode == 0, 60)
