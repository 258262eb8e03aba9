"""Stores only the alerts that a catalog has never had, which are known by their ids and positions.

A look finds those that the catalog shows. The commit of the rest says when that look was made, and
the store refuses it if any of them has come since, or was there before and has been taken out.
"""

import zlib
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skyweave import InvalidInput, NotFound, Receipt, Sky
from skyweave.kafka.alerts import Alerts
from skyweave.kafka.chain import summary_of

_SAME_PLACE_ARCSEC = 0.001

Identity = tuple[object, float, float]


class Look(NamedTuple):
    """Which of some alerts a catalog showed at a `version`."""

    version: int
    is_stored: np.ndarray


def identities_of(alerts: Alerts) -> list[Identity]:
    """The id and the position of each."""
    ra, dec = (half.tolist() for half in alerts.degrees())
    return list(zip(alerts.table[alerts.id].to_pylist(), ra, dec, strict=True))


def look_for(sky: Sky, catalog: str, alerts: Alerts) -> Look | None:
    """None if the look's version has expired or was lost before its answer was read."""
    ids, (ra, dec) = alerts.table[alerts.id], alerts.degrees()
    places = pa.table({"id": np.arange(len(ids)), "ra": ra, "dec": dec})
    is_stored = np.zeros(len(ids), bool)
    match = partial(sky.match, places, catalog, _SAME_PLACE_ARCSEC, unit="deg", frame="icrs")
    try:
        try:
            near = match(where=_between_its_ids(alerts))
        except InvalidInput:  # The catalog has other ids, and will say so when these are stored.
            near = match()
        rows, theirs = near.to_arrow().select(["left_id", "right_id"]).columns
    except NotFound:
        return None if summary_of(sky, catalog) else Look(0, is_stored)
    is_same = pc.equal(ids.take(rows).cast(pa.string()), theirs.cast(pa.string()))
    is_stored[rows.filter(is_same).to_numpy()] = True
    return Look(near.version, is_stored)


def ingest_if_new(
    sky: Sky, catalog: str, alerts: Alerts, look: Look, **options: Any
) -> Receipt | list[Identity]:
    """Stores `alerts` that the `look` did not find. If it no longer holds or the key is in use,
    this stores nothing, and gives those of the alerts that are now known to have been taken out.
    """
    identities = identities_of(alerts)
    # A ledger below level 2 tells rivals by these. Two that are equal by chance cost another look.
    hashes = [zlib.crc32(repr(identity).encode()) for identity in identities]
    with sky._outgoing(catalog, alerts.table, **options) as (native, batch, call, receipt_of):
        fields, taken_out = native.ingest_new(batch(), (look.version, hashes), call)
        return receipt_of(fields) if fields else [identities[row] for row in taken_out]


def _between_its_ids(alerts: Alerts) -> dict[str, str] | None:
    """Surveys' ids rise with time, so this spares the store from reading any older rows."""
    if not pa.types.is_integer((ids := alerts.table[alerts.id]).type):
        return None
    name = alerts.id.replace('"', '""')
    return {"right": f'"{name}" BETWEEN {pc.min(ids).as_py()} AND {pc.max(ids).as_py()}'}
