"""Receipts, keys, versions and bulk loads keep their promises, from many threads too."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import astropy.units as u
import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.brute_force import assert_same, id_pairs
from tests.skies import crowds, exists, rows_of, with_value

STARS, VISIT = crowds(1), crowds(2, rows=300, first_id=5000)


@pytest.fixture(scope="module")
def stars(stored):
    return stored(STARS)


def test_a_receipt_has_the_batchs_pairs(sky, stars, name):
    receipt = sky.ingest(name, VISIT, key="visit", match=stars, radius=2)
    assert (receipt.key, receipt.rows, receipt.parts_awaited) == ("visit", 300, 0)
    # If one gateway was slow, another may have found the batch stored, and only checked it.
    assert receipt.timings.get("commit", receipt.timings.get("check")) > 0
    assert_same(receipt.matches[stars], brute_force.match(VISIT, STARS, 2))


def test_a_match_of_one_batch_has_the_pairs_of_its_receipt_whatever_came_later(sky, stored, name):
    growing = stored(STARS)
    sky.ingest(name, STARS)
    receipt = sky.ingest(name, VISIT, key="visit", match=[growing, name], radius=2)
    for catalog in (growing, name):
        sky.ingest(catalog, crowds(3, first_id=9000))
    sky.retract(name, "visit")
    for catalog in (growing, name):
        pairs = sky.match(name, catalog, 2, batch="visit")
        assert pairs.version == receipt.version
        assert id_pairs(pairs.to_arrow()) == id_pairs(receipt.matches[catalog])
    nearest = sky.match(name, growing, 5, batch="visit", find="nearest", keep="left").to_arrow()
    assert_same(nearest, brute_force.match(VISIT, STARS, 5, find="nearest", keep="left"))


def test_a_batch_is_matched_only_by_its_key_in_a_catalog_and_at_its_own_version(sky, stars, name):
    sky.ingest(name, VISIT, key="visit")
    later = sky.ingest(name, VISIT).version
    with pytest.raises(skyweave.NotFound, match="no batch with the key 'other'"):
        sky.match(name, stars, 2, batch="other")
    with pytest.raises(skyweave.InvalidInput, match="at its own version"):
        sky.match(name, stars, 2, batch="visit", at=later)
    with pytest.raises(skyweave.InvalidInput, match="a table has no batches"):
        sky.match(VISIT, stars, 2, batch="visit")


@pytest.mark.parametrize("names_them", [True, False])
def test_each_catalog_may_have_its_own_radius(sky, stored, stars, name, names_them):
    others = stored(STARS)
    radius = {stars: 2, others: 0.5 * u.arcmin}
    receipt = sky.ingest(name, VISIT, match=[others, stars] if names_them else None, radius=radius)
    assert_same(receipt.matches[stars], brute_force.match(VISIT, STARS, 2))
    assert_same(receipt.matches[others], brute_force.match(VISIT, STARS, 30))


def test_a_radius_for_a_catalog_that_is_not_matched_is_refused(sky, stars, name):
    with pytest.raises(skyweave.InvalidInput, match="add 'other' to match"):
        sky.ingest(name, VISIT, match=stars, radius={stars: 2, "other": 1})
    assert not exists(sky, name)


def test_a_receipt_stays_the_same_as_its_catalogs_grow(sky, stored, name):
    growing = stored(STARS)
    send = {"key": "visit", "match": growing, "radius": 2}
    first = sky.ingest(name, VISIT, **send)
    sky.ingest(growing, VISIT)
    for again in (sky.receipt(name, "visit"), sky.ingest(name, VISIT, **send)):
        assert again == first
        assert id_pairs(again.matches[growing]) == id_pairs(first.matches[growing])
    assert sky.search(name).count() == len(VISIT)


def test_an_unknown_key_has_no_receipt(sky, stars, name):
    assert sky.receipt(stars, "never sent") is None
    assert sky.receipt(name, "never sent") is None


def test_without_a_key_each_batch_is_new(sky, name):
    first, second = sky.ingest(name, VISIT), sky.ingest(name, VISIT)
    assert sky.receipt(name, first.key) == first != second
    assert sky.search(name).count() == 2 * len(VISIT)


@pytest.mark.parametrize(
    "other",
    [with_value(VISIT, "mag", 7, 0.0), VISIT[::-1], VISIT[:-1], VISIT.drop_columns("mag")],
    ids=["a value", "the order", "a row", "a column"],
)
def test_a_key_with_other_data_is_a_conflict(sky, name, other):
    sky.ingest(name, VISIT, key="visit")
    with pytest.raises(skyweave.Conflict, match="visit"):
        sky.ingest(name, other, key="visit")
    assert rows_of(sky, name) == VISIT.sort_by("id")


def test_one_key_sent_from_many_threads_is_stored_once(sky, name):
    with ThreadPoolExecutor(8) as threads:
        receipts = list(threads.map(lambda _: sky.ingest(name, VISIT, key="visit"), range(8)))
    assert receipts == [receipts[0]] * 8
    assert rows_of(sky, name) == VISIT.sort_by("id")


def test_an_answer_is_the_snapshot_at_its_version(sky, stars, name):
    first = sky.ingest(name, VISIT[:100])
    lazy = sky.match(name, stars, radius=2)
    second = sky.ingest(name, VISIT[100:])
    assert first.version <= lazy.version < second.version
    for pairs in (lazy, sky.match(name, stars, radius=2, at=first.version)):
        assert_same(pairs.to_arrow(), brute_force.match(VISIT[:100], STARS, 2))
    assert sky.search(name, at=second.version - 1).count() == 100
    assert sky.search(name, at=second.version).count() == 300


@pytest.mark.parametrize("offset", [-1, 10**12], ids=["before the catalog", "still to come"])
def test_a_version_without_the_catalog_is_not_found(sky, name, offset):
    version = sky.ingest(name, VISIT).version
    with pytest.raises(skyweave.NotFound):
        sky.search(name, at=version + offset)


def test_a_match_with_an_unknown_catalog_stores_nothing(sky, name):
    with pytest.raises(skyweave.NotFound, match="nowhere"):
        sky.ingest(name, VISIT, match="nowhere", radius=1)
    assert not exists(sky, name)


def test_concurrent_visits_report_each_pair_once_and_in_the_later_receipt(sky, name):
    visits = [crowds(seed, rows=60, first_id=100 * seed) for seed in range(24)]
    with ThreadPoolExecutor(8) as threads:
        receipts = list(threads.map(lambda v: sky.ingest(name, v, match=name, radius=3), visits))
    assert len({receipt.version for receipt in receipts}) == len(visits)
    reported = Counter()
    for visit, receipt in enumerate(receipts):
        for left, right in id_pairs(receipt.matches[name]).elements():
            assert left // 100 == visit
            assert receipts[right // 100].version <= receipt.version
            reported[min(left, right), max(left, right)] += 1
    night = pa.concat_tables(visits)
    assert reported == Counter(row[:2] for row in brute_force.match(night, night, 3))


def test_a_bulk_load_is_invisible_until_its_last_part(sky, stars, name):
    def send(index):
        return sky.ingest(name, VISIT.slice(75 * index, 75), key="load", part=(index, 4))

    with ThreadPoolExecutor(3) as threads:
        assert min(receipt.parts_awaited for receipt in threads.map(send, [3, 0, 2])) == 1
    assert send(0).parts_awaited == 1
    assert not exists(sky, name)
    assert sky.receipt(name, "load") is None
    last = send(1)
    assert (last.parts_awaited, last.rows) == (0, 300)
    assert sky.receipt(name, "load") == last == send(2)
    assert_same(sky.match(name, stars, 2).to_arrow(), brute_force.match(VISIT, STARS, 2))


def test_a_part_resent_with_other_rows_is_a_conflict(sky, name):
    sky.ingest(name, VISIT[:100], key="load", part=(0, 2))
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, VISIT[100:], key="load", part=(0, 2))


def test_the_list_of_catalogs_says_what_each_holds(sky, name):
    table = VISIT.rename_columns(["source_id", "RA_ICRS", "DE_ICRS", "mag"])
    sky.ingest(name, table[:100])
    version = sky.ingest(name, table[100:]).version
    [found] = [catalog for catalog in sky.catalogs() if catalog.name == name]
    assert (found.rows, found.batches, found.version) == (300, 2, version)
    assert [found.id, found.ra, found.dec, "mag"] == found.schema.names == table.column_names


def test_a_key_that_has_committed_is_never_called_unavailable(sky, name):
    sky.ingest(name, crowds(1), key="visit")
    with pytest.raises(skyweave.OutcomeUnknown):
        sky.ingest(name, crowds(1), key="visit", timeout=1e-6)


@pytest.mark.parametrize("was_saved", [False, True], ids=["new", "after a saved result"])
def test_a_catalog_that_came_later_is_not_found_by_any_way_of_asking(
    sky, stars, name, tmp_path, was_saved
):
    later, first = f"{name}_later", sky.ingest(name, VISIT, key="first")
    if was_saved:
        sky.search(stars).save(later)
        sky.drop(later)
    sky.ingest(later, VISIT)
    at = first.version
    for ask in [
        lambda: sky.match(name, later, 1, batch="first"),
        lambda: sky.match(name, later, 1, batch="first", keep="unmatched"),
        lambda: sky.match(name, later, 1, batch="first", at=at, keep="left"),
        lambda: sky.ingest(name, VISIT, key="first", match=[stars, later], radius=1),
        lambda: sky.match(name, later, 1, at=at),
        lambda: sky.match(VISIT, later, 1, at=at),
        lambda: sky.search(later, at=at),
        lambda: sky.sql(f"SELECT count(*) FROM {later}", at=at),
        lambda: sky.export(later, tmp_path / "later.parquet", at=at),
        lambda: sky.export(later, tmp_path / "later", at=at),
    ]:
        with pytest.raises(skyweave.NotFound, match=later):
            ask()
    assert sky.ingest(name, VISIT, key="first") == first


def test_a_batch_is_matched_with_the_catalog_of_its_time_though_another_has_the_name(
    sky, stored, name
):
    release = stored(STARS)
    send = {"key": "visit", "match": release, "radius": 2}
    sky.ingest(name, VISIT, **send)
    sky.drop(release)
    sky.ingest(release, VISIT)
    expected = brute_force.match(VISIT, STARS, 2)
    assert_same(sky.ingest(name, VISIT, **send).matches[release], expected)
    assert_same(sky.match(name, release, 2, batch="visit").to_arrow(), expected)


def test_the_receipt_of_a_retracted_batch_says_so_however_it_is_got(sky, stars, name):
    send = {"key": "visit", "match": stars, "radius": 2}
    first = sky.ingest(name, VISIT, **send)
    assert (first.retracted, first.retracted_at) == (False, None)
    assert "retracted" not in repr(first) + first._repr_html_()
    version = sky.retract(name, "visit")
    for again in (sky.ingest(name, VISIT, **send), sky.receipt(name, "visit")):
        assert (again, again.retracted, again.retracted_at) == (first, True, version)
        assert id_pairs(again.matches[stars]) == id_pairs(first.matches[stars])
        for shown in (repr(again), again._repr_html_()):
            assert f"retracted at version {version}" in shown
    assert sky.search(name).count() == 0
    assert not sky.ingest(name, VISIT, key="anew").retracted


def test_each_part_of_a_retracted_load_is_told_so(sky, name):
    def send(index):
        return sky.ingest(name, VISIT.slice(150 * index, 150), key="load", part=(index, 2))

    assert [send(index).retracted for index in (0, 1)] == [False, False]
    version = sky.retract(name, "load")
    assert [send(index).retracted_at for index in (0, 1)] == [version, version]


def test_a_receipt_says_retracted_after_its_version_has_expired(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("night", VISIT, key="visit")
        sky.retract("night", "visit")
        sky.expire(before=sky.ingest("night", STARS).version)
    with skyweave.open(tmp_path) as sky:
        for again in (sky.ingest("night", VISIT, key="visit"), sky.receipt("night", "visit")):
            assert (again.expired, again.retracted_at) == (True, 2)
