"""A withdrawal or an upsert frees a batch's charge by the number of rows that go, and not by
their bytes.
"""

import os
from functools import partial

import numpy as np
import pyarrow as pa

from tests.known_issues._scene import fails, play, rows
from tests.known_issues._watched import Watched, seen


def spectra(count, size):
    return [os.urandom(size) for _ in range(count)]


def stands(folder):
    with Watched(folder, "--gateways=1") as cluster:
        cluster.connect().set_quota("vera", 20 << 20)
        vera = cluster.connect_as("vera")
        for night in range(6):
            column = pa.array(spectra(10, 1_500_000) + [None] * 990, pa.binary())
            ids = np.arange(1000) + 1000 * night
            if fails(
                "a batch",
                partial(vera.ingest, "vera~targets", rows(1000) | {"id": ids, "spectrum": column}),
            ):
                break
            vera.withdraw("vera~targets", ids[10:])
        held = vera.search("vera~targets").to_arrow()["spectrum"].nbytes >> 20
        return seen(held > 22, f"a quota of 20 MiB holds {held} MiB")


if __name__ == "__main__":
    play(stands)
