"""A bad argument, whatever its type, is InvalidInput that names it and gives a remedy."""

import pickle

import astropy.units as u
import numpy as np
import pytest

import skyweave
from skyweave import MOC, Box, Cone, InvalidInput, Polygon
from tests.skies import crowds, exists

STARS = crowds(1, rows=20)
NAN = float("nan")
BAD_RADII = [None, True, np.True_, "1", -1, 3601, NAN, 10**400, 1j, 1 * u.m, [1, 2] * u.arcsec]


def cases(*groups):
    """Each `(argument, values)` as the options of one call for each value."""
    return [pytest.param(name, value, id=name) for name, values in groups for value in values]


@pytest.fixture(scope="module")
def stars(stored):
    return stored(STARS)


@pytest.mark.parametrize(
    ("argument", "value"),
    cases(
        ("catalog", [None, 7, "", "a/b", "\ud800"]),
        ("table", [None, 7, [1, 2], b"a.csv", "", np.arange(3)]),
        ("key", [7, b"k", ""]),
        ("id", [0, "absent"]),
        ("ra", [["ra"], "absent"]),
        ("match", [7, [7], {"a": 1}, None]),
        ("radius", [*BAD_RADII, {}, {"other": 1}]),
        ("part", [1, (1,), (2, 2), (-1, 2), (0, 0), (0.0, 2), "01"]),
        ("timeout", ["1", -1, NAN, True]),
        ("progress", ["yes"]),
    ),
)
def test_ingest_refuses(sky, stars, name, argument, value):
    good = {"catalog": name, "table": STARS, "key": "k", "match": stars, "radius": 1}
    with pytest.raises(InvalidInput, match=rf"\b{argument}\b.*; |; .*\b{argument}\b"):
        sky.ingest(**{**good, argument: value})
    assert not exists(sky, name)


@pytest.mark.parametrize(
    ("argument", "value"),
    cases(
        ("left", [None, 7]),
        ("right", [None, [STARS]]),
        ("radius", [*BAD_RADII[1:], {"a": 1}]),
        ("region", [(1, 2, 3), "3/10"]),
        ("find", ["best", None, ["all"]]),
        ("k", [0, 65_536, 1.0, True]),
        ("keep", ["right", 1]),
        ("columns", [7, [7], {"middle": ["mag"]}, {"left": 7}]),
        ("where", [7, ["mag < 1"], {"both": "mag < 1"}, {"left": 7}]),
        ("id", ["id"]),
        ("right_ra", ["ra"]),
        ("at", [-1, 1.5, "1", True, 2**64]),
        ("allow_partial", ["no", None]),
        ("timeout", [-1]),
    ),
)
def test_match_refuses(sky, stars, argument, value):
    good = {"left": stars, "right": stars, "radius": 1, "find": "nearest"}
    with pytest.raises(InvalidInput, match=rf"\b{argument} is .*; "):
        sky.match(**{**good, argument: value})


@pytest.mark.parametrize("find", ["all", "mutual"])
def test_k_goes_only_with_nearest(sky, stars, find):
    with pytest.raises(InvalidInput, match="nearest"):
        sky.match(stars, stars, radius=1, find=find, k=1)


@pytest.mark.parametrize(
    ("options", "named"),
    [
        ({"columns": ["flux"]}, "flux"),
        ({"where": "flux < 1"}, "flux"),
        ({"where": "mag <"}, "mag <"),
        ({"where": {"right": "mag < 1"}}, "right"),
    ],
)
def test_a_search_is_checked_before_it_is_read(sky, stars, options, named):
    with pytest.raises(InvalidInput, match=named):
        sky.search(stars, **options)


@pytest.mark.parametrize("path", [7, None, "pairs.xyz", "nowhere/pairs.csv"])
def test_write_refuses(sky, stars, path):
    with pytest.raises(InvalidInput, match=r"path|pairs\.xyz"):
        sky.search(stars).write(path)


@pytest.mark.parametrize(
    ("make", "named"),
    [
        (lambda: Cone(NAN, 0, 1), "ra"),
        (lambda: Cone(0, 91, 1), "dec"),
        (lambda: Cone(0, 0, -1), "radius_deg"),
        (lambda: Cone(0, 0, 1 * u.kg), "radius_deg"),
        (lambda: Box("0", 1, 0, 1), "ra_min"),
        (lambda: Box(0, 1, 5, 4), "dec_max"),
        (lambda: Polygon(7), "vertices"),
        (lambda: Polygon([(0, 0), (1, 1)]), "polygon"),
        (lambda: Polygon([(0, 0), (1, 1), (2,)]), r"vertices\[2\]"),
        (lambda: MOC(), "cells"),
        (lambda: MOC("3/x"), "3/x"),
        (lambda: MOC([1, 2]), "order="),
        (lambda: MOC([(5, 4)]), "range"),
        (lambda: MOC([12], order=0), "cells"),
        (lambda: MOC([0], order=30), "order"),
    ],
)
def test_a_region_is_checked_when_it_is_made(make, named):
    with pytest.raises(InvalidInput, match=named):
        make()


def test_an_error_can_cross_to_another_process(sky, name):
    with pytest.raises(skyweave.Error) as raised:
        sky.search(name)
    copy = pickle.loads(pickle.dumps(raised.value))
    assert (type(copy), str(copy)) == (skyweave.NotFound, str(raised.value))
