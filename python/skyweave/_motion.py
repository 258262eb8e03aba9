"""The arguments that say how rows move, and at which epoch they are compared."""

from numbers import Real
from typing import Any

from skyweave._arguments import is_instance, pair, text, wrong

Declared = str | float
"""A column's name, or one number for every row."""


def declared(epoch: object, pm: object, prefix: str = "") -> dict[str, Any]:
    """The arguments `epoch` and `pm`, as fields of a `Names`."""
    if epoch is not None:
        remedy = "give a Julian year, one astropy Time, or a column's name"
        epoch = _name_or_number(f"{prefix}epoch", _as_year(epoch), remedy)
    if pm is not None:
        name, remedy = f"{prefix}pm", "give (east, north), each a column's name or mas/yr"
        pm = tuple(_name_or_number(name, half, remedy) for half in pair(name, pm, remedy))
    return {"epoch": epoch, "pm": pm}


def at_epoch(given: object) -> str | None:
    """The argument `at_epoch`, as the extension module takes it."""
    if given is None:
        return None
    remedy = "give a Julian year such as 2016.0, 'left' or 'right'"
    return str(_name_or_number("at_epoch", _as_year(given), remedy))


def _as_year(given: Any) -> object:
    return given.jyear if is_instance(given, "astropy.time", "Time") and given.isscalar else given


def _name_or_number(name: str, given: object, remedy: str) -> Declared:
    if isinstance(given, str):
        return text(name, given)
    if isinstance(given, bool) or not isinstance(given, Real):
        raise wrong(name, given, remedy)
    try:
        return float(given)
    except OverflowError:
        raise wrong(name, given, remedy) from None
