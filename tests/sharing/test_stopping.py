"""However a query is given up, the nodes stop working for it and the gateway forgets it."""

import itertools
import json
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

import skyweave
from tests.local_cluster import eventually
from tests.sharing.crowd import (
    ENDLESS_ARCSEC,
    are_nodes_idle,
    crowded,
    endless,
    own_mib,
    processor_seconds,
    stalled,
)
from tests.skies import all_sky

COUNTER = f"""
import signal, sys, time, skyweave
signal.signal(signal.SIGINT, signal.default_int_handler)
sky = skyweave.connect(sys.argv[1], token=sys.argv[2])
try:
    sky.match("crowd", "crowd", {ENDLESS_ARCSEC}).count()
except KeyboardInterrupt:
    time.sleep(3600)
"""


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("stopping") as folder, crowded(folder, "--gateways=2") as cluster:
        yield cluster


@pytest.fixture
def sky(cluster):
    """The operator's connection. When the test is over, all work must stop."""
    with cluster.connect() as sky:
        yield sky
        eventually(lambda: not sky.queries() and are_nodes_idle(cluster))


@contextmanager
def counting(cluster, sky):
    """Another process, once the nodes are busy with its endless count."""
    line = [sys.executable, "-c", COUNTER, cluster.description["url"], cluster.token("ada")]
    with subprocess.Popen(line) as client:
        try:
            eventually(lambda: any(query.rows for query in sky.queries()))
            eventually(lambda: not are_nodes_idle(cluster))
            yield client
        finally:
            client.kill()


@pytest.mark.parametrize("blow", [signal.SIGINT, signal.SIGKILL, signal.SIGSTOP], ids=repr)
def test_a_client_that_is_interrupted_killed_or_frozen_leaves_no_work(cluster, sky, blow):
    with counting(cluster, sky) as client:
        client.send_signal(blow)
        eventually(lambda: not sky.queries() and are_nodes_idle(cluster))


@pytest.mark.parametrize("find", ["nearest", "best", "groups"])
def test_work_on_a_pile_that_gives_few_rows_takes_little_memory_and_ends_with_its_caller(
    cluster, sky, name, find
):
    """Each of these goes through all the crowd's pairs, which would fill terabytes."""
    rows, prior = sky.search("crowd").to_arrow(), skyweave.Prior(0.5) if find == "best" else None
    sky.ingest(name, rows, error=3)
    pile = (
        sky.group(name, ENDLESS_ARCSEC)
        if find == "groups"
        else sky.match(name, name, sigma=3, find=find, prior=prior)
    )
    servers = cluster.processes(role="node") + cluster.processes(role="gateway")
    with ThreadPoolExecutor() as threads:
        answer = threads.submit(pile.to_arrow, timeout=120)
        eventually(lambda: answer.done() or sky.queries())
        before = sum(map(processor_seconds, servers))
        eventually(lambda: answer.done() or sum(map(processor_seconds, servers)) > before + 6)
        most_mib = max(map(own_mib, servers))
        for query in sky.queries():
            sky.cancel(query.id)
        with pytest.raises(skyweave.Cancelled):
            answer.result()
    assert most_mib < 1536
    eventually(lambda: not sky.queries() and are_nodes_idle(cluster))


def test_dropping_an_iterator_ends_its_query(sky):
    batches = stalled(sky)
    assert len(sky.queries()) == 1
    del batches
    eventually(lambda: not sky.queries())


def test_the_gateway_keeps_the_deadline_of_a_reader_who_never_comes_back(sky):
    batches = endless(sky).batches(timeout=10)
    next(batches)
    eventually(lambda: not sky.queries())
    with pytest.raises(skyweave.Unavailable, match="timed out"):
        list(batches)


def test_a_cancelled_query_says_so_and_goes_to_no_other_gateway(cluster, sky):
    with ThreadPoolExecutor() as threads:
        count = threads.submit(endless(cluster.connect("ada")).count, timeout=120)
        eventually(lambda: any(query.rows for query in sky.queries()))
        [listed] = json.loads(cluster.operate("queries", "--json").stdout)
        assert (listed["user"], listed["question"]) == (
            "ada",
            'count: match crowd with crowd at 9"',
        )
        assert listed["id"] in cluster.operate("queries").stdout
        cluster.operate("cancel", listed["id"])
        with pytest.raises(skyweave.Cancelled, match=f"{listed['id']} was cancelled"):
            count.result()
    assert cluster.operate("cancel", listed["id"], check=False).returncode == 3


def test_users_see_and_cancel_only_their_own_queries(cluster, sky):
    ada, bob = cluster.connect("ada"), cluster.connect("bob")
    of_ada, _of_bob = stalled(ada), stalled(bob)
    assert [query.user for query in sky.queries()] == ["ada", "bob"]
    [query] = ada.queries()
    with pytest.raises(skyweave.NotFound):
        bob.cancel(query.id)
    ada.cancel(query.id)
    assert [query.user for query in sky.queries()] == ["bob"]
    with pytest.raises(skyweave.Cancelled):
        list(of_ada)
    sky.cancel(bob.queries()[0].id)


def test_a_reader_who_reads_nothing_loses_the_place_and_holds_up_no_drain(tmp_path):
    options = "--nodes=6", "--gateways=1", "--queries=1", "--end-idle-after=5", "--collect-after=6"
    with crowded(tmp_path, *options) as cluster, cluster.connect() as sky:
        batches = stalled(sky)
        cluster.operate("drain", "node-5")
        assert sky.search("stars").count(timeout=120) == 700
        eventually(lambda: cluster.health()["nodes"][5]["status"] == "left")
        with pytest.raises(skyweave.Unavailable, match="after waiting 5s for its client"):
            list(batches)


def test_a_reader_who_is_slow_but_keeps_going_is_not_ended(tmp_path):
    options = "--nodes=5", "--gateways=4", "--rows-per-cell=50000", "--end-idle-after=6"
    with crowded(tmp_path, *options) as cluster, cluster.connect() as sky:
        sky.ingest("sky", all_sky(1, 1_000_000))

        def read(user, ask):
            with cluster.connect(user) as own:
                batches = ask(own).batches()
                # In six seconds it takes far less than lies between it and its gateways.
                for _ in range(8):
                    next(batches)
                    time.sleep(2)
                assert len(own.queries()) == 1
                assert len(list(itertools.islice(batches, 100))) == 100

        # Each has a thread of its own, or it would really be idle while the other one waits.
        questions = [endless, lambda own: own.match("sky", "sky", 3600)]
        with ThreadPoolExecutor() as pool:
            list(pool.map(read, ["ada", "vera"], questions))
