"""Work stops when its call times out. That should hold for planning a very wide statement too."""

import time

import skyweave
from tests.known_issues._scene import fails, play
from tests.local_cluster import eventually

COLUMNS = {f"c{number}": [1] for number in range(3900)}


def is_idle():
    before = time.process_time()
    time.sleep(0.5)
    return time.process_time() - before < 0.05


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        sky.ingest("wide", {"id": [1], "ra": [1.0], "dec": [1.0]} | COLUMNS)

        def ask():
            return sky.sql("SELECT * FROM wide UNION SELECT * FROM wide").to_arrow(timeout=1)

        assert fails("the statement", ask)
        timed_out = time.process_time()
        eventually(is_idle)
        late = time.process_time() - timed_out
    print(f"{late:.1f} s were spent after its timeout")
    return late > 0.3


if __name__ == "__main__":
    play(stands)
