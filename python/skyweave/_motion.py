"""The arguments that say how rows move, how well they are known, and how they are compared."""

import math
from numbers import Real
from typing import Any

from skyweave._arguments import is_instance, items, measure, text, wrong

Declared = tuple[str | float, ...]
"""The values of one argument. Each is a column's name, or one number for every row."""

_FORMS = {
    "pm": ("(east, north)", [("mas/yr",) * 2]),
    "error": (
        "one value, (east, north) or (east, north, correlation)",
        [("arcsec",), ("arcsec",) * 2, ("arcsec", "arcsec", "")],
    ),
    "ellipse": ("(major, minor, angle)", [("arcsec", "arcsec", "deg")]),
    "pm_error": ("one value or (east, north)", [("mas/yr",), ("mas/yr",) * 2]),
}
"""How each argument is described, and the units of its values in each form that it may take."""


def declared(prefix: str, epoch: object, *others: object) -> dict[str, Any]:
    """`epoch`, and then `pm`, `error`, `ellipse` and `pm_error`, as fields of a `Names`."""
    fields: dict[str, Declared] = {}
    if epoch is not None:
        remedy = "give a Julian year, one astropy Time, or a column's name"
        fields["epoch"] = (_name_or_number(f"{prefix}epoch", _as_year(epoch), remedy),)
    for (argument, (described, forms)), given in zip(_FORMS.items(), others, strict=True):
        if given is not None:
            remedy = f"give {described}, each a column's name or a number"
            fields[argument] = _values(prefix + argument, given, forms, remedy)
    return fields


def at_epoch(given: object) -> str | None:
    """The argument `at_epoch`, as the extension module takes it."""
    if given is None:
        return None
    remedy = "give a Julian year such as 2016.0, 'left' or 'right'"
    return str(_name_or_number("at_epoch", _as_year(given), remedy))


def positive(name: str, given: object, remedy: str, most: float = math.inf) -> float:
    """A finite number above 0."""
    number = _name_or_number(name, given, remedy)
    if isinstance(number, str) or not (0 < number <= most and math.isfinite(number)):
        raise wrong(name, given, remedy)
    return number


def _values(name: str, given: object, forms: Any, remedy: str) -> Declared:
    is_single = isinstance(given, str | Real) or getattr(given, "ndim", 1) == 0
    values = [given] if is_single else items(name, given, remedy)
    for units in forms:
        if len(units) == len(values):
            return tuple(
                measure(name, value, unit)
                if is_instance(value, "astropy.units", "Quantity")
                else _name_or_number(name, value, remedy)
                for value, unit in zip(values, units, strict=True)
            )
    raise wrong(name, given, remedy)


def _as_year(given: Any) -> object:
    return given.jyear if is_instance(given, "astropy.time", "Time") and given.isscalar else given


def _name_or_number(name: str, given: object, remedy: str) -> str | float:
    if isinstance(given, str):
        return text(name, given)
    if isinstance(given, bool) or not isinstance(given, Real):
        raise wrong(name, given, remedy)
    try:
        return float(given)
    except OverflowError:
        raise wrong(name, given, remedy) from None
