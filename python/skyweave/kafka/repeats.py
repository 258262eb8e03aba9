"""Finds the alerts that a catalog has already, by their ids and positions.

Offsets cannot tell that once a topic has been made again, or another program has stored some of it.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skyweave import InvalidInput, NotFound, Sky
from skyweave.kafka.alerts import Alerts

_SAME_PLACE_ARCSEC = 0.001

_Identity = tuple[object, float, float]


class Sieve:
    """Lets through only the alerts that a catalog lacks. A consumer's threads share it."""

    def __init__(self, sky: Sky, catalog: str) -> None:
        self._sky, self._catalog = sky, catalog
        self._claimed: set[_Identity] = set()
        self._freed = threading.Condition()

    @contextmanager
    def claiming(self, alerts: Alerts) -> Iterator[None]:
        """Waits until no other thread is storing any of these `alerts`, and keeps it so."""
        own = set(_identities(alerts))
        with self._freed:
            self._freed.wait_for(lambda: self._claimed.isdisjoint(own))
            self._claimed |= own
        try:
            yield
        finally:
            with self._freed:
                self._claimed -= own
                self._freed.notify_all()

    def unstored(self, alerts: Alerts) -> Alerts:
        """The first copy of each that the catalog lacks."""
        first_rows = {it: row for row, it in reversed(list(enumerate(_identities(alerts))))}
        is_kept = np.zeros(alerts.table.num_rows, bool)
        is_kept[list(first_rows.values())] = True
        is_kept &= ~are_stored(self._sky, self._catalog, alerts)
        return alerts if is_kept.all() else alerts.where(is_kept)


def _identities(alerts: Alerts) -> list[_Identity]:
    ra, dec = (half.tolist() for half in alerts.degrees())
    return list(zip(alerts.table[alerts.id].to_pylist(), ra, dec, strict=True))


def are_stored(sky: Sky, catalog: str, alerts: Alerts, at: int | None = None) -> np.ndarray:
    """For each of the `alerts`, whether the `catalog` has it, now or `at` some version."""
    ids, (ra, dec) = alerts.table[alerts.id], alerts.degrees()
    places = pa.table({"id": np.arange(len(ids)), "ra": ra, "dec": dec})
    is_stored = np.zeros(len(ids), bool)
    with suppress(NotFound):
        match = partial(sky.match, places, catalog, _SAME_PLACE_ARCSEC, unit="deg", frame="icrs")
        try:
            near = match(at=at, where=_between_its_ids(alerts))
        except InvalidInput:  # The catalog has other ids, and will say so when these are stored.
            near = match(at=at)
        rows, theirs = near.to_arrow().select(["left_id", "right_id"]).columns
        is_same = pc.equal(ids.take(rows).cast(pa.string()), theirs.cast(pa.string()))
        is_stored[rows.filter(is_same).to_numpy()] = True
    return is_stored


def _between_its_ids(alerts: Alerts) -> dict[str, str] | None:
    """Surveys' ids rise with time, so this spares the store from reading any older rows."""
    if not pa.types.is_integer((ids := alerts.table[alerts.id]).type):
        return None
    name = alerts.id.replace('"', '""')
    return {"right": f'"{name}" BETWEEN {pc.min(ids).as_py()} AND {pc.max(ids).as_py()}'}
