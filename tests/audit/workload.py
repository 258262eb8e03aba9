"""What each client sends and asks, drawn from its own seeded generator."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from tests.audit.history import has_whole_receipt
from tests.audit.record import NO_ANSWER, PATIENT_SECONDS, Question
from tests.audit.rows import FIELDS, Universe

MARGIN_ARCSEC = 5
VISITS_PER_NIGHT = 60
HASTY_ATTEMPTS, SETTLING_ATTEMPTS = 3, 10
LIVES_OF_A_NAME = 3


@dataclass
class Survey:
    """What all clients share. `prefix` keeps their catalogs apart from any others."""

    universe: Universe
    prefix: str = ""
    # The acknowledged visits, and the names of the catalogs that are made in order to be dropped.
    visits: list[dict] = field(default_factory=list)
    drafts: list[str] = field(default_factory=list)

    def __post_init__(self):
        self.optical, self.infrared = f"{self.prefix}optical", f"{self.prefix}infrared"
        # It never grows, so that its widest matches cost the same all night.
        self.plates = f"{self.prefix}plates"


class Client:
    """`haste` is the chance of a short timeout."""

    def __init__(self, name, recorder, survey, random, haste):
        self.recorder, self.survey, self.random = recorder, survey, random
        self.universe, self.visits = survey.universe, survey.visits
        self.keys = (f"{name}_{number}" for number in itertools.count())
        self.haste, self.rounds, self._drafting = haste, 0, self._drafts()

    def found(self):
        """Loads the catalogs that visits are matched with."""
        for catalog in (self.survey.optical, self.survey.infrared):
            self._found(catalog, 3000)

    def _found(self, catalog, row_count):
        rows = self.universe.observe(self.random, row_count)
        call = self._insist(self.recorder.ingest, catalog=catalog, key="first", rows=rows)[-1]
        if call.error:
            raise RuntimeError(f"{catalog} could not be loaded: {call.message}")

    def write(self):
        rare = [self._resend, self._reuse_key, self._race, self._load, self._retract]
        self._pick([self._visit] * 6 + rare if self.visits else [self._visit])()

    def read(self):
        if self.visits and self.random.random() < 0.1:
            visit = self._pick(self.visits)
            self.recorder.look_up(catalog=visit["catalog"], key=visit["key"], **self._timeout())
        else:
            self.recorder.ask(self._question(), **self._timeout())

    def draft(self):
        next(self._drafting)

    def _pick(self, choices):
        return choices[self.random.integers(len(choices))]

    def _timeout(self):
        """Short ones run from before a call is sent to after it is answered."""
        is_hasty = self.random.random() < self.haste
        seconds = 10 ** self.random.uniform(-2.3, 0.5) if is_hasty else PATIENT_SECONDS
        return {"timeout_seconds": seconds}

    def _night(self):
        return f"{self.survey.prefix}night_{len(self.visits) // VISITS_PER_NIGHT}"

    def _rows(self):
        return self.universe.observe(self.random, self.random.integers(20, 250), field_count=2)

    def _new_visit(self):
        night = self._night()
        radii = {self.survey.optical: 2.0, night: 1.5}
        radii[self.survey.infrared] = self._pick([1.0, 4.0 * MARGIN_ARCSEC])
        return {
            "catalog": night,
            "key": next(self.keys),
            "rows": self._rows(),
            "radii_arcsec": radii,
        }

    def _settle(self, batch):
        """Sends a batch until its fate is known, as the interface tells callers to."""
        for attempt in range(SETTLING_ATTEMPTS):
            timeout = self._timeout() if attempt < HASTY_ATTEMPTS else {}
            call = self.recorder.ingest(**batch, **timeout)
            if call.error != "OutcomeUnknown":
                break
        return call

    def _insist(self, send, **fields):
        """Makes a call until it is answered, and returns every attempt."""
        calls = []
        for attempt in range(SETTLING_ATTEMPTS):
            calls.append(send(**fields, **(self._timeout() if attempt < HASTY_ATTEMPTS else {})))
            if calls[-1].error not in NO_ANSWER:
                break
        return calls

    def _visit(self):
        visit = self._new_visit()
        call = self._settle(visit)
        if call.error == "Unavailable" and self.random.random() < 0.5:
            # The key must still be free, for the same rows or for others.
            visit["rows"] = self._pick([visit["rows"], self._rows()])
            call = self._settle(visit)
        if call.error is None:
            self.visits.append(visit)

    def _resend(self):
        self._settle(self._pick(self.visits))

    def _reuse_key(self):
        self._settle(self._pick(self.visits) | {"rows": self._rows()})

    def _race(self):
        visit = self._new_visit()
        self._at_once([visit, visit, visit | {"rows": self._rows()}])

    def _load(self):
        catalog = self._pick([self.survey.optical, self.survey.infrared])
        load = {"catalog": catalog, "key": next(self.keys)}
        parts = [load | {"rows": self._rows()[:40], "part": (index, 3)} for index in range(3)]
        calls = self._at_once(parts[: self._pick([2, 3, 3, 3])])
        if any(map(has_whole_receipt, calls)) and self.random.random() < 0.25:
            self.recorder.retract(**load, **self._timeout())

    def _at_once(self, batches):
        with ThreadPoolExecutor() as pool:
            return list(pool.map(self._settle, batches))

    def _retract(self):
        """Once only, so that a refusal has the rest of the night in which to prove false."""
        visit = self._pick(self._pick([self.visits, self.visits[-3:]]))
        key = self._pick([visit["key"]] * 9 + ["never_sent"])
        self.recorder.retract(catalog=visit["catalog"], key=key, **self._timeout())

    def _drafts(self):
        """Fills catalogs and drops them, a step at a time."""
        while True:
            catalog = f"{self.survey.prefix}draft_{next(self.keys)}"
            self.survey.drafts.append(catalog)
            for life in range(LIVES_OF_A_NAME):
                if not (yield from self._live(catalog, life)):
                    break
            yield

    def _live(self, catalog, life):
        """Whether the name may be used again, which it may not if a drop of it could still land."""
        ingest, retract = self.recorder.ingest, self.recorder.retract
        draft = {"catalog": catalog, "life": life}
        radii = {self.survey.optical: 2.0, catalog: 1.5}
        bad, good = (
            {"key": key, "rows": self._rows(), "radii_arcsec": radii} for key in ("bad", "good")
        )
        retraction = (retract, {"key": "bad"})
        for send, fields in [(ingest, bad), (ingest, good), retraction, (ingest, bad), retraction]:
            if self._insist(send, **draft, **fields)[-1].error:
                return False
            yield
        drops = self._insist(self.recorder.drop, **draft)
        yield
        if drops[-1].error in (None, "NotFound"):
            self.recorder.look_up(catalog=catalog, life=life + 1, key="good", **self._timeout())
            self.recorder.ask(Question(catalog), **self._timeout())
        return drops[-1].error is None and all(call.error != "OutcomeUnknown" for call in drops)

    def _question(self):
        pick = self._pick
        night = pick(self.visits)["catalog"] if self.visits else self._night()
        catalogs = [self.survey.optical, self.survey.infrared, night, self._night(), self._night()]
        catalogs += self.survey.drafts[-1:]
        calls = self.recorder.record.calls
        options = {
            "cone": pick([None, (*pick(FIELDS), 0.2), (*pick(FIELDS), 50.0)]),
            "at": pick([None, None, None, pick(pick([calls, calls[-50:]])).version]),
            "allow_partial": pick([False, True]),
            "reading": pick(["table", "table", "stream", "count"]),
        }
        if self.random.random() < 0.25:
            return Question(pick(catalogs), **options)
        left, right = pick([*catalogs, self._rows()]), pick(catalogs)
        is_self_match = isinstance(left, str) and left == right
        find = pick(["all", "all", "nearest"] + ([] if is_self_match else ["mutual"]))
        keeps = ["matched", "matched", "left", "unmatched"]
        return Question(
            left,
            right,
            radius_arcsec=pick([1.0, 3.0, MARGIN_ARCSEC, 6.0 * MARGIN_ARCSEC]),
            find=find,
            k=pick([1, 3]) if find == "nearest" else None,
            keep="matched" if is_self_match and find == "all" else pick(keeps),
            **options,
        )
