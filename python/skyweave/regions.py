"""Parts of the sky, boundaries included. Angles are ICRS degrees, or astropy quantities."""

from __future__ import annotations

import os
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, overload

from skyweave import _arguments, _native
from skyweave._arguments import (
    in_icrs,
    integer,
    is_coordinate,
    is_instance,
    items,
    measure,
    pair,
    wrong,
)

if TYPE_CHECKING:
    from astropy.coordinates import SkyCoord

_DEEPEST_ORDER = 29


class Region:
    """A `Cone`, `Box`, `Polygon` or `MOC`. It is checked when it is made, and never changes."""

    def __init__(self, shape: str, *values: Any):
        self._definition = (shape, *values)
        self._native: _native.Region = getattr(_native.Region, shape)(*values)

    def __getstate__(self) -> tuple[Any, ...]:
        return self._definition

    def __setstate__(self, definition: tuple[Any, ...]) -> None:
        Region.__init__(self, *definition)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Region) and self._definition == other._definition

    def __hash__(self) -> int:
        return hash(self._definition)

    def __repr__(self) -> str:
        values = ", ".join(map(repr, self._definition[1:]))
        return f"{type(self).__name__}({values if len(values) < 200 else values[:200] + '...'})"


class Cone(Region):
    """Everything within `radius_deg` of a position, which may be a `SkyCoord` in any frame.

    >>> Cone(83.8, -5.4, 30 * u.arcmin)
    Cone(83.8, -5.4, 0.5)
    >>> from astropy.coordinates import SkyCoord
    >>> round(Cone(SkyCoord(0, 0, unit="deg", frame="galactic"), 2 * u.deg).ra, 3)
    266.405
    """

    @overload
    def __init__(self, centre: SkyCoord, /, radius_deg: Any): ...

    @overload
    def __init__(self, ra: Any, dec: Any, radius_deg: Any): ...

    def __init__(self, ra: Any, dec: Any = None, radius_deg: Any = None):
        if is_coordinate(ra):
            if ra.size != 1 or (dec is None) == (radius_deg is None):
                raise wrong("the centre", ra, "give one position, and then only a radius")
            radius_deg = dec if radius_deg is None else radius_deg
            ra, dec = in_icrs(ra.reshape(()))
        radius = measure("radius_deg", radius_deg, "deg", 0, 180)
        super().__init__("cone", _ra("ra", ra), _dec("dec", dec), radius)

    @property
    def ra(self) -> float:
        """The right ascension of the centre."""
        return self._definition[1]

    @property
    def dec(self) -> float:
        """The declination of the centre."""
        return self._definition[2]

    @property
    def radius_deg(self) -> float:
        """The radius."""
        return self._definition[3]


class Box(Region):
    """A range of RA and of declination. RA runs east from `ra_min`, through 0 if need be.

    >>> Box(350, 10, -5, 5)
    Box(350.0, 10.0, -5.0, 5.0)
    """

    def __init__(self, ra_min: Any, ra_max: Any, dec_min: Any, dec_max: Any):
        south = _dec("dec_min", dec_min)
        north = measure("dec_max", dec_max, "deg", south, 90)
        super().__init__("rectangle", _ra("ra_min", ra_min), _ra("ra_max", ra_max), south, north)


class Polygon(Region):
    """A polygon with great-circle edges, convex or not, that fits in a hemisphere.

    It may not cross or touch itself, or go round twice. Its vertices are pairs of RA and
    declination, or a `SkyCoord`. The last may repeat the first.

    >>> Polygon([(0, 0), (10, 0), (5, 8)])
    Polygon(((0.0, 0.0), (10.0, 0.0), (5.0, 8.0)))
    """

    def __init__(self, vertices: Iterable[tuple[Any, Any]] | SkyCoord):
        if is_coordinate(vertices):
            vertices = zip(*in_icrs(vertices.ravel()), strict=True)
        checked = []
        for index, vertex in enumerate(items("vertices", vertices, "give a list of (ra, dec)")):
            name = f"vertices[{index}]"
            ra, dec = pair(name, vertex, "give (ra, dec)")
            checked.append((_ra(f"the RA of {name}", ra), _dec(f"the dec of {name}", dec)))
        super().__init__("polygon", tuple(checked))


class MOC(Region):
    """A multi-order coverage map of NESTED HEALPix cells.

    It is made from the path of a FITS file, from the IVOA's text, from half-open ranges of order-29
    indices (such as a result's `missing`), from cells of one `order`, or from a `mocpy.MOC`. It may
    have up to a million separate ranges.

    >>> text = MOC("3/10-12 4/200")
    >>> ranges = MOC([(0, 4**29)])
    >>> cells = MOC([10, 11, 12], order=3)
    """

    def __init__(self, cells: Any = None, *, order: int | None = None, ranges: Any = None):
        if (cells is None) == (ranges is None):
            raise wrong("cells", cells, "give a MOC either cells or ranges")
        given = ranges if cells is None else cells
        if order is not None:
            order = integer("order", order, 0, _DEEPEST_ORDER)
            indices = items("cells", cells, "with order, give a list of NESTED indices")
            last = 12 * 4**order - 1
            indices = tuple(integer("an item of cells", index, 0, last) for index in indices)
            super().__init__("moc_of_cells", order, indices)
        elif isinstance(given, os.PathLike) or (isinstance(given, str) and "." in given):
            ranges = _native.Region.ranges_in_file(_arguments.place("cells", given))
            super().__init__("moc_of_ranges", tuple(ranges))
        elif isinstance(given, str):
            super().__init__("moc_of_text", _arguments.text("cells", given))
        else:
            given = given.to_depth29_ranges if is_instance(given, "mocpy", "MOC") else given
            remedy = "give text like '3/10-12', ranges of order-29 indices, or cells and order="
            super().__init__(
                "moc_of_ranges",
                tuple(_range(each, remedy) for each in items("cells", given, remedy)),
            )


def native_region(region: object) -> _native.Region:
    """The `region` argument of a query."""
    if is_instance(region, "mocpy", "MOC"):
        region = MOC(region)
    if not isinstance(region, Region):
        raise wrong("region", region, "give a Cone, Box, Polygon or MOC, or None for the whole sky")
    return region._native


def _ra(name: str, value: object) -> float:
    return measure(name, value, "deg")


def _dec(name: str, value: object) -> float:
    return measure(name, value, "deg", -90, 90)


def _range(value: object, remedy: str) -> tuple[int, int]:
    start, end = pair("a range of the MOC", value, remedy)
    start = integer("the start of a range", start, 0, 12 * 4**_DEEPEST_ORDER)
    return start, integer("the end of a range", end, start, 12 * 4**_DEEPEST_ORDER)
