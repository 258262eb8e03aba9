"""A `Match` gives a receipt the table that `Sky.match` gives for the stored batch."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import astropy.units as u
import pyarrow as pa
import pytest

import skyweave
from skyweave import Match
from tests import receipt_tables
from tests.receipt_tables import KINDS, as_query, every_kind, in_order, visit
from tests.skies import exists

STARS = visit(1, 900, spread_arcsec=60)
ONE = {"id": [1], "ra": [10.0], "dec": [20.0], "n": [0]}


@pytest.fixture(scope="module")
def stars(stored):
    return stored(STARS[:600], STARS[600:])


@pytest.mark.parametrize("seed", range(2))
def test_thirty_senders_on_one_field_each_get_the_tables_of_their_own_version(
    sky, name, stars, seed
):
    wanted = every_kind(seed, [stars, name])
    visits = [visit(100 * seed + sender + 10, 12) for sender in range(30)]
    with ThreadPoolExecutor(len(visits)) as senders:
        receipts = list(senders.map(lambda rows: sky.ingest(name, rows, match=wanted), visits))
    receipt_tables.assert_all_right(
        name, zip(visits, receipts, strict=True), {stars: STARS}, wanted
    )
    for receipt in receipts[::10]:
        for table, match in zip(receipt.matches.values(), wanted.values(), strict=True):
            assert in_order(table) == in_order(as_query(sky, name, receipt.key, match).to_arrow())


@pytest.mark.parametrize("rows", [60, 1100], ids=["small", "too large for a group"])
def test_a_resend_a_look_up_and_a_query_give_the_same_tables(sky, name, stars, rows):
    wanted = every_kind(rows, [stars, name])
    visits = [visit(seed, rows, spread_arcsec=60) for seed in (2, 3)]
    receipts = [sky.ingest(name, rows, match=wanted) for rows in visits]
    receipt_tables.assert_all_right(
        name, zip(visits, receipts, strict=True), {stars: STARS}, wanted
    )
    sky.ingest(name, visit(4, 60))
    first, key = receipts[1].matches, receipts[1].key
    resent = [sky.ingest(name, visits[1], key=key, match=match) for match in (wanted, None)]
    for again in *resent, sky.receipt(name, key):
        assert list(again.matches) == list(first)
        for table in first:
            assert in_order(again.matches[table]).equals(
                in_order(first[table]), check_metadata=True
            )
    for table, match in wanted.items():
        query = as_query(sky, name, key, match)
        assert in_order(query.to_arrow()) == in_order(first[table])
        assert query.count() == len(first[table])


@pytest.mark.parametrize(("find", "keep"), KINDS)
@pytest.mark.parametrize("radius", [11, 300, 3600])
def test_an_upload_is_matched_rightly_beyond_the_margin(sky, stars, find, keep, radius):
    targets = visit(5, 90, spread_arcsec=3 * radius)
    options = {"find": find, "keep": keep, "k": 3 if find == "nearest" else None}
    options |= {"columns": "*", "where": "mag < 22"}
    pairs = sky.match(targets, stars, radius, id="id", **options)
    receipt_tables.assert_right(pairs.to_arrow(), targets, STARS, Match(radius, **options))
    assert pairs.count() == len(pairs.to_arrow()) > 0


@pytest.mark.parametrize("ids", [[2, 1], [1, 2], [7, 7], ["b", "a"]])
@pytest.mark.parametrize("first_dec", [0.005, -0.005])
def test_a_tie_between_two_cells_goes_to_the_smaller_id_and_then_the_earlier_row(
    sky, name, stored, ids, first_dec
):
    # Two faces meet at this place on the equator, so the rows are in different cells.
    rows = pa.table({"id": ids, "ra": [45.0, 45.0], "dec": [first_dec, -first_dec]})
    target, catalog = {"id": [0], "ra": [45.0], "dec": [0.0]}, stored(rows[:1], rows[1:])
    wanted = {catalog: 30, "nearest": Match(30, find="nearest", columns="dec", catalog=catalog)}
    both, nearest = sky.ingest(name, target, match=wanted).matches.values()
    assert both["sep_arcsec"][0] == both["sep_arcsec"][1]
    assert nearest["right_dec"].to_pylist() == [first_dec if ids[0] <= ids[1] else -first_dec]


def test_rows_where_the_catalog_has_nothing_are_unmatched(sky, name, stars):
    wanted = {f"{far}": Match(far, keep="left", columns="mag", catalog=stars) for far in (1, 30)}
    alone = {"left_id": 1, "right_id": None, "sep_arcsec": None, "right_mag": None}
    for _ in range(2):
        receipt = sky.ingest(name, {"id": [1], "ra": [270.0], "dec": [5.0]}, match=wanted)
        assert [table.to_pylist() for table in receipt.matches.values()] == [[alone], [alone]]


def test_an_empty_batch_has_empty_tables_with_their_columns(sky, name, stars):
    wanted = {stars: Match(30, keep="left", columns="right_mag"), name: 1 * u.arcsec}
    tables = sky.ingest(name, STARS[:0], match=wanted).matches.values()
    assert [table.shape for table in tables] == [(0, 4), (0, 3)]


def test_a_receipt_can_have_a_hundred_tables_and_no_more(sky, name, stars):
    wanted = {f"{far}": Match(far, columns=["name"], catalog=stars) for far in range(101)}
    with pytest.raises(skyweave.InvalidInput, match="100 catalogs"):
        sky.ingest(name, ONE, match=wanted)
    del wanted["100"]
    sent = [(rows, sky.ingest(name, rows, match=wanted)) for rows in (visit(6, 6), visit(7, 6))]
    receipt_tables.assert_all_right(name, sent, {stars: STARS}, wanted)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"columns": "colour"}, "the match 'bad'.*no column 'colour'"),
        ({"where": {"right": "n > 1"}}, "the match 'bad'.*needs columns"),
        ({"where": "mag <"}, "the match 'bad'"),
        ({"columns": ["n" * 1000] * 300}, "over 256 KiB"),
    ],
)
def test_a_match_that_makes_no_sense_is_refused_and_nothing_is_stored(
    sky, name, stars, options, message
):
    with pytest.raises(skyweave.InvalidInput, match=message):
        sky.ingest(name, ONE, match={"bad": Match(1, catalog=stars, **options)})
    assert not exists(sky, name)


def test_a_batch_that_changes_the_columns_may_ask_for_the_old_and_the_new(sky, name):
    sky.ingest(name, ONE)
    changed = {"id": [2], "ra": [10.0], "dec": [20.0], "band": ["g"]}
    wanted = {f"{far}": Match(far, columns=["n", "band"], catalog=name) for far in (1, 30)}
    for table in sky.ingest(name, changed, evolve=True, match=wanted).matches.values():
        assert [list(row.values()) for row in table.to_pylist()] == [[2, 1, 0, None, 0, "g", None]]


def test_a_filter_that_fails_on_some_row_costs_only_its_own_table(sky, name):
    sky.ingest(name, ONE)
    wanted = {name: 1, "bad": Match(1, where="id % n = 0", catalog=name)}
    for receipt in sky.ingest(name, ONE, key="a", match=wanted), sky.receipt(name, "a"):
        assert len(receipt.matches[name]) == 1 and receipt.unread == {"bad": 1}
        with pytest.raises(skyweave.OutcomeUnknown, match=r"is stored.*zero"):
            receipt.matches["bad"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"match": Match(1)}, "each Match needs a name"),
        ({"match": [Match(1, catalog="stars")]}, "each Match needs a name"),
        ({"radius": {"stars": Match(1)}}, "each Match needs a name"),
        ({"match": {"stars": 1}, "radius": 2}, "leave it out"),
        ({"match": {"stars": None}}, r"match\['stars'\]"),
        ({"match": {3: 1}}, "a key of match"),
    ],
)
def test_a_match_in_the_wrong_place_is_told_where_it_goes(sky, name, options, message):
    with pytest.raises(skyweave.InvalidInput, match=message):
        sky.ingest(name, ONE, **options)


def test_a_match_is_checked_when_it_is_made_and_can_go_to_another_process():
    with pytest.raises(skyweave.InvalidInput, match="find='nearest'"):
        Match(1, k=3)
    match = Match(1 * u.arcmin, find="nearest", k=3, columns={"right": ["z"]})
    assert pickle.loads(pickle.dumps(match)) == match
