"""A match whose radius is a column of its right side equals brute force, up to 10 degrees."""

import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skyweave
from skyweave import InvalidInput, Match
from tests import brute_force
from tests.local_cluster import BINARY
from tests.skies import all_sky, crowds, with_value


def galaxies(seed, first_id=0, rows=1200):
    """Their radii run from 1" to 10 degrees, and some are null, NaN or negative."""
    near, far = crowds(seed, rows // 2, first_id, 100), all_sky(seed, rows // 2, first_id + rows)
    table = pa.concat_tables(part.select(["id", "ra", "dec"]) for part in (near, far))
    share, row = np.random.default_rng(seed).random(len(table)), np.arange(len(table))
    reach = np.where(row < len(near), 60**share, 36000**share)
    reach[[3, -1]], reach[row % 17 == 1] = 36000, np.nan
    reach[row % 19 == 2] *= -1
    return table.append_column("reach", pa.array(reach, mask=row % 23 == 4))


def alerts(seed, rows=1200):
    near, far = crowds(seed, rows // 2, 0, 100), all_sky(seed, rows // 2, rows)
    return pa.concat_tables(part.select(["id", "ra", "dec"]) for part in (near, far))


def expected(left, right, by="separation", **options):
    apart = brute_force.separations_arcsec(left, right)
    reach = right["reach"].to_numpy(zero_copy_only=False)
    passing = apart <= reach
    if by == "scaled":
        if left is right:
            np.fill_diagonal(passing, False)
        ranks = np.where(passing, apart / reach, np.inf).argsort(axis=1).argsort(axis=1)
        passing &= ranks < options["k"]
    return brute_force.match(left, right, 36001, passing=passing, **options)


GALAXIES, ALERTS = galaxies(1), alerts(2)
KINDS = {
    "all": {},
    "left": {"keep": "left"},
    "hostless": {"keep": "unmatched"},
    "nearest": {"find": "nearest", "k": 2},
    "mutual": {"find": "mutual"},
    "scaled": {"find": "nearest", "k": 3, "by": "scaled"},
    "best": {"find": "nearest", "k": 1, "by": "scaled", "keep": "left"},
}


@pytest.fixture(scope="module")
def hosts(stored):
    return stored(GALAXIES[:-40], GALAXIES[-40:])


@pytest.mark.parametrize("options", KINDS.values(), ids=KINDS)
def test_catalogs_and_tables_equal_brute_force(sky, stored, hosts, options):
    wanted = expected(ALERTS, GALAXIES, **options)
    for left, right in (ALERTS, hosts), (stored(ALERTS), hosts), (ALERTS, GALAXIES):
        answer = sky.match(left, right, "reach", **options)
        brute_force.assert_same(answer.to_arrow(), wanted)
        assert sky.match(left, right, "reach", **options).count() == len(wanted)
    own = sky.match(hosts, hosts, "reach", **options).to_arrow()
    brute_force.assert_same(own, expected(GALAXIES, GALAXIES, **options))


def test_a_match_that_keeps_both_sides_has_the_galaxies_that_hold_nothing(sky, hosts):
    both = sky.match(ALERTS, hosts, "reach", keep="both").to_arrow()
    wanted = expected(ALERTS, GALAXIES, keep="left")
    empty = {*GALAXIES["id"].to_pylist()} - {right for _, right, _ in wanted}
    assert {*brute_force.id_pairs(both)} == {row[:2] for row in wanted} | {(None, i) for i in empty}


def test_receipts_follow_their_catalog_as_it_changes(sky, name):
    catalog, more = f"{name}_hosts", galaxies(3, 10_000, rows=60)
    wanted = {kind: Match("reach", catalog=catalog, **options) for kind, options in KINDS.items()}
    sky.ingest(catalog, GALAXIES, key="first")
    steps = [
        (lambda: None, GALAXIES),
        (lambda: sky.ingest(catalog, more, key="more"), pa.concat_tables([GALAXIES, more])),
        (lambda: sky.retract(catalog, "first"), more),
    ]
    for number, (change, _) in enumerate(steps):
        change()
        tables = sky.ingest(name, ALERTS, key=f"visit {number}", match=wanted).matches
        for kind, options in KINDS.items():
            brute_force.assert_same(tables[kind], expected(ALERTS, steps[number][1], **options))
    again = sky.ingest(name, ALERTS, key="visit 0", match=wanted)
    for receipt in again, sky.receipt(name, "visit 0"):
        first = expected(ALERTS, GALAXIES, **KINDS["scaled"])
        brute_force.assert_same(receipt.matches["scaled"], first)


def test_a_batch_may_be_matched_with_its_own_catalog(sky, name):
    wanted, more = {name: Match("reach", **KINDS["scaled"])}, galaxies(4, 10_000, rows=200)
    for table, whole in (GALAXIES, GALAXIES), (more, pa.concat_tables([GALAXIES, more])):
        ids, pairs = {*table["id"].to_pylist()}, expected(whole, whole, **KINDS["scaled"])
        found = sky.ingest(name, table, match=wanted).matches[name]
        brute_force.assert_same(found, [pair for pair in pairs if pair[0] in ids])


def test_a_large_visit_is_reached_from_beyond_its_margins(sky, name, hosts):
    random, rows = np.random.default_rng(5), 30_000
    ra, dec = random.uniform(-8, 8, (2, rows))
    visit = pa.table({"id": np.arange(rows), "ra": 123.4 + ra, "dec": 56.7 + dec})
    near = GALAXIES.filter(brute_force.separations_arcsec(GALAXIES, visit[:1])[:, 0] < 35 * 3600)
    sky.ingest(name, visit[:10])
    found = sky.ingest(name, visit, match={hosts: Match("reach", **KINDS["scaled"])}).matches[hosts]
    brute_force.assert_same(found, expected(visit, near, **KINDS["scaled"]))


def test_a_declared_unit_is_heeded_and_a_radius_of_zero_holds_its_centre():
    field = pa.field("r", pa.float32(), metadata={"unit": "deg"})
    right = pa.table({"id": [1, 2], "ra": [0, 50], "dec": [0, 0]}).append_column(
        field, pa.array([10, 0], field.type)
    )
    left = {"id": [1, 2, 3], "ra": [9.99, 10.01, 50.0], "dec": [0.0] * 3}
    pairs = skyweave.match(left, right, "r", find="nearest", by="scaled").to_arrow()
    assert sorted(brute_force.id_pairs(pairs)) == [(1, 1), (3, 2)]


def test_radii_that_were_given_a_unit_later_are_refused(sky, name):
    def galaxy(number, reach, unit):
        field = pa.field("reach", pa.float64(), metadata=unit and {"unit": unit})
        place = pa.table({"id": [number], "ra": [10.0], "dec": [20.0]})
        return place.append_column(field, pa.array([reach]))

    visit = {"id": [1], "ra": [10.0], "dec": [20.5]}
    sky.ingest(name, galaxy(1, 1.0, None), key="plain")
    assert sky.match(visit, name, "reach").count() == 0
    sky.ingest(name, galaxy(2, 1e-4, "deg"), key="in degrees")
    with pytest.raises(InvalidInput, match="a unit in only some"):
        sky.match(visit, name, "reach").count()
    with pytest.raises(InvalidInput, match="a unit in only some"):
        sky.ingest(f"{name}_visits", visit, key="k", match={name: Match("reach")})


def test_a_radius_of_over_ten_degrees_is_refused_wherever_it_is(sky, stored, name):
    huge = with_value(GALAXIES, "reach", 700, 36001.0)
    catalog, visit = stored(huge), ALERTS[:5]
    with pytest.raises(InvalidInput, match="10 is the most"):
        sky.match(visit, catalog, "reach").count()
    with pytest.raises(InvalidInput, match="10 is the most"):
        sky.ingest(name, visit, key="k", match={catalog: Match("reach")})
    wanted = {catalog: Match("reach", where="reach <= 36000")}
    found = sky.ingest(name, ALERTS, key="k", match=wanted).matches[catalog]
    brute_force.assert_same(found, expected(ALERTS, with_value(huge, "reach", 700, None)))


@pytest.mark.parametrize("rows", [3, 30_000])
def test_a_batch_is_not_stored_if_its_match_would_refuse_its_own_radius(sky, name, rows):
    def visit(last_reach):
        reach = np.append(np.full(rows - 1, 0.001), last_reach)
        ra = np.linspace(10, 11, rows)
        return {"id": np.arange(rows), "ra": ra, "dec": np.zeros(rows), "reach": reach}

    for number in range(3):
        with pytest.raises(InvalidInput, match="10 is the most"):
            sky.ingest(name, visit(36001), match={name: Match("reach")})
        sky.ingest(name, visit(0.001))
        assert sky.search(name).count() == (number + 1) * rows
    receipt = sky.ingest(name, visit(36001), match={name: Match("reach", where="right.reach < 1")})
    assert receipt.matches[name].num_rows == 3 * rows


@pytest.mark.parametrize(
    ("radius", "options", "why"),
    [
        ("size", {}, "no such column"),
        ("reach", {"sigma": 3}, "sigma"),
        ("reach", {"at_epoch": 2000}, "epoch"),
        ("reach", {"by": "scaled"}, "find='nearest'"),
        (5, {"by": "scaled", "find": "nearest"}, "name a column"),
    ],
)
def test_what_makes_no_sense_is_refused(radius, options, why):
    with pytest.raises(InvalidInput, match=why):
        skyweave.match(ALERTS, GALAXIES, radius, **options).count()


def test_the_command_line_takes_a_column_as_the_radius(tmp_path):
    pq.write_table(GALAXIES, tmp_path / "g.parquet")
    pq.write_table(ALERTS, tmp_path / "a.parquet")
    for words in (
        "match a.parquet g.parquet -r reach -k 3 --by scaled -o pairs.parquet",
        "ingest g g.parquet --store sky",
        "ingest a a.parquet --store sky --match g=reach -k g=3 --by g=scaled -o tables",
    ):
        subprocess.run([BINARY, *words.split()], cwd=tmp_path, capture_output=True, check=True)
    for path in "pairs.parquet", "tables/g.parquet":
        wanted = expected(ALERTS, GALAXIES, **KINDS["scaled"])
        brute_force.assert_same(pq.read_table(tmp_path / path), wanted)


def test_a_receipt_heeds_a_radius_that_has_been_corrected(sky, name):
    catalog, visit = f"{name}_hosts", {"id": [1], "ra": [45.0], "dec": [0.0]}
    galaxy = {"id": [7], "ra": [40.0], "dec": [0.0]}
    for reach, hosts in (5.0, []), (30_000.0, [7]), (6.0, []):
        sky.ingest(catalog, galaxy | {"reach": [reach]}, upsert=True)
        found = sky.ingest(name, visit, match={catalog: "reach"}).matches[catalog]
        assert found["right_id"].to_pylist() == hosts
