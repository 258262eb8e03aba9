"""A large answer comes through several gateways at once, and is still one query."""

import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.brute_force import assert_same
from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky

SPREAD = all_sky(1, 3000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = "--gateways=3", "--rows-per-cell=100"
    with Cluster(tmp_path_factory.mktemp("stripes"), *options) as cluster:
        cluster.connect().ingest("spread", SPREAD)
        yield cluster


def test_each_gateway_sends_a_share_and_no_pair_comes_twice(cluster):
    def runs():
        return cluster.counter("skyweave_query_seconds_count", gateways=True)

    pairs, expected = (
        cluster.connect().match("spread", "spread", 3600),
        brute_force.match(SPREAD, SPREAD, 3600),
    )
    start = runs()
    assert pairs.count() == len(expected)
    one_run = runs() - start
    assert_same(pairs.to_arrow(), expected)
    assert_same(pa.Table.from_batches(pairs.batches()), expected)
    assert runs() - start == (1 + 3 + 3) * one_run


def test_a_statement_is_striped_only_if_its_stripes_add_up(cluster):
    def rows_and_runs(sql):
        start = cluster.counter("skyweave_query_seconds_count", gateways=True)
        rows = cluster.connect().sql(sql).to_arrow().num_rows
        return rows, cluster.counter("skyweave_query_seconds_count", gateways=True) - start

    rows, one_run = rows_and_runs("SELECT count(*) FROM spread")
    assert rows == 1
    assert rows_and_runs("SELECT ra + 1 FROM spread") == (3000, 3 * one_run)


def test_stripes_are_listed_and_cancelled_as_one(cluster):
    sky, wide = cluster.connect(), all_sky(2, 3000).append_column("blob", [[bytes(50_000)] * 3000])
    sky.ingest("wide", wide)
    batches = sky.search("wide").batches()
    next(batches)
    # Each stripe has a third of the rows, and its link holds far fewer than that.
    eventually(lambda: cluster.counter("skyweave_queries_running", gateways=True) == 3)
    [query] = sky.queries()
    sky.cancel(query.id)
    eventually(lambda: cluster.counter("skyweave_queries_running", gateways=True) == 0)
    with pytest.raises(skyweave.Cancelled):
        list(batches)
