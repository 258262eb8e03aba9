"""A match at an epoch has just the pairs that brute force finds after moving every row."""

import subprocess
from contextlib import nullcontext

import astropy.units as u
import erfa
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from astropy.coordinates import SkyCoord
from astropy.table import Table
from astropy.time import Time

import skyweave
from skyweave import InvalidInput, Match
from tests.local_cluster import BINARY
from tests.moving_skies import FIELDS, MAS, MOTION, check, expected, found, seen, stars

LEFT, RIGHT = stars(1, 1200, fast=[10_400] * 5), stars(2, 3000, fast=[10_400] * 5)
RIGHT_MOTION = {f"right_{role}": given for role, given in MOTION.items()}
KINDS = [
    {},
    {"keep": "left"},
    {"keep": "unmatched"},
    {"find": "nearest", "k": 2, "keep": "left"},
    {"find": "mutual"},
]
STILL = {"id": [1], "ra": [10.0], "dec": [0.0]}
GAIA = {**STILL, "pmra": [0.0], "pmdec": [3600.0], "ref_epoch": [2016.0]}
IN_2026 = {"id": [7], "ra": [10.0], "dec": [0.01]}
DATED = pa.table({**IN_2026, "ref_epoch": [2026.0]})
UNDATED = pa.table({**IN_2026, "ref_epoch": [None]}, DATED.schema)


@pytest.fixture(scope="module")
def catalogs(sky):
    for name, table in {"moving_left": LEFT, "moving_right": RIGHT}.items():
        # The fastest rows come last, so that they must widen the catalog's reach.
        for part in (table[500:], table[5:500], table[:5]):
            sky.ingest(name, part, **MOTION)
    yield "moving_left", "moving_right"
    sky.drop("moving_left")
    sky.drop("moving_right")


@pytest.mark.parametrize("kind", KINDS, ids=str)
@pytest.mark.parametrize("at_epoch", [2016.0, "left", "right"])
def test_catalogs_and_tables_give_the_pairs_of_brute_force(sky, catalogs, at_epoch, kind):
    wanted = expected(LEFT, RIGHT, 5, at_epoch, **kind)
    for left, ours in [(catalogs[0], {}), (LEFT, MOTION)]:
        for right, theirs in [(catalogs[1], {}), (RIGHT, RIGHT_MOTION)]:
            pairs = sky.match(left, right, 5, at_epoch=at_epoch, **kind, **ours, **theirs)
            check(pairs.to_arrow(), wanted)
            assert pairs.count() == len(wanted)


@pytest.mark.parametrize("find", ["all", "nearest", "mutual"])
def test_a_self_match_pairs_no_row_with_itself(sky, catalogs, find):
    pairs = sky.match(catalogs[0], catalogs[0], 5, at_epoch=2040, find=find)
    check(pairs.to_arrow(), expected(LEFT, LEFT, 5, 2040, find))


def test_nothing_moves_unless_a_match_is_given_an_epoch_or_a_motion(sky, catalogs):
    plain = sky.match(LEFT.select([0, 1, 2]), RIGHT.select([0, 1, 2]), 5).to_arrow()
    for left in LEFT, catalogs[0]:
        check(sky.match(left, catalogs[1], 5).to_arrow(), found(plain))


def test_a_match_uses_the_epochs_and_motions_that_it_is_given(sky, catalogs):
    wanted = expected(LEFT, RIGHT, 5, "left")
    check(sky.match(LEFT, catalogs[1], 5, **MOTION).to_arrow(), wanted)
    check(sky.match(catalogs[0], RIGHT, 5, **RIGHT_MOTION).to_arrow(), wanted)
    for keep in "matched", "both":
        assert len(sky.match(IN_2026, GAIA, 1, epoch=2026, keep=keep).to_arrow()) == 1
        assert len(sky.match(GAIA, IN_2026, 1, right_epoch=2026, keep=keep).to_arrow()) == 1
    vague = {"error": 0.1, "right_error": 0.1, "right_pm_error": 5, "right_epoch": 2026}
    assert sky.match(GAIA, IN_2026, sigma=3, **vague).count() == 1
    with pytest.raises(InvalidInput, match=r"left side has no epoch.*at_epoch"):
        sky.match(IN_2026, GAIA, 1, right_pm=("pmra", "pmdec")).count()


def test_a_star_is_found_in_a_region_though_its_partition_of_hats_is_far(sky, name, tmp_path):
    ra, dec = np.random.default_rng(1).uniform(0, 0.4, (2, 4000)) + np.array([[10], [5]])
    north = np.zeros(4000)
    ra[0], dec[0], north[0] = 10.2, 5.05, 30_000
    table = {"id": np.arange(4000), "ra": ra, "dec": dec, "pmra": 0 * ra, "pmdec": north}
    sky.ingest(f"{name}_stars", table | {"ref_epoch": np.full(4000, 1990.0)})
    sky.export(f"{name}_stars", hats := tmp_path / "hats", margin=1, rows_per_partition=100)
    sky.ingest(name, visit := {"id": [1], "ra": [10.2], "dec": [5.35]}, key="visit", epoch=2026)
    for left, more in [(name, {"batch": "visit"}), (visit, {"epoch": 2026})]:
        pairs = sky.match(left, hats, 0.1, region=skyweave.Cone(10.2, 5.35, 0.005), **more)
        assert pairs.to_arrow()["right_id"].to_pylist() == [0]


@pytest.mark.filterwarnings("ignore:.*pmsafe.*")
def test_every_star_is_where_erfa_puts_it(sky, catalogs):
    ids, ra, dec, t, east, north = (column.to_numpy() for column in RIGHT[:-2].columns)
    east, north = np.where(np.isnan(east + north), 0, [east, north]) * MAS
    ra, dec = np.radians([ra, dec])
    moved = erfa.pmsafe(
        ra, dec, east / np.cos(dec), north, 0, 0, *erfa.epj2jd(t), *erfa.epj2jd(2050)
    )
    later = {"id": ids, "ra": np.degrees(moved[0]), "dec": np.degrees(moved[1])}
    pairs = sky.match(later, catalogs[1], 1e-4, epoch=2050, at_epoch="left")
    assert found(pairs.to_arrow()).keys() == set(zip(ids, ids, strict=True))


@pytest.mark.parametrize("speed", [30, 10_400, 1e5, 1e6, 1e9])
def test_a_fast_row_among_many_slow_ones_is_found_however_far_it_has_gone(sky, name, speed):
    table = stars(3, 4000, speed=0.5, spread_arcsec=20_000, fast=[speed] * 10)
    sky.ingest(name, table[10:], **MOTION)
    sky.ingest(name, table[:10])
    later, wanted = seen(table[:40], 2040), {(row, row) for row in table["id"][:40].to_pylist()}
    for find in ("all", "mutual"):
        forth = sky.match(later, name, 0.01, find=find, epoch=2040, at_epoch="left")
        back = sky.match(name, later, 0.01, find=find, at_epoch=2040)
        assert found(forth.to_arrow()).keys() == found(back.to_arrow()).keys() == wanted


def test_a_few_targets_read_the_blocks_that_their_stars_have_left(tmp_path):
    table = stars(4, 200_000, speed=1, spread_arcsec=1500, fast=[10_400] * 8, fields=FIELDS[4:])
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", table, **MOTION)
        for row in range(8):
            pairs = sky.match(seen(table.slice(row, 1), 2040), "stars", 0.001, at_epoch=2040)
            assert pairs.to_arrow()["right_id"].to_pylist() == [table["id"][row].as_py()]


@pytest.mark.parametrize("find", ["all", "nearest"])
def test_stars_cross_the_edges_of_cells_that_have_many_blocks(tmp_path, find):
    table = stars(7, 400_000, speed=1, spread_arcsec=9000, fast=[2000] * 40_000, fields=FIELDS[:3])
    with skyweave.open(tmp_path, rows_per_cell=50_000) as sky:
        sky.ingest("stars", table, **MOTION)
        sky.ingest("later", seen(table[:-2], 2040))
        for sides in [("stars", "later"), ("later", "stars")]:
            assert sky.match(*sides, 1e-6, at_epoch=2040, find=find).count() == len(table) - 2


@pytest.mark.parametrize("odd_epoch", [2016.0, 1991.25])
def test_one_row_may_have_another_epoch_than_all_the_rest(sky, name, odd_epoch):
    table = stars(8, 100_002, speed=10, spread_arcsec=600, fast=[10_400], fields=FIELDS[-1:])[:-2]
    epochs = np.where(np.arange(len(table)) == 54_321, odd_epoch, 2016.0)
    table = table.drop_columns("t").append_column("t", [epochs])
    later = seen(table, 2040)
    sky.ingest(name, table, **MOTION)
    for kind in {"at_epoch": 2040}, {"at_epoch": "left"}, {"at_epoch": "left", "find": "mutual"}:
        assert sky.match(later, name, 1e-6, epoch=2040, **kind).count() == len(table)
        pairs = skyweave.match(later, table, 1e-6, epoch=2040, **RIGHT_MOTION, **kind)
        assert len(pairs) == len(table)


def test_an_answer_of_many_pieces_has_each_pair_once(tmp_path):
    left, right = (stars(seed, 1500, spread_arcsec=10, fields=FIELDS[4:]) for seed in (5, 6))
    pairs = skyweave.match(left, right, 30, at_epoch=2010, **MOTION, **RIGHT_MOTION).to_arrow()
    assert len(pairs) > 1_500_000
    check(pairs, expected(left, right, 30, 2010))


@pytest.mark.parametrize("rows", [100, 2500])
def test_a_receipt_is_at_the_epoch_of_each_row_of_its_visit(sky, name, catalogs, rows):
    wanted = {str(n): Match(5, catalog=catalogs[1], **kind) for n, kind in enumerate(KINDS)}
    wanted["then"] = Match(5, catalog=catalogs[1], at_epoch=2000)
    visits = {f"v{seed}": stars(seed, rows) for seed in range(10, 18 if rows == 100 else 11)}
    sky.ingest(name, stars(9, 5), **MOTION)
    futures = [sky.submit(name, visit, key=key, match=wanted) for key, visit in visits.items()]
    for future, (key, visit) in zip(futures, visits.items(), strict=True):
        tables = future.result().matches
        for number, kind in enumerate(KINDS):
            check(tables[str(number)], expected(visit, RIGHT, 5, "left", **kind))
        check(tables["then"], expected(visit, RIGHT, 5, 2000))
        check(sky.match(name, catalogs[1], 5, batch=key).to_arrow(), found(tables["0"]))
        check(sky.receipt(name, key).matches["then"], found(tables["then"]))


def test_a_large_visit_finds_each_of_its_stars(sky, name):
    table = stars(20, 40_000, speed=10, spread_arcsec=3000, fast=[10_400] * 9, fields=FIELDS[2:3])
    sky.ingest(f"{name}_stars", table, **MOTION)
    for year in (2016, 2031.5, 2060):
        receipt = sky.ingest(name, seen(table, year), epoch=year, radius={f"{name}_stars": 1e-5})
        (pairs,) = receipt.matches.values()
        assert len(pairs) == len(table)
        assert pc.all(pc.equal(pairs["left_id"], pairs["right_id"])).as_py()


def test_each_visit_has_its_own_epoch_and_a_key_is_for_one_epoch(sky, name):
    gaia = f"{name}_gaia"
    sky.ingest(gaia, GAIA)

    def send(key, epoch):
        return len(sky.ingest(name, IN_2026, key=key, epoch=epoch, radius={gaia: 1}).matches[gaia])

    assert [send("a", 2016), send("b", Time(2026, format="jyear")), send("b", 2026)] == [0, 1, 1]
    assert sorted(sky.search(name).to_arrow()["epoch_jyear"].to_pylist()) == [2016, 2026]
    with pytest.raises(skyweave.Conflict):
        send("b", 2027)
    with pytest.raises(InvalidInput, match="every batch of this catalog needs an epoch"):
        send("c", None)


def test_a_catalog_with_objects_keeps_the_numbers_that_its_first_batch_declares(sky, name):
    sky.ingest(name, IN_2026, epoch=2026, error=0.5, associate=1)
    (row,) = sky.search(name).to_arrow().to_pylist()
    assert (row["epoch_jyear"], row["error_arcsec"]) == (2026, 0.5)


def test_a_store_that_is_opened_again_still_knows_how_far_its_rows_move(tmp_path):
    with skyweave.open(tmp_path, rows_per_cell=100) as sky:
        for index, part in enumerate([RIGHT[:5], RIGHT[5:]]):
            sky.ingest("stars", part, key="load", part=(index, 2), **MOTION)
    with skyweave.open(tmp_path) as sky:
        pairs = sky.match(seen(RIGHT, 2100), "stars", 1e-5, at_epoch=2100)
        assert pairs.count() == len(RIGHT)


@pytest.mark.parametrize(
    ("unit", "speed"), [("mas.yr**-1", 3600), ("mas / yr", 3600), ("arcsec/a", 3.6)]
)
def test_gaias_columns_are_recognised_in_their_own_units(sky, unit, speed):
    table = pa.table(GAIA).drop_columns("pmdec")
    field = pa.field("pmDE", pa.float32(), metadata={"unit": unit})
    table = table.append_column(field, pa.array([speed], field.type))
    assert sky.match(IN_2026, table, 0.001, at_epoch=2026).count() == 1


@pytest.mark.parametrize("kind", ["fits", "vot"])
def test_the_epoch_that_a_file_declares_is_used_unless_another_is_given(sky, name, tmp_path, kind):
    def written(row, epoch):
        table, path = Table(GAIA | {"id": [row]}, meta={"EPOCH": epoch}), tmp_path / f"{row}.{kind}"
        table["id", "ra", "dec", "pmra", "pmdec"].write(path, format={"vot": "votable"}.get(kind))
        if kind == "vot":
            system = f'<COOSYS ID="a" system="ICRS" epoch="J{epoch}"/><TABLE'
            path.write_text(path.read_text().replace("<TABLE", system, 1))
        return path

    sky.ingest(name, first := written(1, 2016.0))
    sky.ingest(name, written(2, 2015.5))
    sky.ingest(name, written(3, 2015.5), epoch=2016)
    assert sky.match(IN_2026, first, 0.001, at_epoch=2026).count() == 1
    assert found(sky.match(IN_2026, name, 0.001, at_epoch=2026).to_arrow()).keys() == {
        (7, 1),
        (7, 3),
    }


def test_the_motion_of_a_skycoord_is_recognised():
    east, north = [[0], [3.6]] * u.arcsec / u.yr
    star = SkyCoord([10] * u.deg, [0] * u.deg, pm_ra_cosdec=east, pm_dec=north)
    assert skyweave.match(star, IN_2026, 0.001, epoch=2016, at_epoch=2026).count() == 1


@pytest.mark.parametrize("rows, more", [(1, {}), (1, {"associate": 1}), (30_000, {})], ids=str)
def test_an_epoch_that_only_a_later_batch_declares_moves_rows_from_then_on(sky, name, rows, more):
    sky.ingest(gaia := f"{name}_gaia", GAIA)
    ids = np.arange(rows)
    visit = {"id": ids, "ra": 10 + ids / 1000, "dec": [0.01] * rows, "ref_epoch": [2026.0] * rows}
    asked = {"match": gaia, "radius": 1, **more}
    late = {"epoch": "ref_epoch"}
    batches = [("before", {}, 0), ("declaring", late, 1), ("again", late, 1), ("after", {}, 1)]
    for key, declared, pairs in batches:
        assert len(sky.ingest(name, visit, key=key, **declared, **asked).matches[gaia]) == pairs
    for key, declared, pairs in batches:
        assert len(sky.ingest(name, visit, key=key, **declared, **asked).matches[gaia]) == pairs
        assert len(sky.receipt(name, key).matches[gaia]) == pairs
        assert sky.match(name, gaia, 1, batch=key).count() == pairs
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, visit, key="before", **late, **asked)


def test_a_missing_epoch_is_refused_before_and_after_a_later_batch_declares_one(sky, name):
    sky.ingest(name, UNDATED)
    with pytest.raises(InvalidInput, match="row 0"):
        sky.ingest(name, UNDATED, epoch="ref_epoch")
    sky.ingest(name, DATED, epoch="ref_epoch")
    with pytest.raises(InvalidInput, match="the id 7"):
        sky.match(name, GAIA, 1, at_epoch="left").to_arrow()


@pytest.mark.parametrize("loser_declares", [True, False])
def test_first_batches_that_race_agree_on_whether_they_have_epochs(sky, name, loser_declares):
    sky.ingest(gaia := f"{name}_gaia", GAIA)
    table, late = DATED if loser_declares else UNDATED, {"epoch": "ref_epoch"}
    ours, theirs = (late, {}) if loser_declares else ({}, late)

    def overtaken():
        yield from table.to_batches()
        sky.ingest(name, DATED, **theirs)

    def send():
        asked = {"key": "loser", "match": gaia, "radius": 1, **ours}
        stream = pa.RecordBatchReader.from_batches(table.schema, overtaken())
        try:
            return sky.ingest(name, stream, **asked)
        except skyweave.Unavailable:
            return sky.ingest(name, table, **asked)

    if loser_declares:
        assert len(send().matches[gaia]) == 1
    else:
        with pytest.raises(InvalidInput, match="row 0"):
            send()


def test_columns_that_were_only_recognised_change_nothing_until_an_epoch_is_asked_for(sky, name):
    table = {role: 2 * values for role, values in GAIA.items()}
    table |= {"id": [1, 2], "ref_epoch": [2016, None]}
    assert len(sky.ingest(name, table, radius={name: 1}).matches[name]) == 1
    with pytest.raises(InvalidInput, match=r"right row with the id 2.*'ref_epoch'.*null"):
        sky.match(IN_2026, name, 1, at_epoch=2026).count()
    assert sky.match(IN_2026, name, 1, at_epoch=2026, where="ref_epoch > 0").count() == 1


@pytest.mark.parametrize(
    ("columns", "motion", "message"),
    [
        ({}, {"epoch": 57388.0}, "epoch is 57388; give a Julian year"),
        ({}, {"epoch": "when"}, "epoch names 'when'"),
        ({}, {"pm": (1, 2)}, "pm is given without an epoch"),
        ({}, {"epoch": 2016, "pm": "ab"}, r"give \(east, north\)"),
        ({"t": [float("nan")]}, {"epoch": "t"}, "row 0.*column 't'.*null or NaN"),
        ({"t": ["soon"]}, {"epoch": "t"}, "epoch needs numbers"),
        ({"v": [float("inf")]}, {"epoch": 2016, "pm": ("v", 0)}, "row 0.*column 'v'.*inf"),
    ],
)
def test_a_bad_motion_is_refused_and_nothing_is_stored(sky, name, columns, motion, message):
    with pytest.raises(InvalidInput, match=message):
        sky.ingest(name, STILL | columns, key="bad", **motion)
    assert sky.receipt(name, "bad") is None


def test_a_match_that_lacks_an_epoch_or_a_motion_says_so(sky, name):
    timeless = pa.table(GAIA).drop_columns("ref_epoch")
    for right, at_epoch, message in [
        (GAIA, "left", "the left side has no epoch"),
        (timeless, 2026, "the right side has no epoch"),
        (STILL, 2026, "neither side has proper motions"),
        (GAIA, 61000, "at_epoch is 61000"),
        (GAIA, "middle", "at_epoch is 'middle'"),
    ]:
        with pytest.raises(InvalidInput, match=message):
            sky.match(IN_2026, right, 1, at_epoch=at_epoch).count()
    sky.ingest(name, STILL)
    with pytest.raises(InvalidInput, match="cannot be added later"):
        sky.ingest(name, STILL, epoch=2016, evolve=True)
    sky.ingest(name, GAIA, evolve=True)
    with pytest.raises(InvalidInput, match="was not created with pm"):
        sky.match(GAIA, name, 1, at_epoch=2026).count()
    with pytest.raises(InvalidInput, match="was not created with pm"):
        sky.ingest(f"{name}_night", IN_2026, epoch=2026, radius={name: 1})


def test_the_commands_move_rows_as_python_does(tmp_path):
    def run(words):
        return subprocess.run(
            [BINARY, *words.split()], cwd=tmp_path, capture_output=True, text=True, check=False
        )

    pq.write_table(LEFT, tmp_path / "left.parquet")
    pq.write_table(RIGHT, tmp_path / "right.parquet")
    for words in [
        "ingest stars right.parquet --store sky --epoch t --pm east,north",
        "match left.parquet stars --store sky -r 5 --at-epoch 2016 -o a.parquet "
        "--left-epoch t --left-pm east,north",
        "match left.parquet right.parquet -r 5 --at-epoch J2016 -o b.parquet "
        "--epoch t --pm east,north",
        "ingest night left.parquet --store sky --epoch t --pm east,north "
        "--match stars=5 --at-epoch stars=2016 -o pairs",
    ]:
        done = run(words)
        assert done.returncode == 0, done.stderr
    for file in ("a.parquet", "b.parquet", "pairs/stars.parquet"):
        check(pq.read_table(tmp_path / file), expected(LEFT, RIGHT, 5, 2016))


def test_a_saved_result_is_moved_or_refused(sky, stored, name):
    gaia, seen_later = stored(GAIA), stored({**IN_2026, "ref_epoch": [2026.0]})
    sky.search(gaia).save(f"{name}_stars")
    sky.search(seen_later).save(f"{name}_seen")
    assert len(sky.match(f"{name}_stars", seen_later, 1, at_epoch=2026)) == 1
    assert len(sky.match(f"{name}_seen", gaia, 1, at_epoch="left")) == 1
    sky.match(gaia, stored(STILL), 1, columns="*").save(name)
    for sides, at_epoch in [((name, gaia), 2026), ((name, gaia), "right"), ((gaia, name), "left")]:
        with pytest.raises(InvalidInput, match="saved result with no proper motions"):
            sky.match(*sides, 1, at_epoch=at_epoch).to_arrow()


@pytest.mark.parametrize("is_sound", [True, False])
def test_a_stream_that_a_declaration_overtakes_is_stored_only_if_it_is_sound(tmp_path, is_sound):
    def overtaken():
        # So many that the store has admitted the stream before the other batch is sent.
        yield from [*table.to_batches()] * 200
        sky.ingest("stars", DATED, epoch="ref_epoch")

    table = DATED if is_sound else UNDATED
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", DATED)
        stream = pa.RecordBatchReader.from_batches(table.schema, overtaken())
        with nullcontext() if is_sound else pytest.raises((InvalidInput, skyweave.Unavailable)):
            sky.ingest("stars", stream, key="stream")
