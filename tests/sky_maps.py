"""Maps of probability, their FITS files, and the credible levels that NumPy finds in them."""

from typing import NamedTuple

import numpy as np
import pytest
from astropy import units as u
from astropy.coordinates import Latitude, Longitude
from astropy.io import fits
from cdshealpix import nested, ring

from tests.brute_force import vectors


def pixels_of(rows, order, scheme=nested):
    ra, dec = Longitude(np.asarray(rows["ra"]), u.deg), Latitude(np.asarray(rows["dec"]), u.deg)
    size = order if scheme is nested else 2**order
    return scheme.lonlat_to_healpix(ra, dec, size).astype(np.int64)


def centres(order, scheme=nested):
    size = order if scheme is nested else 2**order
    ra, dec = scheme.healpix_to_lonlat(np.arange(12 * 4**order), size)
    return {"ra": ra.deg, "dec": dec.deg}


def bump(rows, ra, dec, width_deg):
    cosines = vectors(rows) @ vectors({"ra": [ra], "dec": [dec]})[0]
    return np.exp((cosines - 1) / np.radians(width_deg) ** 2)


def write(path, columns, **cards):
    table = fits.BinTableHDU.from_columns(
        [fits.Column(*each[:2], array=each[2]) for each in columns]
    )
    table.header.update({"PIXTYPE": "HEALPIX", "COORDSYS": "C"} | cards)
    table.writeto(path, overwrite=True)
    return path


def levels_of(densities, probabilities):
    """For each pixel, the sum over all that are at least as dense."""
    order = np.argsort(-densities)
    last_tie = np.searchsorted(-densities[order], -densities, side="right") - 1
    return np.minimum(np.cumsum(probabilities[order])[last_tie], 1)


class Map(NamedTuple):
    """A file, and the credible level of each pixel of some order."""

    path: object
    order: int
    scheme: object
    levels: np.ndarray

    def at(self, rows):
        return self.levels[pixels_of(rows, self.order, self.scheme)]


def flat(path, density, order=5, ordering="NESTED", form="D", column="PROB"):
    scheme = ring if ordering == "RING" else nested
    values = density(centres(order, scheme))
    values = (values / values.sum()).astype("f4" if "E" in form else "f8")
    cells = values.reshape(-1, 1024) if "1024" in form else values
    write(path, [(column, form, cells)], ORDERING=ordering, NSIDE=2**order)
    return Map(path, order, scheme, levels_of(values, values.astype("f8")))


def multi_order(path, density, orders=range(2, 7)):
    """The densest quarter of each order's pixels is divided. The rows are in no order."""
    deepest, pixels, rows = orders[-1], np.arange(12 * 4 ** orders[0]), []
    for order in orders:
        values = density(centres(order))[pixels]
        kept = np.argsort(values)[: len(values) if order == deepest else 3 * len(values) // 4]
        rows += [
            (order, pixel, value) for pixel, value in zip(pixels[kept], values[kept], strict=True)
        ]
        pixels = (4 * np.delete(pixels, kept)[:, None] + np.arange(4)).ravel()
    np.random.default_rng(0).shuffle(rows)
    order, pixel, values = map(np.array, zip(*rows, strict=True))
    area = np.pi / 3 / 4.0**order
    values /= values @ area
    columns = [("UNIQ", "K", 4 * 4**order + pixel), ("PROBDENSITY", "D", values)]
    write(path, columns, ORDERING="NUNIQ", INDXSCHM="EXPLICIT")
    width = 4 ** (deepest - order)
    along = np.argsort(pixel * width)
    levels = np.repeat(levels_of(values, values * area)[along], width[along])
    return Map(path, deepest, nested, levels)


def in_maps(rows, maps, level=0.9):
    """The credible level of each pair of a row's id and a map's name."""
    ids = np.asarray(rows["id"]).tolist()
    each = ((name, zip(ids, it.at(rows), strict=True)) for name, it in maps.items())
    return {(id, name): own for name, levels in each for id, own in levels if own <= level}


def assert_levels(table, expected):
    assert table.column_names[:3] == ["left_id", "right_id", "credible_level"]
    left, right, levels = (column.to_pylist() for column in table.columns[:3])
    found = dict(zip(zip(left, right, strict=True), levels, strict=True))
    assert len(found) == len(table)
    assert found.keys() == expected.keys()
    assert [found[pair] for pair in expected] == pytest.approx([*expected.values()], abs=1e-11)
