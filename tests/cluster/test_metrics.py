"""The manual's metrics exist, and count what it says."""

import re

import pytest

from tests.documents.reader import ROOT
from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky


@pytest.fixture
def lone(tmp_path):
    """With more nodes or gateways, a call that is slow would be made again to another."""
    options = "--nodes=1", "--gateways=1", "--accept-weaker-promise"
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        yield cluster, sky


def test_every_metric_in_the_manual_is_one_that_the_servers_have():
    code = "".join(path.read_text() for path in ROOT.glob("crates/*/src/**/*.rs"))
    pages = ["operations.md", "monitoring.md", "monitoring/rules.yml", "monitoring/dashboard.json"]
    manual = "".join((ROOT / "docs/operating" / page).read_text() for page in pages)
    # The series that the rules record have colons in their names.
    named = set(re.findall(r"(?<![:\w])(skyweave_\w+?)(?:_bucket|_count)?\b", manual))
    assert len(named) > 40
    assert [name for name in sorted(named) if f'"{name}"' not in code] == []


def test_small_batches_are_counted_as_they_are_grouped_and_flushed(lone):
    cluster, sky = lone
    sky.ingest("night", all_sky(0, 10))
    for seed in range(1, 8):
        sky.ingest("night", all_sky(seed, 10))
    assert cluster.counter("skyweave_groups_total") == 7
    assert cluster.counter("skyweave_grouped_batches_total") == 7
    assert cluster.counter("skyweave_direct_visits_total") == 0
    assert cluster.counts("skyweave_copies_due_total")['node="node-0"'] >= 8
    assert cluster.counts("skyweave_copies_missed_total") == {'node="node-0"': 0}
    eventually(lambda: cluster.counter("skyweave_logs_flushed_total") == 7)
    for gauge in "skyweave_tail_segments", "skyweave_tail_bytes":
        eventually(lambda gauge=gauge: cluster.counter(gauge) == 0)
