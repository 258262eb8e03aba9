"""Stores the alerts of one partition, and finds the messages to blame if the store refuses them."""

import uuid
from collections.abc import Callable

import numpy as np

from skyweave import Conflict, InvalidInput, Sky, association
from skyweave.kafka.alerts import OFFSET, Alerts, Refuse
from skyweave.kafka.chain import Chain, Link, PlaceLost
from skyweave.kafka.neighbours import without_rivals
from skyweave.kafka.repeats import Sieve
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
        self._are_settings_proven = False
        self.links: list[Link] = []

    def store(self, alerts: Alerts) -> None:
        """Stores those of the `alerts` that the catalog lacks."""
        if not alerts.table.num_rows:
            return
        alerts = self._sieve.unstored(self._sieve.first_of(alerts))
        if not alerts.table.num_rows:
            return
        reach = association.asked(self._settings.ingest["associate"])
        for batch in without_rivals(alerts, reach[0]) if reach else [alerts]:
            self._store_what_is_taken(batch)

    def _store_what_is_taken(self, alerts: Alerts) -> None:
        offsets = alerts.table[OFFSET].to_numpy()
        self._settle(int(offsets[-1]))
        key, catalog = self._chain.next_key(), self._settings.catalog
        try:
            self._chain.last = self._ingest(alerts, key)
            self.links.append(self._chain.last)
        except (InvalidInput, Conflict) as refusal:
            if isinstance(refusal, Conflict) and self._sky.receipt(catalog, key):
                raise PlaceLost(f"another run has stored {key}") from None
            self._prove_settings(alerts)
            if len(messages := np.unique(offsets)) == 1:
                self._refuse(int(offsets[0]), f"the store refuses it: {refusal}")
                return
            middle = int(np.searchsorted(offsets, messages[len(messages) // 2]))
            self._store_what_is_taken(alerts.part(0, middle))
            self._store_what_is_taken(alerts.part(middle, len(offsets)))

    def _prove_settings(self, alerts: Alerts) -> None:
        """Raises if even a batch with no rows is refused, for then no message is to blame."""
        if self._are_settings_proven:
            return
        empty = alerts.part(0, 0)
        for own in self._sky.catalogs():
            if own.name == self._settings.catalog and own.id and own.ra and own.dec:
                table = own.schema.empty_table()
                if self._settings.ingest["associate"] is not None:
                    table = table.select([it for it in own.schema.names if it != "object_id"])
                empty = Alerts(table, own.id, own.ra, own.dec)
        self._ingest(empty, f"kafka-trial/{uuid.uuid4().hex}")
        self._are_settings_proven = True

    def _ingest(self, alerts: Alerts, key: str) -> Link:
        options = self._settings.ingest.copy()
        options.update(id=alerts.id, ra=alerts.ra, dec=alerts.dec)
        return Link.of(self._sky.ingest(self._settings.catalog, alerts.table, key=key, **options))
