"""A window never gives way to other work, but it ends with its call all the same."""

import time
from contextlib import suppress

import pytest

import skyweave
from tests.local_cluster import Cluster, eventually
from tests.sharing.crowd import processor_seconds
from tests.skies import knot


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
    with Cluster(tmp_path_factory.mktemp("windows"), *options) as cluster:
        with cluster.connect() as sky:
            sky.ingest("knot", knot(25_000))
        yield cluster


# DataFusion has one operator for frames with no end, and another for the rest.
@pytest.mark.parametrize("end", ["UNBOUNDED", 25_000])
def test_a_window_stops_when_its_call_times_out(cluster, end):
    [gateway] = cluster.processes(role="gateway")

    def is_idle():
        before = processor_seconds(gateway)
        time.sleep(0.5)
        return processor_seconds(gateway) - before < 0.05

    with cluster.connect() as sky:
        frame = f"ROWS BETWEEN CURRENT ROW AND {end} FOLLOWING"
        result = sky.sql(f"SELECT median(ra) OVER (ORDER BY id {frame}) FROM knot")
        began = processor_seconds(gateway)
        assert result.to_arrow(timeout=300).num_rows == 25_000
        whole_seconds = processor_seconds(gateway) - began
        with suppress(skyweave.Unavailable):
            result.to_arrow(timeout=whole_seconds / 4)
        timed_out = processor_seconds(gateway)
        eventually(is_idle)
        assert processor_seconds(gateway) - timed_out < whole_seconds / 2
