"""The choices that a table leaves open, checked and in the form that the extension module takes."""

from collections.abc import Mapping
from numbers import Integral, Real
from typing import Any

from skyweave._arguments import text, texts, wrong


def choices(hdu: Any, null: Any, as_text: Any, prefix: str = "") -> dict[str, Any]:
    """The fields of `Names` for the arguments whose names are these after `prefix`."""
    hdu = str(hdu) if isinstance(hdu, Integral) else hdu
    return {
        "hdu": None if hdu is None else text(prefix + "hdu", hdu),
        "null": None if null is None else _nulls(prefix + "null", null),
        "as_text": None if as_text is None else texts(prefix + "as_text", as_text),
    }


def _nulls(name: str, given: Any) -> list[tuple[str | None, str]]:
    """Each value as text, after the column that it is for, unless it is for all."""
    found = []
    for column, values in given.items() if isinstance(given, Mapping) else [(None, given)]:
        for value in values if isinstance(values, list | tuple | set) else [values]:
            if isinstance(value, bool) or not isinstance(value, str | Real):
                raise wrong(
                    name, value, "give a number, a text, a list of them, or a dict by column"
                )
            found.append((None if column is None else text(f"a key of {name}", column), str(value)))
    return found
