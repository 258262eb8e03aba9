"""Probabilities follow their formula, whatever the cells, and are right as often as they say."""

import subprocess
from statistics import median_high

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from astropy.coordinates import Latitude, Longitude
from cdshealpix import lonlat_to_healpix
from scipy.stats import binom

import skyweave
from skyweave import InvalidInput, Match, Prior
from tests.local_cluster import BINARY
from tests.moving_skies import found, separations, stars
from tests.vague_skies import AXES, CIRCLES, declaring, known_sky, places, sigmas, with_errors

LEFT = with_errors(stars(1, 602, fast=[10_400] * 3)[:-2], vague=[30, 200])
RIGHT = with_errors(stars(2, 4002, fast=[10_400] * 3)[:-2], vague=[3600, 40])


def densities(left, right, order, shown):
    """The right rows per square degree around each left row, as motion.md defines them."""
    ours, theirs = (
        lonlat_to_healpix(
            Longitude(side["ra"].to_numpy(), "deg"), Latitude(side["dec"].to_numpy(), "deg"), 29
        ).astype(int)
        for side in (left, right)
    )
    size, key_area = 4 ** (29 - order), 360**2 / np.pi / 12 / 4**29

    def if_sparse(key):
        def others(order):
            return max(((theirs >> 58 - 2 * order == key >> 58 - 2 * order) & shown).sum() - 1, 0)

        def is_even(part, whole):
            chances = binom(others(whole), 4.0 ** (whole - part))
            return min(chances.cdf(others(part)), chances.sf(others(part) - 1)) >= 1 / 40

        used = order
        while order == 8 and used > (0 if shown is True else 5) and others(used) + 1 < 16:
            if not all(is_even(part, used - 1) for part in range(used, 9)):
                break
            used -= 1
        return used < order and max(others(used), 1) / (4 ** (29 - used) * key_area)

    def around(key, apart):
        is_inside = (theirs // size == key // size) & shown
        inside = np.sort(theirs[is_inside] % size)
        starts, gaps = np.r_[0, inside], np.diff(np.r_[0, inside, size]) * key_area
        wide = np.flatnonzero(gaps > 16 / 3600**2)
        mean = len(gaps) / gaps.sum()
        if order < 8 or not len(wide):
            return mean
        if 4 <= len(inside) <= 50:
            few = right.filter(is_inside)
            between = separations(few, few, None)
            square, distinct = (between**2).sum() / (len(few) * (len(few) - 1)), []
            for row in np.argsort(theirs[is_inside]):
                if (between[row, distinct] > min(15, np.sqrt(square) / 4)).all():
                    distinct.append(row)
            area = np.pi * square / 3600**2
            if len(distinct) >= 4 and square > 15**2 and area < gaps.sum() / 8:
                return (len(few) - 1) / area

        def stretch(count):
            first = (starts[wide] <= key % size).sum() - count // 2
            own = wide[np.clip(first, 0, max(len(wide) - count, 0)) :][:count]
            return gaps[own[0] : own[-1] + 1], median_high(gaps[own])

        def is_lone(local, background):
            reach = 30 + 3600 * np.sqrt(32 / np.pi / local)
            by_chance = int(2 * background * np.pi * (reach**2 - 15**2) / 3600**2)
            return ((apart >= 15) & (apart < reach) & is_inside).sum() < 3 + by_chance

        near, median = stretch(64)
        if len(wide) < 8 or gaps.max() <= 16 * median_high(gaps[wide]):
            if sparse := if_sparse(key):
                return sparse
            is_cluster = 1 / near.mean() > 2 * mean and not is_lone(1 / near.mean(), mean)
            return max(mean, 1 / stretch(8)[0].mean()) if is_cluster else mean
        local = 1 / near[near <= 8 * median].mean()
        return mean if near.max() > 8 * median and is_lone(local, 0) else local

    return np.array(list(map(around, ours, separations(left, right, None))))


def probabilities(left, right, forms, prior, sigma, shown=True):
    """`p_match` of every pair at 2016, with NaN for those that are no candidates."""
    distances, areas = sigmas(left, right, forms, 2016.0)
    density = prior.density or densities(left, right, prior.order, shown)[:, None]
    is_candidate = (distances <= sigma) & shown & (separations(left, right, 2016.0) > 0)
    share = prior.completeness
    weights = share * np.exp(-(distances**2) / 2) / (2 * np.pi * areas * density / 3600**2)
    weights[~is_candidate] = np.nan
    return weights / (1 - share + np.nansum(weights, axis=1, keepdims=True))


def check(pairs, chances, find="all", keep="matched"):
    is_wanted = ~np.isnan(chances)
    alone = np.flatnonzero(~is_wanted.any(axis=1)) if keep != "matched" else []
    if find == "best":
        is_wanted &= chances == np.nan_to_num(chances).max(axis=1, keepdims=True)
    whole, *rows = places(pairs)
    assert len(found(pairs)) == len(alone) + len(whole) > 0
    assert len(whole) == (0 if keep == "unmatched" else is_wanted.sum())
    assert is_wanted[tuple(rows)].all()
    np.testing.assert_allclose(whole["p_match"], chances[tuple(rows)], 1e-5)
    every = np.nansum(chances, axis=1)[pairs["left_id"].to_numpy() % 1_000_000]
    np.testing.assert_allclose(pairs["p_any"], every, 1e-5)


@pytest.fixture(scope="module")
def catalogs(sky):
    sky.ingest("likely_left", LEFT, **declaring(CIRCLES))
    for key, part in {"a": RIGHT[:3000], "void": RIGHT[:500], "b": RIGHT[3000:]}.items():
        sky.ingest("likely_right", part, key=key, **declaring(AXES))
    sky.retract("likely_right", "void")
    yield "likely_left", "likely_right"
    sky.drop("likely_left")
    sky.drop("likely_right")


@pytest.mark.parametrize(
    "prior", [Prior(0.9), Prior(0.5, order=1), Prior(0.7, order=15), Prior(1, 1e5)], ids=str
)
@pytest.mark.parametrize("where", [None, "right.rho > 0"])
def test_probabilities_are_those_of_the_formula(sky, name, catalogs, prior, where):
    shown = RIGHT["rho"].to_numpy() > 0 if where else True
    chances = probabilities(LEFT, RIGHT, (CIRCLES, AXES), prior, 2, shown)
    asked = {"sigma": 2, "at_epoch": 2016, "prior": prior, "where": where}
    for kind in [{}, {"find": "best"}, {"keep": "left"}, {"find": "best", "keep": "unmatched"}]:
        pairs = sky.match(*catalogs, **asked, **kind)
        check(pairs.to_arrow(), chances, **kind)
        assert pairs.count() == len(pairs.to_arrow())
    uploads = sky.match(LEFT, RIGHT, **asked, **declaring(CIRCLES), **declaring(AXES, "right_"))
    check(uploads.to_arrow(), chances)
    receipt = sky.ingest(name, LEFT, **declaring(CIRCLES), match={catalogs[1]: Match(**asked)})
    order = [("left_id", "ascending"), ("right_id", "ascending")]
    assert receipt.matches[catalogs[1]].sort_by(order).equals(uploads.to_arrow().sort_by(order))


def test_in_a_self_match_each_row_weighs_all_the_others_and_each_pair_comes_once(
    sky, name, catalogs
):
    asked = {"sigma": 4, "at_epoch": 2016, "prior": Prior(0.2)}
    both_ways = sky.match(catalogs[0], catalogs[0], keep="left", **asked).to_arrow()
    check(both_ways, probabilities(LEFT, LEFT, [CIRCLES] * 2, Prior(0.2), 4), keep="left")
    order = [("left_id", "ascending"), ("right_id", "ascending")]
    once = both_ways.filter(pc.field("left_id") < pc.field("right_id")).sort_by(order)
    assert sky.match(catalogs[0], catalogs[0], **asked).to_arrow().sort_by(order).equals(once)
    receipt = sky.ingest(name, LEFT, **declaring(CIRCLES), match={name: Match(**asked)})
    assert receipt.matches[name].sort_by(order).equals(once)


@pytest.mark.parametrize(("clumps", "detections"), [(40, 1), (0, 30)])
def test_clumps_do_not_make_the_lone_stars_of_a_sparse_field_doubtful(clumps, detections):
    rng = np.random.default_rng(1)
    field, centres = rng.uniform(0, 2, (1200, 2)), rng.uniform(0, 2, (clumps, 2))
    left = rng.normal(field[:400], 3 / 3600)
    right = np.r_[
        rng.normal(np.repeat(field, detections, 0), 3 / 3600),
        rng.normal(np.repeat(centres, 100, 0), 20 / 3600),
    ]
    sides = ({"ra": 10 + side[:, 0], "dec": side[:, 1]} for side in (left, right))
    pairs = skyweave.match(*sides, sigma=5, prior=Prior(0.5), find="best", error=3, right_error=3)
    assert pc.mean(pairs.to_arrow()["p_any"]).as_py() > 0.9


@pytest.mark.parametrize("stars", [200, 750, 20_000], ids=["1.5 arcmin", "3 arcmin", "15 arcmin"])
def test_a_field_that_fills_no_pixel_gets_about_the_probabilities_of_its_true_density(stars):
    sides = known_sky(300_000, stars, stars, completeness=0.5)
    asked = {"sigma": 5, "find": "best", "error": "e", "right_error": "e"}
    measured, known = (
        pc.mean(skyweave.match(*sides, prior=Prior(0.5, density), **asked).to_arrow()["p_match"])
        for density in (None, 300_000)
    )
    assert measured.as_py() == pytest.approx(known.as_py(), abs=0.04)


def test_a_tie_goes_to_the_smaller_id_and_far_candidates_do_not_round_to_nothing():
    right = {"id": [9, 3, 5], "ra": [10.0] * 3, "dec": [0.002, -0.002, 0.002]}
    left = {"ra": [10.0], "dec": [0.0]}
    best = skyweave.match(
        left, right, 10, prior=Prior(1), find="best", error=0.01, right_error=0.01
    )
    (row,) = best.to_arrow().to_pylist()
    assert (row["right_id"], row["p_match"], row["p_any"]) == (3, 1 / 3, 1)


@pytest.mark.parametrize(("rows", "others"), [(2, 500_000), (1500, 700)])
def test_an_answer_of_many_pieces_has_each_pair_once(rows, others):
    rng = np.random.default_rng(0)
    left, right = (
        {"ra": rng.uniform(9, 11, n), "dec": rng.uniform(-1, 1, n)} for n in (rows, others)
    )
    pairs = skyweave.match(
        left, right, sigma=5, prior=Prior(1), error=3600, right_error=1
    ).to_arrow()
    numbers = pairs["left_id"].to_numpy() * others + pairs["right_id"].to_numpy()
    assert np.array_equal(np.sort(numbers), np.arange(rows * others))
    assert pc.sum(pairs["p_match"]).as_py() == pytest.approx(rows)


@pytest.mark.parametrize("density", [20_000, 800_000])
def test_of_the_pairs_given_some_probability_that_share_is_true(density):
    left, right = known_sky(density, 200_000, 40_000, completeness=0.7)
    pairs = skyweave.match(
        left, right, sigma=6, prior=Prior(0.7, density), error="e", right_error="e"
    )
    pairs = pairs.to_arrow()
    chances = pairs["p_match"].to_numpy()
    is_true = pairs["left_id"].to_numpy() == pairs["right_id"].to_numpy()
    for least in np.arange(0, 1, 0.2):
        some = (least <= chances) & (chances < least + 0.2)
        assert some.sum() > 500
        assert is_true[some].mean() == pytest.approx(chances[some].mean(), abs=0.03)


@pytest.mark.parametrize(
    ("asked", "message"),
    [
        (lambda: {"find": "best"}, "needs a prior"),
        (lambda: {"find": "mutual", "prior": Prior(0.9)}, "find 'all' or 'best'"),
        (lambda: {"prior": 0.9}, "give a skyweave.Prior"),
        (lambda: {"prior": Prior(90)}, "completeness"),
        (lambda: {"prior": Prior(0.9, density=0)}, "density"),
        (lambda: {"prior": Prior(0.9, order=30)}, "order"),
    ],
)
def test_a_prior_that_makes_no_sense_is_refused(asked, message):
    with pytest.raises(InvalidInput, match=message):
        skyweave.match(LEFT, RIGHT, 1, error=1, right_error=1, **asked())


def test_the_commands_give_the_same_probabilities(tmp_path):
    pq.write_table(LEFT, tmp_path / "left.parquet")
    pq.write_table(RIGHT, tmp_path / "right.parquet")
    both = "--epoch t --pm east,north --error a"
    for words in [
        f"ingest r right.parquet --store sky {both}",
        f"match left.parquet right.parquet {both} --sigma 3 --at-epoch 2016 -o a.parquet "
        "--completeness 0.8 --density-order 9 --find best",
        f"ingest night left.parquet --store sky {both} --match r --sigma r=3 --at-epoch r=2016 "
        "--completeness r=0.8 --density-order r=9 --find r=best -o pairs",
    ]:
        subprocess.run([BINARY, *words.split()], cwd=tmp_path, check=True)
    chances = probabilities(LEFT, RIGHT, [CIRCLES] * 2, Prior(0.8, order=9), 3)
    for file in ("a.parquet", "pairs/r.parquet"):
        check(pq.read_table(tmp_path / file), chances, "best")


@pytest.mark.parametrize(
    ("asked", "spoiled"),
    [
        ("-r 3 --at-epoch 2040 --find mutual", "sep_arcsec"),
        ("--sigma 3 --at-epoch right --keep left", "sep_sigma"),
        ("--sigma 3 -r 20 --at-epoch left --completeness 0.8 --find best", "p_match"),
        ("-r 5 --completeness 0.8 --density 1e6", "p_any"),
        ("-r 5", "sep_arcsec"),
    ],
)
def test_verify_accepts_the_answer_and_finds_one_wrong_number(tmp_path, asked, spoiled):
    def run(words):
        return subprocess.run(
            [BINARY, *words.split()], cwd=tmp_path, capture_output=True, text=True, check=False
        )

    pq.write_table(LEFT, tmp_path / "left.parquet")
    with skyweave.open(tmp_path / "sky") as sky:
        sky.ingest("r", RIGHT, **declaring(AXES))
    question = f"{asked} --store sky --epoch t --pm east,north --ellipse a,0.1,angle left.parquet r"
    assert run(f"match {question} -o good.parquet").returncode == 0
    assert run(f"verify {question}").stdout.startswith("correct")
    pairs = pq.read_table(tmp_path / "good.parquet").sort_by("right_id").to_pandas()
    pairs.loc[0, spoiled] += 0.001
    pairs[:-1].to_parquet(tmp_path / "bad.parquet")
    verdict = run(f"verify {question} bad.parquet")
    assert verdict.returncode == 1
    assert "\n1 missing" in verdict.stdout
    assert "\n1 with a wrong" in verdict.stdout


def test_a_density_counts_the_partitions_of_hats_that_are_far_from_the_region(sky, name, tmp_path):
    ra, dec = np.random.default_rng(1).uniform(-2, 2, (2, 4000))
    rows = {"id": np.arange(4000), "ra": 122 + ra, "dec": 22 + dec, "e": np.ones(4000)}
    sky.ingest(name, rows)
    sky.export(name, tmp_path / "hats", rows_per_partition=100)
    left = {"id": [1], "ra": [122.0], "dec": [22.0]}
    asked = {"region": skyweave.Cone(122, 22, 0.01), "prior": Prior(0.5, order=5), "find": "best"}
    of_table, of_hats = (
        sky.match(left, right, 300, error=100, right_error="e", **asked).to_arrow()
        for right in (rows, tmp_path / "hats")
    )
    assert 0.1 < of_table["p_match"][0].as_py() < 0.9
    assert of_hats["p_match"].to_pylist() == of_table["p_match"].to_pylist()


def test_a_cluster_over_a_rich_field_is_weighed_by_its_own_density(sky):
    random, error = np.random.default_rng(1), 0.15
    right = np.r_[random.normal(1800, 20, (5000, 2)), 3600 * random.random((100_000, 2))]
    left = np.r_[random.normal(right[:2000], error), random.normal(1800, 20, (2000, 2))]
    left, right = (
        {"id": np.arange(len(at)), "ra": 40 + at[:, 0] / 3600, "dec": 1 + at[:, 1] / 3600}
        for at in (left, right)
    )
    errors = {"sigma": 5, "error": error, "right_error": 1e-3}
    pairs = sky.match(left, right, **errors, prior=Prior(0.5), find="best").to_pandas()
    is_true = (pairs.left_id == pairs.right_id) & (pairs.left_id < 2000)
    assert pairs.p_match.mean() == pytest.approx(is_true.mean(), abs=0.08)


@pytest.mark.parametrize(("rows", "width_arcsec"), [(6, 180), (12, 180), (20, 30), (40, 120)])
def test_fields_of_a_few_rows_are_weighed_by_their_own_density(rows, width_arcsec):
    random, error = np.random.default_rng(1), width_arcsec / np.sqrt(rows) / 6
    corners = np.repeat(3600 * random.uniform(0, 8, (100, 2)) * [40, 1], rows, 0)
    right = corners + width_arcsec * random.random(corners.shape)
    is_seen = random.random((len(right), 1)) < 0.5
    strays = corners + width_arcsec * random.random(corners.shape)
    sides = (
        {"id": np.arange(len(at)), "ra": at[:, 0] / 3600, "dec": at[:, 1] / 3600}
        for at in (np.where(is_seen, random.normal(right, error), strays), right)
    )
    errors = {"sigma": 5, "error": error, "right_error": 1e-3}
    found = skyweave.match(*sides, **errors, prior=Prior(0.5), find="best", keep="left").to_arrow()
    assert pc.mean(found["p_any"]).as_py() == pytest.approx(is_seen.mean(), abs=0.05)


def at_arcsec(offsets):
    ra, dec = offsets.T / 3600
    return {"id": np.arange(len(offsets)), "ra": 40 + ra, "dec": 1 + dec}


@pytest.mark.parametrize(("rows", "width_arcsec"), [(3, 180), (30, 10), (300, 10), (2, 30)])
def test_a_density_that_the_rows_cannot_show_is_asked_for(sky, name, rows, width_arcsec):
    random = np.random.default_rng(1)
    left, right = (at_arcsec(width_arcsec * random.random((count, 2))) for count in (200, rows))
    sky.ingest(name, right, error=1e-3)
    sky.ingest(name, at_arcsec(36_000 * random.random((5000, 2))), key="mistake", error=1e-3)
    sky.retract(name, "mistake")
    asked = {"sigma": 5, "error": width_arcsec / rows**0.5 / 6}
    for table, errors in [(right, {"right_error": 1e-3}), (name, {})]:
        with pytest.raises(InvalidInput, match="give the density yourself"):
            sky.match(left, table, prior=Prior(0.5), **asked, **errors).to_arrow()
    assert sky.match(
        left, name, prior=Prior(0.5, rows / (width_arcsec / 3600) ** 2), **asked
    ).count()


@pytest.mark.parametrize(("places", "detections"), [(3, 1), (1, 1), (1, 30), (3, 4)])
def test_a_few_stars_whose_pairs_are_sure_at_any_density_need_none(places, detections):
    random = np.random.default_rng(1)
    centres = 100 * random.random((places, 2))
    left, right = (random.normal(np.repeat(centres, count, 0), 0.1) for count in (1, detections))
    asked = {"sigma": 5, "find": "best", "error": 0.1, "right_error": 0.1}
    pairs = skyweave.match(at_arcsec(left), at_arcsec(right), prior=Prior(0.5), **asked).to_arrow()
    assert len(pairs) == places
    assert pc.min(pairs["p_any"]).as_py() > 0.99


@pytest.mark.parametrize("detections", [2, 4])
def test_two_stars_that_were_each_seen_several_times_are_no_crowded_field(detections):
    """They are 60 arcseconds apart, in a sparse survey."""
    random = np.random.default_rng(1)
    first = 3600 * np.c_[np.arange(100), np.zeros(100)] + 1000 * random.random((100, 2))
    right = random.normal(np.repeat(np.r_[first, np.add(first, [60, 0])], detections, 0), 0.1)
    asked = {"sigma": 5, "find": "best", "error": 30, "right_error": 0.1}
    pairs = skyweave.match(at_arcsec(first), at_arcsec(right), prior=Prior(0.5), **asked)
    assert pc.min(pairs.to_arrow()["p_any"]).as_py() > 0.95


def sparse_sky(density, kept):
    """Half of the left rows have a counterpart, among the one right row in `kept` that passes."""
    random, rows, error = np.random.default_rng(1), 20_000 * kept, 100 / density**0.5
    width = (20_000 / density) ** 0.5

    def anywhere(count):
        heights = random.uniform(-1, 1, count) * min(1, np.radians(width) / 2)
        ra = random.uniform(0, width * max(1, np.radians(width) / 2), count)
        return np.c_[ra, np.degrees(np.arcsin(heights))]

    right = anywhere(rows)
    true = np.flatnonzero(abs(right[:20_000, 1]) < 80)[:4000]
    offsets = random.normal(0, error / 3600, (4000, 2))
    offsets[:, 0] /= np.cos(np.radians(right[true, 1]))
    left = np.r_[right[true] + offsets, anywhere(4000)]
    ids = np.r_[true, rows + np.arange(4000)], np.arange(rows)
    sides = zip(ids, (left, right), strict=True)
    return *({"id": own, "ra": at[:, 0] % 360, "dec": at[:, 1]} for own, at in sides), error


@pytest.mark.parametrize(("density", "kept"), [(0.5, 1), (5, 1), (50, 1), (200, 1), (2, 10)])
def test_a_sparse_catalog_gets_about_the_probabilities_of_its_true_density(
    sky, name, density, kept
):
    left, right, error = sparse_sky(density, kept)
    for part in np.array_split(np.arange(len(right["id"])), [100, 15_000]):
        sky.ingest(name, {column: rows[part] for column, rows in right.items()}, error=0.1)
    asked = {"sigma": 4, "error": error, "find": "best"}
    asked |= {"where": "right.id < 20000"} if kept > 1 else {}
    known, stored, sent = (
        sky.match(left, table, prior=prior, **asked, **more)
        .to_arrow()
        .sort_by("left_id")["p_match"]
        for table, prior, more in [
            (name, Prior(0.5, density), {}),
            (name, Prior(0.5), {}),
            (right, Prior(0.5), {"right_error": 0.1}),
        ]
    )
    assert np.mean(stored) == pytest.approx(np.mean(known), abs=0.015)
    np.testing.assert_allclose(stored, sent, 1e-6)


@pytest.mark.parametrize("is_stored", [True, False])
def test_a_condition_weighs_a_sparse_catalog_as_if_it_had_only_those_rows(sky, name, is_stored):
    left, right, error = sparse_sky(0.5, 1)
    left = {column: rows[:300] for column, rows in left.items()}
    passing = {column: rows[:300] for column, rows in right.items()}
    if is_stored:
        sky.ingest(name, right, error=0.1)
    asked = {"sigma": 4, "error": error, "prior": Prior(0.5), "find": "best"}
    whole = {} if is_stored else {"right_error": 0.1}
    alone, tested = (
        pairs.to_arrow().sort_by("left_id")["p_match"].to_numpy()
        for pairs in (
            sky.match(left, passing, right_error=0.1, **asked),
            sky.match(left, name if is_stored else right, where="right.id < 300", **whole, **asked),
        )
    )
    assert len(alone) > 250 and tested == pytest.approx(alone)


def test_a_receipt_with_a_prior_stays_readable_once_its_catalog_is_merged(tmp_path):
    random = np.random.default_rng(1)

    def rows(first, count, ra, dec, width):
        offsets = random.uniform(-width, width, (2, count))
        return {"id": first + np.arange(count), "ra": ra + offsets[0], "dec": dec + offsets[1]}

    field, few = rows(0, 100, 10, 20, 0.1), rows(5000, 6, 200.05, -30.05, 0.002)
    top = few["dec"].argmax()
    visit = {"id": [1], "ra": [few["ra"][top]], "dec": [few["dec"][top] + 2.7 / 3600]}
    wanted = {"ref": Match(5, prior=Prior(0.5))}
    with skyweave.open(tmp_path) as sky:
        # A catalog's first batch gets a segment of its own, which is seldom merged.
        sky.ingest("ref", rows(9000, 1, 10, 20, 0.1), error=0.5)
        sky.ingest("ref", {name: np.r_[field[name], few[name]] for name in field}, error=0.5)
        first = sky.ingest("night", visit, key="visit", error=0.5, match=wanted).matches["ref"]
        for number in range(1, 140):
            sky.ingest("ref", rows(10_000 * number, 1, 10, 20, 0.1), error=0.5)
        assert sky.receipt("night", "visit").matches["ref"] == first
    assert first.num_rows > 0
