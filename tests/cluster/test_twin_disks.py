"""Nodes that an earlier build made from one image share a disk id, and are still told apart."""

import pytest

import skyweave
from tests.cluster.test_old_gateway import NODES, Site, labels
from tests.local_cluster import eventually
from tests.skies import all_sky


def test_a_node_at_its_dead_twins_address_confirms_no_copy_for_it(tmp_path):
    site = Site(tmp_path, tmp_path / "secrets", 7021)
    with site.ledger(), site.gateway():
        with site.nodes():
            eventually(lambda: len(labels(site)) == len(NODES))
        first, second, _ = sorted(tmp_path.glob("n*/segments/disk-*"))
        second.rename(second.with_name(first.name))
        with site.nodes():
            eventually(lambda: site.health().returncode == 0)
            assert site.store_and_count(10) == 10
        with (
            site.running("node", "n1", NODES[0], "--rack=r1"),
            site.running("node", "n2", NODES[2], "--rack=r2"),
            skyweave.connect(f"grpc://{site.address}", token=site.token) as sky,
        ):
            eventually(lambda: site.operate("join", NODES[0]).returncode == 0)
            # Only two machines are left, and a batch needs three.
            with pytest.raises((skyweave.Unavailable, skyweave.OutcomeUnknown)):
                sky.ingest("stars", all_sky(2, 10), timeout=5)
            assert sky.search("stars").count() == 10
