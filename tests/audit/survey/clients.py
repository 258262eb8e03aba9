"""Senders, a reader, the owner of a private table and those who look at it."""

import time
from contextlib import contextmanager, suppress

import numpy as np
import pyarrow as pa

import skyweave
from tests.audit.record import NO_ANSWER, PATIENT_SECONDS
from tests.audit.reference import NO_PARTNER, PAIR
from tests.audit.survey import record, sources
from tests.audit.survey.record import CATALOG, PRIVATE, STARS, Ask, Look, Send, Step, Withdraw

CROWD, HASTY_SECONDS, LARGE_ROWS, VERSIONS_PER_COLUMN = 20, 0.3, 1100, 300
KINDS = ["rows", "light curve", "objects", "self-match", "outer match", "moving match"]
PATIENTLY = {"timeout": PATIENT_SECONDS}
OPTIONS = {
    "associate": record.OBJECT_ARCSEC,
    "evolve": True,
    "epoch": record.EPOCH,
    "error": record.ERROR_ARCSEC,
    "match": {
        CATALOG: skyweave.Match(record.PAIR_ARCSEC),
        STARS: skyweave.Match(sigma=record.SIGMA),
    },
}


def pairs_of(table):
    columns = [table[name].fill_null(NO_PARTNER).to_numpy() for name in PAIR.names]
    return np.asarray(np.rec.fromarrays(columns, dtype=PAIR), PAIR)


class Client:
    """`note` takes each call when it has ended. A turn says whether it got its answers."""

    def __init__(self, sky, note, sky_sources, random):
        self.sky, self.note, self.sources, self.random = sky, note, sky_sources, random
        self.version = 0

    @contextmanager
    def noting(self, call):
        call.began = call.began or time.monotonic()
        try:
            yield call
        except skyweave.Error as error:
            call.error, call.message = type(error).__name__, str(error)
        call.ended = time.monotonic()
        self.version = max(self.version, call.version or 0)
        self.note(call)


class Sender(Client):
    def __init__(self, *others, number, hasty_share=0.2):
        super().__init__(*others)
        self.next_id, self.hasty_share, self.stored = number * 10**9, hasty_share, []

    def begin(self):
        described = {"epoch": record.STAR_EPOCH, "error": record.STAR_ERROR_ARCSEC}
        self.sky.ingest(STARS, self.sources.stars, pm=("east", "north"), **described)
        self._submit([self._new(4)])

    def take_turn(self):
        random = self.random
        calls = [self._new(random.integers(1, 7)) for _ in range(CROWD)]
        if random.random() < 0.05:
            calls.append(self._new(LARGE_ROWS))
        for call in calls[1:]:
            if random.random() < self.hasty_share:
                call.timeout_seconds = HASTY_SECONDS
        calls.append(_again(calls[0]))
        if self.stored:
            olds = [self.stored[place] for place in random.integers(len(self.stored), size=4)]
            calls += map(_again, olds[1:])
            calls.append(Send(key=olds[0].key, columns=self._new(2).columns, is_forged=True))
        self._submit(calls)
        doubts = [call for call in calls if call.error == "OutcomeUnknown"]
        while doubts:
            self._submit(doubts := list(map(_again, doubts)))
            doubts = [call for call in doubts if call.error in NO_ANSWER]
        if self.stored and random.random() < 0.3:
            self.withdraw(self.stored[-1 if random.random() < 0.5 else len(self.stored) // 2].key)
        return calls[0].error is None

    def withdraw(self, key):
        while True:
            with self.noting(Withdraw(key=key)) as call:
                call.version = self.sky.retract(CATALOG, key, **PATIENTLY)
            if call.error not in NO_ANSWER:
                return

    def _new(self, count):
        """Half of the small batches have one source, and so compete with themselves."""
        random, which = self.random, self.sources.pick(self.random, self.version, count)
        if count == LARGE_ROWS:
            which = random.integers(sources.COUNT, size=count)
        elif random.random() < 0.5:
            which[:] = which[0]
        ra, dec = self.sources.detect(random, which)
        ids, self.next_id = self.next_id + random.permutation(count), self.next_id + count
        columns = {"id": ids, "ra": ra, "dec": dec, "mag": random.uniform(16, 24, count)}
        if random.random() < 0.2:
            columns[f"extra_{self.version // VERSIONS_PER_COLUMN}"] = random.random(count)
        return Send(key=random.bytes(8).hex(), columns=columns)

    def _submit(self, calls):
        futures = []
        for call in calls:
            call.began = time.monotonic()
            options = OPTIONS | {"key": call.key, "timeout": call.timeout_seconds}
            futures.append(self.sky.submit(CATALOG, pa.table(call.columns), **options))
        for call, future in zip(calls, futures, strict=True):
            with self.noting(call):
                receipt = future.result()
                call.version = receipt.version
                self.stored.append(call)
                for name in OPTIONS["match"].keys() - receipt.unread:
                    call.pairs[name] = pairs_of(receipt.matches[name])
                call.objects = [
                    (row["id"], row["object_id"]) for row in receipt.objects.to_pylist()
                ]


def _again(call):
    return Send(key=call.key, columns=call.columns, is_forged=call.is_forged)


class Reader(Client):
    first_version, object_id = None, 1

    def take_turn(self):
        """Mostly it looks where rows have just come, and so are not yet flushed."""
        random, calls = self.random, []
        [source] = self.sources.pick(random, self.version, 1)
        radius_deg = float(random.choice([3, 100]) / 3600)
        cone = float(self.sources.ra[source]), float(self.sources.dec[source]), radius_deg
        for kind in KINDS:
            call = Ask(kind=kind, cone=cone)
            if self.first_version and random.random() < 0.3:
                oldest = max(self.first_version, self.version - random.choice([50, 5000]))
                call.at = int(random.integers(oldest, self.version + 1))
            if kind == "light curve":
                call.object_id, call.cone = self.object_id, cone if random.random() < 0.5 else None
            calls.append(self.ask(call))
        return not any(call.error for call in calls)

    def read_everything(self):
        for kind in [*KINDS, "groups"]:
            self.ask(Ask(kind=kind, object_id=1 if kind == "light curve" else None))

    def ask(self, call):
        with self.noting(call):
            result = self._result(call)
            call.answer, call.version = result.to_arrow(), result.version
            self.first_version = self.first_version or call.version
            if call.kind == "rows" and len(call.answer):
                self.object_id = int(self.random.choice(call.answer["object_id"].to_numpy()))
        return call

    def _result(self, call):
        sky, radius, options = self.sky, record.PAIR_ARCSEC, PATIENTLY | {"at": call.at}
        if call.cone:
            options["region"] = skyweave.Cone(*call.cone)
        match call.kind:
            case "rows":
                return sky.search(CATALOG, **options)
            case "light curve":
                return sky.search(CATALOG, where=f"object_id = {call.object_id}", **options)
            case "objects":
                return sky.search(f"{CATALOG}@objects", **options)
            case "self-match":
                return sky.match(CATALOG, CATALOG, radius, **options)
            case "outer match":
                return sky.match(CATALOG, STARS, radius, keep="both", **options)
            case "moving match":
                return sky.match(CATALOG, STARS, sigma=record.SIGMA, at_epoch="left", **options)
        return sky.group(CATALOG, radius, **options)


class Owner(Client):
    """Each table of the name has one more row than the last, so a count tells which was seen."""

    rows = 0

    def take_turn(self):
        self.rows += 1
        sky, ids = self.sky, np.arange(self.rows)
        table = pa.table({"id": ids, "ra": ids % 360.0, "dec": 0.0 * ids})
        results = []

        def save():
            if not results:
                results.append(sky.sql("SELECT * FROM t", tables={"t": table}, **PATIENTLY))
            return results[0].save(PRIVATE, **PATIENTLY)

        def ingest():
            return sky.ingest(PRIVATE, table, key="targets", **PATIENTLY).version

        self._insist("create", save if self.rows % 2 else ingest)
        self._insist("share", lambda: sky.share(PRIVATE, "guest", **PATIENTLY))
        if self.random.random() < 0.7:
            self._insist("unshare", lambda: sky.unshare(PRIVATE, "guest", **PATIENTLY))
        self._insist("drop", lambda: sky.drop(PRIVATE, **PATIENTLY))
        return True

    def _insist(self, verb, act):
        while True:
            with self.noting(Step(verb=verb, rows=self.rows)) as call:
                call.version = act()
            # The others need time to look.
            time.sleep(self.random.uniform(0.05, 0.4))
            if call.error not in NO_ANSWER:
                return


class Onlooker(Client):
    def __init__(self, *others, user):
        super().__init__(*others)
        self.user = user

    def take_turn(self):
        sky, way = self.sky, str(self.random.choice(["search", "sql", "list"]))
        with self.noting(Look(user=self.user, way=way)) as call, suppress(skyweave.NotFound):
            if way == "search":
                call.rows = len(sky.search(PRIVATE, **PATIENTLY).to_arrow())
            elif way == "sql":
                call.rows = len(sky.sql(f'SELECT id FROM "{PRIVATE}"', **PATIENTLY).to_arrow())
            else:
                call.rows = {it.name: it.rows for it in sky.catalogs(**PATIENTLY)}.get(PRIVATE)
        return call.error is None
