"""Work stops when its call times out. That should hold for a window or a sort in SQL too."""

import time

from tests.known_issues._scene import fails, play
from tests.local_cluster import Cluster, eventually
from tests.sharing.crowd import processor_seconds
from tests.skies import knot

FRAME = "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"
WINDOW = f"SELECT median(ra) OVER (ORDER BY id {FRAME}) FROM knot"


def stands(folder):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
    with Cluster(folder, *options) as cluster, cluster.connect() as sky:
        sky.ingest("knot", knot(25_000))
        [gateway], result = cluster.processes(role="gateway"), sky.sql(WINDOW)

        def is_idle():
            before = processor_seconds(gateway)
            time.sleep(1)
            return processor_seconds(gateway) - before < 0.05

        began = processor_seconds(gateway)
        result.to_arrow()
        whole = processor_seconds(gateway) - began
        assert fails("the window", lambda: result.to_arrow(timeout=whole / 3))
        timed_out = processor_seconds(gateway)
        eventually(is_idle)
        late = processor_seconds(gateway) - timed_out
    print(f"the window takes {whole:.1f} s, and {late:.1f} s were spent after its timeout")
    return late > whole / 3


if __name__ == "__main__":
    play(stands)
