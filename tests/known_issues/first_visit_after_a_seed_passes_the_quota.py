"""The first visit to a seeded private catalog is stored though it takes the space up to 4 MiB
over its quota.
"""

from tests.known_issues._scene import fails, play, rows
from tests.known_issues._watched import Watched, seen


def stands(folder):
    with Watched(folder, "--gateways=1") as cluster:
        cluster.connect().set_quota("vera", 5 << 20)
        vera = cluster.connect_as("vera")
        vera.ingest("vera~sources@objects", rows(20))
        fails("the visit", lambda: vera.ingest("vera~sources", rows(20), associate=1.0))
        used = vera.space().used_bytes >> 20
        return seen(used > 5, f"a quota of 5 MiB holds {used} MiB")


if __name__ == "__main__":
    play(stands)
