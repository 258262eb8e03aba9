"""A saved result is a table with exactly the answer's rows."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.skies import all_sky, crowds, exists

LEFT, RIGHT = crowds(1, 3000), crowds(2, 3000, first_id=10_000)


@pytest.fixture(scope="module")
def sides(stored):
    return stored(LEFT), stored(RIGHT)


def in_order(table):
    return table.sort_by([(name, "ascending") for name in table.column_names[:2]])


# The first makes pieces that the gateway gathers, and the second some that the nodes store.
@pytest.mark.parametrize("radius", [1, 30])
def test_a_saved_match_has_the_pairs_of_brute_force(sky, sides, name, radius):
    pairs = sky.match(*sides, radius=radius)
    assert pairs.save(name) > pairs.version
    brute_force.assert_same(sky.search(name).to_arrow(), brute_force.match(LEFT, RIGHT, radius))
    assert sky.search(name).count() == pairs.count()


def test_columns_nulls_and_uploads_are_saved_as_they_would_be_read(sky, sides, name):
    targets = crowds(3, 9000).append_column("tags", pa.array([["a", None], None, []] * 3000))
    pairs = sky.match(targets, sides[1], 0.5, keep="left", find="nearest", columns=["*"])
    pairs.save(name)
    assert in_order(sky.search(name).to_arrow()).equals(in_order(pairs.to_arrow()))
    lonely = sky.search(name, where="right_id is null", columns=["left_id"]).to_arrow()
    assert len(lonely) == pairs.to_arrow()["right_id"].null_count > 0


def test_an_empty_answer_is_an_empty_table(sky, sides, name):
    pairs = sky.match(*sides, radius=0)
    pairs.save(name)
    assert sky.search(name).to_arrow() == pairs.to_arrow()


def test_it_is_the_answer_at_its_own_version_and_appears_at_a_new_one(sky, stored, name):
    catalog = stored(LEFT)
    rows = sky.search(catalog)
    sky.ingest(catalog, RIGHT)
    version = rows.save(name)
    assert sky.search(name, at=version).count() == len(LEFT)
    with pytest.raises(skyweave.NotFound):
        sky.search(name, at=version - 1)
    sky.drop(catalog)
    (listed,) = [each for each in sky.catalogs() if each.name == name]
    assert (listed.saved, listed.rows, listed.version, listed.ra) == (True, 3000, version, None)


def test_saving_the_same_result_again_changes_nothing(sky, sides, name):
    pairs = sky.match(*sides, radius=30)
    with ThreadPoolExecutor() as threads:
        versions = set(threads.map(pairs.save, [name] * 3))
    assert versions == {pairs.save(name)}
    assert sky.search(name).count() == pairs.count()


def test_a_repeat_that_is_never_sent_does_not_deny_the_table(sky, sides, name):
    pairs = sky.match(*sides, radius=1)
    with pytest.raises(skyweave.Unavailable):
        pairs.save(name, timeout=1e-9)
    pairs.save(name)
    with pytest.raises(skyweave.OutcomeUnknown):
        pairs.save(name, timeout=1e-9)


def test_a_save_that_was_refused_leaves_no_doubt_about_the_next(sky, sides):
    pairs = sky.match(*sides, radius=1)
    for name, refusal in [(sides[0], skyweave.Conflict), ("../pairs", skyweave.InvalidInput)]:
        with pytest.raises(refusal):
            pairs.save(name)
        with pytest.raises(skyweave.Unavailable):
            pairs.save(name, timeout=1e-9)


def test_of_results_that_race_for_a_name_one_gets_it(sky, sides, name):
    def save(radius):
        pairs = sky.match(*sides, radius=radius)
        try:
            return pairs.save(name) and pairs.count()
        except skyweave.Conflict:
            return None

    with ThreadPoolExecutor() as threads:
        counts = [count for count in threads.map(save, [20, 21, 22, 23]) if count]
    assert counts == [sky.search(name).count()]


def test_a_name_is_free_only_once_what_has_it_is_dropped(sky, sides, name):
    with pytest.raises(skyweave.Conflict, match="is taken"):
        sky.search(sides[0]).save(sides[1])
    sky.search(sides[0]).save(name)
    with pytest.raises(skyweave.Conflict, match="is taken"):
        sky.match(*sides, radius=1).save(name)
    sky.drop(name)
    assert not exists(sky, name)
    sky.match(*sides, radius=1).save(name)
    assert sky.search(name).schema.names == ["left_id", "right_id", "sep_arcsec"]


def test_what_needs_positions_refuses_a_saved_result(sky, sides, name):
    sky.search(sides[0], columns=["ra", "dec"]).save(name)
    for call in [
        lambda: sky.match(name, sides[1], radius=1),
        lambda: sky.match(sides[1], name, radius=1),
        lambda: sky.search(name, region=skyweave.Cone(0, 0, 1)),
        lambda: sky.ingest(name, LEFT),
        lambda: sky.ingest(f"{name}_night", all_sky(3, 10), match=[name], radius=1),
    ]:
        with pytest.raises(skyweave.InvalidInput, match="saved result"):
            call()
    assert not exists(sky, f"{name}_night")


def test_a_name_that_no_catalog_could_have_is_refused(sky, sides):
    with pytest.raises(skyweave.InvalidInput, match="cannot name"):
        sky.search(sides[0]).save("../pairs")
