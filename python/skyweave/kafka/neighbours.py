"""Cuts alerts into batches whose objects and pairs are the same as if each alert had come alone.

An object takes only one detection of a batch. A backlog has many visits' alerts of one star, and in
a single batch each of those would found an object of its own. And a pair inside a batch is given to
only one of its rows, which need not be the later. Pairs name their rows by id, so two alerts with
one id would each get the other's too.
"""

import itertools
from collections.abc import Iterator

import numpy as np

from skyweave import _batch, association
from skyweave.kafka.alerts import OFFSET, Alerts
from skyweave.kafka.settings import Consuming

_AXIS = np.array([0.36, 0.48, 0.8])
"""A unit vector, askew so that no row of a survey's grid is at one height along it."""


def batches_of(alerts: Alerts, settings: Consuming) -> Iterator[Alerts]:
    """Runs of the `alerts`, in none of which two messages bear on each other."""
    if not alerts.table.num_rows:
        return
    reach = _reach_arcsec(settings)
    for run in [alerts] if reach is None else without_rivals(alerts, reach):
        yield from _cut_after(run, _last_namesakes(run)) if settings.ingest["match"] else [run]


def _reach_arcsec(settings: Consuming) -> float | None:
    """How far apart two alerts can be and still bear on each other, if any can."""
    pairings = [question.pairing for _, question in _batch.matches(settings.ingest["match"], None)]
    own = [it.radius_arcsec for it in pairings if it and it.right == settings.catalog]
    if objects := association.asked(settings.ingest["associate"]):
        own.append(2 * objects[0])
    return max((radius for radius in own if radius is not None), default=None)


def without_rivals(alerts: Alerts, reach_arcsec: float) -> Iterator[Alerts]:
    """Runs of the `alerts`, in none of which two messages are within reach of each other."""
    # The slack is for rounding.
    reach_radians = 1.0005 * np.radians(reach_arcsec / 3600) + 1e-12
    return _cut_after(alerts, _last_neighbours(alerts, reach_radians))


def _cut_after(alerts: Alerts, rivals: np.ndarray) -> Iterator[Alerts]:
    """Cuts before each message that has a row whose rival is in the same run. Few rows have any."""
    offsets = alerts.table[OFFSET].to_numpy()
    first_of_message = np.searchsorted(offsets, offsets)
    cuts = [0]
    for row in np.flatnonzero(rivals >= 0):
        if rivals[row] >= cuts[-1]:
            cuts.append(int(first_of_message[row]))
    for start, end in itertools.pairwise([*cuts, len(offsets)]):
        yield alerts.part(start, end)


def _last_namesakes(alerts: Alerts) -> np.ndarray:
    """For each row, the last one before it with its id, if that is of another message, or -1."""
    ids, offsets = (alerts.table[name].to_numpy() for name in (alerts.id, OFFSET))
    order, last = np.argsort(ids, kind="stable"), np.full(len(ids), -1)
    early, late = order[:-1], order[1:]
    is_namesake = (ids[early] == ids[late]) & (offsets[early] != offsets[late])
    last[late[is_namesake]] = early[is_namesake]
    return last


def _last_neighbours(alerts: Alerts, reach_radians: float) -> np.ndarray:
    """For each row, the last row of an earlier message that is within reach, or else -1."""
    ra, dec = np.radians(alerts.degrees())
    offsets = alerts.table[OFFSET].to_numpy()
    points = np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], axis=1)
    heights = (points * _AXIS).sum(axis=1)
    order = np.argsort(heights)
    heights, last, lower = heights[order], np.full(len(order), -1), np.arange(len(order))
    for step in itertools.count(1):
        lower = lower[lower + step < len(order)]
        lower = lower[heights[lower + step] - heights[lower] <= reach_radians]
        if not len(lower):
            break
        early, late = np.sort([order[lower], order[lower + step]], axis=0)
        is_near = np.linalg.norm(points[early] - points[late], axis=1) <= reach_radians
        is_near &= offsets[early] != offsets[late]
        np.maximum.at(last, late[is_near], early[is_near])
    return last
