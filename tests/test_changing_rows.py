"""Withdrawals and upserts take rows out of later versions, however those are read."""

import json
import subprocess
from itertools import islice

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
import requests

import skyweave
from tests import brute_force
from tests.changing_rows import RADIUS, Replay, assert_has, counted
from tests.local_cluster import BINARY, eventually
from tests.skies import all_sky, crowds, rows_of, with_column
from tests.web.sites import serve

STARS, VISITORS = crowds(1, rows=1200), crowds(2, rows=300, first_id=50_000)


def moved(seed, ids):
    """Rows with these ids, each at any of the hard places."""
    return with_column(crowds(seed, rows=len(ids)), "id", ids)


def one_row(id, ra=10.0, mag=20.0):
    return {"id": [id], "ra": [ra], "dec": [20.0], "mag": [mag]}


@pytest.fixture(scope="module")
def changed(sky, stored):
    """A catalog that has been changed in every way, and its rows at each of its versions."""
    name, replay, versions = stored(), Replay(), {}

    def ingest(key, table, **options):
        replay.ingest(key, table, options.get("upsert", False))
        versions[sky.ingest(name, table, key=key, **options).version] = replay.rows()

    def withdraw(ids):
        replay.withdraw(ids)
        versions[sky.withdraw(name, ids)] = replay.rows()

    ingest("first", STARS)
    ingest("small", crowds(3, rows=40, first_id=5000))
    withdraw([*range(0, 1200, 3), 5001, 5002])
    ingest("moves", moved(4, [*range(1, 400, 3), 0, 5003, 7000]), upsert=True)
    ingest("in place", with_column(STARS.slice(0, 200), "mag", [0.0] * 200), upsert=True)
    replay.retract("small")
    versions[sky.retract(name, "small")] = replay.rows()
    ingest("again", moved(5, [5001, 5004]))
    withdraw([7000, 5004])
    return name, versions


def test_every_version_has_the_rows_of_a_replay(sky, changed):
    name, versions = changed
    for version, rows in versions.items():
        assert_has(sky, name, rows, version)
    [listed] = [catalog for catalog in sky.catalogs() if catalog.name.startswith(name)]
    assert listed.rows == len(rows)


@pytest.mark.parametrize(
    "rules",
    [
        {"radius": RADIUS},
        {"radius": 90},
        {"radius": RADIUS, "find": "nearest", "k": 2, "keep": "left"},
        {"radius": RADIUS, "find": "mutual"},
        {"radius": 1, "keep": "unmatched"},
    ],
    ids=str,
)
def test_no_kind_of_match_meets_a_row_that_has_gone(sky, stored, changed, rules):
    name, rows, visitors = changed[0], changed[1][max(changed[1])], stored(VISITORS)
    for left, right, tables in [
        (VISITORS, name, (VISITORS, rows)),
        (visitors, name, (VISITORS, rows)),
        (name, visitors, (rows, VISITORS)),
    ]:
        pairs = sky.match(left, right, **rules).to_arrow()
        brute_force.assert_same(pairs, brute_force.match(*tables, **rules))
    asked = {name: skyweave.Match(**rules)}
    receipt = sky.ingest(stored(), VISITORS, match=asked)
    brute_force.assert_same(receipt.matches[name], brute_force.match(VISITORS, rows, **rules))


def test_the_nearest_row_at_any_distance_is_not_one_that_has_gone(sky, name):
    rows, lone = all_sky(1, 60_000), all_sky(2, 20)
    stays = pc.greater(rows["dec"], 75)
    sky.ingest(name, rows)
    sky.withdraw(name, rows["id"].filter(pc.invert(stays)))
    expected = brute_force.match(lone, rows.filter(stays), np.inf, find="nearest")
    brute_force.assert_same(sky.match(lone, name, find="nearest").to_arrow(), expected)


def test_look_ups_groups_and_exports_agree(sky, changed, tmp_path):
    name, rows = changed[0], changed[1][max(changed[1])]
    some = sky.search(name, where="id IN (0, 3, 4, 5, 1197, 5001, 5004)").to_arrow()
    listed = pa.array([0, 3, 4, 5, 1197, 5001, 5004])
    assert counted(some) == counted(rows.filter(pc.is_in(rows["id"], listed)))

    groups = sky.group([name], radius=0.2).to_arrow().to_pandas()
    assert sorted(groups["id"]) == sorted(rows["id"].to_pylist())
    assert (groups.groupby("group_id")["id"].transform("size") == groups["group_size"]).all()

    sky.export(name, tmp_path / "hats")
    with skyweave.open(tmp_path / "copy") as copy:
        copy.ingest("copy", tmp_path / "hats")
        assert counted(copy.search("copy").to_arrow()) == counted(rows)


def test_groups_keep_their_ids_as_other_rows_go(sky, name):
    def group_ids():
        groups = sky.group(name, 0.01).to_arrow()
        return dict(zip(groups["id"].to_pylist(), groups["group_id"].to_pylist(), strict=True))

    rows = all_sky(1, 50)
    for part in range(2):
        sky.ingest(name, rows.slice(10 * part, 10), key="load", part=(part, 2))
    for first in 20, 30, 40:
        sky.ingest(name, rows.slice(first, 10), key=str(first))
    sky.withdraw(name, [3, 9, 19, *range(20, 32), 39])
    assert len(group_ids()) == 34
    assert all(id == group for id, group in group_ids().items())
    sky.retract(name, "30")
    assert all(id == group for id, group in group_ids().items())


def test_probabilities_and_radii_of_their_own_do_not_count_rows_that_have_gone(sky, stored):
    hosts = STARS.append_column("reach", pa.array([36_001.0, *[2.0] * (len(STARS) - 1)]))
    thinned, fresh = stored(), stored()
    sky.ingest(thinned, hosts, error="mag")
    sky.ingest(fresh, hosts.slice(800), error="mag")
    with pytest.raises(skyweave.InvalidInput, match="10 is the most"):
        sky.ingest(stored(), VISITORS, match={thinned: skyweave.Match("reach")})
    sky.withdraw(thinned, hosts["id"][:800])

    def answers(name):
        receipt = sky.ingest(stored(), VISITORS, match={name: skyweave.Match("reach")})
        likely = sky.match(VISITORS, name, 5, prior=skyweave.Prior(0.5), error=0.5).to_arrow()
        order = [("left_id", "ascending"), ("right_id", "ascending")]
        return brute_force.id_pairs(receipt.matches[name]), likely.sort_by(order)["p_match"]

    (pairs, chances), (fresh_pairs, fresh_chances) = answers(thinned), answers(fresh)
    assert pairs == fresh_pairs
    np.testing.assert_allclose(chances, fresh_chances)


def test_a_retention_takes_just_the_rows_that_are_left(sky, name):
    sky.ingest(name, STARS)
    sky.ingest(name, VISITORS, key="visit")
    sky.withdraw(name, [*range(100), 50_000])
    sky.retract(name, "visit")
    sky.submit(name, moved(1, [200, 201, 9000]), upsert=True).result()
    sky.retain(name, days=1e-6)
    eventually(lambda: all(batch.retracted for batch in sky.batches(name)))
    sky.retain(name, days=None)
    with pytest.raises(skyweave.NotFound):
        sky.withdraw(name, [200])
    rows = moved(2, [0, 200, 300])
    assert_has(sky, name, rows, sky.ingest(name, rows, upsert=True).version)
    assert [catalog.rows for catalog in sky.catalogs() if catalog.name == name] == [3]


def test_a_receipt_keeps_its_pairs_and_an_upsert_does_not_meet_what_it_replaces(sky, name):
    sky.ingest(name, STARS)
    before = sky.ingest(name, VISITORS, key="visit", radius={name: RADIUS})
    pairs = brute_force.id_pairs(before.matches[name])
    sky.withdraw(name, [*range(600), *range(50_000, 50_100)])
    assert brute_force.id_pairs(sky.receipt(name, "visit").matches[name]) == pairs

    sky.ingest(name, one_row(9000))
    sky.ingest(name, one_row(9001))
    receipt = sky.ingest(name, one_row(9000, mag=1.0), upsert=True, radius={name: RADIUS})
    assert brute_force.id_pairs(receipt.matches[name]) == {(9000, 9001): 1}


def test_every_row_of_an_id_goes_and_a_later_row_with_that_id_stays(sky, name):
    sky.ingest(
        name, {"id": [7, 7, 8], "ra": [10.0, 200.0, 10.0], "dec": [20.0] * 3, "mag": [1.0] * 3}
    )
    sky.ingest(name, one_row(7))
    sky.withdraw(name, [7])
    sky.ingest(name, one_row(7, mag=5.0))
    assert rows_of(sky, name).select(["id", "mag"]).to_pydict() == {"id": [7, 8], "mag": [5.0, 1.0]}


def test_an_unknown_id_changes_nothing_and_leaves_the_key_free(sky, name):
    version = sky.ingest(name, STARS).version
    for ids in [[5, 99_999], [2**63 + 5], [-1, 2**63]]:
        with pytest.raises(skyweave.NotFound, match="nothing was withdrawn"):
            sky.withdraw(name, ids, key="ticket")
    assert [batch.version for batch in sky.batches(name)] == [version]
    sky.withdraw(name, [5], key="ticket")
    with pytest.raises(skyweave.NotFound, match="has the id 5;"):
        sky.withdraw(name, [5])
    with pytest.raises(skyweave.NotFound, match="no catalog"):
        sky.withdraw(f"{name}_absent", [5])


def test_a_key_is_used_once_whichever_call_has_it(sky, name):
    sky.ingest(name, STARS, key="batch")
    version = sky.withdraw(name, [1, 2], key="gone")
    upserted = sky.ingest(name, one_row(1), key="edit", upsert=True).version
    sky.ingest(name, {**one_row(2), "flag": [True]}, evolve=True)
    assert sky.withdraw(name, np.array([2, 1, 2], np.int32), key="gone") == version
    assert sky.ingest(name, one_row(1), key="edit", upsert=True).version == upserted
    for call in [
        lambda: sky.withdraw(name, [1], key="gone"),
        lambda: sky.withdraw(name, [1], key="batch"),
        lambda: sky.withdraw(name, [1], key="edit"),
        lambda: sky.ingest(name, STARS, key="batch", upsert=True),
        lambda: sky.ingest(name, one_row(1), key="edit"),
        lambda: sky.ingest(name, STARS.slice(0, 0), key="gone"),
    ]:
        with pytest.raises(skyweave.Conflict):
            call()
    assert sky.search(name).count() == len(STARS)


def test_bad_input_is_refused_and_changes_nothing(sky, name):
    sky.ingest(name, STARS, key="batch")
    sky.withdraw(name, [0], key="gone")
    too_many = all_sky(0, 1_000_001)
    for ids in [None, [1.5], [1, None], [1, "2"], [True], ["one"], STARS, too_many["id"], [2**64]]:
        with pytest.raises(skyweave.InvalidInput):
            sky.withdraw(name, ids)
    for table, options, complaint in [
        (pa.concat_tables([STARS, STARS.slice(5, 1)]), {}, "twice"),
        (STARS, {"key": "load", "part": (0, 2)}, "part"),
        (too_many, {}, "up to 1000000 ids"),
    ]:
        with pytest.raises(skyweave.InvalidInput, match=complaint):
            sky.ingest(name, table, upsert=True, **options)
    with pytest.raises(skyweave.InvalidInput, match="cannot be undone"):
        sky.retract(name, "gone")
    with pytest.raises(skyweave.NotFound):
        sky.search(f"{name}@tombstones").count()
    assert [batch.key for batch in sky.batches(name)] == ["batch", "gone"]


@pytest.mark.parametrize(
    "ids",
    [pa.array(["b", "", "é'; --", "a"]), pa.array([2**64 - 1, 2**63, 2**63 + 1, 0], pa.uint64())],
    ids=["text", "unsigned"],
)
def test_followers_are_told_the_ids_that_had_rows(sky, name, ids):
    rows, (first, _, third, fourth) = moved(1, ids), ids.to_pylist()
    sky.ingest(name, rows.slice(0, 3), key="new", upsert=True)
    sky.withdraw(name, pd.Series([third, first]), key="gone")
    sky.ingest(name, moved(2, ids), key="edit", upsert=True)
    sky.retract(name, "edit")
    changes = islice(sky.follow(name), 4)
    assert [(each.key, each.rows, each.retracted, each.withdrawn) for each in changes] == [
        ("new", 3, False, []),
        ("gone", 0, False, sorted([first, third])),
        ("edit", 4, False, [ids[1].as_py()]),
        ("edit", 4, True, []),
    ]
    assert sky.search(name).count() == 0
    with pytest.raises(skyweave.NotFound):
        sky.withdraw(name, [fourth])


def test_other_rows_keep_their_objects_and_an_upsert_is_associated_afresh(sky, name):
    for id, ra in [(1, 10.0), (2, 10.0), (3, 11.0)]:
        sky.ingest(name, one_row(id, ra), associate=1.0)
    one, _, other = rows_of(sky, name)["object_id"].to_pylist()
    sky.withdraw(name, [1])
    sky.ingest(name, one_row(4, 11.0), associate=1.0)
    sky.ingest(name, one_row(3, 10.0), associate=1.0, upsert=True)
    assert rows_of(sky, name)["object_id"].to_pylist() == [one, one, other]
    assert sky.search(f"{name}@objects").count() == 2


def test_ids_may_become_text_only_until_a_row_has_been_withdrawn(sky, stored, tmp_path):
    numbers, words = tmp_path / "numbers.csv", tmp_path / "words.csv"
    numbers.write_text("id,ra,dec\n1,10.5,20.5\n2,10.5,20.5\n")
    words.write_text("id,ra,dec\nB,10.5,20.5\n")
    early, late = stored(numbers, words), stored(numbers)
    sky.withdraw(early, ["1", "B"])
    assert rows_of(sky, early)["id"].to_pylist() == ["2"]
    sky.withdraw(late, [1])
    with pytest.raises(skyweave.InvalidInput, match="cannot become"):
        sky.ingest(late, words)


def test_a_name_that_is_used_again_has_none_of_the_old_withdrawals(sky, name):
    sky.ingest(name, STARS)
    version = sky.withdraw(name, range(100))
    sky.drop(name)
    sky.ingest(name, STARS)
    assert [sky.search(name, at=at).count() for at in (version, None)] == [1100, 1200]


@pytest.mark.parametrize(
    ("text", "left"),
    [
        ("ZTF26aaa\nO'Brien\n", None),
        ("O'Brien\nZTF26aaa\n", None),
        ("bogus\nZTF26aaa\nO'Brien\n", ["ZTF26aab"]),
        ("id\nZTF26aaa\n\nO'Brien\n", ["ZTF26aab"]),
    ],
)
def test_no_name_in_a_list_of_ids_is_taken_for_its_header(tmp_path, text, left):
    names = ["O'Brien", "ZTF26aaa", "ZTF26aab"]
    (tmp_path / "ids.csv").write_text(text)
    with skyweave.open(tmp_path / "sky") as sky:
        sky.ingest("stars", {"id": names, "ra": [1.0] * 3, "dec": [1.0] * 3})
        line = [BINARY, "withdraw", "stars", "--ids-from", "ids.csv", "--store", "sky"]
        done = subprocess.run(line, capture_output=True, text=True, cwd=tmp_path)
        assert ("may be an id" in done.stderr) == (left is None)
        assert sorted(sky.search("stars").to_arrow()["id"].to_pylist()) == (left or names)


def test_what_the_commands_change_is_backed_up_and_served(tmp_path):
    def run(*arguments, store="sky"):
        line = [BINARY, *map(str, arguments), "--store", tmp_path / store]
        return subprocess.run(line, capture_output=True, text=True, cwd=tmp_path)

    replay, edits = Replay(), moved(2, [3, 4, 9000])
    for file, table in [("stars", STARS), ("edits", edits), ("bad", STARS.slice(0, 0))]:
        pq.write_table(table, tmp_path / f"{file}.parquet")
    (tmp_path / "ids.csv").write_text("why,id\nghost,10\nglint,11\n")
    assert run("ingest", "stars", "stars.parquet").returncode == 0
    assert json.loads(run("withdraw", "stars", 1, 2, "--json").stdout) == {"version": 2}
    assert run("withdraw", "stars", -2).returncode == 3
    assert run("withdraw", "stars", "--ids-from", "ids.csv").returncode == 0
    for _ in range(2):
        assert run("ingest", "stars", "edits.parquet", "--upsert").returncode == 0
    assert run("backup", "vault").returncode == 0
    assert run("restore", "vault", store="restored").returncode == 0

    replay.ingest("stars", STARS)
    replay.withdraw([1, 2, 10, 11])
    replay.ingest("edits", edits, upsert=True)
    with skyweave.open(tmp_path / "restored") as sky:
        assert_has(sky, "stars", STARS, 1)
        assert_has(sky, "stars", replay.rows(), None)
        told = [change.withdrawn for change in islice(sky.follow("stars"), 5)]
        assert told == [[], [1, 2], [10, 11], [3, 4], [3, 4, 9000]]
        replay.withdraw([3, 5])
        assert_has(sky, "stars", replay.rows(), sky.withdraw("stars", [3, 5]))
    with serve(tmp_path / "restored", "--anonymous-read") as served, requests.Session() as web:
        web.trust_env = False
        asked = {"LANG": "ADQL", "QUERY": "SELECT id FROM stars", "FORMAT": "csv"}
        lines = web.post(f"{served['http']}/tap/sync", data=asked).text.split()
    assert sorted(map(int, lines[1:])) == sorted(replay.ids())


def test_a_withdrawal_cannot_be_replaced(sky, name):
    sky.ingest(name, STARS)
    sky.withdraw(name, [1], key="ticket")
    with pytest.raises(skyweave.InvalidInput, match="cannot be undone"):
        sky.ingest(name, one_row(9000), replaces=["ticket"])


def test_the_nearest_with_no_radius_is_found_beyond_cells_that_have_lost_their_rows(tmp_path):
    rows, targets = all_sky(1, 20_000), all_sky(2, 100)
    with skyweave.open(tmp_path, rows_per_cell=50) as sky:
        sky.ingest("stars", rows)
        # Some parts of the sky lose nearly all their rows, and the rest lose a few.
        is_gone = (rows["dec"].to_numpy() > 30) | (np.arange(len(rows)) % 10 == 0)
        sky.withdraw("stars", rows["id"].filter(is_gone))
        found = sky.match(targets, "stars", find="nearest", k=3).to_arrow()
    expected = brute_force.match(targets, rows.filter(~is_gone), np.inf, find="nearest", k=3)
    brute_force.assert_same(found, expected)
