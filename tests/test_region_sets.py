"""Matches with sets of regions equal NumPy and mocpy, in receipts and in queries."""

import subprocess

import mocpy
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy import units as u
from astropy.io import fits

import skyweave
from skyweave import MOC, Box, Cone, Conflict, InvalidInput, Match, NotFound, Polygon, Within
from tests import brute_force, sky_maps
from tests.local_cluster import BINARY
from tests.skies import all_sky, crowds, exists
from tests.sky_maps import assert_levels, bump, in_maps

ALERTS = pa.concat_tables([crowds(1, 1500, 0, 3 * 3600), all_sky(2, 1500, 1500)])
CONES = {"north": (0, 90, 3), "origin": (0, 0, 2), "most": (100, -20, 120), "dot": (7, 7, 1e-4)}


def two_peaks(rows):
    return bump(rows, 0, 0, 4) + bump(rows, 0, 90, 5)


def terraces(rows):
    """Each density is that of many pixels, which are of several sizes and far apart."""
    return np.round(5 * (bump(rows, 0, -90, 9) + bump(rows, 45, 0, 11)))


@pytest.fixture(scope="module")
def maps(tmp_path_factory):
    folder = tmp_path_factory.mktemp("maps")
    return {
        "nested": sky_maps.flat(folder / "a.fits", two_peaks),
        "ring": sky_maps.flat(folder / "b.fits.gz", two_peaks, 6, "RING", "1024E"),
        "ties": sky_maps.flat(folder / "c.fits", terraces, 4, "RING", column="T"),
        "faces": sky_maps.flat(folder / "d.fits", lambda rows: bump(rows, 0, 0, 50), 0, "RING"),
        "multi": sky_maps.multi_order(folder / "e.multiorder.fits", two_peaks),
        "multi ties": sky_maps.multi_order(folder / "f.fits.gz", terraces),
    }


def paths(maps):
    return {name: each.path for name, each in maps.items()}


def in_cones(rows, cones):
    ra, dec, radius = np.array([*cones.values()]).T
    inside = brute_force.separations_arcsec(rows, {"ra": ra, "dec": dec}) <= 3600 * radius
    ids, names = rows["id"].to_pylist(), [*cones]
    return {(ids[row], names[cone]): None for row, cone in np.argwhere(inside)}


def as_regions(cones):
    return {name: Cone(*cone) for name, cone in cones.items()}


@pytest.fixture(scope="module")
def watch(sky, stored, maps):
    name = f"{stored()}_watch"
    sky.put_regions(name, paths(maps) | as_regions(CONES))
    return name


def expected(rows, maps, level=0.9):
    return in_maps(rows, maps, level) | in_cones(rows, CONES)


@pytest.mark.parametrize("rows", [0, 1, 400, 3000])
def test_a_receipt_has_each_region_that_holds_a_row(sky, name, watch, maps, rows):
    batch = ALERTS[:rows]
    wanted = {watch: Within(), "core": Within(0.5, catalog=watch), "all": Within(1, catalog=watch)}
    first = sky.ingest(name, batch, key="a", match=wanted)
    again = sky.ingest(name, batch, key="a", match=wanted)
    later = sky.submit(name, batch, key="b", match=wanted).result()
    for receipt in first, again, later, sky.receipt(name, "a"):
        assert not receipt.unread
        for table, within in wanted.items():
            assert_levels(receipt.matches[table], expected(batch, maps, within.level))


def test_a_query_gives_the_same_table(sky, name, stored, watch, maps):
    catalog, wanted = stored(ALERTS[:2800], ALERTS[2800:]), expected(ALERTS, maps)
    assert {region for _, region in wanted} == {*maps, *CONES} - {"dot"}
    for left in catalog, ALERTS:
        pairs = sky.match(left, watch, Within())
        assert pairs.count() == len(wanted)
        assert_levels(pairs.to_arrow(), wanted)
    pairs.save(name)
    assert_levels(sky.search(name).to_arrow(), wanted)
    assert_levels(sky.match(catalog, watch, Within(), allow_partial=True).to_arrow(), wanted)


@pytest.mark.parametrize("is_stored", [False, True])
def test_a_query_filters_its_left_rows_and_gives_their_columns(sky, stored, watch, maps, is_stored):
    left, north = stored(ALERTS) if is_stored else ALERTS, Box(0, 360, 0, 90)
    options = {"where": "left.mag < 20", "columns": ["dec", "left_mag"], "region": north}
    pairs = sky.match(left, watch, Within(), **options).to_arrow()
    chosen = ALERTS.filter((np.array(ALERTS["mag"]) < 20) & (np.array(ALERTS["dec"]) >= 0))
    assert_levels(pairs, expected(chosen, maps))
    rows = {row["id"]: row for row in chosen.to_pylist()}
    for pair in pairs.to_pylist():
        row = rows[pair["left_id"]]
        assert (pair["left_dec"], pair["left_mag"]) == (row["dec"], row["mag"])


def test_plain_regions_hold_what_a_search_and_mocpy_find(sky, name, stored, tmp_path):
    radii = {"internal_radius": 1 * u.deg, "external_radius": 5 * u.deg}
    ring = mocpy.MOC.from_ring(0 * u.deg, 88 * u.deg, **radii, max_depth=9)
    ring.save(tmp_path / "ring.fits")
    regions = {
        "box": Box(357, 2, -3, 1),
        "polygon": Polygon([(0, -87), (120, -85), (240, -88)]),
        "text": MOC("0/4 3/10-12"),
        "nothing": MOC([]),
        "mocpy": ring,
    }
    sky.put_regions(name, regions | {"file": tmp_path / "ring.fits"})
    catalog, wanted = stored(ALERTS), {}
    for region, shape in regions.items():
        ids = sky.search(catalog, shape).to_arrow()["id"].to_pylist()
        assert ids or region == "nothing"
        wanted |= {(id, region): None for id in ids}
    inside = ring.contains_lonlat(np.array(ALERTS["ra"]) * u.deg, np.array(ALERTS["dec"]) * u.deg)
    wanted |= {(id, "file"): None for id in ALERTS.filter(inside)["id"].to_pylist()}
    assert_levels(sky.match(catalog, name, Within()).to_arrow(), wanted)


def test_thousands_of_cones_of_all_sizes_equal_brute_force(sky, name):
    places, random = crowds(3, 2000, 0, 3 * 3600).to_pylist(), np.random.default_rng(3)
    cones = {str(it["id"]): (it["ra"], it["dec"], 10 ** random.uniform(-3, 0.3)) for it in places}
    sky.put_regions(name, as_regions(cones))
    assert_levels(sky.match(ALERTS, name, Within()).to_arrow(), in_cones(ALERTS, cones))


def test_an_answer_may_be_larger_than_a_piece(sky, name):
    sky.put_regions(name, {f"{number:0200}": Cone(0, 0, 180) for number in range(300)})
    pairs = sky.ingest(f"{name}_alerts", ALERTS[:1000], match={name: Within()}).matches[name]
    assert len(pairs) == len(pairs.group_by(["left_id", "right_id"]).aggregate([])) == 300_000


def test_a_region_too_large_for_a_row_is_replaced_and_withdrawn_whole(sky, name, tmp_path):
    noise = np.random.default_rng(4).random
    large = {"large": sky_maps.flat(tmp_path / "a.fits", lambda it: noise(len(it["ra"])), 8)}
    stripes = mocpy.MOC.from_healpix_cells(np.arange(0, 12 * 4**8, 2), 8, max_depth=8)
    sky.put_regions(name, paths(large) | {"stripes": stripes})
    even = ALERTS.filter(sky_maps.pixels_of(ALERTS, 8) % 2 == 0)["id"].to_pylist()
    wanted = in_maps(ALERTS, large) | {(id, "stripes"): None for id in even}
    assert_levels(sky.match(ALERTS, name, Within()).to_arrow(), wanted)
    assert sky.search(name).count() > 2
    cone = {"large": (0, 0, 1)}
    sky.put_regions(name, as_regions(cone))
    sky.withdraw(name, ["stripes"])
    assert_levels(sky.match(ALERTS, name, Within()).to_arrow(), in_cones(ALERTS, cone))


def test_a_receipt_keeps_the_regions_of_its_own_version(sky, name, maps):
    alerts, batch, north = f"{name}_alerts", ALERTS[:300], {"b": CONES["north"]}
    first = sky.put_regions(name, {"a": maps["multi"].path} | as_regions(north), key="first")
    steps = [
        (lambda: None, {"a": maps["multi"]}, north),
        (lambda: sky.put_regions(name, {"a": maps["ties"].path}), {"a": maps["ties"]}, north),
        (lambda: sky.withdraw(name, ["b"]), {"a": maps["ties"]}, None),
        (lambda: sky.put_regions(name, as_regions(north), key="b"), {"a": maps["ties"]}, north),
        (lambda: sky.retract(name, "b"), {"a": maps["ties"]}, None),
        (lambda: sky.withdraw(name, ["a"]), {}, None),
    ]
    sent = {}
    for number, (change, now, cones) in enumerate(steps):
        change()
        sent[str(number)] = in_maps(batch, now) | (in_cones(batch, cones) if cones else {})
        for key, wanted in sent.items():
            receipt = sky.ingest(alerts, batch, key=key, match={name: Within()})
            assert_levels(receipt.matches[name], wanted)
            assert_levels(sky.receipt(alerts, key).matches[name], wanted)
    assert_levels(sky.match(alerts, name, Within(), batch="1").to_arrow(), sent["1"])
    assert_levels(sky.match(batch, name, Within(), at=first).to_arrow(), sent["0"])
    assert (
        sky.put_regions(name, as_regions(north) | {"a": maps["multi"].path}, key="first") == first
    )
    with pytest.raises(Conflict):
        sky.put_regions(name, as_regions(north), key="first")
    with pytest.raises(NotFound):
        sky.withdraw(name, ["a"])


def test_sets_and_catalogs_are_not_taken_for_each_other(sky, name, stored, watch):
    stars = stored(ALERTS[:10])
    for match, why in [
        ({stars: Within()}, "not a set of regions"),
        ({name: Within()}, "not a set of regions"),
        ({watch: Match(1)}, "is a set of regions"),
        ([Within()], "needs a name"),
    ]:
        with pytest.raises(InvalidInput, match=why):
            sky.ingest(name, ALERTS[:10], match=match)
    with pytest.raises(NotFound):
        sky.ingest(name, ALERTS[:10], match={f"{name}_none": Within()})
    assert not exists(sky, name)
    for call, why in [
        (lambda: sky.put_regions(stars, as_regions(CONES)), "not a set of regions"),
        (lambda: sky.match(stars, ALERTS, Within()), "not a set of regions"),
        (lambda: sky.match(stars, watch, 1), "is a set of regions"),
        (lambda: sky.match(watch, watch, Within()), "is a set of regions"),
        (lambda: sky.match(stars, watch, Within(catalog=stars)), "leave it out"),
        (lambda: sky.match(stars, watch, Within(), keep="left"), "takes no"),
        (lambda: sky.match(stars, watch, Within(), where={"right": "true"}), "only its left"),
        (lambda: sky.match(stars, watch, Within(), columns="right_kind"), "no column"),
    ]:
        with pytest.raises(InvalidInput, match=why):
            call()
    assert sky.search(stars).count() == 10


def test_a_row_that_holds_no_region_fails_its_table_and_not_the_batch(sky, name):
    sky.put_regions(name, as_regions(CONES))
    row = sky.search(name).head(1).to_pylist()[0] | {"name": "odd", "skyweave_region": b"\x01\x07"}
    sky.ingest(name, pa.Table.from_pylist([row]))
    receipt = sky.ingest(f"{name}_alerts", ALERTS[:10], match={name: Within()})
    assert [*receipt.unread] == [name]
    with pytest.raises(InvalidInput, match="'odd' does not hold a region"):
        sky.match(ALERTS, name, Within()).count()
    sky.withdraw(name, ["odd"])
    assert_levels(sky.match(ALERTS, name, Within()).to_arrow(), in_cones(ALERTS, CONES))


@pytest.mark.parametrize("level", [0, -0.1, 1.01, 90, float("nan"), "0.9", None, True])
def test_a_level_out_of_range_is_refused(level):
    with pytest.raises(InvalidInput, match="above 0 and up to 1"):
        Within(level)


EVEN = np.full(12, 1 / 12)
NESTED, UNIQ = {"ORDERING": "NESTED"}, ("UNIQ", "K", np.arange(4, 16))
DENSITY = ("PROBDENSITY", "D", np.full(12, 0.25 / np.pi))
BAD_MAPS = [
    ([("PROB", "D", EVEN[:0])], NESTED, "has 0 pixels"),
    ([("PROB", "D", EVEN[:11])], NESTED, "has 11 pixels"),
    ([("PROB", "D", EVEN)], NESTED | {"NSIDE": 2}, "has 12 pixels"),
    ([("PROB", "D", EVEN)], {}, "ORDERING"),
    ([("PROB", "D", EVEN)], NESTED | {"COORDSYS": "G"}, "COORDSYS"),
    ([("PROB", "D", 0 * EVEN)], NESTED, "add up to 0.0000"),
    ([("PROB", "D", 100 * EVEN)], NESTED, "add up to 100"),
    ([("PROB", "D", [-0.1, *EVEN[1:]])], NESTED, "a number from 0 up"),
    ([("PROB", "D", [np.nan, *EVEN[1:]])], NESTED, "a number from 0 up"),
    ([("PROB", "3A", ["one"] * 12)], NESTED, "a number from 0 up"),
    ([("FLUX", "D", EVEN)], NESTED, "no column PROB"),
    ([("UNIQ", "K", []), ("PROBDENSITY", "D", [])], {}, "add up to 0.0000"),
    ([("UNIQ", "K", [*range(4, 15), 16]), DENSITY], {}, "overlaps"),
    ([("UNIQ", "K", range(3, 15)), DENSITY], {}, "from 4 up"),
    ([UNIQ, ("PROBDENSITY", "D", EVEN / 100)], {}, "add up to"),
]


@pytest.mark.parametrize(("columns", "cards", "why"), BAD_MAPS)
def test_a_bad_map_stores_nothing(sky, name, tmp_path, columns, cards, why):
    path = sky_maps.write(tmp_path / "bad.fits", columns, **cards)
    with pytest.raises(InvalidInput, match=f"the region 'bad'.*bad.fits.*{why}"):
        sky.put_regions(name, as_regions(CONES) | {"bad": path})
    assert not exists(sky, name)


@pytest.mark.parametrize(
    ("hdu", "key", "text"),
    [(0, "COORDSYS", "G"), (1, "COMMENT", "in galactic coordinates"), (0, "RADESYS", "FK4")],
)
def test_a_map_is_refused_wherever_it_gives_another_frame(sky, name, tmp_path, hdu, key, text):
    path = sky_maps.write(tmp_path / "map.fits", [("PROB", "D", EVEN)], **NESTED)
    fits.setval(path, key, value=text, ext=hdu)
    sky.put_regions(name, {"settled": path})
    fits.delval(path, "COORDSYS", ext=1)
    with pytest.raises(InvalidInput, match="rotate it to equatorial"):
        sky.put_regions(name, {"doubted": path})


def test_other_bad_regions_store_nothing(sky, name, maps, tmp_path):
    (short := tmp_path / "short.fits").write_bytes(maps["nested"].path.read_bytes()[:20_000])
    (empty := tmp_path / "empty.fits").touch()
    cone, files = Cone(0, 0, 1), ({"a": path} for path in (short, empty, tmp_path / "none.fits"))
    for regions in {}, [cone], {1: cone}, {"": cone}, {"a" * 257: cone}, {"a": (0, 0, 1)}, *files:
        with pytest.raises(InvalidInput):
            sky.put_regions(name, regions)
    assert not exists(sky, name)


def test_the_command_line_puts_regions_and_matches_with_them(maps, tmp_path):
    pq.write_table(ALERTS[:500], tmp_path / "a.parquet")
    for words in (
        f"put-regions watch multi={maps['multi'].path} north=cone:0,90,3 a=moc:0/0-11 --store sky",
        "withdraw watch a --store sky",
        "ingest a a.parquet --store sky --within watch --within core:watch=0.5 -o tables",
        "ingest a a.parquet --store sky --key 2 --within watch --where watch=mag>99 -o none",
        "match a.parquet watch --within --store sky -o wide.parquet",
        "backup vault --store sky",
        "restore vault --store copy",
        "match a.parquet watch --within=0.5 --store copy -o core.parquet",
    ):
        subprocess.run([BINARY, *words.split()], cwd=tmp_path, check=True)
    plain = in_cones(ALERTS[:500], {"north": CONES["north"]})
    for path, level in ("tables/watch", 0.9), ("tables/core", 0.5), ("wide", 0.9), ("core", 0.5):
        wanted = in_maps(ALERTS[:500], {"multi": maps["multi"]}, level) | plain
        assert_levels(pq.read_table(tmp_path / f"{path}.parquet"), wanted)
    assert len(pq.read_table(tmp_path / "none/watch.parquet")) == 0
    with skyweave.open(tmp_path / "copy") as sky:
        assert sorted(sky.search("watch").to_arrow()["kind"].to_pylist()) == ["map", "plain"]


@pytest.mark.parametrize("elsewhere", [0, 1e-30, 1e-5])
def test_a_map_that_is_even_in_a_circle_holds_that_circle(sky, name, tmp_path, elsewhere):
    def even(rows):
        return np.where(bump(rows, 150, 20, 20) > 0.5, 1, elsewhere)

    burst = sky_maps.flat(tmp_path / "burst.fits", even)
    sky.put_regions(name, {"burst": burst.path})
    is_inside = even(sky_maps.centres(5))[sky_maps.pixels_of(ALERTS, 5)] == 1
    for level in 0.1, 0.9:
        held = sky.match(ALERTS, name, Within(level)).to_arrow()["left_id"].to_pylist()
        assert sorted(held) == sorted(ALERTS["id"].filter(is_inside).to_pylist()) != []
