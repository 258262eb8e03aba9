"""An upsert or a replacement that leaves a private space no fuller is `Denied`, once the space
is half full.
"""

import os
from functools import partial

from tests.known_issues._scene import fails, play, rows
from tests.known_issues._watched import Watched


def spectra(count, size):
    return [os.urandom(size) for _ in range(count)]


def stands(folder):
    with Watched(folder, "--gateways=1") as cluster:
        cluster.connect().set_quota("vera", 20 << 20)
        vera = cluster.connect_as("vera")
        table = rows(1000) | {"spectrum": spectra(1000, 12_000)}
        vera.ingest("vera~targets", table, key="first")
        send = partial(vera.ingest, "vera~targets", table)
        return fails("a replacement", partial(send, replaces="first")) | fails(
            "an upsert", partial(send, upsert=True)
        )


if __name__ == "__main__":
    play(stands)
