"""Stores the ZTF alerts of a Kafka topic, each exactly once, however often it is restarted.

    pip install confluent-kafka fastavro
    python from_kafka.py localhost:9092 ztf_20240101_programid1 alerts sky

The last argument is a store's folder, or a cluster's URL with its token in SKYWEAVE_TOKEN.

A batch holds whichever messages have arrived, so two runs may end it at different offsets. Its key
therefore names only the offset at which it begins. Skyweave stores one batch under each key, and
the next batch begins where the stored one ends. So all runs agree on the batches, even if one is
killed while a batch is under way, or if two run at once. Kafka keeps no offsets for this program.

Only the store says where to go on. It may be restored from a back-up at any time, so each batch is
checked to follow one that is still there, and a gap is filled from Kafka. A topic may be made anew
under its name, so the last message that was stored is read again, and must be the same.
"""

import argparse
import io
import itertools
import math
import sys
import time
from collections import defaultdict
from contextlib import closing
from typing import Any

import confluent_kafka as kafka
import fastavro
import pyarrow as pa

import skyweave

MOST_MESSAGES = 1000
MOST_WAIT_SECONDS = 0.2
TIMEOUT_SECONDS = 60
CHECK_EVERY_SECONDS = 10
ANOTHER_TOPIC = (
    "is not the message that was stored, so this is another topic with the same name; "
    "give it a --label of its own, or use another catalog"
)


def rows_of(message: Any) -> list[dict[str, Any]]:
    """The detections in a message. Change this for a survey whose alerts are not ZTF's."""
    alerts: Any = fastavro.reader(io.BytesIO(message.value()))
    return [
        alert["candidate"] | {"objectId": alert["objectId"], "kafka_offset": message.offset()}
        for alert in alerts
    ]


class PlaceLost(Exception):
    """The store or the topic has changed, so the store must be asked again where to go on."""


class Partition:
    """One partition of the topic, and the offset at which its next batch begins."""

    def __init__(
        self, sky: skyweave.Sky, catalog: str, prefix: str, batches: list[skyweave.Batch]
    ) -> None:
        self.sky, self.catalog, self.prefix = sky, catalog, prefix
        self.last: int | None = None  # Where the batch before the next one begins.
        self.offset, self.last_ids = 0, set[int]()
        own = {int(it.key.removeprefix(prefix)): it for it in batches if it.key.startswith(prefix)}
        starts = [*sorted(own), math.inf]
        self.limit = starts[0]  # Where the next batch must end, if it fills a gap.
        if self.limit > 0:
            return
        for start, limit in itertools.pairwise(starts):
            self.limit, batch = limit, own[int(start)]
            if batch.retracted and limit == math.inf:
                raise SystemExit(f"{batch.key} is retracted, so nothing shows where it ended")
            # Most batches have a row for each offset, and need not be read to find their end.
            if not batch.retracted and (start + batch.rows != limit or limit == starts[-2]):
                self.go_on_after(int(start))
                if self.offset < limit:
                    break

    def end_of(self, start: int) -> tuple[int, set[int]]:
        """The offset after the last message of a stored batch, and that message's ids."""
        key, columns = f"{self.prefix}{start}", ["kafka_offset", "candid"]
        try:
            rows = self.sky.search(self.catalog, batch=key, columns=columns).to_arrow().to_pylist()
        except skyweave.NotFound as error:
            raise PlaceLost(error) from error
        last = max(row["kafka_offset"] for row in rows)
        return last + 1, {row["candid"] for row in rows if row["kafka_offset"] == last}

    def go_on_after(self, start: int) -> None:
        """Takes the stored batch that begins at `start` for the last."""
        self.last, (self.offset, self.last_ids) = start, self.end_of(start)

    def check_place(self) -> None:
        """Fails unless the store still has the last batch as it was."""
        if self.last is not None and self.end_of(self.last)[0] != self.offset:
            raise PlaceLost(f"{self.prefix}{self.last} has changed")

    def store(self, rows: list[dict[str, Any]]) -> None:
        """Stores those of `rows` that no run has stored yet."""
        again = {row["candid"] for row in rows if row["kafka_offset"] == self.offset - 1}
        if again and again != self.last_ids:
            raise SystemExit(f"{self.prefix}{self.offset - 1} {ANOTHER_TOPIC}")
        while new := [row for row in rows if self.offset <= row["kafka_offset"] < self.limit]:
            key = f"{self.prefix}{self.offset}"
            # Unlike `from_pylist`, this keeps a field that only the later alerts have.
            table = pa.Table.from_struct_array(pa.array(new))
            try:
                self.sky.ingest(self.catalog, table, key=key, id="candid", evolve=True)
                print("stored", key, "with", len(new), "rows", flush=True)
            except skyweave.Conflict:  # Another run may have ended this batch elsewhere.
                if self.sky.receipt(self.catalog, key) is None:
                    raise
            self.check_place()
            self.go_on_after(self.offset)
        if self.offset >= self.limit:
            raise PlaceLost(f"the gap before {self.prefix}{self.limit} is filled")
        if any(row["kafka_offset"] >= self.limit for row in rows):
            raise SystemExit(f"Kafka no longer has the alerts before {self.prefix}{self.limit}")


def partitions_of(consumer: Any, topic: str) -> set[int]:
    """The numbers of the topic's partitions, to which more may be added at any time."""
    found = consumer.list_topics(topic, timeout=TIMEOUT_SECONDS).topics[topic]
    if found.error:
        raise kafka.KafkaException(found.error)
    return set(found.partitions)


def consume(consumer: Any, topic: str, label: str, sky: skyweave.Sky, catalog: str) -> None:
    """Stores the topic's messages, from where the store ends, until it loses its place."""
    try:
        batches = sky.batches(catalog)
    except skyweave.NotFound:
        batches = []
    partitions, starts = {}, []
    for number in partitions_of(consumer, topic):
        partition = partitions[number] = Partition(sky, catalog, f"{label}/{number}/", batches)
        place = kafka.TopicPartition(topic, number)
        oldest, end = consumer.get_watermark_offsets(place, TIMEOUT_SECONDS)
        if end < partition.offset:
            raise SystemExit(f"{partition.prefix}{partition.offset - 1} {ANOTHER_TOPIC}")
        starts.append(kafka.TopicPartition(topic, number, max(oldest, partition.offset - 1)))
    consumer.assign(starts)
    expected = {number: partition.offset for number, partition in partitions.items()}
    checked = time.monotonic()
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
        if time.monotonic() > checked + CHECK_EVERY_SECONDS:
            checked = time.monotonic()
            if partitions_of(consumer, topic) != partitions.keys():
                raise PlaceLost(f"{topic} has other partitions")
            for partition in partitions.values():
                partition.check_place()


def run(brokers: str, topic: str, label: str, sky: skyweave.Sky, catalog: str) -> None:
    """Stores the topic's messages until it is stopped."""
    # If Kafka has deleted messages that were never stored, fail instead of passing over them.
    settings = {"group.id": "skyweave", "enable.auto.commit": False, "auto.offset.reset": "error"}
    while True:
        try:
            with closing(kafka.Consumer(settings | {"bootstrap.servers": brokers})) as consumer:
                consume(consumer, topic, label, sky, catalog)
        except (PlaceLost, skyweave.Unavailable, skyweave.OutcomeUnknown) as reason:
            print("asking the store where to go on:", reason, file=sys.stderr)
            time.sleep(1)


def main() -> None:
    """Runs the consumer that the command line describes."""
    parser = argparse.ArgumentParser(description="Store the ZTF alerts of a Kafka topic.")
    for name in "brokers", "topic", "catalog", "store":
        parser.add_argument(name)
    parser.add_argument("--label", help="what the batches' keys begin with, instead of the topic")
    given = parser.parse_args()
    if "://" in given.store:
        sky = skyweave.connect(given.store, timeout=TIMEOUT_SECONDS)
    else:
        sky = skyweave.open(given.store, timeout=TIMEOUT_SECONDS)
    run(given.brokers, given.topic, given.label or given.topic, sky, given.catalog)


if __name__ == "__main__":
    main()
