"""A follower misses nothing while gateways fail, and costs its user no share."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest

import skyweave
from tests.local_cluster import eventually
from tests.skies import crowds

VISIT = crowds(3, rows=20)
PATIENCE_SECONDS = 180


def test_each_change_comes_once_and_in_order_while_gateways_are_killed_and_paused(cluster, sky):
    sent, seen, is_dawn = [], [[], []], threading.Event()

    def send(sender):
        for number in count():
            if is_dawn.is_set():
                return
            key = f"{sender}/{number}"
            receipt = sky.ingest("night", VISIT, key=key, timeout=PATIENCE_SECONDS)
            sent.append((receipt.version, key, False))
            if number % 3 == 2:
                sent.append((sky.retract("night", key, timeout=PATIENCE_SECONDS), key, True))

    def consume(into):
        with cluster.connect("broker") as own:
            for change in own.follow("night", timeout=PATIENCE_SECONDS):
                into.append((change.version, change.key, change.retracted))
                if change.key == "last":
                    return

    def await_progress():
        before = max(map(len, seen))
        eventually(lambda: min(map(len, seen)) > before + 5)

    names = [gateway["name"] for gateway in cluster.processes(role="gateway")]
    assert len(names) > 1
    with ThreadPoolExecutor(4) as threads:
        consumers = [threads.submit(consume, into) for into in seen]
        senders = [threads.submit(send, sender) for sender in "ab"]
        try:
            for name in names:
                await_progress()
                cluster.send(gateway := cluster.processes(name=name), signal.SIGSTOP)
                await_progress()
                cluster.send(gateway)
                await_progress()
                cluster.start(gateway)
            cluster.send(gateways := cluster.processes(role="gateway"))
            cluster.start(gateways)
            await_progress()
        finally:
            is_dawn.set()
        for sender in senders:
            sender.result()
        sent.append((sky.ingest("night", VISIT, key="last").version, "last", False))
        for consumer in consumers:
            consumer.result()
    assert seen == [sorted(sent)] * 2


def test_following_and_listing_take_the_right_to_read(cluster):
    url, token = cluster.description["url"], cluster.token("camera", "ingest")
    with skyweave.connect(url, token=token) as sender:
        for ask in (sender.follow, sender.batches):
            with pytest.raises(skyweave.Denied, match="read"):
                ask("optical")


def test_waiting_followers_take_no_place_among_their_users_queries(cluster, sky):
    with cluster.connect("broker") as broker, ThreadPoolExecutor(200) as threads:
        followers = [broker.follow("night", timeout=PATIENCE_SECONDS) for _ in range(200)]
        waiting = [threads.submit(next, follower) for follower in followers]
        assert broker.search("optical").count() > 0
        assert sky.queries() == []
        sky.ingest("night", VISIT, key="visit")
        assert {change.result().key for change in waiting} == {"visit"}
    assert cluster.counter("skyweave_overloads_total", gateways=True) == 0


def test_a_connections_timeout_limits_an_outage_and_not_a_quiet_spell(cluster, sky):
    url, token = cluster.description["url"], cluster.description["token"]
    with skyweave.connect(url, token=token, timeout=3) as hasty, ThreadPoolExecutor(1) as thread:
        changes = hasty.follow("night")
        waiting = thread.submit(next, changes)
        with pytest.raises(TimeoutError):
            waiting.result(timeout=7)
        cluster.send(gateways := cluster.processes(role="gateway"))
        with pytest.raises(skyweave.Unavailable):
            waiting.result()
        cluster.start(gateways)
        sky.ingest("night", VISIT, key="visit", timeout=PATIENCE_SECONDS)
        assert next(changes).key == "visit"
