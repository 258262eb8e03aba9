"""Finds the alerts that a catalog has already, by their ids and positions.

Offsets cannot tell that once a topic has been made again, or another program has stored some of it.
"""

import threading

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skyweave import NotFound, Sky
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
        is_stored = copies_stored(self._sky, self._catalog, alerts) > 0
        return alerts.where(~is_stored) if is_stored.any() else alerts


def copies_stored(sky: Sky, catalog: str, alerts: Alerts) -> np.ndarray:
    """For each of the `alerts`, how many rows of the `catalog` are the same one."""
    ids, (ra, dec) = alerts.table[alerts.id], alerts.degrees()
    places = pa.table({"id": np.arange(len(ids)), "ra": ra, "dec": dec})
    try:
        pairs = sky.match(places, catalog, _SAME_PLACE_ARCSEC, unit="deg", frame="icrs").to_arrow()
    except NotFound:
        return np.zeros(len(ids), int)
    own, theirs = (it.cast(pa.string()) for it in (ids.take(pairs["left_id"]), pairs["right_id"]))
    return np.bincount(pairs["left_id"].filter(pc.equal(own, theirs)).to_numpy(), None, len(ids))
