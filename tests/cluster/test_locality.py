"""Matches run where their cells are."""

import pyarrow.parquet as pq

from tests import brute_force
from tests.cluster.conftest import INFRARED, OPTICAL
from tests.local_cluster import Cluster
from tests.skies import crowds

FETCHED = "skyweave_rows_fetched_total"


def test_rows_move_between_nodes_only_for_a_radius_wider_than_the_margin(cluster, sky):
    visit = crowds(3, first_id=20_000)
    receipt = sky.ingest("night", visit, match=["optical", "infrared"], radius=10)
    brute_force.assert_same(receipt.matches["optical"], brute_force.match(visit, OPTICAL, 10))
    for left, rows in [("optical", OPTICAL), ("night", visit), (visit, visit)]:
        pairs = sky.match(left, "infrared", radius=10).to_arrow()
        brute_force.assert_same(pairs, brute_force.match(rows, INFRARED, 10))
    assert cluster.counter("skyweave_units_total") > 0
    assert cluster.counter(FETCHED) == 0

    pairs = sky.match("optical", "infrared", radius=11).to_arrow()
    brute_force.assert_same(pairs, brute_force.match(OPTICAL, INFRARED, 11))
    assert cluster.counter(FETCHED) > 0


def test_the_command_matches_a_batch_once_when_its_key_is_sent_again(tmp_path):
    pq.write_table(INFRARED, visit := tmp_path / "visit.parquet")
    ingest = "ingest", "night", visit, "--key=visit", "--match=optical=3"
    # With more nodes, a unit that is slow to be answered would be asked of a second one.
    options = "--nodes=1", "--gateways=1", "--accept-weaker-promise"
    with Cluster(tmp_path / "cluster", *options) as cluster, cluster.connect() as sky:
        sky.ingest("optical", OPTICAL)
        assert "stored" in cluster.operate(*ingest).stderr
        once = cluster.counter("skyweave_units_total")
        assert "added nothing" in cluster.operate(*ingest).stderr
        assert cluster.counter("skyweave_units_total") == 2 * once > 0
