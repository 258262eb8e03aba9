"""A match within k sigma has just the pairs that brute force finds, however vague a row is."""

import functools
import subprocess

import astropy.units as u
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skyweave
from skyweave import InvalidInput, Match
from tests.local_cluster import BINARY
from tests.moving_skies import FIELDS, check, found, separations, stars
from tests.vague_skies import (
    AXES,
    CIRCLES,
    ELLIPSES,
    declaring,
    places,
    sigmas,
    with_errors,
    within,
)

LEFT = with_errors(stars(1, 700, fast=[10_400] * 3), vague=[30, 200, 8])
RIGHT = with_errors(stars(2, 1600, fast=[10_400] * 3), vague=[3600, 40, 9, 5])
FORMS = ELLIPSES, AXES
KINDS = [
    {},
    {"keep": "left", "radius": 2},
    {"keep": "unmatched", "radius": 100},
    {"find": "nearest", "k": 2, "keep": "left"},
    {"find": "mutual"},
]
ONE = {"id": [1], "ra": [10.0], "dec": [0.0]}
NORTH = {"id": [2], "ra": [10.0], "dec": [1 / 3600]}


@functools.cache
def distances(at_epoch):
    return sigmas(LEFT, RIGHT, FORMS, at_epoch)[0]


@pytest.fixture(scope="module")
def catalogs(sky):
    names = "vague_left", "vague_right"
    for name, table, form in zip(names, (LEFT, RIGHT), FORMS, strict=True):
        # The vaguest rows come last, so that they must widen the catalog's reach.
        for part in (table[:300], table[300:-4], table[-4:]):
            sky.ingest(name, part, **declaring(form))
    yield names
    for name in names:
        sky.drop(name)


@pytest.mark.parametrize("at_epoch", [None, 2016.0, "left", "right"])
def test_catalogs_and_tables_give_the_pairs_of_brute_force(sky, catalogs, at_epoch):
    def given(form, prefix=""):
        """A table that is given its motion would be moved."""
        still = {prefix + name: value for name, value in form.items() if name != "pm_error"}
        return declaring(form, prefix) if at_epoch else still

    for kind in KINDS:
        wanted = within(LEFT, RIGHT, distances(at_epoch), 3, at_epoch, **kind)
        for left, ours in [(catalogs[0], {}), (LEFT, given(ELLIPSES))]:
            for right, theirs in [(catalogs[1], {}), (RIGHT, given(AXES, "right_"))]:
                asked = {"sigma": 3, "at_epoch": at_epoch} | kind | ours | theirs
                check(pairs := sky.match(left, right, **asked).to_arrow(), wanted)
                whole, *rows = places(pairs)
                assert pairs["sep_sigma"].null_count == len(pairs) - len(whole)
                np.testing.assert_allclose(
                    whole["sep_sigma"], distances(at_epoch)[tuple(rows)], 1e-6, 1e-9
                )


@pytest.mark.parametrize("find", ["all", "nearest", "mutual"])
def test_a_self_match_pairs_no_row_with_itself(sky, catalogs, find):
    wanted = within(LEFT, LEFT, sigmas(LEFT, LEFT, [ELLIPSES] * 2, 2000)[0], 4, 2000, find=find)
    pairs = sky.match(catalogs[0], catalogs[0], sigma=4, at_epoch=2000, find=find)
    check(pairs.to_arrow(), wanted)
    assert pairs.count() == len(wanted)


def test_an_outer_match_and_a_condition_on_pairs_go_by_sigma_too(sky, catalogs):
    passes = LEFT["rho"].to_numpy()[:, None] < RIGHT["rho"].to_numpy()
    wanted = within(LEFT, RIGHT, np.where(passes, distances("left"), 9), 3, "left", keep="left")
    matched = {right for _, right in wanted}
    wanted |= {(None, row): None for row in RIGHT["id"].to_pylist() if row not in matched}
    pairs = sky.match(
        *catalogs, sigma=3, at_epoch="left", keep="both", where="left.rho < right.rho"
    )
    check(pairs.to_arrow(), wanted)
    widest = max(filter(None, wanted.values()))
    assert pairs.plot_separations().get_xlim() == pytest.approx((0, widest))


def test_a_receipt_has_the_same_pairs(sky, name, catalogs):
    asked = {str(n): Match(sigma=3, catalog=catalogs[1], **kind) for n, kind in enumerate(KINDS)}
    visits = [with_errors(stars(seed, 100), vague=[seed**2]) for seed in range(10, 16)]
    sky.ingest(name, LEFT[:5], **declaring(CIRCLES))
    futures = [sky.submit(name, visit, key=str(n), match=asked) for n, visit in enumerate(visits)]
    for future, visit in zip(futures, visits, strict=True):
        apart = sigmas(visit, RIGHT, (CIRCLES, AXES), "left")[0]
        for receipt in (future.result(), sky.receipt(name, future.result().key)):
            for number, kind in enumerate(KINDS):
                check(receipt.matches[str(number)], within(visit, RIGHT, apart, 3, "left", **kind))


def test_a_few_vague_rows_among_many_sharp_ones_get_all_their_pairs(tmp_path):
    """Cells have many blocks, and usual rows fit the margin, so only the outliers reach out."""
    many = stars(3, 300_000, spread_arcsec=20_000, fields=FIELDS[:3])
    vague = [3600, 900, 300, 100, 100, 30, 30, 10, 0.01, 0.01]
    sharp, mixed = with_errors(many, 0.001), with_errors(many, 0.001, vague)
    arcsec = separations(mixed[-10:], sharp, None)
    a, b = np.nonzero(arcsec <= 5 * np.array(vague)[:, None] * np.cos(np.radians(arcsec / 7200)))
    ids = many["id"].to_numpy()
    far = set(zip(ids[-10:][a].tolist(), ids[b].tolist(), strict=True))
    wanted = far | set(zip(ids.tolist(), ids.tolist(), strict=True))
    with skyweave.open(tmp_path, rows_per_cell=20_000) as sky:
        sky.ingest("sharp", sharp, **CIRCLES)
        sky.ingest("mixed", mixed, **CIRCLES)
        assert found(sky.match("mixed", "sharp", sigma=5).to_arrow()).keys() == wanted
        back = found(sky.match("sharp", "mixed", sigma=5).to_arrow())
        assert {pair[::-1] for pair in back} == wanted
        # A lone target reads few blocks, and a small visit is spread.
        for row in [b[a == number][-1] for number in range(8)]:
            target, its = (
                sharp.slice(row, 1),
                {pair[::-1] for pair in wanted if pair[1] == ids[row]},
            )
            assert found(sky.match(target, "mixed", sigma=5, **CIRCLES).to_arrow()).keys() == its
            receipt = sky.ingest("night", target, **CIRCLES, match={"mixed": Match(sigma=5)})
            assert found(receipt.matches["mixed"]).keys() == its


@pytest.mark.parametrize(
    ("errors", "sep_sigma"),
    [
        ({"error": 0.4}, 2),
        ({"error": 400 * u.mas}, 2),
        ({"error": "mas"}, 2),
        ({"error": (9, 0.4)}, 2),
        ({"ellipse": (9, 0.4, 90)}, 2),
        ({"ellipse": ("mas", 0.1, np.pi * u.rad)}, 2),
        ({"error": (0.4, 0.4, 0.9375)}, 2.5),
        ({"error": 0.24, "epoch": 2000, "pm_error": 32, "at_epoch": 2010}, 2),
    ],
    ids=str,
)
def test_each_form_of_error_means_what_it_says(errors, sep_sigma):
    mas = pa.field("mas", pa.int16(), metadata={"unit": "mas"})
    left = pa.table(ONE).append_column(mas, pa.array([400], mas.type))
    pairs = skyweave.match(left, NORTH, sigma=3, right_error=0.3, **errors).to_arrow()
    assert pairs.column_names == ["left_id", "right_id", "sep_arcsec", "sep_sigma"]
    assert pairs["sep_sigma"].to_pylist() == [pytest.approx(sep_sigma)]


@pytest.mark.parametrize("minor", [1e-6, 1e-8, 1e-9])
def test_ellipses_as_thin_as_lines_agree_along_them_and_not_across(minor):
    ellipse = {"ellipse": (1, minor, 45), "right_ellipse": (1, minor, 45)}
    steps = np.array([[0, 0], [1, 1], [1, -1]]) / 3600
    right = {"id": [0, 1, 2], "ra": 10 + steps[:, 0], "dec": steps[:, 1]}
    pairs = skyweave.match({"ra": [10.0], "dec": [0.0]}, right, sigma=3, **ellipse)
    pairs = pairs.to_arrow().sort_by("right_id")
    assert pairs["right_id"].to_pylist() == [0, 1]
    assert pairs["sep_sigma"].to_pylist() == pytest.approx([0, 1], abs=0.03)


def test_two_rows_at_one_position_are_no_sigma_apart():
    poles = {"id": [1, 2, 3], "ra": [0.0, 77.0, 10.0], "dec": [90.0, -90.0, 0.0]}
    pairs = skyweave.match(poles, dict(poles), sigma=1, ellipse=(2, 1, 30), right_error=1)
    assert pairs.to_arrow()["sep_sigma"].to_pylist() == [0, 0, 0]


@pytest.mark.parametrize(
    ("value", "errors", "message"),
    [
        (-1.0, {"error": "e"}, "row 1.*column 'e'.*is -1; give a positive"),
        (0.0, {"error": (1, "e")}, "row 1.*column 'e'.*is 0; give a positive"),
        (None, {"ellipse": (1, "e", 0)}, "row 1.*column 'e'.*null or NaN"),
        (None, {"ellipse": (1, 1, "e")}, "row 1.*angle.*null or NaN"),
        (1.0, {"error": (1, 1, "e")}, "row 1.*correlation is 1"),
        (None, {"error": 1, "epoch": 2000, "pm": (1, 1), "pm_error": "e"}, "row 1.*null or NaN"),
        (1.0, {"error": -0.5}, "is -0.5; give a positive"),
        (1.0, {"error": 1, "ellipse": (1, 1, 0)}, "error and ellipse are both given"),
        (1.0, {"ellipse": (1, 1)}, r"give \(major, minor, angle\)"),
        (1.0, {"error": 1, "pm_error": 1}, "pm_error is given without an epoch"),
    ],
)
def test_a_bad_error_is_refused_and_nothing_is_stored(sky, name, value, errors, message):
    table = {"id": [1, 2], "ra": [10.0, 11.0], "dec": [0.0, 0.0], "e": [0.5, value]}
    with pytest.raises(InvalidInput, match=message):
        sky.ingest(name, table, key="bad", **errors)
    assert sky.receipt(name, "bad") is None


def test_a_match_or_a_batch_that_lacks_errors_says_so(sky, name):
    with pytest.raises(InvalidInput, match="the right side has no errors"):
        sky.match(ONE, NORTH, sigma=3, error=1)
    with pytest.raises(InvalidInput, match="sigma"):
        sky.match(ONE, NORTH, sigma=0, error=1, right_error=1)
    sky.ingest(name, ONE, error=1)
    with pytest.raises(InvalidInput, match="every batch of this catalog needs an error"):
        sky.ingest(name, NORTH, evolve=True)
    with pytest.raises(InvalidInput, match="has its ellipse in 'error_arcsec'"):
        sky.ingest(name, NORTH, ellipse=(1, 1, 0), evolve=True)


def test_a_later_unit_cannot_change_what_stored_errors_mean(sky, name):
    sky.ingest(name, ONE | {"e": [1.0]}, error="e")
    with pytest.raises(InvalidInput, match="has a unit in only some"):
        sky.ingest(name, NORTH | {"e": [1.0] * u.deg})


def test_the_commands_match_by_errors_as_python_does(tmp_path):
    pq.write_table(LEFT, tmp_path / "left.parquet")
    pq.write_table(RIGHT, tmp_path / "right.parquet")
    motion = "--epoch t --pm east,north"
    for words in [
        f"ingest stars right.parquet --store sky {motion} --error a,b,rho --pm-error pm_a,pm_b",
        f"match left.parquet right.parquet --sigma 3 --at-epoch left -o a.parquet {motion} "
        "--left-ellipse a,b,angle --pm-error pm_a --right-error a,b,rho --right-pm-error pm_a,pm_b",
        f"ingest night left.parquet --store sky {motion} --ellipse a,b,angle --pm-error pm_a "
        "--match stars --sigma stars=3 -o pairs",
    ]:
        subprocess.run([BINARY, *words.split()], cwd=tmp_path, check=True)
    for file in ("a.parquet", "pairs/stars.parquet"):
        check(pq.read_table(tmp_path / file), within(LEFT, RIGHT, distances("left"), 3, "left"))
