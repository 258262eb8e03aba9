"""The consumer stores each alert once, whatever becomes of it, the topic or the store."""

import math
import signal
import subprocess
from contextlib import closing

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from skyweave.kafka.alerts import Alerts
from skyweave.kafka.chain import Link, Witness
from skyweave.kafka.neighbours import without_rivals
from skyweave.kafka.troubles import PlaceLost
from tests.kafka.conftest import ALERT, CANDIDATE, alert, alerts
from tests.kafka.mocks import PATIENCE_SECONDS, Registry, as_file, as_registered, record
from tests.local_cluster import BINARY

BAD = {"bad_messages": {"topic": "bad"}}


def own_group(name):
    """A run with a group of its own has no committed offsets, and gets every partition at once."""
    return {"kafka": {"group.id": name}}


def test_no_kill_and_no_rival_loses_or_repeats_an_alert(site):
    site.broker.create("in", 3)
    for run in range(2):
        site.broker.send("in", alerts(range(300 * run, 300 * run + 300)), 3, in_transaction=True)
        before = site.ids()
        with site.running("consume", **own_group(f"killed-{run}")) as process:
            site.wait_for(process, lambda before=before: site.ids() != before or len(before) == 600)
    with (
        site.running("consume") as first,
        site.running("consume"),
        site.running("consume", **own_group("rival")),
    ):
        for start in range(600, 900, 60):
            site.broker.send("in", alerts(range(start, start + 60)), 3, in_transaction=True)
            site.check_stores(first, range(start + 60))
        site.wait_for(first, lambda: site.has_read_all() and site.has_read_all("rival"))
    assert site.ids() == list(range(900))
    assert site.sky.search("alerts").schema.names == [
        "candid",
        "ra",
        "dec",
        "objectId",
        "kafka_offset",
    ]


def test_bad_messages_go_to_their_topic_and_the_rest_go_on(site):
    good, words = alerts(range(9)), record("candidate", candid="string", ra="double", dec="double")
    flawed = {
        "neither an Avro file": b"{}",
        "cut short": good[0][:-20],
        "cannot read the records": good[0].replace(b"\x08ZTF0", b"\x7eZTF0"),
        "has 0 records": as_file(ALERT),
        "position is nan": as_file(ALERT, alert(100), alert(101, ra=math.nan)),
        "candid is null": as_file(ALERT, alert(102, candid=None)),
        "no id": as_file(record("other", x="int"), {"x": 1}),
        "settings name none": b"\0\0\0\0\x07",
        "the store refuses": as_file(record("alert", candidate=words), alert(0, candid="a")),
    }
    packed = as_file(ALERT, alert(9), alert(10), codec="deflate")
    mixed = [message for pair in zip(good, flawed.values(), strict=True) for message in pair]
    site.broker.create("in")
    site.broker.send("in", [*mixed, None, packed, good[3]])
    with site.running("consume", **own_group("strict")) as process:
        assert process.wait(PATIENCE_SECONDS) == 2 and "in/0 at offset 1" in process.log()
    assert set(site.ids()) <= {0}
    with site.running("consume", **BAD) as process:
        site.wait_for(process, site.has_read_all)
    assert site.ids() == list(range(11))
    reported = site.bad_messages()
    assert sorted(reported) == list(range(1, 18, 2))
    for (_, (reason, value)), (words, sent) in zip(
        sorted(reported.items()), flawed.items(), strict=True
    ):
        assert words in reason and value == sent


def test_a_good_copy_of_an_alert_that_is_refused_is_stored_once(site):
    def copy(number, own_id):
        fields = record("candidate", candid="long", ra="double", dec="double", own=["long", "null"])
        return as_file(record("alert", candidate=fields), alert(number, own=own_id))

    sent = [copy(0, 10), copy(1, None), copy(2, 12), copy(1, 11), copy(3, 13), copy(3, 13)]
    site.broker.create("in", 2)
    site.broker.send("in", [message for message in sent for _ in range(2)], 2)
    with site.running("consume", associate={"radius": 1, "new_id": "own"}, **BAD) as process:
        site.wait_for(process, site.has_read_all)
    assert site.ids("object_id") == [10, 11, 12, 13] and set(site.bad_messages()) == {1}


def test_a_mistake_in_a_match_blames_no_message(site):
    site.sky.ingest("stars", {"id": [1], "ra": [0.0], "dec": [2.0]})
    site.broker.create("in")
    site.broker.send("in", alerts(range(4)))
    wrong = {"stars": {"radius": 1, "columns": ["right_mag"]}}
    for group in "before the catalog", "once it has alerts":
        with site.running("consume", match=wrong, **BAD, **own_group(group)) as process:
            assert process.wait(PATIENCE_SECONDS) == 2 and "right_mag" in process.log()
        earlier = {"candid": [9], "ra": [0.0], "dec": [2.0], "kafka_offset": [0]}
        site.sky.ingest("alerts", earlier, key="earlier", id="candid")
    assert site.bad_messages() == {}


def test_rubins_alerts_are_read_through_a_registry_with_their_matches_and_objects(
    site, monkeypatch
):
    def schema(**more):
        source = record("lsst.v9.diaSource", diaSourceId="long", ra="double", dec="double", **more)
        history = ["null", {"type": "array", "items": "lsst.v9.diaSource"}]
        return record("lsst.v9.alert", diaSourceId="long", diaSource=source, prvDiaSources=history)

    def message(number, version):
        source = {"diaSourceId": number, "ra": 10.0 + number % 2, "dec": 5.0, "snr": 7.5}
        whole = {"diaSourceId": number, "diaSource": source, "prvDiaSources": [source]}
        return as_registered(version, schemas.get(version, schemas[901]), whole)

    schemas = {901: schema(), 902: schema(snr=["null", "float"])}
    site.sky.ingest("stars", {"id": [77], "ra": [10.0], "dec": [5.0], "mag": [9.5]})
    site.sky.put_regions("watch", {"east": skyweave.Cone(11, 5, 0.1)})
    site.broker.create("in")
    site.broker.send("in", [message(*it) for it in enumerate([901] * 4 + [903] + [902] * 3)])
    monkeypatch.setenv("SECRET", "sesame")
    with closing(Registry(schemas)) as registry:
        registry.sign_in, registry.failures = "Bearer sesame", [503]
        with site.running(
            "consume", registry={"url": registry.url}, **own_group("a"), **BAD
        ) as run:
            assert run.wait(PATIENCE_SECONDS) == 4
        with site.running(
            "consume",
            registry={"url": registry.url, "token": "${SECRET}"},
            match={"near": {"radius": 1, "catalog": "stars", "columns": ["right_mag"]}},
            within={"watch": 0.9},
            associate={"radius": 1, "new_id": "diaSourceId"},
            **BAD,
        ) as process:
            site.check_stores(process, [0, 1, 2, 3, 5, 6, 7], "diaSourceId")
    rows = site.sky.search("alerts").to_arrow().sort_by("diaSourceId")
    assert "prvDiaSources" not in rows.schema.names
    assert rows["snr"].to_pylist() == [None] * 4 + [7.5] * 3
    assert rows["object_id"].to_pylist() == [0, 1, 0, 1, 1, 0, 1]
    receipts = [site.sky.receipt("alerts", batch.key) for batch in site.sky.batches("alerts")]
    pairs = pa.concat_tables(receipt.matches["near"] for receipt in receipts)
    assert (
        sorted(pairs["left_id"].to_pylist()) == [0, 2, 6] and pairs["right_mag"][0].as_py() == 9.5
    )
    watched = pa.concat_tables(receipt.matches["watch"] for receipt in receipts)
    assert sorted(watched["left_id"].to_pylist()) == [1, 3, 5, 7]
    assert {at: why for at, (why, _) in site.bad_messages().items()} == {
        4: "the registry has no schema 903"
    }


def test_a_topic_that_is_made_again_is_read_from_its_beginning(site):
    """It is first longer than before and then shorter, and has some of the old alerts each time."""
    stored = set()
    for run, numbers in enumerate([range(20), range(15, 60), range(55, 65)]):
        site.broker.create("in")
        site.broker.send("in", alerts(numbers))
        with site.running("consume", **own_group(f"run-{run}")) as process:
            site.check_stores(process, stored := stored | set(numbers))
        site.broker.delete("in")


def test_a_topic_that_is_made_again_under_a_running_consumer_is_too(site):
    site.broker.create("in")
    site.broker.send("in", alerts(range(20)))
    # A round ends between the seek to the beginning and the first message from there.
    with site.running("consume", wait_seconds=0.001) as process:
        site.check_stores(process, range(20))
        process.send_signal(signal.SIGSTOP)
        site.broker.delete("in")
        site.broker.create("in")
        site.broker.send("in", alerts(range(20, 70)))
        process.send_signal(signal.SIGCONT)
        site.check_stores(process, range(70))


def test_a_restart_skips_nothing_of_a_new_topic_that_has_had_only_repeats_so_far(site):
    for numbers in range(6), range(2):
        site.broker.create("in")
        site.broker.send("in", alerts(numbers))
        with site.running("consume") as process:
            site.wait_for(process, site.has_read_all)
        if len(numbers) == 6:
            site.broker.delete("in")
    # The mark that ends this transaction is at the offset of the last stored message.
    site.broker.send("in", alerts(range(6, 9)), in_transaction=True)
    site.broker.send("in", alerts([9]))
    with site.running("consume") as process:
        site.wait_for(process, site.has_read_all)
    assert site.ids() == list(range(10))


def test_a_topic_that_appears_meanwhile_is_read(site):
    site.broker.create("night_1")
    site.broker.send("night_1", alerts(range(5)))
    often = {"topic.metadata.refresh.interval.ms": 200}
    with site.running("consume", kafka=often, topics=["^night_.*"]) as process:
        site.check_stores(process, range(5))
        site.broker.create("night_2", 2)
        site.broker.send("night_2", alerts(range(5, 12)), 2)
        site.check_stores(process, range(12))


def test_what_kafka_deleted_unread_is_reported_and_what_was_retracted_stays_out(site):
    site.broker.create("in")
    site.broker.send("in", alerts(range(5)))
    with site.running("consume", **own_group("first")) as process:
        site.check_stores(process, range(5))
    for batch in site.sky.batches("alerts"):
        site.sky.retract("alerts", batch.key)
    site.broker.send("in", alerts(range(5, 8)))
    with site.running("consume", **own_group("second")) as process:
        site.check_stores(process, range(5, 8))
    site.broker.send("in", alerts(range(8, 11)))
    site.broker.send("in", alerts([11]))
    site.broker.trim("in", 0, before=11)
    with site.running("consume", **BAD) as process:
        site.check_stores(process, [5, 6, 7, 11])
    assert "deleted offsets 8 to 10" in site.bad_messages()[8][0]


def test_a_last_batch_that_is_gone_for_good_brings_no_alert_back(site):
    site.broker.create("in")
    with site.running("consume") as process:
        for start in 0, 5:
            site.broker.send("in", alerts(range(start, start + 5)))
            site.check_stores(process, range(start + 5))
        site.wait_for(process, site.has_read_all)
    last = site.sky.batches("alerts")[-1]
    retracted = site.sky.search("alerts", batch=last.key).to_arrow()["candid"].to_pylist()
    site.sky.retract("alerts", last.key)
    site.sky.expire(before=site.sky.withdraw("alerts", [1]))
    # Only the committed offset knows where the last batch ended.
    with site.running("consume", evolve=False) as process:
        site.wait_for(process, lambda: "in/0 from 10" in process.log())
    site.broker.send("in", alerts([10]))
    with site.running("consume", **own_group("new")) as process:
        site.check_stores(process, set(range(11)) - {1, *retracted})


def test_an_alert_is_paired_with_the_earlier_ones_of_its_own_catalog(site):
    site.broker.create("in")
    site.broker.send("in", [as_file(ALERT, alert(number, ra=10.0)) for number in range(3)])
    with site.running("consume", match={"alerts": 1.5}) as process:
        site.check_stores(process, range(3))
    receipts = [site.sky.receipt("alerts", batch.key) for batch in site.sky.batches("alerts")]
    pairs = pa.concat_tables(receipt.matches["alerts"] for receipt in receipts).to_pylist()
    assert sorted((it["left_id"], it["right_id"]) for it in pairs) == [(1, 0), (2, 0), (2, 1)]


def restored(site, back_up):
    site.sky.close()
    site.store = {"store": str(site.folder / "restored")}
    subprocess.run([BINARY, "restore", back_up, "--store", site.store["store"]], check=True)
    site.sky = skyweave.open(site.store["store"])


def test_what_a_restore_lost_is_stored_again_around_a_batch_that_came_late(site):
    site.broker.create("in")
    with site.running("consume") as process:
        for end in 10, 20, 30:
            site.broker.send("in", alerts(range(end - 10, end)))
            site.check_stores(process, range(end))
            if end == 10:
                line = [BINARY, "backup", site.folder / "vault", "--store", site.store["store"]]
                subprocess.run(line, check=True)
        site.wait_for(process, site.has_read_all)
    late = site.sky.batches("alerts")[-1].key
    rows = site.sky.search("alerts", batch=late).to_arrow()
    restored(site, site.folder / "vault")
    site.sky.ingest("alerts", rows, key=late)
    site.broker.send("in", alerts([30]))
    with site.running("consume") as process:
        site.check_stores(process, range(31))


def test_a_running_consumer_notices_that_its_batches_are_gone(site):
    site.broker.create("in", 2)
    site.broker.send("in", alerts(range(10)), 2)
    with site.running("consume") as process:
        site.check_stores(process, range(10))
        site.sky.drop("alerts")
        site.broker.send("in", alerts([10]))
        site.check_stores(process, range(11))


def test_an_older_copy_is_noticed_though_it_gives_the_lost_version_again(tmp_path):
    def store(sky, key):
        return Link.of(sky.ingest("alerts", {"id": [1], "ra": [1.0], "dec": [1.0]}, key=key))

    with skyweave.open(tmp_path / "lost") as lost, skyweave.open(tmp_path / "copy") as copy:
        for sky in lost, copy:
            store(sky, "kept")
        witness = Witness(lost, "alerts")
        witness.check([store(lost, "lost")])
        witness._sky = copy
        with pytest.raises(PlaceLost):
            witness.check([store(copy, "late")])


@pytest.mark.parametrize("centre", [(0, 0), (120, 89.999)])
def test_batches_are_cut_only_and_always_where_two_alerts_could_share_an_object(centre):
    ra, dec = np.random.default_rng(5).uniform(-1e-3, 1e-3, (2, 300)) * [[30], [1]]
    ra, dec, offsets = (
        (ra * (1 + 50 * centre[1]) + centre[0]) % 360,
        dec + centre[1],
        np.arange(300) // 2,
    )
    table = pa.table({"id": range(300), "ra": ra, "dec": dec, "kafka_offset": offsets})
    a, d = np.radians(ra), np.radians(dec)
    points = np.stack([np.cos(d) * np.cos(a), np.cos(d) * np.sin(a), np.sin(d)], axis=1)
    arcsec = np.degrees(np.linalg.norm(points[:, None] - points, axis=2)) * 3600
    are_rivals = (arcsec <= 2.001 * 0.2) & (offsets[:, None] != offsets)
    runs = [
        it.table["id"].to_numpy() for it in without_rivals(Alerts(table, "id", "ra", "dec"), 0.4)
    ]
    assert np.concatenate(runs).tolist() == list(range(300)) and len(runs) > 3
    for run, following in zip(runs, [*runs[1:], None], strict=True):
        assert len(run) % 2 == 0 and not are_rivals[np.ix_(run, run)].any()
        assert following is None or are_rivals[np.ix_(run, following[:2])].any()


def test_alerts_with_one_id_get_their_own_pairs_and_keep_a_field_that_has_a_namesake(site):
    schema = record("alert", candid="long", dec="double", candidate=CANDIDATE)
    sent = [alert(1, ra=ra) | {"candid": 1, "dec": dec} for ra, dec in [(10.0, 2.0), (20.0, 7.0)]]
    site.sky.ingest("stars", {"id": [8, 9], "ra": [10.0, 20.0], "dec": [2.0, 2.0]})
    site.broker.create("in")
    site.broker.send("in", [as_file(schema, it) for it in sent])
    with site.running("consume", match={"stars": 1}, wait_seconds=1) as process:
        site.wait_for(process, site.has_read_all)
    receipts = [site.sky.receipt("alerts", batch.key) for batch in site.sky.batches("alerts")]
    assert [it.matches["stars"]["right_id"].to_pylist() for it in receipts] == [[8], [9]]
    rows = site.sky.search("alerts").to_arrow().sort_by("ra")
    assert rows["alert_dec"].to_pylist() == [None, 7] and "alert_candid" not in rows.schema.names


def test_a_namesake_that_differs_now_and_then_is_no_change_of_schema(site):
    schema = record("alert", dec="double", candidate=CANDIDATE)
    site.broker.create("in")
    with site.running("consume", evolve=False) as process:
        for id, dec in enumerate([2.0, 7.0, 2.0]):
            site.broker.send("in", [as_file(schema, alert(id) | {"dec": dec})])
            site.check_stores(process, range(id + 1))
    rows = site.sky.search("alerts").to_arrow().sort_by("candid")
    assert rows["alert_dec"].to_pylist() == [None, 7, None]
