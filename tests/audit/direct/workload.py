"""What is sent to three patches of sky, and asked of them, by clients in each other's way."""

import itertools
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from tests.audit import text_ids
from tests.audit.analysts import Analyst
from tests.audit.conditions import FORMS, Condition
from tests.audit.direct.patches import PATCHES, Patches
from tests.audit.record import NO_ANSWER, Question
from tests.audit.statements import Statement
from tests.audit.workload import MARGIN_ARCSEC, Client, Survey

FOUNDED = {"optical": 60_000, "plates": 60_000, "night": 5_000, "text_night": 5_000}
# Older ones are retracted, so that a long night costs no more than a short one to check.
STANDING_VISITS = 6
LONGEST_PAUSE_SECONDS = 12


class DirectSurvey(Survey):
    """One client fills and drops the first draft. Everybody fills `shared`, while one drops it."""

    def __init__(self, random, prefix, is_sharing):
        super().__init__(Patches(random), prefix)
        self.night, self.shared = f"{prefix}night", f"{prefix}shared"
        # Visits go to these. `plates` never changes, so the nodes' own pairs with it stand.
        self.nights = [self.night, self.night, f"{prefix}text_night", self.optical]
        self.drafts = [f"{prefix}changing", *[self.shared] * is_sharing]


class Asker:
    """Draws questions, for a `Client`."""

    def _rows(self):
        return self.universe.visit(self.random)

    def _condition(self, catalog):
        """Its bounds are at the ends of batches, or just outside, or somewhere within."""
        visits = [each for each in self.visits[-40:] if each["catalog"] == catalog]
        if not visits or self.random.random() < 0.3:
            return None
        ids = self._pick(visits)["rows"]["id"]
        ends = [ids.min(), ids.max(), ids[0], self._pick(visits)["rows"]["id"].max()]
        bounds = sorted(int(self._pick(ends)) + self._pick([0, 0, 0, -1, 1]) for _ in range(2))
        return Condition(self._pick(list(FORMS)), tuple(bounds), text_ids.are_in(catalog))

    def _asked_of(self, catalogs, **options):
        pick = self._pick
        left, right = pick(catalogs), pick(catalogs)
        options["cone"] = pick([None, None, (*pick(PATCHES), 0.5)])
        if self.random.random() < 0.35:
            return Question(left, conditions=(self._condition(left), None), **options)
        first = self._condition(left)
        options["conditions"] = first, first if left == right else self._condition(right)
        options["radius_arcsec"] = pick([1.0, MARGIN_ARCSEC, 4.0 * MARGIN_ARCSEC])
        if left != right:
            options["keep"] = pick(["matched", "matched", "left", "unmatched"])
            options["find"] = pick(["all", "all", "nearest", "mutual"])
        return Question(left, right, **options, k=2 if options.get("find") == "nearest" else None)


class Observer(Asker, Client):
    """`recorder` sends the visits, and `other` is a second connection, for everything else."""

    def __init__(self, name, recorder, other, survey, random, haste):
        super().__init__(name, recorder, survey, random, haste)
        self.other, self._standing, self._lives = other, deque(), self._fill_and_drop()

    def found(self):
        for name, count in FOUNDED.items():
            catalog, rows = self.survey.prefix + name, self.universe.everywhere(self.random, count)
            assert not self.other.ingest(catalog=catalog, key="first", rows=rows).error

    def write(self):
        rare = [self._resend, self._reuse_key, self._race, self._look_up]
        self._pick([self._visit] * 12 + rare if self.visits else [self._visit])()

    def write_and_die(self):
        self.recorder.sky.blow = self._pick([None, None, "kill"])
        self._visit(self.survey.night)

    def write_and_stall(self):
        """Some pauses outlast `--collect-after`, and in some a second sender tries the key."""
        seconds = LONGEST_PAUSE_SECONDS * 100 ** -self.random.random()
        self.recorder.sky.blow = self._pick([None, seconds, seconds])
        shared = [self.write_shared] * 2 * (self.survey.shared in self.survey.drafts)
        self._pick([self._visit, self._visit, self._race, *shared])()

    def write_shared(self):
        """Patiently and once, for nobody can settle a doubt about a catalog that has gone."""
        shared = self.survey.shared
        radii = {shared: 1.5, self.survey.plates: 2.0}
        self.recorder.ingest(
            catalog=shared, key=next(self.keys), rows=self._rows(), radii_arcsec=radii
        )

    def drop_shared(self):
        self.write_shared()
        if self.rounds % 8 == 7:
            self.other.drop(catalog=self.survey.shared)

    def change(self):
        next(self._lives)

    def read(self):
        calls = self.other.record.calls
        question = self._asked_of(
            [*self.survey.nights, *self.survey.drafts, self.survey.plates],
            at=self._pick([None, None, None, self._pick(calls).version]),
            allow_partial=self._pick([False, True]),
            reading=self._pick(["table", "stream", "count"]),
        )
        self.other.ask(question, **self._timeout())

    def _new_visit(self, catalog=None):
        survey = self.survey
        catalog = catalog or self._pick(survey.nights)
        others = {self._pick([*each, survey.plates]) for each in (survey.nights, survey.drafts)}
        radii = {
            each: self._pick([1.0, 2.0, MARGIN_ARCSEC, 3.0 * MARGIN_ARCSEC])
            for each in sorted(others)
        }
        radii |= self._pick([{}, {catalog: 1.5}, {catalog: 1.5}, {catalog: 2.0 * MARGIN_ARCSEC}])
        radii = self._pick([radii] * 9 + [{}])
        key, rows = next(self.keys), self._rows()
        return {"catalog": catalog, "key": key, "rows": rows, "radii_arcsec": radii}

    def _visit(self, catalog=None):
        visit = self._new_visit(catalog)
        call = self.recorder.ingest(**visit, **self._timeout())
        # Some doubts are left to the dawn, so that a late commit is not hidden by a second one.
        if call.error == "OutcomeUnknown" and self.random.random() < 0.7:
            call = self._settle(visit)
        elif call.error == "Unavailable" and self.random.random() < 0.5:
            visit["rows"] = self._rows()
            call = self._settle(visit)
        if call.error is None:
            self._keep(visit)

    def _keep(self, visit):
        self.visits.append(visit)
        self._standing.append(visit)
        if len(self._standing) > STANDING_VISITS:
            old = self._standing.popleft()
            self._insist(self.other.retract, catalog=old["catalog"], key=old["key"])

    def _reuse_key(self):
        """With other rows, or with the same but for one value or for their order."""
        visit = self._pick(self.visits[-20:])
        altered = visit["rows"].copy()
        altered["mag"][self.random.integers(len(altered))] += 2**-30
        self._settle(visit | {"rows": self._pick([self._rows(), altered, visit["rows"][::-1]])})

    def _race(self):
        visit = self._new_visit()
        rival = self._pick([visit, visit | {"rows": self._rows()}])
        with ThreadPoolExecutor(1) as pool:
            theirs = pool.submit(self.other.ingest, **rival)
            calls = [self._settle(visit), theirs.result()]
        if winners := [call for call in calls if call.error is None]:
            self._keep(visit | {"rows": winners[0].rows})

    def _look_up(self):
        visit = self._pick(self.visits)
        self.other.look_up(catalog=visit["catalog"], key=visit["key"], **self._timeout())

    def _fill_and_drop(self):
        """A drop that told no version leaves lives that cannot be told apart, so its name goes."""
        drafts = self.survey.drafts
        while True:
            for life in itertools.count():
                if (yield from self._live(drafts[0], life)) is None:
                    break
            drafts[0] = f"{self.survey.prefix}changing_{next(self.keys)}"

    def _live(self, catalog, life):
        """The drop goes by the other connection, so the sender's idea of the catalog is stale."""
        for key in map(str, range(self._pick([2, 4, 6]))):
            batch = {"catalog": catalog, "life": life, "key": key}
            visit = {"rows": self._rows(), "radii_arcsec": {catalog: 2.0}}
            yield from _until_answered(self.recorder.ingest, **batch, **visit)
            yield
            if self.random.random() < 0.2:
                yield from _until_answered(self.other.retract, **batch)
        drop = yield from _until_answered(self.other.drop, catalog=catalog, life=life)
        if self.random.random() < 0.3:
            yield
        return drop.version


class Saver(Asker, Analyst):
    def count(self):
        """Up to some millions of pairs, from every cell."""
        catalog, radius_arcsec = self._pick(self.survey.nights), self._pick([20.0, 60.0])
        self.recorder.ask(Question(catalog, self.survey.plates, radius_arcsec, reading="count"))

    def _catalogs(self):
        return [self.survey.night, self.survey.optical, self.survey.plates]

    def _source(self):
        wide = Question(self.survey.optical, self.survey.plates, 40.0)
        return self._pick([wide, *[self._asked_of(self._catalogs())] * 3])

    def _statement(self):
        """None that sums ids or orders by magnitude, for here those overflow and these tie."""
        pick, catalogs = self._pick, self._catalogs()
        shape, cone = pick(["pairs", "sorted pairs", "twice"]), pick([None, (*pick(PATCHES), 0.5)])
        at = pick([None, None, None, pick(self.recorder.record.calls[-200:]).version])
        radius_arcsec = pick([1.0, MARGIN_ARCSEC, 4.0 * MARGIN_ARCSEC])
        return Statement(shape, pick(catalogs), pick(catalogs), radius_arcsec, cone, at)


def _until_answered(send, **fields):
    """A step at a time. No doubt about a catalog can be settled once its next life has begun."""
    while (call := send(**fields)).error in NO_ANSWER:
        yield
    return call
