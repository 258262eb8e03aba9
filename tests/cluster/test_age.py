"""A field's visits are cut into the same cells, however many have come before."""

import numpy as np
import pyarrow as pa

import skyweave
from tests.local_cluster import Cluster, eventually

ROWS_PER_CELL = 20_000
ROWS_OF_A_VISIT = 12_000


def field(rows):
    """A grid of 3.5 degrees by 3.5."""
    side = int(np.sqrt(rows))
    ra, dec = np.divmod(np.arange(rows), side)
    return pa.table({"id": np.arange(rows), "ra": 10 + 3.5 * ra / side, "dec": 3.5 * dec / side})


def test_a_hundred_cells_worth_of_visits_add_no_cell_to_their_field(tmp_path):
    options = "--nodes=5", "--gateways=1", f"--rows-per-cell={ROWS_PER_CELL}"
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", field(720_000))
        visit = field(ROWS_OF_A_VISIT)

        def send(count):
            receipts = [sky.ingest("visits", visit, radius={"stars": 5}) for _ in range(count)]
            assert len({receipt.matches["stars"].num_rows for receipt in receipts}) == 1

        def cells():
            return {catalog.name: catalog.cells for catalog in sky.catalogs()}

        send(2)
        first = cells()
        send(100 * ROWS_PER_CELL // ROWS_OF_A_VISIT)
        # One nearly empty cell at the edge does split, and has all its rows in one quarter.
        # It is counted twice until its old segments have been divided.
        eventually(lambda: cells() == first)


def test_small_visits_that_are_flushed_together_split_no_more_than_each_would(tmp_path):
    def patch(rows, centre):
        ra, dec = np.random.default_rng(1).uniform(-0.2, 0.2, (2, rows))
        return pa.table({"id": np.arange(rows), "ra": centre + ra, "dec": dec})

    with skyweave.open(tmp_path, rows_per_cell=4000) as sky:
        # These lie in two neighbouring cells of a field's size, and cut the sky down to those.
        sky.ingest("stars", pa.concat_tables([patch(3000, 1.4), patch(3000, 4.2)]))
        for number in range(100):
            sky.ingest("visits", patch(100, 1.4), key=str(number), associate=skyweave.Associate(1))
        cells = {catalog.name: catalog.cells for catalog in sky.catalogs()}
        assert cells == {"stars": 2, "visits": 1, "visits@objects": 1}
