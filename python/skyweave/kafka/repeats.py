"""Finds the alerts that a catalog has already, by their ids and positions.

Offsets cannot tell that once a topic has been made again, or another program has stored some of it.
"""

import threading
from contextlib import suppress
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skyweave import InvalidInput, NotFound, Sky
from skyweave.kafka.alerts import Alerts

_SAME_PLACE_ARCSEC = 0.001


class Sieve:
    """Lets each alert through once. It lasts for one round, whose threads share it."""

    def __init__(self, sky: Sky, catalog: str) -> None:
        self._sky, self._catalog = sky, catalog
        self._passed: set[tuple[object, float, float]] = set()
        self._lock = threading.Lock()

    def first_of(self, alerts: Alerts) -> Alerts:
        """Those that have not come before in this round."""
        ra, dec = (half.tolist() for half in alerts.degrees())
        is_first = []
        with self._lock:
            for alert in zip(alerts.table[alerts.id].to_pylist(), ra, dec, strict=True):
                is_first.append(alert not in self._passed)
                self._passed.add(alert)
        return alerts if all(is_first) else alerts.where(is_first)

    def unstored(self, alerts: Alerts) -> Alerts:
        """Those that the catalog lacks."""
        is_stored = are_stored(self._sky, self._catalog, alerts)
        return alerts.where(~is_stored) if is_stored.any() else alerts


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
