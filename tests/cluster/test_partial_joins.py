"""A join whose left rows have their own radii can leave out the sky that is unreachable."""

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests.local_cluster import Cluster
from tests.skies import all_sky

JOIN = "SELECT a.id, b.id FROM a JOIN b ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= 3 * a.err"


def test_a_partial_answer_has_the_pairs_of_every_left_row_that_is_not_missing(tmp_path):
    options = "--nodes=5", "--gateways=1", "--rows-per-cell=100", "--repair-after=3600"
    stars = pa.table(all_sky(1, 4000)).append_column("err", [np.ones(4000)])
    with Cluster(tmp_path / "cluster", *options) as cluster, cluster.connect() as sky:
        for name in "ab":
            sky.ingest(name, stars)
        cluster.send(cluster.processes(role="node")[:4])
        found = sky.sql(JOIN, allow_partial=True)
        expected = sky.match("a", "b", 3, allow_partial=True)
        assert found.missing == expected.missing and 0 < expected.count() < 4000
        ids = found.to_arrow()["a_id"], expected.to_arrow()["left_id"]
        assert sorted(ids[0].to_pylist()) == sorted(ids[1].to_pylist())
        with pytest.raises(skyweave.Unavailable, match=r"near RA [\d.]+ and Dec -?[\d.]+"):
            sky.sql(JOIN).count(timeout=5)
