"""Stores the alerts of one partition, and finds the messages to blame if the store refuses them."""

import uuid
from collections.abc import Callable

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
        if not alerts.table.num_rows:
            return
        alerts = self._sieve.unstored(self._sieve.first_of(alerts))
        if not alerts.table.num_rows:
            return
        reach = reach_arcsec(self._settings)
        for batch in [alerts] if reach is None else without_rivals(alerts, reach):
            self._store_what_is_taken(batch)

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

    def _store_what_is_taken(self, alerts: Alerts, are_columns_sound: bool = False) -> None:
        """Halves a batch that is refused, until each message that is to blame stands alone."""
        offsets = alerts.table[OFFSET].to_numpy()
        self._settle(int(offsets[-1]))
        key, catalog = self._chain.next_key(), self._settings.catalog
        try:
            self._chain.last = self._ingest(alerts, key)
            self.stored[self._chain.last] = alerts
        except (InvalidInput, Conflict) as refusal:
            if isinstance(refusal, Conflict) and self._sky.receipt(catalog, key):
                raise PlaceLost(f"another run has stored {key}") from None
            messages = np.unique(offsets)
            are_columns_sound = are_columns_sound or self._are_columns_sound(alerts)
            if len(messages) == 1 or not are_columns_sound:
                for offset in messages.tolist():
                    self._refuse(offset, f"the store refuses it: {refusal}")
                return
            middle = int(np.searchsorted(offsets, messages[len(messages) // 2]))
            self._store_what_is_taken(alerts.part(0, middle), True)
            self._store_what_is_taken(alerts.part(middle, len(offsets)), True)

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
