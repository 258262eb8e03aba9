"""A distance that Skyweave reports finds its row again as a radius, and a smaller one does not."""

import astropy.units as u
import numpy as np
import pyarrow as pa
import pytest

from skyweave import Cone
from tests.skies import around_a_point

ROWS = around_a_point()
CENTRE = {"id": [0], "ra": [10.0], "dec": [0.0]}
JOIN = "SELECT 1 FROM centre c JOIN {catalog} s ON "

CONDITIONS = {
    "distance, as a region": "distance(ra, dec, 10, 0) <= {radius!r}",
    "distance, row by row": "(distance(ra, dec, 10, 0) <= {radius!r}) IS TRUE",
    "in_cone, as a region": "in_cone(ra, dec, 10, 0, {radius!r})",
    "in_cone, row by row": "in_cone(ra, dec, 10, 0, {radius!r}) IS TRUE",
}
STATEMENTS = {
    **{name: "SELECT id FROM {catalog} WHERE " + test for name, test in CONDITIONS.items()},
    "distance, as a match": JOIN + "distance(c.ra, c.dec, s.ra, s.dec) <= {radius!r}",
    "in_cone, as a match": JOIN + "in_cone(s.ra, s.dec, c.ra, c.dec, {radius!r})",
}


@pytest.fixture(scope="module")
def catalog(stored):
    return stored(ROWS)


@pytest.fixture(scope="module")
def distances(sky, catalog):
    """Each row's distance from the centre, in degrees, as SQL reports it."""
    answer = sky.sql(f"SELECT distance(ra, dec, 10, 0) AS d FROM {catalog}").to_arrow()
    return answer["d"].to_numpy()


def assert_agrees_with(distances, count_within):
    radii = [float(radius) for radius in (*distances, *np.nextafter(distances, 0))]
    assert list(map(count_within, radii)) == [(distances <= radius).sum() for radius in radii]


def test_a_cone_holds_the_rows_whose_distance_is_at_most_its_radius(sky, catalog, distances):
    assert_agrees_with(distances, lambda radius: sky.search(catalog, Cone(10, 0, radius)).count())


def test_a_match_takes_a_radius_in_degrees_in_the_same_way(sky, catalog, distances):
    assert_agrees_with(distances, lambda radius: sky.match(CENTRE, catalog, radius * u.deg).count())


@pytest.mark.parametrize("form", STATEMENTS)
def test_every_form_of_sql_agrees(sky, catalog, distances, form):
    def count_within(radius):
        text = STATEMENTS[form].format(catalog=catalog, radius=radius)
        return sky.sql(text, tables={"centre": CENTRE}).count()

    assert_agrees_with(distances, count_within)


def test_a_cone_in_arcseconds_holds_the_row_of_that_separation(sky, catalog):
    for pair in sky.match(CENTRE, catalog, 3600).to_arrow().to_pylist():
        found = sky.search(catalog, Cone(10, 0, pair["sep_arcsec"] * u.arcsec)).to_arrow()
        assert pair["right_id"] in found["id"].to_pylist()


def test_a_row_due_north_is_in_the_cone_that_reaches_its_declination(sky, stored):
    dec = np.arange(1, 100) / 100
    catalog = stored(pa.table({"id": np.arange(99), "ra": np.full(99, 10.0), "dec": dec}))
    assert [sky.search(catalog, Cone(10, 0, reach)).count() for reach in dec] == [*range(1, 100)]
    counted = f"SELECT id FROM {catalog} WHERE distance(ra, dec, 10, 0) <= dec"
    assert sky.sql(counted).count() == 99
