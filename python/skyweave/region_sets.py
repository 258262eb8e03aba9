"""Sets of named regions, and matching rows with them."""

import numbers
import os
from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass

from skyweave import _arguments, _native
from skyweave._arguments import is_instance, text, wrong
from skyweave._question import Pairing, Question
from skyweave.regions import Region, native_region


@dataclass(frozen=True)
class Within:
    """Pairs each row with every region of a set that holds it. `Sky.put_regions` makes the set.

    Give it to `Sky.ingest` in the dict `match`, or to `Sky.match` in place of a radius. The table
    has `left_id`, the region's name as `right_id`, and `credible_level`. For a map of probability,
    that is the total probability of the pixels that are at least as dense as the row's own. For
    any other region it is null.

    Attributes:
        level: A map holds only the places whose credible levels are no more than this, which is
            above 0 and up to 1. It does not matter to other regions.
        catalog: The set, if that is not the table's name in the dict. This lets one set be matched
            at two levels.

    >>> _ = sky.put_regions("watch", {"m31": skyweave.Cone(10.68, 41.27, 3)})
    >>> alerts = {"id": [101, 102], "ra": [10.0, 200.0], "dec": [41.0, -60.0]}
    >>> receipt = sky.ingest("alerts", alerts, match={"watch": skyweave.Within()})
    >>> receipt.matches["watch"].to_pylist()
    [{'left_id': 101, 'right_id': 'm31', 'credible_level': None}]
    """

    level: float = 0.9
    _: KW_ONLY
    catalog: str | None = None

    def __post_init__(self) -> None:
        is_number = isinstance(self.level, numbers.Real) and not isinstance(self.level, bool)
        if not (is_number and 0 < self.level <= 1):
            raise wrong("level", self.level, "give a number above 0 and up to 1, such as 0.9")
        if self.catalog is not None:
            text("catalog", self.catalog)

    def _asked(self, name: str) -> Question:
        """What it asks, as the table called `name`."""
        right = name if self.catalog is None else self.catalog
        pairing = Pairing(right, None, None, "all", 1, "matched", None, None, None)
        pairing = pairing._replace(credible_level=float(self.level))
        return Question.checked("", pairing, None, None, None, None)


def pairing_of(right: str | int, radius: object, *others: object) -> Pairing:
    """From the arguments of `Sky.match`, whose radius may be a `Within`."""
    if not isinstance(radius, Within):
        return Pairing.checked(right, radius, *others)
    if radius.catalog not in (None, right):
        raise wrong("catalog", radius.catalog, "leave it out, for the right side names the set")
    # The store refuses any of the others that has been given.
    pairing = Pairing.checked(right, 0, *others)
    return pairing._replace(radius_arcsec=None, credible_level=float(radius.level))


def checked_regions(regions: object) -> dict[str, _native.Region | str]:
    """The `regions` of `Sky.put_regions`, each as a shape or as the place of its file."""
    if not isinstance(regions, Mapping) or not regions:
        raise wrong("regions", regions, "give a dict from names to regions, with one at least")
    return {text("a key of regions", name): _region(name, it) for name, it in regions.items()}


def _region(name: str, given: object) -> _native.Region | str:
    argument = f"regions[{name!r}]"
    if isinstance(given, str | os.PathLike):
        return _arguments.place(argument, given)
    if not isinstance(given, Region) and not is_instance(given, "mocpy", "MOC"):
        raise wrong(argument, given, "give a Cone, Box, Polygon or MOC, or the path of a FITS file")
    return native_region(given)
