"""A filtered match with no radius names every right segment for each of its cells."""

from contextlib import suppress

import skyweave
from tests.local_cluster import Cluster
from tests.sharing.crowd import peak_mib
from tests.skies import all_sky


def test_planning_it_takes_little_of_a_gateways_memory(tmp_path):
    options = ["--nodes=1", "--gateways=1", "--accept-weaker-promise", "--rows-per-cell=20"]
    with Cluster(tmp_path, *options, "--pin") as cluster, cluster.connect() as sky:
        sky.ingest("stars", all_sky(1, 100_000))
        sky.ingest("galaxies", all_sky(2, 20_000))
        [gateway] = cluster.processes(role="gateway")
        before_mib = peak_mib(gateway)
        with suppress(skyweave.Unavailable):
            sky.match("stars", "galaxies", find="nearest", where="right.id > 9", timeout=2).count()
        assert sky.search("galaxies").count() == 20_000
        assert peak_mib(gateway) - before_mib < 300
