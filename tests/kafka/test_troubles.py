"""Each trouble is blamed on the settings, on a message or on the moment."""

import threading
from contextlib import ExitStack, closing

import pytest
from confluent_kafka import KafkaError, TopicPartition

import skyweave
from skyweave.kafka import consumer, settings
from skyweave.kafka.clients import Outlet
from skyweave.kafka.troubles import translated
from tests.kafka.conftest import ALERT, CANDIDATE, alert, alerts
from tests.kafka.mocks import (
    PATIENCE_SECONDS,
    PRODUCE,
    TOO_LARGE,
    Registry,
    as_file,
    as_registered,
    record,
)
from tests.kafka.test_consuming import BAD, own_group
from tests.kafka.test_repeats import rows
from tests.kafka.test_settings import SOUND


def test_a_mistake_in_the_settings_stops_the_consumer_and_skips_nothing(site):
    site.broker.create("in")
    site.broker.send("in", [as_registered(7, ALERT, alert(it)) for it in [10, 11]])
    with closing(Registry({7: ALERT})) as registry, ExitStack() as stack:
        sound = {"registry": {"url": registry.url}}
        mistakes = {
            "'candidat'": sound | {"detection": "candidat"},
            "candId": sound | {"id": "candId"},
            "no position": sound | {"ra": "raDeg"},
            "'cutouts'": sound | {"keep": ["cutouts"]},
            "name none": {},
        }
        runs = [
            stack.enter_context(site.running("consume", **BAD, **own_group(said), **own))
            for said, own in mistakes.items()
        ]
        for said, process in zip(mistakes, runs, strict=True):
            assert process.wait(PATIENCE_SECONDS) == 2 and said in process.log().splitlines()[-1]
            assert site.broker.committed(said, "in")[0].offset <= 0
    assert site.bad_messages() == {} and site.ids() == []


@pytest.mark.parametrize(
    "mistake", [{"associate": {"radius": 1, "new_id": "own"}}, {"id": "objectId"}]
)
def test_settings_under_which_the_store_refuses_every_alert_skip_none(site, mistake):
    if "id" in mistake:
        site.sky.ingest("alerts", rows([99]), id="candid")
    fields = record("candidate", candid="long", ra="double", dec="double", own=["long", "null"])
    schema = record("alert", objectId="string", candidate=fields)
    site.broker.create("in")
    site.broker.send("in", [as_file(schema, alert(it, own=None)) for it in range(8)])
    with site.running("consume", **mistake, **BAD) as process:
        assert process.wait(PATIENCE_SECONDS) == 2 and "takes no alert" in process.log()
    assert site.broker.committed("skyweave-consume-alerts", "in")[0].offset <= 0


def test_the_first_failure_of_a_busy_producer_is_the_one_that_is_told(site):
    """librdkafka reports it together with the others that follow from it, in any order."""
    site.broker.create("out")
    for _ in range(10):
        site.broker.fail(PRODUCE, TOO_LARGE)
        with (
            closing(Outlet(site.broker.settings | {"log_level": 0})) as outlet,
            pytest.raises(skyweave.InvalidInput, match="too large"),
        ):
            while True:
                outlet.send("out", b"row", None)


def test_settings_that_have_read_an_alert_in_an_earlier_run_blame_a_misfit(site):
    site.broker.create("in")
    for message in *alerts([0]), as_file(record("other", x="int"), {"x": 1}):
        site.broker.send("in", [message])
        with site.running("consume", **BAD) as process:
            site.wait_for(process, site.has_read_all)
    assert list(site.bad_messages()) == [1]


def test_a_number_that_no_schema_can_have_and_a_huge_field_make_a_message_bad(site):
    huge = ["null", {"type": "fixed", "name": "huge", "size": 1 << 28}]
    bloated = as_file(record("alert", candidate=CANDIDATE, blob=huge), alert(1) | {"blob": None})
    site.broker.create("in")
    site.broker.send("in", [b"\0\xc3\x10\x20\x30junk", bloated])
    with site.running("consume", registry={"url": "http://127.0.0.1:1"}, **BAD) as process:
        site.wait_for(process, site.has_read_all)
    assert list(site.bad_messages()) == [0, 1]


@pytest.mark.parametrize(
    ("said", "kind"),
    [
        ("SASL PLAIN mechanism handshake failed: Local: Timed out: broker's", skyweave.Unavailable),
        ("SaslAuthenticateRequest failed: Local: Broker transport failure", skyweave.Unavailable),
        ("SASL PLAIN mechanism handshake failed: Broker: Unsupported SASL", skyweave.Denied),
        ("SASL authentication error: Authentication failed: Invalid password", skyweave.Denied),
    ],
)
def test_only_an_answer_of_the_broker_refuses_a_sign_in(said, kind):
    """The words are those of librdkafka's source."""
    assert type(translated(KafkaError(KafkaError._AUTHENTICATION, said))) is kind


def test_a_consumer_that_is_closing_asks_nothing_about_an_assignment(site, monkeypatch):
    """librdkafka would deliver one that was waiting, and might never answer the question."""

    class Closing:
        def subscribe(self, topics, on_assign, on_revoke):
            self.close = lambda: on_assign(self, [TopicPartition("in", 0)])

        def committed(self, *_):
            pytest.fail("it has asked")

    monkeypatch.setattr(consumer, "new_consumer", lambda _: Closing())
    (path := site.folder / "own.toml").write_text(SOUND.replace('"sky"', repr(site.store["store"])))
    (stop := threading.Event()).set()
    consumer.consume(settings.of_consumer(str(path)), stop)
