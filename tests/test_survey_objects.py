"""A survey's own objects: their means and tallies, and seeding, merging and withdrawing them."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skyweave
from skyweave import Associate, Conflict, InvalidInput, NotFound
from tests.local_cluster import BINARY
from tests.object_replay import Call, Survey, check_night, detections, make_until_settled, night

RULE = Associate(1.0, found_where="snr > 5", time="mjd")
TALLIED = ["object_id", "ra", "dec", "detections", "first_time", "last_time"]
ARCSEC = 1 / 3600


def stars(*ra, first_id=1, **columns):
    ids = list(range(first_id, first_id + len(ra)))
    return {"id": ids, "ra": [float(each) for each in ra], "dec": [0.0] * len(ra), **columns}


def given(receipt):
    return receipt.objects["object_id"].to_pylist()


def column(sky, name, wanted, **options):
    """One column of a catalog, in order of its first."""
    table = sky.search(name, **options).to_arrow()
    return table.sort_by(table.column_names[0])[wanted].to_pylist()


def run(folder, *words):
    done = subprocess.run([BINARY, *words], cwd=folder, check=True, capture_output=True, text=True)
    return done.stdout


@pytest.mark.parametrize(
    "rule",
    [RULE, Associate(1.0, position="first", new_id="name", found_where="snr > 5", time="mjd")],
)
def test_racing_calls_of_every_kind_equal_a_replay_at_every_version(sky, name, rule):
    calls = night(70, seed=rule is RULE)

    def make(number):
        return make_until_settled(sky, name, calls, number, rule)

    first = [make(0), make(1)]
    with ThreadPoolExecutor(12) as senders:
        outcomes = [*first, *senders.map(make, range(2, len(calls)))]
    check_night(sky, name, calls, outcomes, rule)


def test_an_object_is_found_wherever_it_has_drifted_through_flushes_merges_and_a_restore(tmp_path):
    survey, versions, place = Survey(RULE), [], (90 - 2 * ARCSEC, 41.8103149)
    with skyweave.open(tmp_path / "first") as sky:
        for number in range(80):
            # Each is just within reach of the mean, which so crosses the corner of three faces.
            rows = detections(number, (10, 10), rows=5).to_pydict()
            rows["ra"][0], rows["dec"][0], rows["snr"][0] = *place, 9
            calls = Call("visit", pa.table(rows))
            version, objects = calls.make(sky, "night", None, RULE)
            assert dict(zip(*objects.to_pydict().values(), strict=True)) == survey.apply(calls)
            versions.append((version, Survey(RULE, dict(survey.objects), list(survey.detections))))
            (drifter,) = sky.search("night@objects", where="object_id = 1").to_arrow().to_pylist()
            place = drifter["ra"] + 1.3 * ARCSEC, drifter["dec"]
        assert drifter["detections"] == 80
        assert drifter["ra"] > 90 + 3 * ARCSEC
        for version, then in versions[::7]:
            then.check(sky, "night", version)
        sky.expire(versions[60][0])
    run(tmp_path, "backup", "vault", "--store", "first")
    run(tmp_path, "restore", "vault", "--store", "second")
    with skyweave.open(tmp_path / "second") as sky:
        for version, then in versions[60::19]:
            then.check(sky, "night", version)


def test_a_seed_keeps_its_ids_and_columns_and_new_objects_come_above_them(sky, name):
    objects = f"{name}@objects"
    release = {"flux": [1.5, 2.5], "diaObjectId": [900, -7], "RAJ2000": [10, 20], "DEJ2000": [0, 0]}
    seeded = sky.ingest(objects, release, key="dr1", id="diaObjectId")
    assert sky.ingest(objects, release, key="dr1", id="diaObjectId") == seeded
    assert sky.search(objects).to_arrow().column_names == [*TALLIED, "flux"]
    assert column(sky, objects, "detections") == [0, 0]
    visit = stars(10 + 0.5 * ARCSEC, 20, 30, 40, snr=[1, 1, 9, 1], mjd=[5, 6, 7, 8])
    assert given(sky.ingest(name, visit, associate=RULE)) == [900, -7, 901, None]
    assert column(sky, objects, "flux") == [2.5, 1.5, None]
    assert column(sky, objects, "first_time") == [6, 5, 7]
    assert column(sky, objects, "ra") == pytest.approx([20, 10 + 0.25 * ARCSEC, 30], abs=1e-11)

    for taken in (stars(50, first_id=901), stars(50, 51, first_id=-7)):
        with pytest.raises(Conflict, match="in use"):
            sky.ingest(objects, taken)
    with pytest.raises(InvalidInput, match="5"):
        sky.ingest(objects, {**stars(50, 51), "id": [5, 5]})
    assert sky.search(objects).count() == 3
    sky.ingest(objects, stars(50, first_id=901, detections=[4], colour=["red"]), upsert=True)
    assert given(sky.ingest(name, stars(30, 50, snr=[9, 9], mjd=[9, 9]), associate=RULE)) == [
        902,
        901,
    ]
    assert column(sky, objects, "detections") == [1, 1, 5, 1]
    assert column(sky, objects, "colour") == [None, None, "red", None]


def test_a_seed_in_parts_is_refused_if_two_of_them_share_an_id(sky, name):
    objects = f"{name}@objects"

    def send(key, part, first_id):
        rows = stars(*np.linspace(part, 300, 2000), first_id=first_id)
        return sky.ingest(objects, rows, key=key, part=(part, 3))

    send("bad", 0, 0), send("bad", 1, 1999)
    with pytest.raises(InvalidInput, match="1999"):
        send("bad", 2, 10_000)
    sky.retract(objects, "bad")
    with ThreadPoolExecutor(3) as senders:
        list(senders.map(lambda part: send("good", part, 2000 * part), range(3)))
    assert column(sky, objects, "object_id") == list(range(6000))
    assert given(sky.ingest(name, stars(350), associate=1)) == [6000]


def test_an_export_is_loaded_elsewhere_in_either_order_and_continued(sky, name):
    visits = [detections(number, (0, 0)) for number in range(4)]
    for visit in visits[:3]:
        sky.ingest(name, visit, associate=RULE)
    tables = {end: sky.search(name + end).to_arrow() for end in ("", "@objects")}
    expected = sky.ingest(name, visits[3], associate=RULE).objects
    for copy, order in (f"{name}_a", list(tables)), (f"{name}_b", list(tables)[::-1]):
        for end in order:
            sky.ingest(copy + end, tables[end], id="object_id" if end else "id")
        assert sky.ingest(copy, visits[3], associate=RULE).objects == expected
        for wanted in TALLIED:
            assert column(sky, f"{copy}@objects", wanted) == column(sky, f"{name}@objects", wanted)


def test_a_history_changes_no_object_and_new_ids_are_above_its_own(sky, name):
    sky.ingest(name, stars(10, object_id=[70]), key="old", id="id")
    sky.retract(name, "old")
    assert given(sky.ingest(name, stars(10, first_id=2), associate=1)) == [71]
    sky.ingest(name, stars(10, 20, first_id=3, object_id=[None, 500]))
    assert sky.search(f"{name}@objects").to_arrow().to_pydict() == {
        "object_id": [71],
        "ra": [10],
        "dec": [0],
    }
    assert given(sky.ingest(name, stars(20, first_id=5), associate=1)) == [501]
    with pytest.raises(InvalidInput, match="set associate"):
        sky.ingest(name, stars(10), evolve=True)


def test_a_merge_shows_in_later_versions_only_and_its_detections_stay_in_their_batches(sky, name):
    objects, near = f"{name}@objects", {name: skyweave.Match(5, columns="right_object_id")}
    ra = [359.9995, 0.0005, 5, *np.linspace(6, 6.1, 6000)]
    first = sky.ingest(name, stars(*ra), key="first", associate=Associate(0.01), match=near)
    sky.ingest(name, stars(0.0005, first_id=9000), associate=Associate(0.01))
    merged = sky.merge_objects(name, {2: 1}, key="morning")
    assert sky.merge_objects(name, {2: 1}, key="morning") == merged
    with pytest.raises(Conflict):
        sky.merge_objects(name, {3: 1}, key="morning")
    (kept,) = sky.search(objects, where="object_id < 3").to_arrow().to_pylist()
    assert (kept["detections"], kept["ra"]) == (3, pytest.approx(0.0005 / 3, abs=1e-11))
    assert column(sky, name, "id", where="object_id = 1") == [1, 2, 9000]
    assert column(sky, name, "id", where="object_id = 2") == []
    assert column(sky, name, "id", where="object_id = 2", at=merged - 1) == [2, 9000]
    assert sky.sql(f"SELECT count(DISTINCT object_id) FROM {name}").to_arrow()[0][0].as_py() == 6002
    again = sky.receipt(name, "first")
    assert again.objects == first.objects
    assert again.matches[name].sort_by("sep_arcsec")["right_object_id"].value_counts().sort() == (
        first.matches[name].sort_by("sep_arcsec")["right_object_id"].value_counts().sort()
    )

    # The duplicate's id may be used again, and the kept object may be merged in its turn.
    sky.ingest(objects, stars(100, first_id=2))
    later = sky.ingest(name, stars(100, 0.0005, first_id=9001), associate=Associate(1), match=near)
    assert given(later) == [2, 6004]
    assert later.matches[name]["right_object_id"].to_pylist() == [1, 1, 1]
    sky.merge_objects(name, {1: 3, 6004: 3})
    assert column(sky, name, "id", where="object_id = 3") == [1, 2, 3, 9000, 9002]
    assert column(sky, name, "id", where="object_id = 2") == [9001]
    sky.retract(name, "first")
    assert column(sky, name, "id", where="object_id = 3") == [9000, 9002]


def test_bad_merges_change_nothing(sky, name):
    version = sky.ingest(name, stars(1, 2, 3), associate=1).version
    for pairs in {1: 1}, {1: 2, 2: 3}, {1: 2, 2: 1}, {}, {"1": 2}, {1: None}, {1: 2**63}, [1, 2]:
        with pytest.raises(InvalidInput):
            sky.merge_objects(name, pairs)
    for catalog, pairs in (name, {1: 2, 3: 4}), (name, {4: 1}), (f"{name}_absent", {1: 2}):
        with pytest.raises(NotFound):
            sky.merge_objects(catalog, pairs)
    assert sky.batches(f"{name}@objects", since=version) == []
    sky.merge_objects(name, {1: 2})
    assert sky.search(f"{name}@objects").to_arrow().sort_by("ra").to_pydict() == {
        "object_id": [2, 3], "ra": [2, 3], "dec": [0, 0],
    }  # fmt: skip


def test_followers_hear_of_seeds_merges_and_withdrawals(sky, name):
    objects = f"{name}@objects"
    seeded = sky.ingest(objects, stars(1, 2, 3), key="seed").version
    sky.merge_objects(name, {1: 2}, key="merge")
    sky.withdraw(objects, ids=[3], key="spurious")
    assert given(sky.ingest(name, stars(3), associate=1)) == [4]
    changes = list(islice(sky.follow(objects, since=seeded - 1), 3))
    assert [change.key for change in changes] == ["seed", "merge", "spurious"]
    assert [list(change.withdrawn) for change in changes] == [[], [1], [3]]


@pytest.mark.parametrize("associate", [1, Associate(1)])
def test_an_empty_first_batch_begins_the_objects(sky, name, associate):
    empty = pa.table(stars(1)).slice(0, 0)
    sky.ingest(name, empty, associate=associate)
    columns = sky.search(f"{name}@objects").to_arrow().column_names
    assert columns == (TALLIED[:3] if associate == 1 else TALLIED)
    receipt = sky.ingest(name, stars(1), associate=associate, radius={f"{name}@objects": 1})
    assert receipt.matches[f"{name}@objects"]["right_id"].to_pylist() == [1]


def test_what_does_not_fit_a_catalog_s_objects_is_refused_by_name(sky, name):
    objects, rows = f"{name}@objects", stars(1, 2, mjd=[1, 2], word=["a", "b"], name=[7, None])

    def refuse(words, catalog=name, table=rows, error=InvalidInput, **options):
        with pytest.raises(error, match=words):
            sky.ingest(catalog, table, **options)

    refuse("no such column", associate=Associate(1, time="absent"))
    refuse("must be numbers", associate=Associate(1, time="word"))
    refuse("64-bit integers", associate=Associate(1, new_id="ra"))
    refuse("null in a row", associate=Associate(1, new_id="name"))
    refuse(
        "another object",
        table=stars(1, 2, name=[7, 7]),
        error=Conflict,
        associate=Associate(1, new_id="name"),
    )
    refuse("found_where", associate=Associate(1, found_where="absent > 1"))
    refuse("found_where", associate=Associate(1, found_where="object_id > 1"))
    with pytest.raises(InvalidInput, match="position"):
        Associate(1, position="last")
    with pytest.raises(NotFound):
        sky.search(objects).count()

    sky.ingest(name, rows, associate=Associate(1, time="mjd"))
    for other in (
        1,
        Associate(1),
        Associate(1, time="mjd", position="first"),
        Associate(1, time="mjd", new_id="id"),
    ):
        refuse("keeps the settings", associate=other)
    refuse("objects themselves", objects, associate=1)
    refuse("64-bit integers", objects, id="word")
    refuse("0 or more", objects, stars(5, first_id=9, detections=[-1]))
    refuse("another column 'object_id'", objects, stars(5, first_id=9, object_id=[1]), id="id")
    refuse("choose another", objects, stars(5, first_id=9), key="from-9")
    refuse("no epochs", objects, stars(5, first_id=9), epoch=2016)
    sky.ingest(f"{name}_plain", rows)
    refuse("rows without objects", f"{name}_plain@objects")
    assert sky.search(objects).count() == 2


def test_an_upserted_detection_cannot_found_a_second_object_with_its_id(sky, name):
    rule = Associate(1, new_id="id")
    sky.ingest(name, stars(1), associate=rule)
    assert given(sky.ingest(name, stars(1), associate=rule, upsert=True)) == [1]
    assert column(sky, f"{name}@objects", "detections") == [2]
    with pytest.raises(Conflict, match="another object"):
        sky.ingest(name, stars(2), associate=rule, upsert=True)


def test_seeded_objects_go_with_their_catalog_even_before_its_first_batch(sky, name):
    sky.ingest(f"{name}@objects", stars(1, first_id=50), key="seed")
    with pytest.raises(InvalidInput, match="last until"):
        sky.retract(f"{name}@objects", "seed")
    with pytest.raises(Conflict, match="taken"):
        sky.search(f"{name}@objects").save(name)
    sky.drop(name)
    assert given(sky.ingest(name, stars(1), associate=1)) == [1]


def test_no_id_names_two_stars_though_a_restored_store_is_seeded_as_the_lost_one_was(tmp_path):
    def seed_and_found(store, ra):
        with skyweave.open(tmp_path / store) as sky:
            sky.ingest("night@objects", stars(1, first_id=10**18))
            return given(sky.ingest("night", stars(ra), associate=Associate(1)))[0]

    with skyweave.open(tmp_path / "lost") as sky:
        sky.ingest("other", stars(1))
    run(tmp_path, "backup", "vault", "--store", "lost")
    run(tmp_path, "restore", "vault", "--store", "second")
    assert 10**18 + 1 == seed_and_found("lost", 10) < seed_and_found("second", 20)


def test_the_command_line_seeds_associates_merges_and_withdraws(tmp_path):
    release = {"diaObjectId": [5, 6, 7], "ra": [1.0, 2.0, 3.0], "dec": [0.0] * 3}
    pq.write_table(pa.table(release), tmp_path / "dr1.parquet")
    visit = stars(1, 2, 8, 9, first_id=101, snr=[1, 1, 9, 1], mjd=[4] * 4)
    pq.write_table(pa.table(visit), tmp_path / "visit.parquet")
    (tmp_path / "pairs.csv").write_text("duplicate,kept\n103,6\n")
    options = "--associate=1", "--new-id=id", "--found-where=snr > 5", "--time=mjd"
    run(tmp_path, "ingest", "night@objects", "dr1.parquet", "--id=diaObjectId", "--store=sky")
    receipt = run(tmp_path, "ingest", "night", "visit.parquet", *options, "--store=sky")
    run(tmp_path, "merge-objects", "night", "5=6", "--key=one", "--store=sky")
    run(tmp_path, "merge-objects", "night", "--from=pairs.csv", "--store=sky")
    run(tmp_path, "withdraw", "night@objects", "7", "--store=sky")
    with skyweave.open(tmp_path / "sky") as sky:
        assert column(sky, "night", "object_id", at=json.loads(receipt)["version"]) == [
            5,
            6,
            103,
            None,
        ]
        assert column(sky, "night", "object_id") == [6, 6, 6, None]
        assert column(sky, "night@objects", "detections") == [3]


@pytest.mark.parametrize("is_retracted", [True, False])
def test_a_detection_that_has_gone_cannot_found_a_second_object_with_its_id(
    sky, name, is_retracted
):
    rule = Associate(1, new_id="id")
    sky.ingest(name, stars(1), key="first", associate=rule)
    sky.retract(name, "first") if is_retracted else sky.withdraw(name, ids=[1])
    with pytest.raises(Conflict, match="another object"):
        sky.ingest(name, stars(2), associate=rule)


def test_no_two_objects_have_one_id_however_far_apart_they_are(sky, name):
    objects, rule = f"{name}@objects", Associate(1, new_id="id")
    sky.ingest(objects, {**stars(200, 210), "id": [1, 9]})
    assert given(sky.ingest(name, {**stars(10, 20), "id": [5, 50]}, associate=rule)) == [5, 50]
    for taken in 1, 9, 5, 50:
        with pytest.raises(Conflict, match=f"the id {taken}, which another object has"):
            sky.ingest(name, {**stars(100, 110), "id": [7, taken]}, associate=rule)
    assert column(sky, objects, "object_id") == [1, 5, 9, 50]

    # An id is free again once its object has gone.
    sky.withdraw(objects, ids=[1])
    sky.merge_objects(name, {5: 50})
    assert given(sky.ingest(name, {**stars(100, 110), "id": [1, 5]}, associate=rule)) == [1, 5]
    assert column(sky, objects, "object_id") == [1, 5, 9, 50]


def test_new_ids_are_above_those_of_a_history_that_is_still_loading(sky, name):
    sky.ingest(name, stars(1, object_id=[1]), id="id")
    sky.ingest(name, stars(2, object_id=[50]), key="more", part=(0, 2))
    assert given(sky.ingest(name, stars(3), associate=1)) == [51]


def test_a_column_that_the_objects_keep_is_not_guessed_to_be_their_id(sky, name):
    objects, rows = f"{name}@objects", stars(1, 2, number=[2, 1])
    sky.ingest(objects, rows, id="number")
    with pytest.raises(InvalidInput, match="as id"):
        sky.ingest(objects, rows, upsert=True)


def test_an_upsert_keeps_the_tallies_that_it_does_not_bring(sky, name):
    objects = f"{name}@objects"
    for number in range(3):
        seen = stars(1, 2, first_id=2 * number, mjd=[61000.0 + number] * 2)
        sky.ingest(name, seen, associate=Associate(1, time="mjd"))
    edits = stars(1, 3, 5, flux=[4.0, 5.0, 6.0])
    version = sky.ingest(objects, edits, key="fluxes", upsert=True).version
    assert [column(sky, objects, each) for each in ("ra", "flux", *TALLIED[3:])] == [
        [1, 3, 5],
        [4, 5, 6],
        [3, 3, 0],
        [61000, 61000, None],
        [61002, 61002, None],
    ]
    sky.ingest(objects, stars(1, detections=[9]), upsert=True)
    assert [column(sky, objects, each)[0] for each in TALLIED[3:]] == [9, 61000, 61002]
    assert sky.ingest(objects, edits, key="fluxes", upsert=True).version == version


def test_no_detection_is_lost_to_upserts_that_race_with_visits(sky, name):
    objects, rule = f"{name}@objects", Associate(1, position="first")
    sky.ingest(objects, stars(1, flux=[0.0]))

    def send(number):
        if number % 3:
            return sky.ingest(name, stars(1, first_id=number), associate=rule)
        return sky.ingest(objects, stars(1, flux=[float(number)]), upsert=True)

    with ThreadPoolExecutor(6) as senders:
        list(senders.map(send, range(30)))
    assert column(sky, objects, "detections") == [20]


def test_the_id_of_a_withdrawn_object_goes_to_no_other_star_while_detections_have_it(sky, name):
    objects, rule = f"{name}@objects", Associate(1, new_id="id")
    sky.ingest(name, stars(10), associate=rule)
    sky.ingest(name, stars(10, first_id=2), associate=rule)
    sky.withdraw(objects, ids=[1])
    with pytest.raises(Conflict, match="the id 1"):
        sky.ingest(name, stars(200), associate=rule, upsert=True)
    with pytest.raises(Conflict, match="withdrawn object still have the id 1"):
        sky.ingest(objects, stars(200))
    with pytest.raises(Conflict, match="withdrawn object still have the id 1"):
        sky.ingest(objects, stars(200), key="load", part=(0, 1))
    sky.ingest(objects, stars(10), upsert=True)
    assert given(sky.ingest(name, stars(10, first_id=3), associate=rule)) == [1]


def test_a_stored_seed_gets_its_receipt_whatever_columns_later_seeds_have_brought(sky, name):
    objects = f"{name}@objects"
    version = sky.ingest(objects, stars(1), key="north").version
    sky.ingest(objects, stars(2, number=[2]), id="number")
    assert sky.ingest(objects, stars(1), key="north").version == version


def test_the_widest_batch_can_be_sent_again_though_it_is_given_a_column_of_objects(tmp_path):
    rows = stars(1, **{f"c{number}": [1.0] for number in range(9997)})
    with skyweave.open(tmp_path) as sky:
        versions = [sky.ingest("wide", rows, key=key, associate=1).version for key in "aab"]
        assert versions == [1, 1, 2]
        with pytest.raises(InvalidInput, match="over 10000 columns"):
            sky.ingest("wide", {**rows, "more": [1.0]}, associate=1, evolve=True)


def test_expired_merges_are_written_into_the_detections_and_make_room_for_more(tmp_path):
    count, objects = 1_000_004, "sources@objects"
    seeds = {"id": np.arange(count), "ra": np.linspace(10, 11, count), "dec": np.zeros(count)}
    with skyweave.open(tmp_path) as sky:
        sky.ingest(objects, seeds)
        sky.ingest("sources", stars(10, 100, 200, 300, object_id=[1, 2, 3, None]), id="id")
        # Object 1 goes, and its id then comes back for the object that takes in 2.
        sky.merge_objects("sources", {1: 0})
        sky.ingest(objects, stars(50))
        sky.merge_objects("sources", {2: 1} | dict.fromkeys(range(5, count - 2), 4))
        kept = sky.ingest("other", stars(1)).version
        sky.merge_objects("sources", {3: 1})
        with pytest.raises(InvalidInput, match="expire older versions"):
            sky.merge_objects("sources", {1: 4})
        sky.expire(kept)
    with skyweave.open(tmp_path) as sky:
        assert column(sky, "sources", "object_id", at=kept) == [0, 1, 3, None]
        sky.merge_objects("sources", {1: 4})
        assert column(sky, "sources", "object_id") == [0, 4, 4, None]


def test_a_plain_visit_between_the_parts_of_a_seed_keeps_its_tallies(sky, name):
    def part(index):
        rows = stars(20 + index, first_id=50 * (1 + index))
        return sky.ingest(f"{name}@objects", rows, key="seed", part=(index, 2))

    part(0)
    sky.ingest(name, stars(5), associate=1.0)
    whole = part(1)
    sky.ingest(name, stars(20, 21, first_id=2), associate=1.0)
    assert part(0).version == whole.version
    assert column(sky, f"{name}@objects", "detections") == [1, 1, 1]


def test_no_object_is_founded_beside_a_history_whose_first_ids_were_not_noted(sky, name):
    def part(index, ids):
        rows = stars(20 + index, first_id=index, object_id=ids)
        sky.ingest(name, rows, key="history", part=(index, 2), evolve=True)

    def visit():
        return sky.ingest(name, stars(5, first_id=9), associate=1.0, evolve=True)

    part(0, np.array([2], "i4"))
    with pytest.raises(InvalidInput, match="retract that load"):
        visit()
    part(1, np.array([1], "i8"))
    with pytest.raises(InvalidInput, match="rows without objects"):
        visit()


def test_a_merge_beside_a_seed_leaves_its_new_column_free_to_widen(sky, name):
    def seed(catalog, first_id, *ra, **columns):
        return sky.ingest(f"{catalog}@objects", stars(*ra, first_id=first_id, **columns))

    with ThreadPoolExecutor(2) as pool:
        for catalog in (f"{name}_{number}" for number in range(8)):
            seed(catalog, 1, 10, 10)
            calls = [
                pool.submit(seed, catalog, 3, 10, flux=[5]),
                pool.submit(sky.merge_objects, catalog, {2: 1}),
            ]
            for call in calls:
                call.result()
            seed(catalog, 4, 10, flux=[5.5])
            assert column(sky, f"{catalog}@objects", "flux") == [None, 5, 5.5]


@pytest.mark.parametrize("new_id", [None, "id"])
def test_wide_objects_keep_their_columns_though_their_pairs_would_not_fit(sky, name, new_id):
    # Each row is near every object, so the pairs would have 600 MB with the objects' own columns.
    places, objects = [10 + number * ARCSEC / 4 for number in range(200)], f"{name}@objects"
    features = [bytes([number]) * 15_000 for number in range(200)]
    sky.ingest(objects, stars(*places, features=features))
    receipt = sky.ingest(
        name, stars(*reversed(places), 50, first_id=1), associate=Associate(60.0, new_id=new_id)
    )
    assert receipt.objects.sort_by("id")["object_id"].to_pylist() == [*range(200, 0, -1), 201]
    assert column(sky, objects, "features") == [*features, None]
    assert column(sky, objects, "detections") == [1] * 201
