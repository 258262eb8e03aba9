"""Checks of single arguments. Each returns a plain value, or names the argument and the remedy."""

import math
import numbers
import os
import reprlib
import sys
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

from skyweave import _native
from skyweave.errors import InvalidInput


def wrong(name: str, value: object, remedy: str) -> InvalidInput:
    """The error for an argument that cannot have this value."""
    return InvalidInput(f"{name} is {reprlib.repr(value)}; {remedy}")


def is_instance(value: object, module: str, *kinds: str) -> bool:
    """`isinstance` for an optional library. If nobody imported it, `value` is not from it."""
    library = sys.modules.get(module)
    return library is not None and isinstance(value, (*[getattr(library, it, ()) for it in kinds],))


def is_coordinate(value: Any) -> bool:
    """Whether it is a `SkyCoord`, or one of astropy's frames with positions in it."""
    kinds = ("SkyCoord", "BaseCoordinateFrame")
    return is_instance(value, "astropy.coordinates", *kinds) and value.has_data


def in_icrs(coordinate: Any) -> tuple[Any, Any]:
    """The RA and declination of a coordinate in any frame, as quantities."""
    from astropy.coordinates import UnitSphericalRepresentation

    if is_only_turned(coordinate):
        # A distance of 0 would lose the direction.
        direction = UnitSphericalRepresentation(coordinate.data.lon, coordinate.data.lat)
        coordinate = coordinate.realize_frame(direction)
    position = icrs_frame(coordinate).spherical
    return position.lon, position.lat


def is_only_turned(coordinate: Any) -> bool:
    """Whether it has angles in another frame with the origin of ICRS, where no distance matters."""
    name = getattr(coordinate, "frame", coordinate).name
    is_turned = name.startswith(("fk4", "fk5", "barycentric")) or name.endswith("galactic")
    return is_turned and hasattr(coordinate.data, "lon")


def icrs_frame(coordinate: Any) -> Any:
    """A coordinate in any frame as an ICRS one, whose parts have their usual names."""
    from astropy.coordinates import ConvertError, SkyCoord

    try:
        icrs = SkyCoord(coordinate).icrs.frame
    except (AttributeError, ConvertError, TypeError, ValueError) as cause:
        raise InvalidInput(
            f"a coordinate cannot be taken to ICRS ({cause}); give its frame all its attributes"
        ) from cause
    return icrs.replicate(representation_type="spherical", differential_type="sphericalcoslat")


def text(name: str, value: object) -> str:
    """A string that UTF-8 can hold."""
    if not isinstance(value, str) or not (value.isascii() or _has_no_surrogate(value)):
        raise wrong(name, value, "give a string")
    return str.__str__(value)


def _has_no_surrogate(value: str) -> bool:
    return not any("\ud800" <= letter <= "\udfff" for letter in value)


def items(name: str, value: object, remedy: str) -> list[Any]:
    """The members of a list, or of anything like one."""
    # A single quantity, like any array of no dimensions, claims to be iterable.
    is_single = isinstance(value, str | bytes | Mapping) or getattr(value, "ndim", 1) == 0
    if is_single or not isinstance(value, Iterable):
        raise wrong(name, value, remedy)
    return list(value)


def pair(name: str, value: object, remedy: str) -> tuple[Any, Any]:
    """Exactly two of anything."""
    members = items(name, value, remedy)
    if len(members) != 2:
        raise wrong(name, value, remedy)
    return members[0], members[1]


def texts(name: str, value: object) -> list[str]:
    """No string, one string or a list of them."""
    if value is None:
        return []
    many = [value] if isinstance(value, str) else items(name, value, "give a name or a list")
    return [text(f"an item of {name}", item) for item in many]


def choice(name: str, value: object, *choices: str) -> str:
    """One of a few words."""
    if not isinstance(value, str) or value not in choices:
        raise wrong(name, value, f"give one of {', '.join(map(repr, choices))}")
    return value


def flag(name: str, value: object) -> bool:
    """A truth value, and not merely something that has one."""
    if not isinstance(value, bool) and not is_instance(value, "numpy", "bool_"):
        raise wrong(name, value, "give True or False")
    return bool(value)


def integer(name: str, value: object, lowest: int, highest: int) -> int:
    """A whole number in an inclusive range."""
    is_whole = isinstance(value, numbers.Integral) and not isinstance(value, bool)
    if not is_whole or not lowest <= int(value) <= highest:
        raise wrong(name, value, f"give a whole number from {lowest:,} to {highest:,}")
    return int(value)


def measure(
    name: str, value: Any, unit: str, lowest: float = -math.inf, highest: float = math.inf
) -> float:
    """A bare number of `unit`, or an astropy quantity converted to it, in an inclusive range."""
    number = value
    if is_instance(value, "astropy.units", "Quantity") and value.isscalar:
        number = _converted(value, unit) if value.unit.is_equivalent(unit) else None
    if isinstance(number, numbers.Real) and not isinstance(number, bool):
        with suppress(OverflowError):
            if math.isfinite(number) and lowest <= float(number) <= highest:
                return float(number)
    bounds = f" from {lowest:g} to {highest:g}" if highest < math.inf else ""
    raise wrong(name, value, f"give a finite number of {unit}{bounds}, or such a quantity")


def _converted(quantity: Any, unit: str) -> Any:
    """Degrees and arcseconds are converted as the engine converts the distances that it reports.

    astropy rounds them otherwise, and a row on the boundary could then be left out.
    """
    if isinstance(quantity.value, numbers.Real):
        if unit == "deg" and quantity.unit == "arcsec":
            return float(quantity.value) / 3600
        if unit == "arcsec" and quantity.unit == "deg":
            return _native.arcsec_up_to_degrees(float(quantity.value))
    return quantity.to_value(unit)


def radius_arcsec(name: str, value: object) -> float:
    """A match's radius, or a margin's width."""
    return measure(name, value, "arcsec", 0, 3600)


def timeout_seconds(value: object) -> float | None:
    """How long a call may take, or None for as long as it needs."""
    if value is None or (isinstance(value, float) and value == math.inf):
        return None
    try:
        return measure("timeout", value, "second", 0)
    except InvalidInput:
        raise wrong("timeout", value, "give a number of seconds from 0 up, or None") from None


def path(name: str, value: object) -> str:
    """An absolute path, so that a lazy result survives a change of directory."""
    given = os.fsdecode(value) if isinstance(value, str | os.PathLike) else ""
    if not given or "\0" in given:
        raise wrong(name, value, "give a path")
    return os.path.join(os.getcwd(), os.path.expanduser(given))


def place(name: str, value: object) -> str:
    """Where to read from: an address as it is, or else an absolute path."""
    is_address = isinstance(value, str) and value.startswith(("s3://", "http://", "https://"))
    return str(value) if is_address else path(name, value)
