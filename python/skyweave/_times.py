"""Arguments that name a version, by its number or by a time."""

from __future__ import annotations

import re
from datetime import date, datetime, timedelta, timezone
from typing import Any

from skyweave import _native
from skyweave._arguments import integer, is_instance, wrong
from skyweave._call import Call

At = int | datetime | str
"""A version, or a time that stands for the last version committed by then."""

_START_OF_1970 = datetime(1970, 1, 1, tzinfo=timezone.utc)


def checked(at: Any, name: str = "at") -> int | str | None:
    """A version's number, or a time in ISO 8601."""
    if is_instance(at, "astropy.time", "Time") and at.isscalar:
        at = at.utc.to_datetime(leap_second_strict="silent")
    if isinstance(at, str):
        at = _parsed(at, name)
    if isinstance(at, date):
        return at.isoformat()
    return None if at is None else integer(name, at, 0, 2**64 - 1)


def _parsed(text: str, name: str) -> datetime:
    # Python 3.10 reads neither a Z nor a fraction of other than three or six digits.
    plain = re.sub(r"\.(\d+)", lambda digits: f".{digits[1]:0<6.6}", re.sub("Z$", "+00:00", text))
    try:
        return datetime.fromisoformat(plain)
    except ValueError:
        raise wrong(name, text, "give a version, or a time such as 2027-01-10T06:30:00Z") from None


def version_at(at: int | str | None, native: _native.Sky, call: Call) -> int | None:
    """The version that a `checked` argument stands for."""
    return native.version_at(at, call) if isinstance(at, str) else at


def from_microseconds(count: int | None) -> datetime | None:
    """A time as the engine gives it."""
    return None if count is None else _START_OF_1970 + timedelta(microseconds=count)
