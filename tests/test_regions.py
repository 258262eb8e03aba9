"""A region holds exactly the rows inside it, and in a match selects left rows only."""

import pickle

import astropy.units as u
import mocpy
import numpy as np
import pytest

from skyweave import MOC, Box, Cone, InvalidInput, Polygon
from tests import brute_force, sky_maps
from tests.brute_force import assert_same, separations_arcsec, vectors
from tests.skies import all_sky, crowds, rows_of

STARS = all_sky(1, 20_000)
RA, DEC = STARS["ra"].to_numpy(), STARS["dec"].to_numpy()
COVERAGE = mocpy.MOC.from_string("2/10-12 100 191")
TRIANGLE = [(350, -10), (30, 0), (5, 40)]


def in_cone(table, ra, dec, radius_deg):
    return separations_arcsec(table, {"ra": [ra], "dec": [dec]})[:, 0] <= 3600 * radius_deg


def in_triangle():
    corners = vectors(dict(zip(("ra", "dec"), np.transpose(TRIANGLE), strict=True)))
    return (vectors(STARS) @ np.cross(corners, np.roll(corners, -1, axis=0)).T >= 0).all(axis=1)


IN_COVERAGE = COVERAGE.contains_lonlat(RA * u.deg, DEC * u.deg)
CASES = {
    "cone over the pole": (Cone(10, 85, 20), in_cone(STARS, 10, 85, 20)),
    "cone of quantities": (
        Cone(2 * u.hourangle, 0 * u.rad, 600 * u.arcmin),
        in_cone(STARS, 30, 0, 10),
    ),
    "box over the seam": (Box(340, 15, -20, 30), ((RA >= 340) | (RA <= 15)) & (abs(DEC - 5) <= 25)),
    "band": (Box(0, 360, 60 * u.deg, 90), DEC >= 60),
    "polygon": (Polygon(TRIANGLE), in_triangle()),
    "clockwise polygon": (Polygon(np.array(TRIANGLE[::-1]) * u.deg), in_triangle()),
    "MOC of text": (MOC("2/10-12 100 191"), IN_COVERAGE),
    "MOC of text that says it is of space": (MOC("s2/10-12 100 191"), IN_COVERAGE),
    "MOC of cells": (MOC(np.array([10, 11, 12, 100, 191]), order=2), IN_COVERAGE),
    "MOC of ranges": (MOC(COVERAGE.to_depth29_ranges.tolist()), IN_COVERAGE),
    "MOC of mocpy": (MOC(COVERAGE), IN_COVERAGE),
}


@pytest.fixture(scope="module")
def stars(stored):
    return stored(STARS)


@pytest.mark.parametrize("case", CASES)
def test_a_search_returns_the_rows_inside(sky, stars, case):
    region, is_inside = CASES[case]
    assert 0 < is_inside.sum() < len(STARS)
    assert rows_of(sky, stars, region=region) == STARS.filter(is_inside)


def test_a_region_survives_pickling(sky, stars):
    region, is_inside = CASES["polygon"]
    assert rows_of(sky, stars, region=pickle.loads(pickle.dumps(region))) == STARS.filter(is_inside)


def test_a_left_row_inside_keeps_its_partners_outside(sky, stored):
    left, right, cone = crowds(1), crowds(2), (0, 0, 10 / 3600)
    left_inside, right_inside = (table.filter(in_cone(table, *cone)) for table in (left, right))
    expected = brute_force.match(left_inside, right, 6)
    assert len(expected) > len(brute_force.match(left_inside, right_inside, 6))
    assert_same(sky.match(stored(left), stored(right), 6, region=Cone(*cone)).to_arrow(), expected)


SQUARE = [(0, 0), (10, 0), (10, 10), (0, 10)]


@pytest.mark.parametrize(
    "vertices",
    [
        pytest.param(SQUARE * 2, id="twice round"),
        pytest.param([(0, 0), (5, 5), (10, 10), (10, 0), (5, 5), (0, 10)], id="bow tie"),
    ],
)
def test_a_polygon_that_is_not_simple_is_refused_in_python_and_in_sql(sky, stars, vertices):
    with pytest.raises(InvalidInput, match="crosses or touches itself"):
        Polygon(vertices)
    test = f"in_polygon(ra, dec, {', '.join(map(str, np.ravel(vertices)))})"
    with pytest.raises(InvalidInput, match="crosses or touches itself"):
        sky.sql(f"SELECT id FROM {stars} WHERE {test}").count()


@pytest.mark.parametrize(
    ("form", "values", "cards"),
    [
        ("J", COVERAGE.to_depth29_ranges.ravel() // 4**16, {"ORDERING": "RANGE"}),
        ("I", COVERAGE.to_depth29_ranges.ravel() // 4**24, {"ORDERING": "RANGE"}),
        ("J", [*COVERAGE.uniq_hpx, 0, 0], {"ORDERING": "NUNIQ", "MOCTOOL": "CDSjavaAPI-6.1"}),
    ],
)
def test_a_moc_file_is_read_as_the_tools_of_cds_write_it(
    sky, stored, tmp_path, form, values, cards
):
    path = sky_maps.write(tmp_path / "a.fits", [("CELLS", form, np.array(values, "i8"))], **cards)
    assert sky.search(stored(STARS), MOC(path)).count() == IN_COVERAGE.sum()
