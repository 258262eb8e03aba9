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
import pytest
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

import skyweave
from examples.from_kafka import Partition
from tests.documents.reader import ROOT


def record(name, **fields):
    fields = [{"name": field, "type": kind} for field, kind in fields.items()]
    return {"type": "record", "name": name, "fields": fields}


CANDIDATE = record("candidate", candid="long", ra="double", dec="double")
ALERT = record("alert", objectId="string", candidate=CANDIDATE)


class Topic:
    """A new topic, whose alerts are numbered from 0 and dealt to two partitions."""

    def __init__(self):
        self.name, self.sent = f"ztf_{uuid.uuid4().hex}", 0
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
    def consumer(self, store):
        script = ROOT / "examples/from_kafka.py"
        line = [sys.executable, script, self.brokers, self.name, "alerts", store]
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
            totals = itertools.accumulate(each.rows for each in sky.follow("alerts", timeout=300))
            assert next(total for total in totals if total >= topic.sent) == topic.sent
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
