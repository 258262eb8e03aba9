"""Every kind of match gives what brute force gives, on stored catalogs and on tables."""

import astropy.units as u
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import skyweave
from tests import brute_force
from tests.brute_force import assert_same, id_pairs
from tests.skies import crowds, with_column

LEFT, RIGHT = crowds(1), crowds(2, rows=600, first_id=5000)

FINDS = [{"find": "all"}, {"find": "nearest"}, {"find": "nearest", "k": 3}, {"find": "mutual"}]
MODES = [{**find, "keep": keep} for find in FINDS for keep in ("matched", "left", "unmatched")]
every_mode = pytest.mark.parametrize("mode", MODES, ids=lambda m: "-".join(map(str, m.values())))


@pytest.fixture(scope="module")
def left(stored):
    return stored(LEFT[:300], LEFT[300:])


@pytest.fixture(scope="module")
def right(stored):
    return stored(RIGHT)


@every_mode
def test_catalogs_and_tables_match_alike_on_either_side(sky, left, right, mode):
    expected = brute_force.match(LEFT, RIGHT, 3, **mode)
    for sides in [(left, right), (LEFT, right), (left, RIGHT), (LEFT, RIGHT)]:
        pairs = sky.match(*sides, radius=3, **mode)
        assert_same(pairs.to_arrow(), expected)
        assert pairs.count() == len(expected)


@every_mode
def test_a_self_match_never_pairs_a_row_with_itself(sky, left, mode):
    expected = brute_force.match(LEFT, LEFT, 3, **mode)
    assert_same(sky.match(left, left, radius=3, **mode).to_arrow(), expected)
    assert_same(sky.match(LEFT, LEFT, radius=3, **mode).to_arrow(), expected)


@pytest.mark.parametrize("radius", [3, 11])
@pytest.mark.parametrize("limits", [(99, 99), (22, 22), (22, 19), (19, 22)], ids=str)
def test_a_self_match_that_keeps_left_rows_is_a_left_join(sky, left, name, limits, radius):
    where = {"left": f"mag < {limits[0]}", "right": f"mag < {limits[1]}"}
    region = skyweave.Cone(0, 0, 10 / 3600)
    pairs = sky.match(left, left, radius, keep="left", region=region, where=where)
    joined = sky.sql(
        f"""SELECT a.id AS left_id, b.id AS right_id FROM {left} a LEFT JOIN {left} b
            ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= {radius}
            AND a.id <> b.id AND b.{where["right"]}
            WHERE a.{where["left"]} AND in_cone(a.ra, a.dec, 0, 0, 10.0 / 3600)"""
    )
    found = id_pairs(pairs.to_arrow())
    asked = sky.search(left, region, where=where["left"]).to_arrow()["id"].to_pylist()
    assert asked
    assert {left_id for left_id, _ in found} == set(asked)
    assert found == id_pairs(joined.to_arrow())
    pairs.save(name)
    assert found == id_pairs(sky.sql(f"SELECT * FROM {name}").to_arrow())


@pytest.mark.parametrize("find", FINDS, ids=str)
@pytest.mark.parametrize("radius", [11, 300, 3600])
def test_a_radius_wider_than_the_margin_loses_nothing(sky, stored, radius, find):
    tables = [crowds(seed, spread_arcsec=3 * radius) for seed in (3, 4)]
    pairs = sky.match(*map(stored, tables), radius=radius, **find)
    assert_same(pairs.to_arrow(), brute_force.match(*tables, radius, **find))


def test_ties_go_to_the_smaller_id(sky, stored):
    pile = stored({"id": ["m", "z", "b", "c"], "ra": [7.0] * 4, "dec": [7.0] * 4})
    probe = {"id": [1], "ra": [7.0], "dec": [7.0001]}
    pairs = sky.match(probe, pile, radius=1, find="nearest", k=2).to_arrow()
    assert sorted(pairs["right_id"].to_pylist()) == ["b", "c"]


def test_ids_need_not_be_unique(sky, stored):
    table = with_column(LEFT, "id", LEFT["id"].to_numpy() % 5)
    catalog = stored(table)
    for keep in ("matched", "left"):
        pairs = sky.match(catalog, catalog, 3, keep=keep)
        assert_same(pairs.to_arrow(), brute_force.match(table, table, 3, keep=keep))


def test_the_radius_is_inclusive(sky, left, right):
    widest = pc.max(sky.match(left, right, radius=3).to_arrow()["sep_arcsec"]).as_py()
    inside = sky.match(left, right, radius=np.nextafter(widest, 0)).count()
    assert sky.match(left, right, radius=widest).count() == inside + 1


@pytest.mark.parametrize("radius", [np.float32(3), np.int64(3), 0.05 * u.arcmin, 3000 * u.mas])
def test_a_radius_may_be_a_numpy_number_or_a_quantity(sky, left, right, radius):
    assert_same(sky.match(left, right, radius).to_arrow(), brute_force.match(LEFT, RIGHT, 3))


@pytest.mark.parametrize(
    ("columns", "added"),
    [
        (["mag"], ["left_mag", "right_mag"]),
        (["right_mag", "left_ra"], ["right_mag", "left_ra"]),
        ({"left": ["dec"], "right": ["ra", "mag"]}, ["left_dec", "right_ra", "right_mag"]),
    ],
)
def test_added_columns_hold_their_own_rows_values(sky, left, right, columns, added):
    pairs = sky.match(left, right, radius=3, columns=columns).to_arrow()
    assert pairs.column_names == ["left_id", "right_id", "sep_arcsec", *added]
    for name in added:
        side, column = name.split("_")
        table = {"left": LEFT, "right": RIGHT}[side]
        rows = pc.index_in(pairs[f"{side}_id"], table["id"])
        assert pairs[name] == table[column].take(rows)


@pytest.mark.parametrize(
    ("where", "left_limit", "right_limit"),
    [
        ("mag < 20", 20, 20),
        ("left_mag < 22 and right_mag < 18", 22, 18),
        ({"right": "mag < 18"}, 99, 18),
        ({"left": "mag < 22", "right": "mag < 18"}, 22, 18),
    ],
)
def test_filters_apply_before_the_nearest_is_chosen(
    sky, left, right, where, left_limit, right_limit
):
    bright = LEFT.filter(pc.field("mag") < left_limit), RIGHT.filter(pc.field("mag") < right_limit)
    pairs = sky.match(left, right, radius=5, find="nearest", where=where)
    assert_same(pairs.to_arrow(), brute_force.match(*bright, 5, find="nearest"))


@pytest.mark.parametrize(
    "options",
    [
        {"columns": ["id", "mag"], "where": "mag > 24"},
        {"columns": {"left": ["id", "mag"]}, "where": {"left": "mag > 24"}},
    ],
)
def test_a_search_takes_columns_and_a_filter(sky, left, options):
    faint = LEFT.filter(pc.field("mag") > 24).select(["id", "mag"])
    assert sky.search(left, **options).to_arrow().sort_by("id") == faint.sort_by("id")


def test_unusual_columns_of_either_table_can_be_named(sky):
    tables = LEFT.rename_columns(list("nxym")), RIGHT.rename_columns(list("oabm"))
    names = {"id": "n", "ra": "x", "dec": "y", "right_id": "o", "right_ra": "a", "right_dec": "b"}
    assert_same(sky.match(*tables, 3, **names).to_arrow(), brute_force.match(LEFT, RIGHT, 3))


def test_one_table_is_two_sides_only_with_two_sets_of_positions(sky):
    stars = {"id": [1, 2], "ra": [1.0, 2.0], "dec": [0.0, 0.0], "moved": [1.0, 3.0]}
    assert id_pairs(sky.match(stars, stars, 1, right_ra="moved", right_dec="dec").to_arrow()) == {
        (1, 1): 1
    }
    with pytest.raises(skyweave.InvalidInput, match="self-match"):
        sky.match(stars, stars, 1, right_ra="ra", right_dec="dec")


def test_a_string_is_a_path_only_with_a_separator_or_an_extension(
    sky, right, tmp_path, monkeypatch
):
    (tmp_path / "folder").mkdir()
    pq.write_table(LEFT, tmp_path / "left.parquet")
    pq.write_table(LEFT, tmp_path / "folder" / "part.parquet")
    monkeypatch.chdir(tmp_path)
    results = [sky.match(path, right, radius=3) for path in ("left.parquet", "./folder")]
    with pytest.raises(skyweave.NotFound, match="folder"):
        sky.match("folder", right, radius=3)
    monkeypatch.chdir("/")
    for pairs in results:
        assert_same(pairs.to_arrow(), brute_force.match(LEFT, RIGHT, 3))


def test_a_stream_is_read_once_and_its_result_many_times(sky, right):
    stream = pa.RecordBatchReader.from_batches(LEFT.schema, iter(LEFT.to_batches(100)))
    pairs = sky.match(stream, right, radius=3)
    assert_same(pairs.to_arrow(), brute_force.match(LEFT, RIGHT, 3))
    assert id_pairs(pairs.to_arrow()).total() == pairs.count()
