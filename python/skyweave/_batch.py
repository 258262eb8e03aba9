"""The arguments of `Sky.ingest` that say what is done with a batch."""

from collections.abc import Mapping

from skyweave import _arguments
from skyweave._arguments import integer, radius_arcsec, text, wrong


def matches(match: object, radius: object) -> list[tuple[str, float]]:
    """The catalogs that a batch is matched with, and the radius for each."""
    catalogs = _arguments.texts("match", match)
    if not isinstance(radius, Mapping):
        if match is None and radius is not None:
            raise wrong("radius", radius, "name the catalogs in match, or leave it out")
        return [(name, radius_arcsec("radius", radius)) for name in catalogs]
    if match is None:
        catalogs = [text("a key of radius", name) for name in radius]
    if lacking := [name for name in catalogs if name not in radius]:
        raise wrong("radius", radius, f"give one for {lacking[0]!r} too")
    if surplus := [name for name in radius if name not in catalogs]:
        raise wrong("radius", radius, f"add {surplus[0]!r} to match, or leave it out")
    return [(name, radius_arcsec(f"radius[{name!r}]", radius[name])) for name in catalogs]


def part(given: object) -> tuple[int, int]:
    """Which part of a bulk load it is, and of how many."""
    index, count = _arguments.pair("part", given, "give (i, n) for part i, from 0, of n")
    count = integer("the n of part", count, 1, 2**20)
    return integer("the i of part", index, 0, count - 1), count
