"""A site with a broker and a store, at which the two commands can be run."""

import json
import os
import subprocess
from contextlib import closing, contextmanager

import pytest

import skyweave
from tests.kafka.mocks import Broker, as_file, record
from tests.local_cluster import BINARY, eventually

CANDIDATE = record("candidate", candid=["long", "null"], ra="double", dec="double")
ALERT = record("alert", objectId="string", candidate=CANDIDATE, cutout="bytes")


def alert(number, **changes):
    """Each is alone in its part of the sky."""
    candidate = {"candid": number, "ra": number / 100 % 360, "dec": 2.0} | changes
    return {"objectId": f"ZTF{number}", "candidate": candidate, "cutout": b"image"}


def alerts(numbers):
    return [as_file(ALERT, alert(number)) for number in numbers]


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f'"{name}" = {toml(it)}' for name, it in value.items()) + "}"
    return json.dumps(value)


class Site:
    def __init__(self, folder, broker):
        self.folder, self.broker, self._runs = folder, broker, 0
        self.sky, self.store = skyweave.open(folder / "sky"), {"store": str(folder / "sky")}

    @contextmanager
    def running(self, job, kafka=(), **settings):
        """Kills the command at the end. Its `log` is printed too, for a failure's report."""
        # The mock lets a group's next member in only once the last one's session has ended.
        quick = {"session.timeout.ms": 2000, "heartbeat.interval.ms": 200, "fetch.wait.max.ms": 50}
        own = {"topics": ["in"], "wait_seconds": 0.05} if job == "consume" else {"topic": "out"}
        settings = self.store | {"catalog": "alerts"} | own | settings
        settings["kafka"] = self.broker.settings | (quick if job == "consume" else {}) | dict(kafka)
        self._runs += 1
        config, log = (self.folder / f"{job}-{self._runs}.{kind}" for kind in ("toml", "log"))
        config.write_text("".join(f"{name} = {toml(it)}\n" for name, it in settings.items()))
        line, variables = [BINARY, "kafka", job, "--config", config], os.environ | {"no_proxy": "*"}
        with (
            log.open("w") as out,
            subprocess.Popen(line, stderr=out, env=variables, start_new_session=True) as process,
        ):
            process.log = log.read_text
            try:
                yield process
            finally:
                process.kill()
                print(f"{log.name}:\n{log.read_text()}")

    def ids(self, column="candid"):
        try:
            return sorted(self.sky.search("alerts").to_arrow()[column].to_pylist())
        except skyweave.NotFound:
            return []

    def wait_for(self, process, is_so):
        def is_over():
            assert process.poll() is None, "the command has stopped"
            return is_so()

        return eventually(is_over, every_seconds=0.05)

    def check_stores(self, process, numbers, column="candid"):
        """Waits for these alerts, and checks that the catalog has each once, and no other."""
        self.wait_for(process, lambda: set(numbers) <= set(self.ids(column)))
        assert self.ids(column) == sorted(numbers)

    def has_read_all(self, group="skyweave-consume-alerts"):
        ends = self.broker.ends("in")
        return [max(0, it.offset) for it in self.broker.committed(group, "in", len(ends))] == ends

    def bad_messages(self):
        """The reason and the value of each, by its offset. One may have been sent twice."""
        found = [(dict(it.headers()), it.value()) for it in self.broker.messages("bad")]
        return {int(it["skyweave-offset"]): (it["skyweave-reason"].decode(), v) for it, v in found}


@pytest.fixture
def site(tmp_path):
    with closing(Broker()) as broker:
        broker.create("bad")
        site = Site(tmp_path, broker)
        yield site
        site.sky.close()
