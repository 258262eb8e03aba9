"""Stores the ZTF alerts of a Kafka topic, each exactly once, however often it is restarted.

    pip install confluent-kafka fastavro
    python from_kafka.py localhost:9092 ztf_20240101_programid1 alerts sky

The last argument is a store's folder, or a cluster's URL with its token in SKYWEAVE_TOKEN.

A batch holds whichever messages have arrived, so two runs may end it at different offsets. Its key
therefore names only the offset at which it begins. Skyweave stores one batch under each key, and
the next batch begins where the stored one ends. So all runs agree on the batches, even if one is
killed while a batch is under way, or if two run at once. Kafka keeps no offsets for this program.
"""

import argparse
import io
import sys
from collections import defaultdict
from typing import Any

import confluent_kafka as kafka
import fastavro
import pyarrow as pa

import skyweave

MOST_MESSAGES = 1000
MOST_WAIT_SECONDS = 0.2
TIMEOUT_SECONDS = 60


def rows_of(message: Any) -> list[dict[str, Any]]:
    """The detections in a message. Change this for a survey whose alerts are not ZTF's."""
    alerts: Any = fastavro.reader(io.BytesIO(message.value()))
    return [
        alert["candidate"] | {"objectId": alert["objectId"], "kafka_offset": message.offset()}
        for alert in alerts
    ]


class Partition:
    """One partition of the topic, and the offset at which its next batch begins."""

    def __init__(self, sky: skyweave.Sky, catalog: str, prefix: str, keys: list[str]) -> None:
        self.sky, self.catalog, self.prefix = sky, catalog, prefix
        own_keys = [key for key in keys if key.startswith(prefix)]
        self.offset = self.end_of(own_keys[-1]) if own_keys else 0

    def end_of(self, key: str) -> int:
        """The offset after the last message of a stored batch."""
        rows = self.sky.search(self.catalog, batch=key, columns=["kafka_offset"]).to_arrow()
        return max(rows["kafka_offset"].to_pylist()) + 1

    def store(self, rows: list[dict[str, Any]]) -> None:
        """Stores those of `rows` that no run has stored yet."""
        while rows := [row for row in rows if row["kafka_offset"] >= self.offset]:
            key = f"{self.prefix}{self.offset}"
            # Unlike `from_pylist`, this keeps a field that only the later alerts have.
            table = pa.Table.from_struct_array(pa.array(rows))
            try:
                self.sky.ingest(self.catalog, table, key=key, id="candid", evolve=True)
                self.offset = rows[-1]["kafka_offset"] + 1
                print("stored", key, "with", len(rows), "rows", flush=True)
            except skyweave.Conflict:  # Another run has ended this batch elsewhere.
                self.offset = self.end_of(key)
            except (skyweave.Unavailable, skyweave.OutcomeUnknown) as error:
                print("sending again:", error, file=sys.stderr)


def consume(brokers: str, topic: str, sky: skyweave.Sky, catalog: str) -> None:
    """Stores the topic's messages until it is stopped."""
    # If Kafka has deleted messages that were never stored, fail instead of passing over them.
    settings = {"group.id": "skyweave", "enable.auto.commit": False, "auto.offset.reset": "error"}
    consumer: Any = kafka.Consumer(settings | {"bootstrap.servers": brokers})
    found = consumer.list_topics(topic, timeout=TIMEOUT_SECONDS).topics[topic]
    if found.error:
        raise kafka.KafkaException(found.error)
    try:
        keys = [batch.key for batch in sky.batches(catalog)]
    except skyweave.NotFound:
        keys = []
    partitions, starts = {}, []
    for number in found.partitions:
        partitions[number] = Partition(sky, catalog, f"{topic}/{number}/", keys)
        offset = partitions[number].offset or kafka.OFFSET_BEGINNING
        starts.append(kafka.TopicPartition(topic, number, offset))
    consumer.assign(starts)
    expected = {number: partition.offset for number, partition in partitions.items()}
    while True:
        arrived = defaultdict(list)
        for message in consumer.consume(MOST_MESSAGES, MOST_WAIT_SECONDS):
            if message.error():
                raise kafka.KafkaException(message.error())
            number, offset = message.partition(), message.offset()
            # Take this check out for a topic that is compacted, or is written in transactions.
            if 0 < expected[number] < offset:
                raise SystemExit(f"{topic}/{number} skips from {expected[number]} to {offset}")
            expected[number] = offset + 1
            arrived[number].extend(rows_of(message))
        for number, rows in arrived.items():
            partitions[number].store(rows)


def main() -> None:
    """Runs the consumer that the command line describes."""
    parser = argparse.ArgumentParser(description="Store the ZTF alerts of a Kafka topic.")
    for name in "brokers", "topic", "catalog", "store":
        parser.add_argument(name)
    given = parser.parse_args()
    if "://" in given.store:
        sky = skyweave.connect(given.store, timeout=TIMEOUT_SECONDS)
    else:
        sky = skyweave.open(given.store, timeout=TIMEOUT_SECONDS)
    consume(given.brokers, given.topic, sky, given.catalog)


if __name__ == "__main__":
    main()
