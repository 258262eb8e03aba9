"""The publisher sends each row with its matches and its object, in order and with no gap."""

import datetime
import json
import math
import signal
import subprocess
from types import SimpleNamespace

import pyarrow as pa
import pytest

import skyweave
from skyweave.kafka.as_json import objects_of
from skyweave.kafka.enriching import enriched
from tests.embedded.snapshots import snapshot
from tests.kafka.mocks import PATIENCE_SECONDS, PRODUCE, UNKNOWN_SERVER_ERROR, UNKNOWN_TOPIC
from tests.kafka.test_consuming import restored
from tests.local_cluster import BINARY


def visit(*ids):
    return {"id": ids, "ra": [float(id % 360) for id in ids], "dec": [5.0] * len(ids)}


def published(site, topic="out"):
    return [json.loads(message.value()) for message in site.broker.messages(topic)]


def ids_once_it_has(site, process, last):
    def ids():
        found = [message["row"]["id"] for message in published(site)]
        return last in found and found

    return site.wait_for(process, ids)


def stop(process):
    process.send_signal(signal.SIGTERM)
    assert process.wait(PATIENCE_SECONDS) == 0


def test_a_message_has_its_rows_matches_and_object_as_they_were(site):
    sky, rule = site.sky, skyweave.Associate(20, new_id="id", found_where="id < 5")
    stars = {"id": [8, 9], "ra": [1.0, 1.0], "dec": [5.0002, 5.0001], "mag": [math.nan, 7.5]}
    sky.ingest("stars", stars)
    near = {
        "near": skyweave.Match(1, catalog="stars", columns="right_mag"),
        "watch": skyweave.Within(),
    }
    sky.put_regions("watch", {"east": skyweave.Cone(7, 5, 0.1)})
    first = sky.ingest("alerts", visit(7, 1), key='a "b"', match=near, associate=rule)
    moved = {"id": [361], "ra": [1.0], "dec": [5.004]}
    sky.ingest("alerts", moved, key="c", match=near, associate=rule)
    withdrawal, retraction = sky.withdraw("alerts", [7], key="w"), sky.retract("alerts", "c")
    for topic in "out", "gone":
        site.broker.create(topic)
    with site.running("publish", removals_topic="gone", columns=["id", "dec"]) as process:
        site.wait_for(process, lambda: site.broker.ends("gone") >= [2])
        ids_once_it_has(site, process, 361)
    one, lone, later = published(site)
    pairs = [{**it, "sep_arcsec": round(it["sep_arcsec"], 6)} for it in one.pop("matches")["near"]]
    assert pairs == [
        {"right_id": 9, "sep_arcsec": 0.36, "right_mag": 7.5},
        {"right_id": 8, "sep_arcsec": 0.72, "right_mag": None},
    ]
    assert one.pop("object").items() >= {"object_id": 1, "dec": 5, "detections": 1}.items()
    row = {"id": 1, "dec": 5}
    assert one == {"catalog": "alerts", "batch": 'a "b"', "version": first.version, "row": row}
    assert (lone["row"]["id"], lone["object"]) == (7, None)
    assert lone["matches"] == {"near": [], "watch": [{"right_id": "east", "credible_level": None}]}
    assert (later["object"]["detections"], round(later["object"]["dec"], 9)) == (2, 5.002)
    assert [message.key() for message in site.broker.messages("out")] == [b"1", b"7", b"1"]
    removals = [(it["version"], it["retracted"], it["withdrawn"]) for it in published(site, "gone")]
    assert removals == [(withdrawal, False, [7]), (retraction, True, [])]


def test_it_repeats_nothing_after_a_stop_and_skips_nothing_after_a_kill_or_a_restore(site):
    site.broker.create("out")
    site.sky.ingest("alerts", visit(1, 2))
    back_up = [BINARY, "backup", site.folder / "vault", "--store", site.store["store"]]
    subprocess.run(back_up, check=True)
    with site.running("publish") as process:
        ids_once_it_has(site, process, 2)
        stop(process)
    for id in range(3, 30):
        site.sky.ingest("alerts", visit(id))
    with site.running("publish") as process:
        ids = ids_once_it_has(site, process, 3)
    assert ids == list(range(1, len(ids) + 1))
    with site.running("publish") as process:
        ids_once_it_has(site, process, 29)
        site.sky.ingest("alerts", visit(30))
        before = ids_once_it_has(site, process, 30)
        stop(process)
    assert list(dict.fromkeys(before)) == list(range(1, 31)) and before.count(2) == 1
    restored(site, site.folder / "vault")
    site.sky.ingest("alerts", visit(31))
    with site.running("publish") as process:
        assert ids_once_it_has(site, process, 31)[len(before) :] == [31]


def test_nothing_is_skipped_when_an_older_copy_gives_a_retractions_version_again(site):
    for topic in "out", "gone":
        site.broker.create(topic)
    # A process of its own has surely let go of the folder before that is copied.
    site.store = {"store": str(site.folder / "lost")}
    (rows := site.folder / "first.csv").write_text("id,ra,dec\n1,1.0,5.0\n")
    line = [BINARY, "ingest", "alerts", rows, "--key", "first", "--store", site.store["store"]]
    subprocess.run(line, check=True)
    copy = snapshot(site.store["store"], site.folder / "copy")
    with skyweave.open(site.store["store"]) as sky:
        lost = sky.retract("alerts", "first")
    with site.running("publish", removals_topic="gone") as process:
        site.wait_for(process, lambda: site.broker.ends("gone") != [0])
        stop(process)
    site.store, site.sky = {"store": str(copy)}, skyweave.open(copy)
    assert site.sky.ingest("alerts", visit(2)).version == lost
    site.sky.ingest("alerts", visit(3))
    with site.running("publish") as process:
        assert ids_once_it_has(site, process, 3) == [1, 2, 3]


def test_a_lost_place_is_asked_for_and_expired_matches_are_null(site):
    site.broker.create("out")
    site.broker.send("out", [b'{"row": {"id": 1}}'])
    versions = [site.sky.ingest("alerts", visit(id), key=f"{id}").version for id in (1, 2, 3, 4)]
    site.sky.retract("alerts", "3")
    site.sky.expire(before=site.sky.ingest("alerts", visit(5)).version)
    with site.running("publish") as process:
        assert process.wait(PATIENCE_SECONDS) == 2 and "set 'since'" in process.log()
    with site.running("publish", since=versions[0]) as process:
        assert ids_once_it_has(site, process, 5) == [1, 2, 4, 5]
    assert [message["matches"] for message in published(site)[1:]] == [None, None, {}]


def test_what_is_left_of_an_expired_batch_is_sent(site):
    site.broker.create("out")
    site.sky.ingest("alerts", visit(1, 2))
    site.sky.ingest("alerts", visit(3, 4), key="later")
    site.sky.expire(before=site.sky.withdraw("alerts", [1, 3]))
    site.sky.retract("alerts", "later")
    site.sky.ingest("alerts", visit(5))
    with site.running("publish") as process:
        site.wait_for(process, lambda: "beginning again" in process.log() or published(site))
        assert "beginning again" not in process.log()
        assert ids_once_it_has(site, process, 5) == [2, 4, 5]


def test_no_row_overtakes_one_that_the_broker_has_refused(site):
    site.broker.create("out")
    for first in range(0, 12_000, 4000):
        site.sky.ingest("alerts", visit(*range(first, first + 4000)))
    site.broker.fail(PRODUCE, UNKNOWN_SERVER_ERROR)
    with site.running("publish") as process:
        site.wait_for(process, lambda: site.broker.ends("out") >= [12_000])
        ids = ids_once_it_has(site, process, 0)
    assert list(dict.fromkeys(ids)) == list(range(12_000))


@pytest.mark.parametrize("owners", [[None] * 3, [[1], [2], None]])
def test_rows_that_share_an_id_are_told_apart_whatever_their_own_object_ids(site, owners):
    site.broker.create("out")
    rows = {"id": [5, 5, 6], "ra": [2.0, 1.0, 3.0], "dec": [0.0] * 3, "object_id": owners}
    site.sky.ingest("alerts", rows)
    with site.running("publish") as process:
        ids_once_it_has(site, process, 6)
    told = [(it["row"]["ra"], it.get("occurrence"), it["object"]) for it in published(site)]
    assert told == [(1, None, None), (2, 2, None), (3, None, None)]


def test_nothing_is_sent_with_settings_that_do_not_suit_the_catalog(site):
    site.broker.create("out")
    site.sky.ingest("alerts", visit(1))
    site.sky.sql("SELECT id AS number FROM alerts").save("saved")
    for settings, said in (
        ({"columns": ["Id", "ra"]}, "'Id'"),
        ({"catalog": "saved"}, "saved result"),
    ):
        with site.running("publish", **settings) as process:
            assert process.wait(PATIENCE_SECONDS) == 2 and said in process.log()
    assert published(site) == []


def test_no_row_is_sent_until_there_is_a_topic_for_removals(site):
    for topic in "out", "gone":
        site.broker.create(topic)
    site.broker.set_error("gone", UNKNOWN_TOPIC)
    site.sky.ingest("alerts", visit(1))
    site.sky.withdraw("alerts", [1])
    with site.running("publish", removals_topic="gone") as process:
        site.wait_for(process, lambda: "(gone)" in process.log() or published(site))
        assert published(site) == []
        site.broker.set_error("gone", 0)
        assert ids_once_it_has(site, process, 1) == [1]


def test_an_object_is_never_left_out_because_its_version_went_while_it_was_read(site, monkeypatch):
    sky, match = site.sky, skyweave.Sky.match
    sky.ingest("alerts", visit(1), associate=skyweave.Associate(1))
    change = next(sky.follow("alerts"))

    def match_too_late(*arguments, **options):
        sky.expire(before=sky.drop("alerts"))
        return match(*arguments, **options)

    monkeypatch.setattr(skyweave.Sky, "match", match_too_late)
    with pytest.raises(skyweave.NotFound):
        enriched(sky, SimpleNamespace(catalog="alerts"), change, "id")


def test_every_type_of_column_becomes_json():
    columns = {
        'a"\\': ['"\n\\é', None],
        "big": pa.array([2**64 - 1, None], pa.uint64()),
        "single": pa.array([18.3, math.inf], pa.float32()),
        "double": [1.2345678901234567e-300, None],
        "flag": [True, None],
        "time": pa.array([datetime.datetime(2027, 1, 10, 3, 4), None], pa.timestamp("ns", "UTC")),
        "bytes": [b"\xff", None],
        "nested": [[{"x": math.nan, "y": b"a"}], None],
        "band": pa.array(["g", None]).dictionary_encode(),
        "far": pa.array([[0], [2**62]], pa.list_(pa.timestamp("ms"))),
        "nothing": pa.nulls(2),
        "never": pa.array([2**62, None], pa.timestamp("ms")),
    }
    full, empty = (json.loads(row, parse_constant=int) for row in objects_of(pa.table(columns)))
    assert empty == dict.fromkeys(columns)
    assert list(full.values()) == [
        *('"\n\\é', 2**64 - 1, 18.3, 1.2345678901234567e-300, True),
        *("2027-01-10T03:04:00.000000000Z", "/w==", [{"x": None, "y": "YQ=="}], "g"),
        *(["1970-01-01T00:00:00"], None, None),
    ]
