"""What each client sends and asks, drawn from its own seeded generator."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from tests.audit.record import PATIENT_SECONDS, Question
from tests.audit.rows import FIELDS

MARGIN_ARCSEC = 5
VISITS_PER_NIGHT = 60
HASTY_ATTEMPTS, SETTLING_ATTEMPTS = 3, 10


class Client:
    """All share `visits`, the acknowledged ones. `haste` is the chance of a short timeout."""

    def __init__(self, name, recorder, universe, random, visits, haste):
        self.recorder, self.universe, self.random, self.visits = recorder, universe, random, visits
        self.keys = (f"{name}-{number}" for number in itertools.count())
        self.haste, self.rounds = haste, 0

    def write(self):
        actions = [self._visit] * 6 + [self._resend, self._reuse_key, self._race, self._load]
        self._pick(actions if self.visits else [self._visit])()

    def read(self):
        if self.visits and self.random.random() < 0.1:
            visit = self._pick(self.visits)
            self.recorder.look_up(catalog=visit["catalog"], key=visit["key"], **self._timeout())
        else:
            self.recorder.ask(self._question(), **self._timeout())

    def _pick(self, choices):
        return choices[self.random.integers(len(choices))]

    def _timeout(self):
        """Short ones run from before a call is sent to after it is answered."""
        is_hasty = self.random.random() < self.haste
        seconds = 10 ** self.random.uniform(-2.3, 0.5) if is_hasty else PATIENT_SECONDS
        return {"timeout_seconds": seconds}

    def _night(self):
        return f"night_{len(self.visits) // VISITS_PER_NIGHT}"

    def _rows(self):
        return self.universe.observe(self.random, self.random.integers(20, 250), field_count=2)

    def _new_visit(self):
        night = self._night()
        radii = {"optical": 2.0, "infrared": self._pick([1.0, 4.0 * MARGIN_ARCSEC]), night: 1.5}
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
        load = {"catalog": self._pick(["optical", "infrared"]), "key": next(self.keys)}
        parts = [load | {"rows": self._rows()[:40], "part": (index, 3)} for index in range(3)]
        self._at_once(parts[: self._pick([2, 3, 3, 3])])

    def _at_once(self, batches):
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._settle, batches))

    def _question(self):
        pick = self._pick
        night = pick(self.visits)["catalog"] if self.visits else "night_0"
        catalogs = ["optical", "infrared", night, self._night(), self._night()]
        options = {
            "cone": pick([None, (*pick(FIELDS), 0.2), (*pick(FIELDS), 50.0)]),
            "at": pick([None, None, None, pick(self.recorder.record.calls).version]),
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
