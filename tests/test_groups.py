"""Groups are the connected components that SciPy finds, however many cells a chain crosses."""

import subprocess

import pyarrow.parquet as pq
import pytest

import skyweave
from skyweave import InvalidInput, NotFound
from tests.local_cluster import BINARY
from tests.moving_skies import MOTION, groups_found, groups_of, ring, stars
from tests.skies import all_sky


@pytest.mark.parametrize(("radius", "at_epoch"), [(4, None), (4, 2030)])
def test_groups_are_the_components_of_all_the_pairs(sky, name, radius, at_epoch):
    tables = {f"{name}_{seed}": stars(seed, 3500, fast=[10_400] * 3) for seed in (3, 1, 2)}
    for catalog, table in tables.items():
        sky.ingest(catalog, table[:100], **MOTION)
        for index, part in [(1, table[2000:]), (0, table[100:2000])]:
            sky.ingest(catalog, part, key="load", part=(index, 2))
    groups, wanted = (
        sky.group(sorted(tables), radius, at_epoch=at_epoch),
        groups_of(tables, radius, at_epoch),
    )
    assert max(size for _, size in wanted.values()) > 100
    assert groups_found(groups.to_arrow()) == wanted
    assert groups.count() == len(wanted)


def test_a_chain_goes_round_the_sky_and_breaks_where_rows_are_retracted(tmp_path):
    even, odd = ring(1, 0), ring(2, 0.125)
    with skyweave.open(tmp_path, rows_per_cell=20) as sky:
        sky.ingest("even", even)
        sky.ingest("odd", odd[:-3])
        whole = sky.ingest("odd", odd[-3:], key="links").version
        sky.retract("odd", "links")
        assert set(groups_found(sky.group(["odd", "even"], 460, at=whole).to_arrow()).values()) == {
            (0, 2880)
        }
        wanted = groups_of({"even": even, "odd": odd[:-3]}, 460)
        assert len(set(wanted.values())) == 3
        sky.group(["odd", "even"], 460).save("arcs")
        assert groups_found(sky.sql("SELECT * FROM arcs").to_arrow()) == wanted
    words = ["group", "even", "odd", "--store", ".", "-r", "460", "-o", tmp_path / "arcs.parquet"]
    subprocess.run([BINARY, *words], cwd=tmp_path, check=True)
    assert groups_found(pq.read_table(tmp_path / "arcs.parquet")) == wanted


def test_rows_that_share_an_id_are_still_two_rows(sky, stored):
    numbers = stored({"id": [1, 1], "ra": [10.0, 20.0], "dec": [0.0, 0.0]})
    words = stored({"id": ["a"], "ra": [20.0], "dec": [0.0]})
    rows = sky.group([numbers, words], 0).to_arrow().drop_columns("catalog").to_pydict()
    assert sorted(zip(*rows.values(), strict=True)) == [("1", 0, 1), ("1", 1, 2), ("a", 1, 2)]


def test_a_grouping_that_makes_no_sense_is_refused(sky, stored):
    still = stored({"id": [1], "ra": [10.0], "dec": [0.0]})
    for catalogs, at_epoch, message in [
        ([], None, "name from 1 to 16"),
        ([still, still], None, "named twice"),
        (still, "left", "give a Julian year"),
        (still, 2016, "has proper motions"),
    ]:
        with pytest.raises(InvalidInput, match=message):
            sky.group(catalogs, 1, at_epoch=at_epoch)
    with pytest.raises(NotFound):
        sky.group([still, "nowhere"], 1)


@pytest.mark.parametrize("rows", [10, 12_000], ids=["one round", "several rounds"])
def test_groups_keep_their_ids_when_an_earlier_batch_is_replaced(sky, name, rows):
    def later_groups(**more):
        table = sky.group([name], 0.001, **more).to_arrow().sort_by("id")
        return table[-rows:].to_pydict()

    first = {"id": [1, 2], "ra": [10.0, 11.0], "dec": [5.0, 5.0]}
    sky.ingest(name, first, key="first")
    version = sky.ingest(name, all_sky(1, rows, first_id=100).select(list(first))).version
    before = later_groups()
    sky.ingest(name, first | {"id": [3, 4]}, key="mended", replaces="first")
    assert later_groups() == later_groups(at=version) == before
