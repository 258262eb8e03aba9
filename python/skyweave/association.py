"""How the detections of a batch get their objects."""

from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass
from functools import partial
from typing import Any, Literal

from skyweave._arguments import integer, radius_arcsec, text, wrong

Options = tuple[str, str | None, str | None, str | None]


@dataclass(frozen=True)
class Associate:
    """Give one of these to `Sky.ingest` as its `associate`, and each row gets an `object_id`.

    The objects are in the catalog `NAME@objects`, with their `detections`, `first_time` and
    `last_time`. A catalog keeps the `position`, `new_id` and `time` of its first batch with
    `associate`, and refuses a batch with others.

    Attributes:
        radius: How far a detection may be from its object, as arcseconds or an astropy angle.
        position: With `"mean"`, an object moves to the mean of its detections. With `"first"`,
            it stays where it was founded.
        new_id: The column of 64-bit integers from which a new object takes its id. An id that
            another object has is a `Conflict`. By default the store gives ids, above all that have
            been used.
        found_where: A condition in SQL. Only a detection that meets it may found an object. The
            others still compete for existing objects, and have a null `object_id` if they get none.
        time: A column of numbers. An object's `first_time` and `last_time` are the least and the
            greatest of its detections' values, as 64-bit floats.

    >>> rule = skyweave.Associate(1.0, new_id="id", found_where="snr > 5", time="mjd")
    >>> visit = {"id": [71, 72], "ra": [10.0, 11.0], "dec": [0, 0], "snr": [9, 3], "mjd": [1, 1]}
    >>> sky.ingest("sources", visit, associate=rule).objects.to_pydict()
    {'id': [71, 72], 'object_id': [71, None]}
    """

    radius: Any
    _: KW_ONLY
    position: Literal["mean", "first"] = "mean"
    new_id: str | None = None
    found_where: str | None = None
    time: str | None = None

    def __post_init__(self) -> None:
        radius_arcsec("radius", self.radius)
        if text("position", self.position) not in ("mean", "first"):
            raise wrong("position", self.position, "give 'mean' or 'first'")
        for argument in ("new_id", "found_where", "time"):
            if (given := getattr(self, argument)) is not None:
                text(argument, given)


def asked(associate: object) -> tuple[float, Options | None] | None:
    """The radius in arcseconds of an `associate`, and its options unless it is only that."""
    if isinstance(associate, Associate):
        options = associate.position, associate.new_id, associate.time, associate.found_where
        return radius_arcsec("radius", associate.radius), options
    return None if associate is None else (radius_arcsec("associate", associate), None)


def pairs_in(duplicates: object) -> list[tuple[int, int]]:
    """The id of each of the `duplicates`, with that of the object to keep."""
    if not isinstance(duplicates, Mapping):
        raise wrong("duplicates", duplicates, "give a dict such as {duplicate: kept}")
    checked = partial(integer, "an id in duplicates", lowest=-(2**63), highest=2**63 - 1)
    return [(checked(gone), checked(kept)) for gone, kept in duplicates.items()]
