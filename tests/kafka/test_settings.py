"""A mistake in the settings, or a missing library, is refused at once and by name."""

import os
import re
import subprocess

import pytest

import skyweave
from skyweave.kafka import clients, settings
from tests.documents.reader import ROOT
from tests.kafka.mocks import PATIENCE_SECONDS
from tests.local_cluster import BINARY

SOUND = (
    'store = "sky"\ncatalog = "alerts"\ntopics = "in"\nkafka.bootstrap.servers = "127.0.0.1:1"\n'
)


@pytest.mark.parametrize(
    ("line", "named"),
    [
        ("asociate = 1", "no setting 'asociate'; try associate"),
        ('url = "grpc://127.0.0.1:1"', "one store"),
        ("wait_seconds = true", "'wait_seconds' must be a number"),
        ("keep = [1]", "'keep' must be a name"),
        ("match.gaia = -1", "gaia"),
        ("within.watch = 2", "'within.watch' is wrong"),
        ("within.watch = 1\nmatch.watch = 1", "in both"),
        ("match.gaia = { radius = 1, colums = 2 }", "no setting 'match.gaia.colums'; try columns"),
        ('associate = { time = "jd" }', "'associate.radius' is missing"),
        ("id = 5", "id"),
        ('associate = { radius = 1, position = "last" }', "'associate' is wrong"),
        ('bad_messages.topic = "in"', "among the topics"),
        ('registry.url = "file:///etc"', "registry.url"),
        ('registry.user = "vera"', "'registry.url' is missing"),
        ('token = "${NO_SUCH_VARIABLE}"', "NO_SUCH_VARIABLE is not set"),
        ("kafka.enable.auto.commit = true", "enable.auto.commit may not be changed"),
        ('kafka.security.protocol = "rumour"', "security.protocol"),
        ("[", "alerts.toml"),
    ],
)
def test_a_wrong_setting_is_named(tmp_path, line, named):
    (path := tmp_path / "alerts.toml").write_text(SOUND + line)
    with pytest.raises(skyweave.InvalidInput, match=named):
        clients.new_consumer(settings.of_consumer(str(path)).kafka)


@pytest.mark.parametrize("digits", [r"\d+", r"[\w-]+"])
def test_a_pattern_that_kafka_would_read_otherwise_is_refused(tmp_path, digits):
    (path := tmp_path / "alerts.toml").write_text(SOUND.replace('"in"', f"'^night_{digits}'"))
    with pytest.raises(skyweave.InvalidInput, match=r"write \[0-9\]"):
        settings.of_consumer(str(path))


@pytest.mark.parametrize("job", ["consume", "publish"])
def test_settings_that_are_refused_leave_no_store(site, job):
    with site.running(job, store=str(site.folder / "new"), kafka={"no.such": 1}) as process:
        assert process.wait(PATIENCE_SECONDS) == 2 and not (site.folder / "new").exists()


def test_the_command_says_how_to_get_the_library(tmp_path):
    (tmp_path / "confluent_kafka.py").write_text("raise ImportError('it is not installed')")
    line = [BINARY, "kafka", "consume", "--config", "absent.toml"]
    for variables, said in [
        ({"PYTHONPATH": str(tmp_path)}, "extra 'kafka'"),
        ({"SKYWEAVE_PYTHON": str(tmp_path / "absent")}, "extra 'kafka'"),
        ({}, "absent.toml"),
    ]:
        done = subprocess.run(
            line, env=os.environ | variables, cwd=tmp_path, capture_output=True, text=True
        )
        assert done.returncode == 2 and said in done.stderr and "Traceback" not in done.stderr


def test_the_guides_settings_are_sound(tmp_path, monkeypatch):
    for variable in "SKYWEAVE_TOKEN", "KAFKA_PASSWORD":
        monkeypatch.setenv(variable, "secret")
    guide, path = (ROOT / "docs/guides/kafka.md").read_text(), tmp_path / "guide.toml"
    consumer, publisher = re.findall(r"^```toml\n(.*?)^```", guide, re.MULTILINE | re.DOTALL)
    path.write_text(consumer)
    assert settings.of_consumer(str(path)).kafka["sasl.password"] == "secret"
    path.write_text(publisher)
    assert settings.of_publisher(str(path)).topic == "enriched-alerts"
