"""Retracting a batch and dropping a catalog are versions like any other."""

import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.brute_force import assert_same
from tests.skies import crowds, exists, rows_of

GOOD, BAD, LATER = (crowds(seed, 200, first_id=1000 * seed) for seed in (1, 2, 3))


def table_of(*batches):
    return pa.concat_tables(batches).sort_by("id")


def test_a_retracted_batch_leaves_later_versions_and_stays_in_earlier_ones(sky, name):
    sky.ingest(name, GOOD)
    bad = sky.ingest(name, BAD, key="bad")
    version = sky.retract(name, "bad")
    assert version > bad.version
    assert rows_of(sky, name) == rows_of(sky, name, at=version) == table_of(GOOD)
    assert rows_of(sky, name, at=version - 1) == table_of(GOOD, BAD)
    assert [(each.rows, each.batches) for each in sky.catalogs() if each.name == name] == [(200, 1)]


@pytest.mark.parametrize("find", ["all", "nearest", "mutual"])
def test_a_retracted_batch_is_nobodys_partner_or_rival(sky, name, find):
    sky.ingest(name, GOOD)
    sky.retract(name, sky.ingest(name, BAD).key)
    pairs = sky.match(name, name, radius=5, find=find).to_arrow()
    assert_same(pairs, brute_force.match(GOOD, GOOD, 5, find))


def test_a_retracted_key_stays_used_and_its_receipt_stays_the_same(sky, stored, name):
    stars = stored(GOOD)
    first = sky.ingest(name, BAD, key="bad", match=stars, radius=3)
    version = sky.retract(name, "bad")
    assert sky.retract(name, "bad") == version
    again = sky.ingest(name, BAD, key="bad", match=stars, radius=3)
    assert again == first
    assert_same(again.matches[stars], brute_force.match(BAD, GOOD, 3))
    assert sky.search(name).count() == 0
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, LATER, key="bad")


def test_retracting_an_unfinished_load_frees_its_key(sky, name):
    sky.ingest(name, BAD, key="load", part=(0, 3))
    sky.retract(name, "load")
    sky.ingest(name, GOOD, key="load", part=(0, 2))
    sky.ingest(name, LATER, key="load", part=(1, 2))
    assert rows_of(sky, name) == table_of(GOOD, LATER)


def test_a_dropped_name_is_free_and_earlier_versions_keep_the_old_catalog(sky, name):
    old = sky.ingest(name, GOOD, key="first")
    version = sky.drop(name)
    assert not exists(sky, name)
    assert sky.receipt(name, "first") is None
    with pytest.raises(skyweave.NotFound):
        sky.search(name)
    other_columns = LATER.drop_columns("mag")
    assert sky.ingest(name, other_columns, key="first").version > version
    assert rows_of(sky, name) == table_of(other_columns)
    assert rows_of(sky, name, at=old.version) == table_of(GOOD)


def test_a_receipt_keeps_its_matches_with_a_catalog_that_was_dropped(sky, stored, name):
    stars = stored(GOOD)
    sky.ingest(name, BAD, key="visit", match=stars, radius=3)
    sky.drop(stars)
    sky.ingest(stars, LATER)
    assert_same(sky.receipt(name, "visit").matches[stars], brute_force.match(BAD, GOOD, 3))


def test_what_is_not_there_cannot_be_removed(sky, stored, name):
    with pytest.raises(skyweave.NotFound, match=name):
        sky.drop(name)
    with pytest.raises(skyweave.NotFound, match="no batch 'typo'"):
        sky.retract(stored(GOOD), "typo")
