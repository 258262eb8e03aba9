"""A large answer comes through several gateways at once, and is still one query."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from numpy.testing import assert_equal

import skyweave
from tests import brute_force
from tests.brute_force import assert_same
from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky

SPREAD = all_sky(1, 3000)


@pytest.fixture(scope="module")
def cluster(shared_folder):
    options = "--gateways=3", "--rows-per-cell=100"
    with shared_folder("stripes") as folder, Cluster(folder, *options) as cluster:
        cluster.connect().ingest("spread", SPREAD)
        yield cluster


def assert_runs(cluster, expected, ask):
    """A gateway that is silent for a moment is raced by another, which can only add runs."""

    def answered():
        return cluster.counter('skyweave_query_seconds_count{phase="answer"}', gateways=True)

    def is_unraced():
        before = answered()
        ask()
        runs = answered() - before
        assert runs >= expected
        return runs == expected

    eventually(is_unraced)


def test_each_gateway_sends_a_share_and_no_pair_comes_twice(cluster):
    pairs = cluster.connect().match("spread", "spread", 3600)
    expected = brute_force.match(SPREAD, SPREAD, 3600)
    assert_runs(cluster, 1, lambda: assert_equal(pairs.count(), len(expected)))
    assert_runs(cluster, 3, lambda: assert_same(pairs.to_arrow(), expected))
    assert_runs(cluster, 3, lambda: assert_same(pa.Table.from_batches(pairs.batches()), expected))


@pytest.mark.parametrize(("columns", "rows", "runs"), [("count(*)", 1, 1), ("ra + 1", 3000, 3)])
def test_a_statement_is_striped_only_if_its_stripes_add_up(cluster, columns, rows, runs):
    answer = cluster.connect().sql(f"SELECT {columns} FROM spread")
    assert_runs(cluster, runs, lambda: assert_equal(answer.to_arrow().num_rows, rows))


def test_stripes_are_listed_and_cancelled_as_one(cluster):
    # Noise, for bytes that are alike shrink to an eighth on the wire.
    sky, blobs = cluster.connect(), [np.random.default_rng(2).bytes(50_000)] * 3000
    sky.ingest("wide", all_sky(2, 3000).append_column("blob", [blobs]))
    batches = sky.search("wide").batches()
    next(batches)
    # Each stripe has a third of the rows, and its link holds far fewer than that.
    eventually(lambda: cluster.counter("skyweave_queries_running", gateways=True) == 3)
    [query] = sky.queries()
    sky.cancel(query.id)
    eventually(lambda: cluster.counter("skyweave_queries_running", gateways=True) == 0)
    with pytest.raises(skyweave.Cancelled):
        list(batches)


def test_a_stripe_that_two_gateways_raced_for_keeps_one_place_while_its_reader_is_away(cluster):
    def running():
        return cluster.counter("skyweave_queries_running", gateways=True)

    blobs = [np.random.default_rng(3).bytes(50_000)] * 3000
    cluster.connect().ingest("raced", all_sky(3, 3000).append_column("blob", [blobs]))
    paused = cluster.processes(role="gateway")[:1] + cluster.processes(role="node")
    # The race may happen to end before the reader has its first rows, so it is run several times.
    for _ in range(3):
        with cluster.connect() as sky, ThreadPoolExecutor(1) as threads:
            batches = sky.search("raced").batches()
            cluster.send(paused, signal.SIGSTOP)
            first = threads.submit(next, batches)
            # No rows can come meanwhile, and the silent gateway's stripe is asked of another too.
            time.sleep(1)
            cluster.send(paused, signal.SIGCONT)
            first.result()
            eventually(lambda: running() == 3)
            batches.close()
        eventually(lambda: running() == 0)
