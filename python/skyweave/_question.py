"""A query's arguments, checked and in the form that the extension module takes."""

from collections.abc import Mapping
from typing import NamedTuple

from skyweave import _arguments, _motion, _native, _times
from skyweave._arguments import wrong
from skyweave.priors import Prior
from skyweave.records import Catalog
from skyweave.regions import native_region


class Pairing(NamedTuple):
    """The right side of a match, and which pairs are wanted."""

    right: str | int
    radius_arcsec: float | None
    own_radii: tuple[str, bool] | None
    find: str
    k: int
    keep: str
    at_epoch: str | None
    sigma: float | None
    prior: tuple[float, float | None, int] | None
    credible_level: float | None = None
    """If set, the right side is a set of regions."""

    @classmethod
    def checked(
        cls,
        right: str | int,
        radius: object,
        find: object,
        k: object,
        keep: object,
        at_epoch: object,
        sigma: object,
        prior: object,
        by: object,
    ) -> "Pairing":
        """From the arguments of `Sky.match`."""
        find = _arguments.choice("find", find, "all", "nearest", "mutual", "best")
        if k is not None and find != "nearest":
            raise wrong("k", k, f"leave it out with find={find!r}, or set find='nearest'")
        if not isinstance(prior, Prior | None):
            raise wrong("prior", prior, "give a skyweave.Prior, such as Prior(completeness=0.9)")
        is_unlimited = radius is None and (sigma is not None or find == "nearest")
        is_scaled = _arguments.choice("by", by, "separation", "scaled") == "scaled"
        column = _arguments.text("radius", radius) if isinstance(radius, str) else None
        if is_scaled and (column is None or find != "nearest"):
            raise wrong("by", by, "name a column as the radius, and set find='nearest'")
        return cls(
            right,
            None if is_unlimited or column else _arguments.radius_arcsec("radius", radius),
            (column, is_scaled) if column else None,
            find,
            1 if k is None else _arguments.integer("k", k, 1, 65_535),
            _arguments.choice("keep", keep, "matched", "left", "unmatched", "both"),
            _motion.at_epoch(at_epoch),
            None if sigma is None else _motion.positive("sigma", sigma, "give a number above 0"),
            prior and (prior.completeness, prior.density, prior.order),
        )


class Question(NamedTuple):
    """A search or, with a pairing, a match. A side is a catalog's name or an upload's index."""

    left: str | int
    pairing: Pairing | None
    region: _native.Region | None
    columns: list[str]
    conditions: list[tuple[str | None, str]]
    at: int | str | None
    batch: str | None

    @classmethod
    def checked(
        cls,
        left: str | int,
        pairing: Pairing | None,
        region: object,
        columns: object,
        where: object,
        at: object,
        batch: object = None,
    ) -> "Question":
        """From the arguments of `Sky.match` or `Sky.search`."""
        sides = ("left", "right") if pairing else ("left",)
        return cls(
            left,
            pairing,
            None if region is None else native_region(region),
            [
                f"{side}.{name}" if side and pairing else name
                for side, names in _by_side("columns", columns, sides)
                for name in _arguments.texts("columns", names)
            ],
            [
                (side, _arguments.text("where", sql))
                for side, sql in _by_side("where", where, sides)
            ],
            _times.checked(at),
            None if batch is None else _arguments.text("batch", batch),
        )


class Grouping(NamedTuple):
    """Some catalogs whose rows are to be put in groups."""

    catalogs: list[str]
    radius_arcsec: float
    at_epoch: str | None
    at: int | str | None


class Statement(NamedTuple):
    """SQL, and what it calls each upload."""

    text: str
    uploads: list[str]
    at: int | str | None
    is_filter: bool = False
    """Whether it is built round a `where`, in which a quotient of integers keeps its fraction."""

    @classmethod
    def checked(cls, text: object, tables: object, at: object) -> "Statement":
        """From the arguments of `Sky.sql`."""
        if not isinstance(tables, Mapping):
            raise wrong("tables", tables, "give a dict from names to tables")
        names = [_arguments.text("a key of tables", name) for name in tables]
        return cls(_arguments.text("text", text), names, _times.checked(at))

    @classmethod
    def of_density(cls, catalog: Catalog, order: int, where: object) -> "Statement":
        """The number of `rows` in each `cell` of `order` that has any."""
        name, ra, dec = (
            '"{}"'.format(str(word).replace('"', '""'))
            for word in (catalog.name, catalog.ra, catalog.dec)
        )
        cell = f"healpix({order}, {ra}, {dec})"
        condition = "true" if where is None else _arguments.text("where", where)
        chosen = f"FROM {name} WHERE {condition}\nGROUP BY {cell}"
        return cls(f'SELECT {cell} AS cell, count(*) AS "rows" {chosen}', [], None, True)


def version(at: object, name: str = "at") -> int | None:
    """An argument that names a version."""
    return None if at is None else _arguments.integer(name, at, 0, 2**64 - 1)


def _by_side(name: str, value: object, sides: tuple[str, ...]) -> list[tuple[str | None, object]]:
    """What was given for each side, or for no side in particular."""
    if not isinstance(value, Mapping):
        return [] if value is None else [(None, value)]
    return [
        (_arguments.choice(f"a key of {name}", side, *sides), given)
        for side, given in value.items()
        if given is not None
    ]
