"""Coordinates, units and masks go in and come out as astropy's, and notebooks get pictures."""

import astropy.units as u
import matplotlib.pyplot as plt
import numpy as np
import pytest
from astropy.coordinates import FK4, AltAz, Galactic, SkyCoord
from astropy.table import MaskedColumn, QTable, Table
from IPython.core.formatters import DisplayFormatter

import skyweave
from tests import brute_force
from tests.brute_force import assert_same
from tests.skies import all_sky, crowds, knot, rows_of, with_column

LEFT, RIGHT = with_column(crowds(1), "id", range(700)), crowds(2)
STARS = all_sky(1, 5000)


def coordinates(table):
    return SkyCoord(table["ra"].to_numpy(), table["dec"].to_numpy(), unit="deg")


def shown(value):
    return DisplayFormatter().format(value)[0]["text/html"]


@pytest.fixture(autouse=True)
def _close_figures():
    yield
    plt.close("all")


FRAMES = {
    "icrs": lambda icrs: icrs,
    "galactic": lambda icrs: icrs.galactic,
    "ecliptic": lambda icrs: icrs.barycentricmeanecliptic,
    "bare frame": lambda icrs: icrs.frame.transform_to(Galactic()),
    "cartesian": lambda icrs: SkyCoord(icrs.cartesian, representation_type="cartesian"),
    "grid": lambda icrs: icrs.reshape(7, 100),
}


@pytest.mark.parametrize("frame", FRAMES)
def test_a_skycoord_is_a_table_whose_ids_index_it(sky, frame):
    pairs = sky.match(FRAMES[frame](coordinates(LEFT)), RIGHT, 2000 * u.mas)
    assert_same(pairs.to_arrow(), brute_force.match(LEFT, RIGHT, 2))


def test_one_position_is_a_table_of_one_row(sky, name):
    sky.ingest(name, SkyCoord("2h", "-30d"))
    assert rows_of(sky, name).to_pylist() == [pytest.approx({"id": 0, "ra": 30, "dec": -30})]


def test_a_frame_that_cannot_reach_icrs_is_refused(sky):
    with pytest.raises(skyweave.InvalidInput, match="cannot be taken to ICRS"):
        sky.match(SkyCoord(AltAz(az=1 * u.deg, alt=1 * u.deg)), RIGHT, 1)


def test_regions_take_a_skycoord_in_any_frame(sky, stored):
    stars, centre = stored(STARS), SkyCoord(10, 85, unit="deg")
    inside = STARS.filter(coordinates(STARS).separation(centre) <= 20 * u.deg)
    for cone in (
        skyweave.Cone(centre.galactic, 1200 * u.arcmin),
        skyweave.Cone(centre.transform_to(FK4()), radius_deg=20),
    ):
        assert rows_of(sky, stars, region=cone) == inside
    corners = [(350, -10), (30, 0), (5, 40)]
    polygon = skyweave.Polygon(SkyCoord(corners, unit="deg").galactic)
    expected = rows_of(sky, stars, region=skyweave.Polygon(corners))
    assert len(expected) > 0
    assert rows_of(sky, stars, region=polygon) == expected
    with pytest.raises(skyweave.InvalidInput, match="one position"):
        skyweave.Cone(coordinates(STARS), 1)


@pytest.mark.parametrize("kind", [Table, QTable])
def test_units_masks_and_shapes_come_back(sky, name, kind):
    given = kind({"id": [1, 2], "where": SkyCoord([1, 2], [3, 4], unit="deg")})
    given["speed"] = MaskedColumn([5.0, 6.0], mask=[True, False], unit=u.km / u.s)
    given["bands"] = MaskedColumn([[1.0, 2], [3, 4]], mask=[[0, 0], [0, 1]], unit=u.mJy)
    given["mag"] = [20, 21] * u.ABmag
    sky.ingest(name, given)

    table = sky.search(name).to_astropy()
    table.sort("id")
    assert SkyCoord.guess_from_table(table["ra", "dec"]).separation(given["where"]).max() == 0
    assert table["speed"].tolist() == [None, 6]
    assert table["bands"].tolist() == [[1, 2], [3, None]]
    assert QTable(table)["mag"][0] == 20 * u.ABmag

    pairs = sky.match(given, name, 1, columns=["left_speed", "right_bands"]).to_astropy()
    assert [pairs[each].unit for each in ("left_speed", "right_bands")] == [u.km / u.s, u.mJy]
    pairs["sep_arcsec"][0] = 7


def test_a_notebook_shows_a_store_its_catalogs_and_a_receipt(sky, name):
    table = RIGHT.rename_columns({"mag": "<b>"})
    receipt = sky.ingest(name, table, key="<visit>", match=name, radius=30)
    assert "&lt;visit&gt;" in shown(receipt)
    assert f">{len(receipt.matches[name]):,}<" in shown(receipt)
    catalog = next(each for each in sky.catalogs() if each.name == name)
    for page in (shown(catalog), shown(skyweave.Catalogs([catalog]))):
        assert all(text in page for text in (name, "700", "&lt;b&gt;"))
    assert sky.catalogs()[0].name in shown(sky)


def test_a_notebook_shows_why_a_store_cannot_be_listed(tmp_path):
    with skyweave.open(tmp_path) as sky:
        assert "no catalogs yet" in shown(sky)
    assert "was closed" in shown(sky)


def test_showing_a_result_does_not_compute_it(sky):
    crowd = knot()
    assert "sep_arcsec" in shown(sky.match(crowd, crowd, 10))


def test_the_filter_of_a_density_map_keeps_the_fraction_of_a_quotient(sky, name):
    sky.ingest(name, {"id": [1, 2], "ra": [60.0, 300.0], "dec": [30.0, -50.0], "n": [29, 25]})
    maps = [sky.plot_density(name, where=where) for where in ["n / 5 > 5", "id = 1"]]
    divided, chosen = (axes.collections[0].get_array().filled(0) for axes in maps)
    assert chosen.any() and (divided == chosen).all()


def test_the_density_map_has_rows_where_they_are_with_east_to_the_left(sky, name):
    rows = {"id": range(4), "R.A.": [60.0, 60.0, 60.0, 300.0], "Dec": [30.0, 30.0, 30.0, -50.0]}
    sky.ingest(name, rows, ra="R.A.")
    (mesh,) = sky.plot_density(name, order=4, where="id > 0").collections
    pixels, corners = mesh.get_array(), np.degrees(mesh.get_coordinates()[:-1, :-1])
    per_row = 12 * 4**4 / 41_252.96
    assert np.unique(pixels.compressed()) == pytest.approx([per_row, 2 * per_row])
    for count, place in ((2, (-60, 30)), (1, (60, -50))):
        drawn = corners[np.isclose(pixels.filled(0), count * per_row)]
        assert drawn.mean(axis=0).tolist() == pytest.approx(place, abs=4)


def test_the_histogram_has_every_separation_and_no_unmatched_row(sky):
    (steps,) = sky.match(LEFT, RIGHT, 2, keep="left").plot_separations(bins=8).patches
    separations = [pair[2] for pair in brute_force.match(LEFT, RIGHT, 2)]
    assert steps.get_data().values.tolist() == np.histogram(separations, 8, (0, 2))[0].tolist()
