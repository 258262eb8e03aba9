"""Stores the alerts of one partition, and finds the messages to blame if the store refuses them."""

import math
import time
import uuid
from collections.abc import Callable
from functools import cache, partial
from typing import Any

import numpy as np

from skyweave import Conflict, InvalidInput, Sky, Unavailable
from skyweave.kafka.alerts import OFFSET, Alerts, Reading
from skyweave.kafka.bad_messages import BadMessages
from skyweave.kafka.chain import Chain, Link, summary_of
from skyweave.kafka.neighbours import batches_of
from skyweave.kafka.repeats import Identity, Look, identities_of, ingest_if_new, look_for
from skyweave.kafka.settings import TIMEOUT_SECONDS, Consuming
from skyweave.kafka.troubles import BadMessage, Trial


class Storer:
    """Adds one round's `reading` of a partition to its chain, and reports its bad messages."""

    def __init__(
        self,
        sky: Sky,
        settings: Consuming,
        chain: Chain,
        trial: Trial,
        bad: BadMessages,
        reading: Reading,
    ) -> None:
        self._sky, self._settings, self._chain = sky, settings, chain
        self._trial, self._bad, self._reading = trial, bad, reading
        self._taken_out: set[Identity] = set()
        self._refused_once: set[int] = set()

    def store_all(self) -> None:
        """Stores those of the alerts that the catalog has never had."""
        for alerts in self._reading.alerts:
            pending, is_sound = [alerts], cache(partial(self._are_columns_sound, alerts))
            stood_at, deadline = self._progress(), time.monotonic() + TIMEOUT_SECONDS
            while pending:
                if (part := pending.pop()).table.num_rows:
                    pending += reversed(self._store_until_refused(part, is_sound))
                if self._progress() != stood_at:
                    stood_at, deadline = self._progress(), time.monotonic() + TIMEOUT_SECONDS
                elif pending and pending[-1] is part and time.monotonic() > deadline:
                    raise Unavailable("the catalog changes before any look at it can be used")
        self._report_before(math.inf)

    def _progress(self) -> tuple[Link | None, int]:
        """It changes with each batch that is stored, or is found to have been taken out."""
        return self._chain.last, len(self._taken_out)

    def _store_until_refused(self, alerts: Alerts, is_sound: Callable[[], bool]) -> list[Alerts]:
        """Gives what is left to store, in order, all of which is then looked for again."""
        if (look := look_for(self._sky, self._settings.catalog, alerts)) is None:
            return [alerts]
        for batch in batches_of(self._new_among(alerts, look), self._settings):
            self._report_before(batch.table[OFFSET][-1].as_py())
            try:
                if not self._add(batch, look):
                    return [alerts]
            except (InvalidInput, Conflict) as refusal:
                return self._blame(alerts, batch, str(refusal), is_sound())
        return []

    def _new_among(self, alerts: Alerts, look: Look) -> Alerts:
        """The first copy of each that the catalog is not known to have had."""
        first_rows = {it: row for row, it in reversed(list(enumerate(identities_of(alerts))))}
        is_new = np.zeros(alerts.table.num_rows, bool)
        is_new[[row for it, row in first_rows.items() if it not in self._taken_out]] = True
        is_new &= ~look.is_stored
        return alerts if is_new.all() else alerts.where(is_new)

    def _add(self, batch: Alerts, look: Look) -> bool:
        """Adds the `batch` to the chain, unless the catalog or the chain is not as it was seen."""
        sky, catalog, key = self._sky, self._settings.catalog, self._chain.next_key()
        outcome = ingest_if_new(sky, catalog, batch, look, key=key, **self._options(batch))
        if isinstance(outcome, list):
            self._taken_out.update(outcome)
            self._chain.catch_up(sky, catalog)
            return False
        self._chain.last = Link.of(outcome)
        self._trial.note_stored()
        return True

    def _blame(self, alerts: Alerts, batch: Alerts, refusal: str, is_sound: bool) -> list[Alerts]:
        """What is left of the `alerts` once a `batch` of them has been refused. That is halved
        until one message is to blame, unless even its columns are not sound.
        """
        offsets, suspects = alerts.table[OFFSET].to_numpy(), np.unique(batch.table[OFFSET])
        is_left, first = offsets >= suspects[0], int(suspects[0])
        if is_sound and len(suspects) > 1:
            is_late = offsets >= suspects[len(suspects) // 2]
            return [alerts.where(is_left & ~is_late), alerts.where(is_late)]
        # A rival may just have stored the same alert, and founded an object with its `new_id`.
        if first not in self._refused_once:
            self._refused_once.add(first)
            return [alerts.where(is_left)]
        is_bad = offsets == first if is_sound else is_left
        for offset in np.unique(offsets[is_bad]).tolist():
            self._trial.note_refused(refusal)
            self._reading.refuse(offset, BadMessage(f"the store refuses it: {refusal}"))
        return [alerts.where(is_left & ~is_bad)]

    def _report_before(self, offset: float) -> None:
        self._bad.report(*self._chain.address, self._reading.take_bad_before(offset))

    def _are_columns_sound(self, alerts: Alerts) -> bool:
        """Tries a batch with no rows. If even the columns of earlier alerts are refused, or there
        have been none, then the settings are to blame and not the messages, so this raises.
        """
        try:
            self._try(alerts.part(0, 0))
        except InvalidInput:
            own = summary_of(self._sky, self._settings.catalog)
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
        key = f"kafka-trial/{uuid.uuid4().hex}"
        self._sky.ingest(self._settings.catalog, empty.table, key=key, **self._options(empty))

    def _options(self, alerts: Alerts) -> dict[str, Any]:
        options = self._settings.ingest | {"id": alerts.id, "ra": alerts.ra, "dec": alerts.dec}
        return options | {"evolve": options["evolve"] or self._differs_only_by_namesakes(alerts)}

    def _differs_only_by_namesakes(self, alerts: Alerts) -> bool:
        """A column `alert_NAME` comes and goes with the values, so it is no change of schema."""
        if (own := summary_of(self._sky, self._settings.catalog)) is None:
            return False
        names = set(alerts.table.schema.names)
        differing = (names ^ set(own.schema.names)) - {"object_id"}
        return bool(differing) and differing <= {f"alert_{name}" for name in names}
