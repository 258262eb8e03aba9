"""The audit's Flight SQL client gives a statement all of the call's time, and no more."""

import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import skyweave
from tests.audit.console import Console
from tests.audit.flight import Flight
from tests.local_cluster import Cluster, eventually
from tests.skies import ENDLESS_SUM, knot

COUNT = "SELECT count(*) AS n FROM knot"
ANSWER = {"n": [len(knot())]}
# Longer than `eventually` waits, so that no timeout can pass for a cancelling.
LONG_SECONDS = 600


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("flight") as folder, Cluster(folder) as cluster:
        with cluster.connect() as sky:
            sky.ingest("knot", knot())
        yield cluster


def gateways(cluster):
    return [each["address"] for each in cluster.processes(role="gateway")]


def flight(cluster, addresses):
    url = f"grpc://{','.join(addresses)}"
    return Flight(Console(cluster.binary, url, cluster.description["token"]))


def pass_on(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def test_an_answer_counts_though_it_comes_after_the_next_gateway_was_asked(cluster):
    """Only the first connection leads anywhere, and only once the second has been made."""
    host, port = gateways(cluster)[0].rsplit(":", 1)
    with (
        ThreadPoolExecutor() as pool,
        socket.create_server(("127.0.0.1", 0)) as slow,
        socket.create_server(("127.0.0.1", 0)) as silent,
    ):
        client = flight(cluster, [f"127.0.0.1:{each.getsockname()[1]}" for each in (slow, silent)])
        answer = pool.submit(client.table, COUNT, 60)
        slow.settimeout(LONG_SECONDS)
        silent.settimeout(LONG_SECONDS)
        with (
            slow.accept()[0] as first,
            silent.accept()[0],
            socket.create_connection((host, int(port))) as gateway,
        ):
            pool.submit(pass_on, first, gateway)
            pool.submit(pass_on, gateway, first)
            try:
                assert answer.result().to_pydict() == ANSWER
            finally:
                # Closing a socket would not wake a thread that is reading it.
                for end in (gateway, first):
                    with suppress(OSError):
                        end.shutdown(socket.SHUT_RDWR)


def test_a_dead_gateway_and_a_frozen_one_are_got_round(cluster):
    frozen = cluster.processes(role="gateway")[:1]
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        client = flight(cluster, [f"127.0.0.1:{dead.getsockname()[1]}", *gateways(cluster)])
        cluster.send(frozen, signal.SIGSTOP)
        try:
            assert client.table(COUNT, LONG_SECONDS).to_pydict() == ANSWER
        finally:
            cluster.send(frozen, signal.SIGCONT)


@pytest.mark.parametrize("seconds", [0.005, 3])
def test_a_statement_that_is_not_answered_in_time_is_unavailable(cluster, seconds):
    with pytest.raises(skyweave.Unavailable):
        flight(cluster, gateways(cluster)).table(ENDLESS_SUM, seconds)


def test_a_lasting_error_ends_the_call_and_its_other_attempts(cluster):
    with cluster.connect() as sky, ThreadPoolExecutor() as pool:
        eventually(lambda: not sky.queries())
        answer = pool.submit(
            flight(cluster, gateways(cluster)[:2]).table, ENDLESS_SUM, LONG_SECONDS
        )
        eventually(lambda: len(sky.queries()) == 2)
        sky.cancel(sky.queries()[0].id)
        assert type(answer.exception()) is skyweave.Error
        eventually(lambda: not sky.queries())
