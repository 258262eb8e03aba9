"""A statement never takes a column for another unit of angle than the one that it declares."""

import astropy.units as u
import pytest
from astropy.table import QTable

import skyweave

BOTH = "s.ra, s.dec, g.ra, g.dec"


@pytest.fixture(scope="module")
def joined(sky, stored):
    radii = {name: ([1.0] * u.arcmin).to(name) for name in ("arcmin", "arcsec", "deg")}
    galaxies = stored(QTable({"id": [1], "ra": [10.0], "dec": [0.0]} | radii))
    stars = stored({"id": [1, 2, 3], "ra": [10.0] * 3, "dec": [0.5 / 3600, 30 / 3600, 0.5]})

    def joined(on):
        renamed = f"SELECT *, greatest(arcmin, 0) AS renamed FROM {galaxies}"
        text = f"SELECT s.id FROM ({renamed}) g JOIN {stars} s ON {on} ORDER BY s.id"
        return sky.sql(text).to_arrow()["id"].to_pylist()

    return joined


@pytest.mark.parametrize(
    ("on", "column", "converted"),
    [
        (f"in_cone({BOTH}, g.arcmin)", "arcmin", "arcmin / 60.0"),
        (f"in_cone({BOTH}, trunc(g.arcmin, 3))", "arcmin", "arcmin / 60.0"),
        (f"in_cone({BOTH}, g.renamed)", "arcmin", "arcmin / 60.0"),
        (f"separation_arcsec({BOTH}) < g.arcmin", "arcmin", "arcmin * 60.0"),
        (f"separation_arcsec({BOTH}) - g.deg < 0", "deg", "deg * 3600.0"),
        (f"distance({BOTH}) BETWEEN 0 AND coalesce(g.arcsec, 0)", "arcsec", "arcsec / 3600.0"),
        ("in_box(s.ra, s.dec, 9, 11, -1, g.dec + g.arcmin)", "arcmin", "arcmin / 60.0"),
    ],
)
def test_another_unit_is_refused_with_a_conversion_that_works(joined, on, column, converted):
    with pytest.raises(skyweave.InvalidInput) as refusal:
        joined(on)
    assert f"'{converted}'" in str(refusal.value)
    assert joined(on.replace("renamed", column).replace(f"g.{column}", converted)) == [1, 2]


@pytest.mark.parametrize(
    "on",
    [
        f"in_cone({BOTH}, g.deg)",
        f"separation_arcsec({BOTH}) < g.arcsec",
        f"distance({BOTH}) * 60 < g.arcmin",
    ],
)
def test_a_radius_in_the_right_unit_is_taken(joined, on):
    assert joined(on) == [1, 2]
