"""The commit decides whether an alert is new, whatever happens between the look and the commit."""

import pyarrow as pa
import pytest

import skyweave
from skyweave.kafka import settings, storing
from skyweave.kafka.alerts import Alerts, Reading
from skyweave.kafka.bad_messages import BadMessages
from skyweave.kafka.chain import Chain
from skyweave.kafka.troubles import Trial
from tests.kafka.conftest import alert, alerts
from tests.kafka.test_settings import SOUND
from tests.local_cluster import eventually


def rows(numbers, as_id=int, **changes):
    candidates = (alert(it, candid=as_id(it), **changes)["candidate"] for it in numbers)
    return pa.Table.from_pylist([it | {"kafka_offset": at} for at, it in enumerate(candidates)])


@pytest.fixture
def store(site):
    """Does what a consumer does with a round of some partition."""
    chains = {}

    def store(table, partition=0, more=""):
        (path := site.folder / "own.toml").write_text(SOUND + more)
        own, reading = settings.of_consumer(str(path)), Reading([])
        reading.alerts.append(Alerts(table, "candid", "ra", "dec"))
        chain = chains.setdefault(partition, Chain("in", partition))
        storing.Storer(site.sky, own, chain, Trial(own, []), BadMessages(own), reading).store_all()
        return chain.last

    return store


def once_after_the_look(monkeypatch, interfere):
    def look_for(*arguments):
        monkeypatch.undo()
        look = storing.look_for(*arguments)
        interfere()
        return look

    monkeypatch.setattr(storing, "look_for", look_for)


@pytest.mark.parametrize("earlier", [[], [99]])
@pytest.mark.parametrize("associate", ["radius = 1", 'radius = 1, new_id = "candid"'])
def test_alerts_that_a_rival_stores_after_the_look_are_stored_and_counted_once(
    site, store, monkeypatch, earlier, associate
):
    more = f"associate = {{ {associate} }}"
    if earlier:
        store(rows(earlier), 2, more)
    once_after_the_look(monkeypatch, lambda: store(rows(range(1, 6)), 1, more))
    store(rows(range(5, 9)), 0, more)
    counted = site.sky.search("alerts@objects").to_arrow()["detections"].to_pylist()
    assert site.ids() == [*range(1, 9), *earlier] and counted == [1] * len(site.ids())


def test_a_look_whose_version_expires_is_made_again(site, store, monkeypatch):
    store(rows(range(5)))
    match = skyweave.Sky.match

    def match_and_expire(*arguments, **options):
        monkeypatch.undo()
        found = match(*arguments, **options)
        site.sky.expire(before=site.sky.ingest("other", rows([1]), id="candid").version)
        return found

    monkeypatch.setattr(skyweave.Sky, "match", match_and_expire)
    monkeypatch.setattr(storing, "ingest_if_new", lambda *_, **__: pytest.fail("it was sent"))
    store(rows(range(5)), 1)
    assert site.ids() == list(range(5))


@pytest.mark.parametrize("as_id", [int, str])
@pytest.mark.parametrize("expires", [False, True])
def test_an_alert_that_was_taken_out_does_not_return(site, store, as_id, expires):
    sky, (retracted, _) = site.sky, (store(rows(it, as_id)) for it in ([0, 1, 2], [3, 4, 5]))
    sky.retract("alerts", retracted.key)
    sky.withdraw("alerts", [as_id(3)])
    last = sky.ingest("alerts", rows([4], as_id, dec=3.0), upsert=True).version
    if expires:
        sky.expire(before=last)
    store(rows(range(7), as_id), 1)
    assert site.ids() == list(map(as_id, [4, 5, 6]))
    # One that the survey has corrected is another alert.
    store(rows([0, 3], as_id, dec=4.0), 1)
    assert site.ids() == list(map(as_id, [0, 3, 4, 5, 6]))


def test_nor_does_one_that_aged_or_whose_record_is_in_a_file(site, store):
    sky, first = site.sky, store(rows([0, 1]))
    sky.retain("alerts", days=1e-9)
    eventually(lambda: sky.receipt("alerts", first.key).retracted)
    sky.retain("alerts", days=None)
    store(rows([2, 3]))
    sky.withdraw("alerts", [2])
    for sent in [sky.submit("alerts", rows([100 + number])) for number in range(2200)]:
        sent.result()
    sky.expire(before=store(rows([4])).version)
    store(rows(range(6)), 1)
    assert site.ids()[:4] == [3, 4, 5, 100]


def test_nor_does_a_row_of_another_sender_that_the_store_still_knows_of(site, store):
    sky = site.sky
    sky.ingest("alerts", rows([0, 1]), id="candid")
    sky.expire(before=sky.withdraw("alerts", [0]))
    sky.ingest("alerts", rows([2, 3]), key="wrong")
    sky.retract("alerts", "wrong")
    sky.withdraw("alerts", [1])
    store(rows(range(5)))
    assert site.ids() == [4]


def test_a_ledger_of_the_first_level_takes_no_alert_twice_either(site, monkeypatch):
    monkeypatch.setenv("SKYWEAVE_ACT_OLDER", "1")
    site.store = {"store": str(site.folder / "old")}
    site.broker.create("in", 4)
    site.broker.send("in", [it for it in alerts(range(50)) for _ in range(4)], 4)
    with site.running("consume") as process:
        site.wait_for(process, site.has_read_all)
        site.sky.close()
        site.sky = skyweave.open(site.store["store"])
        assert site.ids() == list(range(50))
        site.sky.withdraw("alerts", [49])
        site.broker.send("in", alerts([49, 50]))
        site.check_stores(process, [*range(49), 50])


def test_a_corrected_alert_is_new_though_another_senders_row_was_withdrawn_too(site, store):
    sky = site.sky
    store(rows(range(5)))
    sky.ingest("alerts", rows([15]))
    sky.withdraw("alerts", [15])
    sky.expire(before=sky.withdraw("alerts", [3]))
    store(rows([3, 20], dec=4.0), 1)
    assert site.ids() == [0, 1, 2, 3, 4, 20]


def test_learning_of_alerts_that_were_taken_out_is_progress(site, store, monkeypatch):
    more = "associate = { radius = 1 }"
    store(rows(range(4), ra=1.0), 0, more)
    site.sky.withdraw("alerts", [0, 1, 2, 3])
    monkeypatch.setattr(storing, "TIMEOUT_SECONDS", 0)
    store(rows(range(5), ra=1.0), 1, more)
    assert site.ids() == [4]
