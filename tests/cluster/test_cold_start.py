"""A ledger that restarts with a member gone waits for it, as docs/operating/ledger.md says."""

import pytest

import skyweave
from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky

CASES = {
    "the power fails": lambda name: name != "ledger-0",
    "two members restart": lambda name: name in ("ledger-1", "ledger-2"),
}


@pytest.mark.parametrize("case", CASES)
def test_a_cold_start_waits_for_a_lost_member_until_an_empty_one_replaces_it(tmp_path, case):
    with Cluster(tmp_path, "--nodes=5", "--gateways=1") as cluster:

        def count():
            try:
                with cluster.connect() as sky:
                    return sky.search("stars", timeout=10).count()
            except skyweave.Unavailable:
                return None

        lost = cluster.processes(name="ledger-0")
        cluster.send(lost)
        with cluster.connect() as sky:
            sky.ingest("stars", all_sky(1, 10), timeout=60)
        struck = [process for process in cluster.processes() if CASES[case](process["name"])]
        cluster.send(struck)
        [log] = tmp_path.rglob("ledger-1.log")
        log.write_text("")
        cluster.start(struck)
        eventually(lambda: "Start ledger-0, on an empty folder" in log.read_text())
        assert count() is None

        cluster.start(lost, wiped=True)
        assert eventually(count) == 10
