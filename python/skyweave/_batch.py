"""The arguments of `Sky.ingest` that say what is done with a batch."""

import os
import uuid
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from skyweave import _arguments, _native
from skyweave._arguments import integer, radius_arcsec, text, wrong
from skyweave._call import Call
from skyweave._question import Question
from skyweave.errors import Error, InvalidInput, OutcomeUnknown, Unavailable
from skyweave.matches import Match
from skyweave.region_sets import Within


def matches(match: object, radius: object) -> list[tuple[str, Question]]:
    """The name of each table of a batch's receipt, and what it asks."""
    if isinstance(match, Mapping) and radius is None:
        wanted = [(text("a key of match", name), given) for name, given in match.items()]
    elif _has_match(match) or _has_match(radius):
        raise InvalidInput(
            "each Match needs a name, and has its own radius; write "
            "match={'optical': Match(1.0), 'infrared': 2.0}, and leave radius out"
        )
    else:
        wanted = _radii(match, radius)
    return [(name, _as_match(name, given)._asked(name)) for name, given in wanted]


def _as_match(name: str, given: object) -> Match | Within:
    if isinstance(given, Match | Within):
        return given
    return Match(_radius(f"match[{name!r}]", given))


def _radius(name: str, given: object) -> float | str:
    """Arcseconds, or the name of a column. A text such as "1" is a mistake for the first."""
    is_column = isinstance(given, str) and given.partition(":")[0].isidentifier()
    return str(given) if is_column else radius_arcsec(name, given)


def _has_match(given: object) -> bool:
    many = given.values() if isinstance(given, Mapping) else given
    many = many if isinstance(given, Mapping | list | tuple) else [given]
    return any(isinstance(item, Match | Within) for item in many)


def _radii(match: object, radius: object) -> list[tuple[str, float | str]]:
    """The catalogs that a batch is matched with, and the radius for each."""
    if isinstance(match, Mapping):
        raise wrong("radius", radius, "leave it out, for match has a radius for each catalog")
    catalogs = _arguments.texts("match", match)
    if not isinstance(radius, Mapping):
        if match is None and radius is not None:
            raise wrong("radius", radius, "name the catalogs in match, or leave it out")
        return [(name, _radius("radius", radius)) for name in catalogs]
    if match is None:
        catalogs = [text("a key of radius", name) for name in radius]
    if lacking := [name for name in catalogs if name not in radius]:
        raise wrong("radius", radius, f"give one for {lacking[0]!r} too")
    if surplus := [name for name in radius if name not in catalogs]:
        raise wrong("radius", radius, f"add {surplus[0]!r} to match, or leave it out")
    return [(name, _radius(f"radius[{name!r}]", radius[name])) for name in catalogs]


def part(given: object) -> tuple[int, int]:
    """Which part of a bulk load it is, and of how many."""
    index, count = _arguments.pair("part", given, "give (i, n) for part i, from 0, of n")
    count = integer("the n of part", count, 1, 2**20)
    return integer("the i of part", index, 0, count - 1), count


class SpareKey:
    """The key of a batch that was given none. That of files is made from their rows."""

    def __init__(self) -> None:
        self.text, self.is_known = str(uuid.uuid4()), True

    def for_table(
        self,
        table: object,
        sky: _native.Sky,
        batch: _native.Outgoing,
        call: Call,
        *,
        is_later: bool = False,
    ) -> _native.Outgoing:
        """The `batch` of `table`, ready to be sent. This may read all of its rows.

        If it `is_later` sent by an outbox, that reads them instead.
        """
        if not isinstance(table, str | os.PathLike):
            return batch
        if is_later:
            self.is_known = False
            return batch.keyed_later()
        batch, key = sky.keyed_by_rows(batch, call)
        self.text = key or self.text
        return batch


@contextmanager
def spare_key(given: str | None) -> Iterator[SpareKey]:
    """A key for a batch that was `given` none. Whatever interrupts its ingest is made to carry it.

    An interrupt can come after the commit, and only the key can then settle the doubt. Skyweave's
    own errors need nothing added, for they say whether the batch may be stored, and name the key.
    """
    key = SpareKey()
    try:
        yield key
    except BaseException as interrupt:
        if given is not None or not key.is_known or isinstance(interrupt, Error):
            raise
        doubt = OutcomeUnknown(
            f"the batch may have been committed; send it again with the key '{key.text}'"
        )
        doubt.__cause__ = interrupt.__cause__ or interrupt.__context__
        vars(interrupt).setdefault("key", key.text)
        raise interrupt from doubt


@contextmanager
def before_sending(key: str | None) -> Iterator[None]:
    """`Unavailable` says that a batch is not stored, but an earlier call may have used its key."""
    try:
        yield
    except Unavailable as error:
        if key is None:
            raise
        raise OutcomeUnknown(f"key '{key}' may have been used ({error}); send it again") from error
