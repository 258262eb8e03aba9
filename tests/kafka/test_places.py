"""The consumer skips nothing on a sign that it has not checked, and reports what Kafka deleted."""

import json
import signal
from contextlib import closing

import pytest

from tests.kafka.conftest import alerts
from tests.kafka.mocks import LIST_OFFSETS, NOT_LEADER, OFFSET_FETCH, UNKNOWN_SERVER_ERROR
from tests.kafka.proxy import Proxy
from tests.kafka.test_consuming import BAD, own_group
from tests.kafka.test_repeats import rows

GROUP = "skyweave-consume-alerts"


def test_errors_of_the_broker_at_a_start_neither_end_the_consumer_nor_skip_anything(site):
    site.broker.create("in")
    site.broker.send("in", alerts(range(5)))
    with site.running("consume", **own_group("first")) as process:
        site.check_stores(process, range(5))
    site.broker.send("in", alerts(range(5, 10)))
    site.broker.trim("in", 0, before=5)
    site.broker.fail(OFFSET_FETCH, UNKNOWN_SERVER_ERROR)
    site.broker.fail(LIST_OFFSETS, NOT_LEADER, UNKNOWN_SERVER_ERROR)
    with site.running("consume") as process:
        site.check_stores(process, range(10))


def test_a_topic_that_was_emptied_and_is_made_again_is_read_from_its_beginning(site):
    site.broker.create("in")
    site.broker.send("in", alerts(range(20)))
    with site.running("consume", **own_group("first")) as process:
        site.check_stores(process, range(20))
    site.broker.trim("in", 0, before=20)
    with site.running("consume") as process:
        site.wait_for(process, site.has_read_all)
        process.send_signal(signal.SIGSTOP)
        site.broker.delete("in")
        site.broker.create("in")
        site.broker.send("in", alerts(range(20, 70)))
        process.send_signal(signal.SIGCONT)
        site.check_stores(process, range(70))


def test_an_offset_that_was_committed_for_the_old_topic_skips_nothing_of_the_new(site):
    site.broker.create("in")
    site.broker.send("in", alerts(range(4)))
    with site.running("consume") as process:
        site.wait_for(process, site.has_read_all)
    [stale] = site.broker.committed(GROUP, "in")
    site.broker.delete("in")
    site.broker.create("in")
    # The mark that ends this transaction is at the offset of the last stored message.
    site.broker.send("in", alerts(range(4, 7)), in_transaction=True)
    site.broker.send("in", alerts([7]))
    site.broker.commit("late", "in", stale.offset, stale.metadata)
    with site.running("consume", **own_group("late")) as process:
        site.wait_for(process, lambda: site.has_read_all("late"))
    assert site.ids() == list(range(8))


@pytest.mark.parametrize("is_dropped", [False, True])
def test_what_kafka_deleted_is_reported_for_a_partition_that_has_no_batch(site, is_dropped):
    site.broker.create("in")
    site.broker.send("in", alerts([100]))
    site.broker.trim("in", 0, before=1)
    if is_dropped:
        site.broker.send("in", alerts([0, 1]))
    with site.running("consume") as process:
        site.wait_for(process, site.has_read_all)
    if is_dropped:
        site.sky.drop("alerts")
    else:
        site.broker.send("in", alerts([0, 1]))
    site.broker.send("in", alerts([2]))
    site.broker.trim("in", 0, before=3)
    with site.running("consume", **BAD) as process:
        site.check_stores(process, [2])
    assert "deleted offsets 1 to 2" in site.bad_messages()[1][0]


@pytest.mark.parametrize("is_gone", [False, True])
def test_it_goes_on_from_the_place_of_the_last_release(site, is_gone):
    """That stored three alerts and reported a bad message, which would now stop the consumer."""
    site.broker.create("in")
    site.broker.send("in", [*alerts(range(3)), b"junk", *alerts([4])])
    last = site.sky.ingest("alerts", rows(range(3)), key="kafka/in/0/first", id="candid")
    site.broker.commit(GROUP, "in", 4, json.dumps([last.key, last.version, last.rows]))
    if is_gone:
        site.sky.expire(before=site.sky.retract("alerts", last.key))
    with site.running("consume") as process:
        site.check_stores(process, [4] if is_gone else [0, 1, 2, 4])


def test_a_last_batch_that_has_expired_and_lost_a_row_still_gives_the_place(site):
    site.broker.create("in")
    site.broker.send("in", alerts(range(4)))
    site.sky.ingest("alerts", rows(range(3)), key="kafka/in/0/first", id="candid")
    site.sky.expire(before=site.sky.withdraw("alerts", [0]))
    with site.running("consume") as process:
        site.check_stores(process, [1, 2, 3])
        assert "in/0 from 3" in process.log()


def test_a_partition_that_is_added_is_read_and_an_aborted_transaction_is_not(site):
    site.broker.create("in", 2)
    with closing(Proxy(site.broker)) as proxy:
        site.broker.send("in", alerts([0]), in_transaction=True)
        site.broker.send("in", alerts([100, 101]), 2, in_transaction=True, aborts=True)
        site.broker.send("in", alerts([1, 2]), 2, in_transaction=True)
        site.broker.send("in", alerts([102, 103]), 2, in_transaction=True, aborts=True)
        proxy.partitions["in"] = 1
        with site.running("consume", kafka={"topic.metadata.refresh.interval.ms": 200}) as process:
            site.wait_for(process, site.has_read_all)
            assert site.ids() == [0, 1]
            proxy.partitions["in"] = 2
            site.wait_for(process, site.has_read_all)
            assert site.ids() == [0, 1, 2]
