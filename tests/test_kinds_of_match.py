"""Outer matches, the nearest with no radius, and conditions on both sides, against brute force."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import skyweave
from skyweave import InvalidInput, Match
from tests import brute_force
from tests.brute_force import assert_same, id_pairs
from tests.skies import all_sky, crowds, knot

LEFT = crowds(1)
RIGHT = crowds(2, first_id=1000).select(["mag", "dec", "ra", "id"])
# It lets some pairs through both ways round, some one way, and some not at all.
COLOUR = "left.mag - right.mag < 2 AND sep_arcsec < left_mag - 14"


def colour_cut(left, right):
    left_mag, right_mag = np.asarray(left["mag"])[:, None], np.asarray(right["mag"])
    apart = brute_force.separations_arcsec(left, right)
    return (left_mag - right_mag < 2) & (apart < left_mag - 14)


@pytest.fixture(scope="module")
def names(stored):
    return stored(LEFT[:300], LEFT[300:]), stored(RIGHT[:100], RIGHT[100:])


@pytest.fixture(params=["catalogs", "left table", "right table"])
def sides(request, names):
    left, right = names
    return {"catalogs": names, "left table": (LEFT, right), "right table": (left, RIGHT)}[
        request.param
    ]


def with_lone_right_rows(rows, right):
    lone = set(right["id"].to_pylist()) - {row[1] for row in rows}
    assert lone
    return Counter([row[:2] for row in rows] + [(None, each) for each in lone])


@pytest.mark.parametrize(("radius", "find"), [(2, "all"), (3, "mutual"), (15, "mutual")])
def test_an_outer_match_has_every_row_of_both_sides(sky, sides, radius, find):
    ask = {"find": find, "keep": "both", "columns": "mag", "where": "right.mag < 23"}
    result = sky.match(*sides, radius, **ask)
    bright = RIGHT.filter(pc.field("mag") < 23)
    expected = with_lone_right_rows(
        brute_force.match(LEFT, bright, radius, find, 1, "left"), bright
    )
    table = result.to_arrow()
    assert id_pairs(table) == expected
    assert result.count() == expected.total()
    for side, rows in [("left", LEFT), ("right", RIGHT)]:
        mags = dict(zip(rows["id"].to_pylist(), rows["mag"].to_pylist(), strict=True))
        ids = table[f"{side}_id"].to_pylist()
        assert table[f"{side}_mag"].to_pylist() == [mags.get(each) for each in ids]


def test_an_outer_match_is_saved_and_divided_by_regions(sky, names, name):
    whole = sky.match(*names, 2, keep="both")
    whole.save(name)
    assert id_pairs(sky.sql(f"SELECT * FROM {name}").to_arrow()) == id_pairs(whole.to_arrow())
    south, north = (
        id_pairs(sky.match(*names, 2, keep="both", region=skyweave.Box(0, 360, *decs)).to_arrow())
        for decs in [(-90, 0), (0, 90)]
    )
    assert south + north == id_pairs(whole.to_arrow())


@pytest.mark.parametrize("radius", [4, 15])
@pytest.mark.parametrize(("find", "k"), [("all", None), ("nearest", 2), ("mutual", None)])
def test_partners_are_chosen_among_the_pairs_that_pass(sky, sides, radius, find, k):
    passing = colour_cut(LEFT, RIGHT)
    for keep in ["matched", "unmatched", "left"]:
        expected = brute_force.match(LEFT, RIGHT, radius, find, k, keep, passing)
        found = sky.match(*sides, radius, find=find, k=k, keep=keep, where=COLOUR)
        assert_same(found.to_arrow(), expected)
    if find != "nearest":
        found = sky.match(*sides, radius, find=find, keep="both", where=COLOUR)
        assert id_pairs(found.to_arrow()) == with_lone_right_rows(expected, RIGHT)


@pytest.mark.parametrize("find", ["all", "nearest", "mutual"])
def test_a_self_match_tests_each_pair_both_ways_round(sky, names, find):
    for keep in ["matched", "left", "unmatched"]:
        found = sky.match(names[0], names[0], 4, find=find, keep=keep, where=COLOUR).to_arrow()
        assert_same(found, brute_force.match(LEFT, LEFT, 4, find, 1, keep, colour_cut(LEFT, LEFT)))


@pytest.mark.parametrize("radius", [4, 15])
def test_a_receipt_can_test_its_pairs(sky, names, name, radius):
    wanted = {
        names[1]: Match(radius, find="nearest", where=COLOUR),
        name: Match(radius, where=COLOUR),
    }
    earlier, visit = LEFT[:300], LEFT[300:]
    sky.ingest(name, earlier)
    tables = sky.ingest(name, visit, match=wanted).matches

    def pairs(right, find):
        return brute_force.match(visit, right, radius, find, passing=colour_cut(visit, right))

    assert_same(tables[names[1]], pairs(RIGHT, "nearest"))
    assert_same(tables[name], pairs(visit, "all") + pairs(earlier, "all"))


def test_both_work_on_rows_that_move():
    seen = {"id": [1], "ra": [10.0], "dec": [20 / 3600], "mag": [15.0]}
    stars = {"id": [7, 8], "ra": [10.0] * 2, "dec": [0.0, 0.0001], "mag": [9.0, 15.0]}
    stars |= {"pmra": [0.0] * 2, "pmdec": [2000.0] * 2}
    ask = {"epoch": 2010, "right_epoch": 2000, "at_epoch": "left", "where": COLOUR}
    for find in ["all", "mutual"]:
        found = skyweave.match(seen, stars, 1, find=find, keep="both", **ask).to_arrow()
        assert id_pairs(found) == Counter([(1, 8), (None, 7)])


def test_both_work_on_rows_with_errors():
    seen = {"id": [1], "ra": [10.0], "dec": [0.0], "mag": [15.0], "e": [0.5]}
    stars = {"e": [0.1] * 3, "id": [7, 8, 9], "ra": [10.0] * 3, "dec": [0.0, 0.0001, 0.001]}
    ask = {"sigma": 3, "error": "e", "right_error": "e", "where": "left.mag < 2 * right.id"}
    found = skyweave.match(seen, stars, keep="both", **ask).to_arrow()
    assert id_pairs(found) == Counter([(1, 8), (None, 7), (None, 9)])


ONE_FIELD = crowds(3, 9000, spread_arcsec=2000).filter(pc.abs(pc.field("dec") - 56.7) < 10)


@pytest.mark.parametrize(
    "right", [all_sky(4, 2), all_sky(5, 12_000), ONE_FIELD], ids=["two", "all sky", "one field"]
)
def test_the_nearest_are_found_at_any_distance(sky, stored, right):
    left = pa.concat_tables([all_sky(6, 40, first_id=1000), LEFT[:20]])
    catalog, faint = stored(right), right.filter(pc.field("id") == pc.max(right["id"]))
    expected = brute_force.match(left, right, 648_000, "nearest", 3)
    for pair in [(left, catalog), (stored(left), right)]:
        assert_same(sky.match(*pair, find="nearest", k=3).to_arrow(), expected)
    found = sky.match(left, catalog, find="nearest", where=f"right.mag = {faint['mag'][0]}")
    assert_same(found.to_arrow(), brute_force.match(left, faint, 648_000, "nearest"))


def test_a_few_rows_find_their_nearest_anywhere_in_a_large_segment(tmp_path):
    left, right = all_sky(9, 5), knot(50_000)
    with skyweave.open(tmp_path) as sky:
        sky.ingest("knot", right)
        found = sky.match(left, "knot", find="nearest").to_arrow()
    assert_same(found, brute_force.match(left, right, 648_000, "nearest"))


def test_no_row_is_its_own_nearest_however_far_the_next_is():
    rows = pa.table({"id": [1, 2], "ra": [10.0, 190.0], "dec": [20.0, -20.0]})
    found = skyweave.match(rows, rows, find="nearest").to_arrow()
    assert id_pairs(found) == Counter([(1, 2), (2, 1)])
    assert found["sep_arcsec"].to_pylist() == pytest.approx([648_000] * 2, abs=0.01)


def test_retracted_rows_do_not_hide_the_nearest(sky, name):
    sky.ingest(name, all_sky(7, 12_000), key="bad")
    sky.ingest(name, few := all_sky(8, 3))
    sky.retract(name, "bad")
    found = sky.match(LEFT, name, find="nearest").to_arrow()
    assert_same(found, brute_force.match(LEFT, few, 648_000, "nearest"))


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({}, "radius"),
        ({"find": "mutual"}, "radius"),
        ({"find": "nearest", "where": COLOUR}, "needs a radius"),
        ({"radius": 1, "keep": "both", "find": "nearest"}, "find 'mutual'"),
        ({"radius": 1, "keep": "both", "allow_partial": True}, "cannot be partial"),
        ({"radius": 1, "where": "mag - right_mag < 1"}, "two names for one column"),
        ({"radius": 1, "where": "sep_arcsec < mag"}, "that both have"),
        ({"radius": 1, "where": {"left": COLOUR}}, "single side"),
    ],
)
def test_what_has_no_clear_meaning_is_refused(options, reason):
    with pytest.raises(InvalidInput, match=reason):
        skyweave.match(LEFT, RIGHT, **options).count()


@pytest.mark.parametrize("wanted", [Match(1, keep="both"), Match(None, find="nearest")])
def test_a_receipt_is_only_of_its_batchs_surroundings(sky, names, name, wanted):
    with pytest.raises(InvalidInput, match="a batch's match"):
        sky.ingest(name, LEFT, match={names[1]: wanted})


def test_no_radius_is_planned_by_the_segments_however_many_cells_they_serve(tmp_path):
    """Planning once went through all the cells for each of them, and so never ended."""
    left, right = all_sky(1, 40), all_sky(2, 40, first_id=100)
    with skyweave.open(tmp_path, rows_per_cell=10) as sky:
        sky.ingest("left", left)
        sky.ingest("right", right)
        sky.ingest("survey", all_sky(3, 100_000))
        found = sky.match("left", "right", None, find="nearest").to_arrow(timeout=120)
    brute_force.assert_same(found, brute_force.match(left, right, 180 * 3600, find="nearest"))
