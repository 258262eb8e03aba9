"""Plays and records a night from topic to topic, with two consumers and a publisher under faults.

    .venv/bin/python -m tests.kafka.night SEED ROUNDS

Each round has every kind of fault once, in an order that the seed chooses.
"""

import itertools
import json
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

from confluent_kafka import Producer

import skyweave
from tests.kafka import mocks
from tests.kafka.conftest import ALERT, Site, alert
from tests.kafka.night_checker import Record, violations
from tests.local_cluster import BINARY, eventually

BROKERS, PARTITIONS, STARS = 3, 4, 400
SECONDS_OF_A_FAULT = 0.7


class Night:
    def __init__(self, folder, seed, stack):
        self.record, self._dice, self._stack = Record(), random.Random(seed), stack
        self._broker = stack.enter_context(closing(mocks.Broker(BROKERS)))
        for topic, partitions in ("in", PARTITIONS), ("out", 2), ("bad", 1):
            self._broker.create(topic, partitions)
        self._site, self._copies = Site(folder, self._broker), itertools.count()
        self._site.sky.close()
        self._folder, self._secrets, self._address = (
            folder / "sky",
            folder / "secrets",
            "127.0.0.1:0",
        )
        _command("secrets", self._secrets)
        rights = "--rights", "read,ingest,admin"
        self._token = _command("token", "--secrets", self._secrets, "--user", "u", *rights).strip()
        self._serve()
        self._jobs = [self._start(number) for number in range(3)]
        self._is_over = threading.Event()

    def play(self, rounds):
        survey = threading.Thread(target=self._send, args=[self._dice.random()], daemon=True)
        survey.start()
        self._stack.callback(self._is_over.set)
        self._wait_until(self._site.ids)
        faults = [getattr(self, name) for name in dir(self) if name.startswith("fault_")]
        for _ in range(rounds):
            for fault in self._dice.sample(faults, len(faults)):
                self.record.faults.append(fault.__name__)
                fault()
                time.sleep(SECONDS_OF_A_FAULT)
        self._is_over.set()
        survey.join()
        self._note_the_end()
        return self.record

    def fault_kill_a_consumer(self):
        self._restart(self._dice.randrange(2))

    def fault_kill_the_publisher(self):
        self._restart(2)

    def fault_kill_the_gateway(self):
        self._server.kill()
        self._server.wait()
        self._serve()

    def fault_take_a_broker_down(self):
        self._broker.set_up(False, broker := self._dice.randint(1, BROKERS))
        time.sleep(SECONDS_OF_A_FAULT)
        self._broker.set_up(True, broker)

    def fault_move_leaders_and_fail_requests(self):
        for partition in range(PARTITIONS):
            self._broker.move_leader("in", partition, self._dice.randint(1, BROKERS))
        self._broker.fail(mocks.LIST_OFFSETS, mocks.NOT_LEADER)
        self._broker.fail(mocks.FETCH, mocks.NOT_LEADER)
        self._broker.fail(mocks.PRODUCE, mocks.NOT_ENOUGH_REPLICAS)

    def fault_take_out_and_expire(self):
        sky = self._site.sky
        batch = self._dice.choice(
            [it for it in sky.batches("alerts") if it.rows and not it.retracted]
        )
        rows = sky.search("alerts", batch=batch.key, at=sky.search("alerts").version).to_arrow()
        self.record.taken_out.update(rows["candid"].to_pylist())
        sky.retract("alerts", batch.key)
        ids = self._wait_until(self._site.ids)[-3:]
        self.record.taken_out.update(ids)
        sky.expire(before=sky.withdraw("alerts", ids))

    def fault_restore_under_a_paused_consumer(self):
        vault, restored = (
            self._site.folder / f"{it}-{next(self._copies)}" for it in ("vault", "sky")
        )
        _command("backup", vault, "--store", self._folder)
        time.sleep(SECONDS_OF_A_FAULT)
        (sleeper := self._jobs[self._dice.randrange(2)]).send_signal(signal.SIGSTOP)
        _command("restore", vault, "--store", restored)
        self._folder = restored
        self.fault_kill_the_gateway()
        before = self._site.ids()
        self._wait_until(lambda: self._site.ids() != before)
        sleeper.send_signal(signal.SIGCONT)

    def _serve(self):
        line = [BINARY, "serve", "--store", self._folder, "--secrets", self._secrets, "--json"]
        line += ["--listen", self._address, "--http", "127.0.0.1:0"]
        self._server = self._stack.enter_context(subprocess.Popen(line, stdout=subprocess.PIPE))
        self._stack.callback(self._server.kill)
        url = json.loads(self._server.stdout.readline())["url"]
        self._address, self._site.store = url.partition("//")[2], {"url": url, "token": self._token}
        self._site.sky = skyweave.connect(url, token=self._token)

    def _start(self, number):
        consumer = {"associate": {"radius": 1}, "bad_messages": {"topic": "bad"}}
        # The mock can end the session of a member that waits to join, without answering it.
        # The client asks again only after this long, which is five minutes by default.
        consumer["kafka"] = {"max.poll.interval.ms": 15_000}
        job = (
            self._site.running("consume", **consumer)
            if number < 2
            else self._site.running("publish")
        )
        return self._stack.enter_context(job)

    def _restart(self, number):
        assert self._jobs[number].poll() is None, "a command has stopped by itself"
        self._jobs[number].kill()
        self._jobs[number] = self._start(number)

    def _send(self, seed):
        """A third of the messages are repeats, half of them at once and in another partition."""
        dice, messages = random.Random(seed), []
        producer = Producer(self._broker.settings | {"enable.idempotence": True, "log_level": 0})
        for number in itertools.count():
            star = self.record.stars[number] = dice.randrange(STARS)
            messages.append(mocks.as_file(ALERT, alert(number, ra=star / 10, dec=number / 1e9)))
            values = [messages[-1], *dice.choice([[], [], [messages[-1]], [dice.choice(messages)]])]
            if number % 200 == 100:
                self.record.junk.add(junk := b"junk %d" % number)
                values.append(junk)
            for value in values:
                producer.produce("in", value, partition=dice.randrange(PARTITIONS))
            if self._is_over.wait(0.01):
                break
        # Whatever was taken out is sent once more.
        for number in self.record.taken_out:
            producer.produce("in", messages[number], partition=dice.randrange(PARTITIONS))
        assert producer.flush(mocks.PATIENCE_SECONDS) == 0

    def _wait_until(self, is_so):
        def is_over():
            assert all(job.poll() is None for job in self._jobs), "a command has stopped by itself"
            return is_so()

        return eventually(is_over)

    def _published_through(self):
        [place] = self._broker.committed("skyweave-publish-alerts", "out")
        return place.metadata and json.loads(place.metadata)[1]

    def _note_the_end(self):
        sky, record = self._site.sky, self.record
        self._wait_until(lambda: record.stars.keys() - record.taken_out <= set(self._site.ids()))
        # The errors that are left are not meant for the clients that make this record.
        for request in mocks.LIST_OFFSETS, mocks.FETCH:
            self._broker.stop_failing(request)
        self._wait_until(self._site.has_read_all)
        last = sky.batches("alerts")[-1].version
        self._wait_until(lambda: self._published_through() == last)
        for batch in (it for it in sky.batches("alerts") if it.rows and not it.retracted):
            rows = sky.search("alerts", batch=batch.key, at=last).to_arrow().to_pylist()
            record.rows += [(it["candid"], it["object_id"], batch.version) for it in rows]
        assert sorted(id for id, _, _ in record.rows) == self._site.ids()
        objects = sky.search("alerts@objects").to_arrow().to_pylist()
        record.detections = {it["object_id"]: it["detections"] for it in objects}
        messages = self._broker.messages("out")
        record.published = [(it.partition(), json.loads(it.value())) for it in messages]
        record.reported = {it.value() for it in self._broker.messages("bad")}


def _command(*words):
    return subprocess.run([BINARY, *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def play(folder, seed, rounds):
    with ExitStack() as stack:
        return Night(folder, seed, stack).play(rounds)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        record = play(Path(folder), *map(int, sys.argv[1:]))
    found = violations(record)
    print(f"{len(record.stars)} alerts under {len(record.faults)} faults: {found or 'all is well'}")
    sys.exit(bool(found))
