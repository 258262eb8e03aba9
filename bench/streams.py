"""Plays alerts from one Kafka topic, through their matches, to another, and checks each.

    python -m bench.streams --rate 8000 --seconds 20
    python -m bench.streams --rate 2000 --seconds 120 --kill-every 4

The broker is librdkafka's mock, in this process. It keeps only 5 MB of each partition, so a run
that falls too far behind loses alerts there, and fails its check.
"""

import argparse
import io
import json
import os
import random
import re
import struct
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import fastavro
import numpy as np
from confluent_kafka import OFFSET_BEGINNING, Producer, TopicPartition
from scipy.spatial import cKDTree

from tests.kafka.mocks import Broker, Registry, record
from tests.local_cluster import BINARY, Cluster

STARS, GALAXIES, FIELD_DEGREES, OUT_PARTITIONS = 1_000_000, 200_000, 30, 32
OTHER_FIELDS: dict[str, Any] = {f"flux{n}": ["null", "float"] for n in range(80)}
OTHER_FIELDS |= {f"count{n}": "int" for n in range(15)} | {"band": "string", "mjd": "double"}
SOURCE = record("diaSource", diaSourceId="long", ra="double", dec="double", **OTHER_FIELDS)
SETTINGS = """
catalog = "alerts"
kafka.bootstrap.servers = "{broker}"
kafka.session.timeout.ms = 3000
kafka.heartbeat.interval.ms = 300
"""
CONSUMING = """
topics = "in"
registry.url = "{registry}"
bad_messages.topic = "bad"
associate = 1.0
match.stars = {{ radius = 1.5, columns = ["right_mag"] }}
match.galaxies = {{ radius = 30, find = "nearest", k = 3, columns = ["right_mag"] }}
"""


def avro(schema: Any, value: Any) -> bytes:
    fastavro.schemaless_writer(written := io.BytesIO(), schema, value)
    return written.getvalue()


def messages(positions: np.ndarray, chance: random.Random) -> Iterator[bytes]:
    """Alerts of 100 fields, with no history and no images."""

    def value(kind: Any) -> Any:
        plain = {"int": chance.randrange(5000), "string": chance.choice("ugrizy")}
        return plain.get(kind, chance.random()) if isinstance(kind, str) else chance.gauss(0, 99)

    rest = fastavro.parse_schema(record("rest", **OTHER_FIELDS))
    tails = [
        avro(rest, {it: value(kind) for it, kind in OTHER_FIELDS.items()}) for _ in range(9973)
    ]
    for number, (ra, dec) in enumerate(positions.tolist()):
        own = avro("long", number) + struct.pack("<dd", ra, dec)
        yield b"\0\0\0\0\1" + own + tails[number % len(tails)]


def vectors(positions: np.ndarray) -> np.ndarray:
    ra, dec = np.radians(positions.T)
    return np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], axis=1)


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Play:
    """One run, on a cluster and a broker that are up."""

    def __init__(self, given: argparse.Namespace, cluster: Cluster, broker: Broker) -> None:
        self.given, self.cluster, self.broker = given, cluster, broker
        self.chance, numbers = random.Random(given.seed), np.random.default_rng(given.seed)
        self.count = int(given.rate * given.seconds)
        self.references = {
            name: numbers.uniform(0, FIELD_DEGREES, (rows, 2))
            for name, rows in {"stars": STARS, "galaxies": GALAXIES}.items()
        }
        # A few stars are seen again and again.
        seen = (numbers.random(self.count) ** given.skew * STARS).astype(int)
        self.positions = self.references["stars"][seen] + numbers.normal(0, 3e-5, (self.count, 2))
        self.sky = cluster.connect()
        for name, (ra, dec) in ((name, at.T) for name, at in self.references.items()):
            self.sky.ingest(name, {"id": np.arange(len(ra)), "ra": ra, "dec": dec, "mag": ra + dec})
        self.jobs: dict[tuple[str, int], subprocess.Popen[bytes]] = {}
        self.first: dict[int, tuple[float, bytes]] = {}
        self.kills, self.repeats, self.disorders = Counter[str](), 0, 0
        self.began = 0.0

    def start(self, job: str, number: int) -> None:
        folder, access = Path(self.cluster.folder).parent, self.cluster.description
        variables = {
            f"SKYWEAVE_{it.upper()}": access.get(it) or "" for it in ("url", "token", "authority")
        }
        with (folder / f"{job}-{number}.log").open("a") as log:
            line = [str(BINARY), "kafka", job, "--config", f"{folder}/{job}.toml"]
            self.jobs[job, number] = subprocess.Popen(line, stderr=log, env=os.environ | variables)

    def send(self, values: list[bytes]) -> None:
        producer = Producer(self.broker.settings | {"enable.idempotence": True, "linger.ms": 20})
        for number, value in enumerate(values):
            if number % 100 == 0:
                time.sleep(max(0, self.began + number / self.given.rate - time.monotonic()))
                producer.poll(0)
            producer.produce("in", value, partition=number % self.given.partitions)
        producer.flush()

    def kill_at_random(self) -> None:
        racks = sorted({node["rack"] for node in self.cluster.processes(role="node")})
        while time.monotonic() < self.began + self.given.seconds:
            time.sleep(self.chance.uniform(0, 2 * self.given.kill_every))
            if (victim := self.chance.choice([*self.jobs, None])) is None:
                rack = self.cluster.processes(rack=self.chance.choice(racks))
                self.cluster.send(rack)
                time.sleep(self.chance.uniform(0, self.given.kill_every))
                self.cluster.start(rack)
            else:
                self.jobs[victim].kill()
                self.jobs[victim].wait()
                self.start(*victim)
            self.kills["rack" if victim is None else victim[0]] += 1

    def receive(self) -> None:
        """Reads until every alert has come, or none has for two minutes."""
        versions = [0] * OUT_PARTITIONS
        heading = re.compile(rb'"version":(\d+),"row":\{"diaSourceId":(\d+)')
        with self.broker.consumer() as reader:
            reader.assign(
                [TopicPartition("out", it, OFFSET_BEGINNING) for it in range(len(versions))]
            )
            heard = time.monotonic()
            while len(self.first) < self.count and time.monotonic() < heard + 120:
                for message in reader.consume(1000, 0.05):
                    heard, value = time.monotonic(), message.value()
                    version, id = map(int, heading.findall(value, 0, 200)[0])
                    tail = value[value.rindex(b'"matches"') :]
                    if id in self.first:
                        assert self.first[id][1] == tail, "a repeat differs"
                        self.repeats += 1
                        continue
                    self.first[id] = heard, tail
                    self.disorders += version < versions[message.partition()]
                    versions[message.partition()] = version

    def spent(self) -> Counter[str]:
        seconds = Counter[str]()
        own = [(job, process.pid) for (job, _), process in self.jobs.items()]
        for role, pid in own + [(it["role"], it["pid"]) for it in self.cluster.processes()]:
            seconds[role] += round(1e6 * processor_seconds(pid))
        return seconds

    def wrong_answers(self) -> int:
        """How many messages lack a pair that SciPy finds, or have another, or the wrong object."""
        own, wrong = vectors(self.positions), 0
        stars, galaxies = (cKDTree(vectors(it)) for it in self.references.values())
        near_stars = stars.query_ball_point(own, np.radians(1.5 / 3600))
        near_galaxies = galaxies.query(own, 3, distance_upper_bound=np.radians(30 / 3600))[1]
        rows = self.sky.search("alerts", columns=["diaSourceId", "object_id"]).to_arrow()
        objects = dict(zip(*rows.to_pydict().values(), strict=True))
        for id, (_, tail) in self.first.items():
            said = json.loads(b"{" + tail)
            found = {
                name: [it["right_id"] for it in pairs] for name, pairs in said["matches"].items()
            }
            wrong += (
                sorted(found["stars"]) != sorted(near_stars[id])
                or found["galaxies"] != [it for it in near_galaxies[id] if it < GALAXIES]
                or said["object"]["object_id"] != objects[id]
                or "ra" not in said["object"]
            )
        return wrong

    def run(self) -> dict[str, Any]:
        values = list(messages(self.positions, self.chance))
        for number in range(self.given.consumers):
            self.start("consume", number)
        self.start("publish", 0)
        time.sleep(8)
        before, self.began = self.spent(), time.monotonic()
        threads = [threading.Thread(target=self.send, args=[values])]
        threads += [threading.Thread(target=self.kill_at_random)] * bool(self.given.kill_every)
        for thread in threads:
            thread.start()
        self.receive()
        for thread in threads:
            thread.join()
        costs = {role: round(spent / self.count) for role, spent in (self.spent() - before).items()}
        waits = [at - self.began - id / self.given.rate for id, (at, _) in self.first.items()]
        batches = self.sky.batches("alerts")
        ids = self.sky.search("alerts", columns=["diaSourceId"]).to_arrow()[0].to_numpy()
        return {
            "alerts": self.count,
            "alerts_per_second": round(
                len(waits) / (max(it[0] for it in self.first.values()) - self.began)
            ),
            "stored_per_second": round(
                self.count / (batches[-1].time - batches[0].time).total_seconds()
            ),
            "wait_seconds_p50_p99_max": np.percentile(waits, [50, 99, 100]).round(2).tolist(),
            "processor_microseconds_per_alert": None if self.kills else costs,
            "batches": len(batches),
            "kills": dict(self.kills),
            "published_again": self.repeats,
            "mistakes": {
                "not_stored": self.count - len(set(ids)),
                "stored_again": len(ids) - len(set(ids)),
                "not_published": self.count - len(self.first),
                "out_of_order": self.disorders,
                "wrong": self.wrong_answers(),
                "called_bad": sum(self.broker.ends("bad")),
            },
        }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--rate", type=float, default=8000, help="alerts a second")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--partitions", type=int, default=16)
    parser.add_argument("--consumers", type=int, default=1)
    parser.add_argument(
        "--skew", type=float, default=2, help="1 makes every star as likely to be seen"
    )
    parser.add_argument(
        "--kill-every", type=float, default=0, help="the mean seconds between kills"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=BINARY, help="the cluster's build")
    given = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Broker()) as broker,
        closing(Registry({1: record("alert", diaSource=SOURCE)})) as registry,
        Cluster(Path(folder, "cluster"), "--nodes=5", binary=given.binary) as cluster,
    ):
        for topic, partitions in {"in": given.partitions, "out": OUT_PARTITIONS, "bad": 1}.items():
            broker.create(topic, partitions)
        for job, own in {"consume": CONSUMING, "publish": 'topic = "out"'}.items():
            text = (SETTINGS + own).format(broker=broker.address, registry=registry.url)
            Path(folder, f"{job}.toml").write_text(text)
        play = Play(given, cluster, broker)
        try:
            report = play.run()
        finally:
            for process in play.jobs.values():
                process.kill()
            for log in Path(folder).glob("*.log"):
                print(log.name, *log.read_text().splitlines()[-8:], sep="\n  ")
    print(json.dumps(report, indent=1))
    raise SystemExit(any(report["mistakes"].values()))


if __name__ == "__main__":
    main()
