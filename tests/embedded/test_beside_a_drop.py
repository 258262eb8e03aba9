"""A batch that a drop overtakes goes on into a new catalog, as it does in a cluster."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import skyweave


def test_no_batch_is_refused_for_a_drop(tmp_path):
    def send_and_drop(number):
        rows = sky.ingest("stars", {"id": [number], "ra": [10.0], "dec": [20.0]}).rows
        with suppress(skyweave.NotFound, skyweave.Conflict):
            sky.drop("stars")
        return rows

    with skyweave.open(tmp_path / "sky") as sky, ThreadPoolExecutor(4) as pool:
        assert sum(pool.map(send_and_drop, range(60))) == 60
