"""Work stops when its call times out. That should hold for compiling a long condition too."""

import time

from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import Cluster, eventually
from tests.sharing.crowd import processor_seconds


def stands(folder):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
    with Cluster(folder, *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", rows(2))
        [gateway] = cluster.processes(role="gateway")

        def search(least, timeout):
            return sky.search("stars", where=f"id{'+1' * 250} > {least}").count(timeout=timeout)

        def is_idle():
            before = processor_seconds(gateway)
            time.sleep(1)
            return processor_seconds(gateway) - before < 0.05

        began = processor_seconds(gateway)
        search(0, 150)
        whole = processor_seconds(gateway) - began
        assert fails("the search", lambda: search(1, whole / 5))
        timed_out = processor_seconds(gateway)
        eventually(is_idle)
        late = processor_seconds(gateway) - timed_out
    print(f"compiling takes {whole:.1f} s, and {late:.1f} s were spent after its timeout")
    return late > whole / 5


if __name__ == "__main__":
    play(stands)
