"""The example that consumes a Kafka topic stores each alert once, through kills and rival runs.

It runs against the mock broker inside librdkafka, on loopback. To use a real broker that creates
topics on demand, or lets a client create them, put its address in KAFKA_BROKERS.
"""

import io
import itertools
import os
import subprocess
import sys
import uuid
from contextlib import contextmanager

import fastavro
import pyarrow as pa
import pytest
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

import skyweave
from examples import from_kafka
from examples.from_kafka import Partition, PlaceLost
from tests.documents.reader import ROOT


def record(name, **fields):
    fields = [{"name": field, "type": kind} for field, kind in fields.items()]
    return {"type": "record", "name": name, "fields": fields}


CANDIDATE = record("candidate", candid="long", ra="double", dec="double")
ALERT = record("alert", objectId="string", candidate=CANDIDATE)


class Topic:
    """A new topic, whose alerts are numbered from 0 and dealt to two partitions."""

    def __init__(self, name=None, first=0):
        self.name, self.sent = name or f"ztf_{uuid.uuid4().hex}", first
        if brokers := os.environ.get("KAFKA_BROKERS"):
            admin = AdminClient(settings := {"bootstrap.servers": brokers})
            admin.create_topics([NewTopic(self.name, 2, 1)])[self.name].result()
        else:
            settings = {"test.mock.num.brokers": 1}
        self.producer = Producer(settings | {"enable.idempotence": True})
        broker = next(iter(self.producer.list_topics(self.name, timeout=60).brokers.values()))
        self.brokers = f"{broker.host}:{broker.port}"

    def send(self, count):
        for number in range(self.sent, self.sent + count):
            alert = {"objectId": "ZTF24a", "candidate": {"candid": number, "ra": 1.0, "dec": 2.0}}
            fastavro.writer(message := io.BytesIO(), ALERT, [alert])
            self.producer.produce(self.name, message.getvalue(), partition=number % 2)
        assert self.producer.flush(60) == 0
        self.sent += count

    @contextmanager
    def consumer(self, store, *options):
        script = ROOT / "examples/from_kafka.py"
        line = [sys.executable, script, self.brokers, self.name, "alerts", store, *options]
        with subprocess.Popen(line, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.kill()


def stored_ids(sky):
    return sorted(sky.search("alerts").to_arrow()["candid"].to_pylist())


def test_no_kill_and_no_second_consumer_loses_or_repeats_an_alert(tmp_path):
    topic = Topic()
    with skyweave.open(tmp_path) as sky:
        for _ in range(2):
            topic.send(1100)
            with topic.consumer(tmp_path) as process:
                assert process.stdout.readline().startswith(b"stored")
        with topic.consumer(tmp_path), topic.consumer(tmp_path):
            topic.send(500)
            wait_for_rows(sky, topic.sent)
        assert stored_ids(sky) == list(range(topic.sent))


@pytest.mark.parametrize("rivals_rows", [2, 4, 6])
def test_a_run_gives_way_to_a_batch_that_another_ended_elsewhere(tmp_path, rivals_rows):
    rows = [{"candid": n, "ra": 1.0, "dec": 2.0, "kafka_offset": 10 + 2 * n} for n in range(8)]
    with skyweave.open(tmp_path) as sky:
        rival, run = (Partition(sky, "alerts", "topic/0/", []) for _ in range(2))
        rival.store(rows[:rivals_rows])
        run.store(rows[:4])
        run.store(rows[4:])
        assert stored_ids(sky) == list(range(8))


def wait_for_rows(sky, count):
    totals = itertools.accumulate(each.rows for each in sky.follow("alerts", timeout=300))
    assert next(total for total in totals if total >= count) == count


def alerts(offsets):
    return [{"candid": n, "ra": 1.0, "dec": 2.0, "kafka_offset": n} for n in offsets]


@pytest.mark.parametrize("kept", [0, 1, 2])
def test_what_a_restore_has_taken_from_under_a_run_is_stored_again(tmp_path, kept):
    def start(sky):
        return Partition(sky, "alerts", "topic/0/", sky.batches("alerts"))

    with skyweave.open(tmp_path / "lost") as lost, skyweave.open(tmp_path / "restored") as restored:
        run, backed_up = (Partition(sky, "alerts", "topic/0/", []) for sky in (lost, restored))
        for number in range(3):
            for partition in [run, backed_up][: 1 + (number < kept)]:
                partition.store(alerts(range(10 * number, 10 * number + 10)))
        run.sky = restored
        with pytest.raises(PlaceLost):
            run.store(alerts(range(30, 40)))
        # The next run is killed while it fills the gap.
        start(restored).store(alerts(range(10 * kept + 5)))
        with pytest.raises(PlaceLost, match="filled"):
            start(restored).store(alerts(range(50)))
        start(restored).store(alerts(range(50)))
        assert stored_ids(restored) == list(range(50))


@pytest.mark.skipif("KAFKA_BROKERS" in os.environ, reason="it needs two brokers")
@pytest.mark.parametrize("count", [10, 20, 30])
def test_another_topic_of_the_same_name_is_not_taken_for_the_first(tmp_path, count):
    old = Topic()
    new = Topic(old.name, first=20)
    old.send(20)
    new.send(count)
    with skyweave.open(tmp_path) as sky:
        with old.consumer(tmp_path):
            wait_for_rows(sky, 20)
        with new.consumer(tmp_path) as process:
            assert process.wait(120) == 1
        with new.consumer(tmp_path, "--label=second"):
            wait_for_rows(sky, 20 + count)
        assert stored_ids(sky) == list(range(20 + count))


def test_a_partition_that_is_added_meanwhile_is_read(tmp_path, monkeypatch):
    def partitions_of(*given):
        if not (count := sum(batch.rows for batch in sky.batches("alerts"))):
            return {0}
        if count == topic.sent:
            raise KeyboardInterrupt
        return all_of(*given)

    topic, all_of = Topic(), from_kafka.partitions_of
    topic.send(20)
    monkeypatch.setattr(from_kafka, "partitions_of", partitions_of)
    monkeypatch.setattr(from_kafka, "CHECK_EVERY_SECONDS", 0.1)
    with skyweave.open(tmp_path) as sky:
        sky.ingest("alerts", pa.Table.from_pylist(alerts([0])).slice(0, 0), id="candid")
        with pytest.raises(KeyboardInterrupt):
            from_kafka.run(topic.brokers, topic.name, topic.name, sky, "alerts")
        assert stored_ids(sky) == list(range(20))


def test_a_batch_that_was_retracted_is_no_gap(tmp_path):
    with skyweave.open(tmp_path) as sky:
        run = Partition(sky, "alerts", "topic/0/", [])
        for offsets in range(5, 10), range(10, 20):
            run.store(alerts(offsets))
        sky.retract("alerts", "topic/0/0")
        assert Partition(sky, "alerts", "topic/0/", sky.batches("alerts")).offset == 20
