"""A filtered match with no radius names every right segment for each of its cells."""

import time
from contextlib import suppress

import pytest

import skyweave
from tests.local_cluster import Cluster, eventually
from tests.sharing.crowd import peak_mib, processor_seconds
from tests.skies import all_sky

MATCH = {"find": "nearest", "where": "right.id > 9"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--nodes=1", "--gateways=1", "--accept-weaker-promise", "--rows-per-cell=20"]
    with Cluster(tmp_path_factory.mktemp("no_radius"), *options, "--pin") as cluster:
        with cluster.connect() as sky:
            sky.ingest("stars", all_sky(1, 100_000))
            sky.ingest("galaxies", all_sky(2, 20_000))
        yield cluster


def test_planning_it_takes_little_of_a_gateways_memory(cluster):
    with cluster.connect() as sky:
        [gateway] = cluster.processes(role="gateway")
        before_mib = peak_mib(gateway)
        with suppress(skyweave.Unavailable):
            sky.match("stars", "galaxies", **MATCH, timeout=2).count()
        assert sky.search("galaxies").count() == 20_000
        assert peak_mib(gateway) - before_mib < 300


def test_the_search_for_its_missing_cells_ends_with_its_call(cluster):
    [gateway] = cluster.processes(role="gateway")

    def is_idle():
        before = processor_seconds(gateway)
        time.sleep(0.5)
        return processor_seconds(gateway) - before < 0.1

    with cluster.connect() as sky:
        eventually(is_idle)
        with suppress(skyweave.Unavailable):
            sky.match("stars", "galaxies", **MATCH, allow_partial=True, timeout=0.3).count()
        timed_out = processor_seconds(gateway)
        eventually(is_idle)
        assert processor_seconds(gateway) - timed_out < 1
