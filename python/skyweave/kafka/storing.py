"""Stores the alerts of one partition, and finds the messages to blame if the store refuses them."""

import uuid
from collections.abc import Callable
from functools import cache

import numpy as np

from skyweave import Conflict, InvalidInput, Sky
from skyweave.kafka.alerts import OFFSET, Alerts, Refuse
from skyweave.kafka.chain import Chain, Link, PlaceLost
from skyweave.kafka.neighbours import reach_arcsec, without_rivals
from skyweave.kafka.repeats import Sieve, are_stored
from skyweave.kafka.settings import Consuming


class Storer:
    """Adds to one chain during one round.

    `settle(offset)` must make sure that the bad messages before an offset have been reported.
    """

    def __init__(
        self,
        sky: Sky,
        settings: Consuming,
        chain: Chain,
        sieve: Sieve,
        bad: tuple[Refuse, Callable[[int], None]],
    ) -> None:
        self._sky, self._settings, self._chain, self._sieve = sky, settings, chain, sieve
        self._refuse, self._settle = bad
        self.stored: dict[Link, Alerts] = {}

    def store(self, alerts: Alerts) -> None:
        """Stores those of the `alerts` that the catalog lacks."""
        pending, is_sound = [alerts], cache(lambda: self._are_columns_sound(alerts))
        with self._sieve.claiming(alerts):
            while pending:
                if (part := pending.pop()).table.num_rows:
                    pending += reversed(self._store_until_refused(part, is_sound))

    def has_rival_among(self, links: list[Link]) -> bool:
        """Whether any of these is another run's batch of the same partition."""
        return any(it.key.startswith(self._chain.prefix) and it not in self.stored for it in links)

    def take_back_repeats(self) -> None:
        """Takes out of its own batches the alerts that an earlier version had already.

        Keys keep two runs apart only within one chain. A run that was paused during a restore can
        add to a chain that was lost, while its successor stores the same alerts. The later yields.
        """
        sky, catalog = self._sky, self._settings.catalog
        for link, alerts in self.stored.items():
            if (
                link.is_in(sky, catalog)
                and (repeats := are_stored(sky, catalog, alerts, link.version - 1)).any()
            ):
                self._ingest(alerts.where(~repeats), f"{link.key}/mended", replaces=link.key)

    def _store_until_refused(self, alerts: Alerts, is_sound: Callable[[], bool]) -> list[Alerts]:
        """Gives what is left to store, in order. A refused batch is halved to find the blame.

        What is left is sifted again, because a later copy of an alert that was refused may be good.
        """
        fresh, reach = self._sieve.unstored(alerts), reach_arcsec(self._settings)
        if not fresh.table.num_rows:
            return []
        for batch in [fresh] if reach is None else without_rivals(fresh, reach):
            if (refusal := self._refusal_of(batch)) is None:
                continue
            offsets, suspects = alerts.table[OFFSET].to_numpy(), np.unique(batch.table[OFFSET])
            is_left = offsets >= suspects[0]
            if is_sound() and len(suspects) > 1:
                is_late = offsets >= suspects[len(suspects) // 2]
                return [alerts.where(is_left & ~is_late), alerts.where(is_late)]
            is_bad = offsets == suspects[0] if is_sound() else is_left
            for offset in offsets[is_bad].tolist():
                self._refuse(offset, f"the store refuses it: {refusal}")
            return [alerts.where(is_left & ~is_bad)]
        return []

    def _refusal_of(self, batch: Alerts) -> str | None:
        """Adds the `batch` to the chain, or else says why the store will not have it."""
        self._settle(batch.table[OFFSET][-1].as_py())
        key = self._chain.next_key()
        try:
            self._chain.last = self._ingest(batch, key)
        except (InvalidInput, Conflict) as refusal:
            if isinstance(refusal, Conflict) and self._sky.receipt(self._settings.catalog, key):
                raise PlaceLost(f"another run has stored {key}") from None
            return str(refusal)
        self.stored[self._chain.last] = batch
        return None

    def _are_columns_sound(self, alerts: Alerts) -> bool:
        """Tries a batch with no rows. If even the columns of earlier alerts are refused, or there
        have been none, then the settings are to blame and not the messages, so this raises.
        """
        try:
            self._try(alerts.part(0, 0))
        except InvalidInput:
            own = next(
                (it for it in self._sky.catalogs() if it.name == self._settings.catalog), None
            )
            if not (own and own.id and own.ra and own.dec and OFFSET in own.schema.names):
                raise
            given = {"object_id"} if self._settings.ingest["associate"] is not None else set()
            table = own.schema.empty_table().select(
                [it for it in own.schema.names if it not in given]
            )
            self._try(Alerts(table, own.id, own.ra, own.dec))
            return False
        return True

    def _try(self, empty: Alerts) -> None:
        self._ingest(empty, f"kafka-trial/{uuid.uuid4().hex}")

    def _ingest(self, alerts: Alerts, key: str, replaces: str | None = None) -> Link:
        options = self._settings.ingest.copy()
        options.update(id=alerts.id, ra=alerts.ra, dec=alerts.dec, replaces=replaces)
        return Link.of(self._sky.ingest(self._settings.catalog, alerts.table, key=key, **options))
