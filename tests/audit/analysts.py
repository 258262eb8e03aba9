"""What the clients do who ask in SQL, save results and stop queries, beside the night's work."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.audit.analyst_recorder import AnalystRecorder
from tests.audit.flight import Flight
from tests.audit.record import NO_ANSWER, Question
from tests.audit.rows import FIELDS
from tests.audit.statements import SHAPES, Statement
from tests.audit.workload import LIVES_OF_A_NAME, MARGIN_ARCSEC, Client

# The first gives some 130,000 pairs, in pieces of hundreds of kilobytes. The second gives so many
# that their stream is still under way when its first rows have been read.
WIDE_ARCSEC, WIDEST_ARCSEC = 600.0, 3600.0
# A listing waits this long for a frozen gateway.
LISTING_SECONDS = 1
KEPT = "kept_"


class Analyst(Client):
    def __init__(self, name, console, record, survey, random, haste):
        super().__init__(name, AnalystRecorder(console.connect(), record), survey, random, haste)
        self.console, self.flight, self._saving = console, Flight(console), self._saves()
        self._users, self._kept, self._doubts = {}, [], []

    def found(self):
        self._found(self.survey.plates, 2400)

    def select(self):
        statement = self._statement()
        if statement.at is None and self.random.random() < 0.4:
            self.recorder.select_by_flight(self.flight, statement, **self._timeout())
        else:
            self.recorder.select(statement, **self._timeout())

    def save(self):
        next(self._saving)

    def interrupt(self):
        """Begins a long stream, which is abandoned, or cancelled by its owner or by a stranger."""
        owner, stranger = (self._user(name) for name in ("owner", "stranger"))
        canceller = self._pick([None, owner, stranger])
        haste = {"timeout_seconds": LISTING_SECONDS}

        def meanwhile():
            if canceller:
                stranger.list_queries(**haste)
                for query_id in owner.list_queries(**haste).owners:
                    canceller.cancel(id=query_id, owner=owner.user, **haste)
            return canceller is not None

        plates = self.survey.plates
        statement = Statement("pairs", plates, plates, self._pick([WIDE_ARCSEC, WIDEST_ARCSEC]))
        owner.stream(statement, meanwhile, **self._timeout())

    def settle_doubts(self):
        for save in self._doubts:
            save()

    def _user(self, name):
        if name not in self._users:
            sky = self.console.of_reader(name).connect()
            self._users[name] = AnalystRecorder(sky, self.recorder.record, name)
        return self._users[name]

    def _catalog(self):
        """Often the one that is growing fastest."""
        nights = [visit["catalog"] for visit in self.visits[-1:]]
        return self._pick([self.survey.optical, self.survey.infrared, *nights * 3])

    def _cone(self):
        return self._pick([None, None, (*self._pick(FIELDS), 0.2), (*self._pick(FIELDS), 50.0)])

    def _statement(self):
        pick = self._pick
        radius_arcsec = pick([1.0, MARGIN_ARCSEC, 6.0 * MARGIN_ARCSEC])
        at = pick([None, None, None, pick(self.recorder.record.calls[-200:]).version])
        shape = pick([*SHAPES, "twice"])
        return Statement(shape, self._catalog(), self._catalog(), radius_arcsec, self._cone(), at)

    def _source(self):
        wide = (self.survey.plates, self.survey.plates, WIDE_ARCSEC)
        left, right = self._pick([self._catalog(), self._rows()]), self._catalog()
        nearest = {"find": "nearest", "k": 3, "keep": "left", "cone": self._cone()}
        return self._pick(
            [
                Question(*wide, find="nearest", k=100),
                Statement(self._pick(["pairs", "sorted pairs"]), *wide),
                Question(self._catalog(), cone=self._cone()),
                Question(left, right, MARGIN_ARCSEC, **nearest),
                self._statement(),
            ]
        )

    def _saves(self):
        """Saves, reads back and drops, a step at a time. Some tables are kept to the end."""
        while True:
            is_kept = self.random.random() < 0.3
            name = f"{self.survey.prefix}{KEPT if is_kept else 'saved_'}{next(self.keys)}"
            for life in range(LIVES_OF_A_NAME):
                table = {"name": name, "life": life}
                saves = self._race_for(table)
                yield
                self._reread(table)
                version = next((call.version for call in saves if call.error is None), None)
                if version:
                    self._reread(table, at=version - self._pick([0, 1]))
                if self._kept:
                    self._reread(self._pick(self._kept))
                yield
                if is_kept or any(call.error == "OutcomeUnknown" for call in saves):
                    self._kept.append(table)
                    break
                if not self._discard(table):
                    break
            if self.random.random() < 0.1:
                self._race_for({"name": self.survey.optical})

    def _race_for(self, table):
        """The last attempt of each of the rivals, of whom there is mostly one."""
        sources = [self._source() for _ in range(self._pick([1, 1, 1, 3]))]
        rivals = [
            partial(self.recorder.save, result, prepared=prepared, **table)
            for prepared, result in map(self.recorder.prepare, sources)
            if result is not None
        ]
        with ThreadPoolExecutor() as pool:
            return list(pool.map(self._attempt, rivals))

    def _attempt(self, save):
        """A doubt is settled at once or at dawn. A refusal has all night to prove false."""
        call = save(**self._timeout())
        if call.error == "OutcomeUnknown" and self.random.random() < 0.8:
            call = save(**self._timeout())
            call = save() if call.error == "OutcomeUnknown" else call
        elif call.error is None and self.random.random() < 0.2:
            save(**self._timeout())
        if call.error == "OutcomeUnknown":
            self._doubts.append(save)
        return call

    def _reread(self, table, at=None):
        self.recorder.reread(self._pick([False, True]), at=at, **table, **self._timeout())

    def _discard(self, table):
        """Whether the name may be used again, which it may not if a drop of it could still land."""
        drops = self._insist(self.recorder.discard, **table)
        self._reread(table)
        is_clear = all(call.error != "OutcomeUnknown" for call in drops)
        return is_clear and drops[-1].error not in NO_ANSWER
