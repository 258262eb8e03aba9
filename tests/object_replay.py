"""A survey's calls, replayed one at a time in NumPy. This shares no code with the engine."""

from collections import Counter
from dataclasses import dataclass, field, replace

import numpy as np
import pyarrow as pa

import skyweave
from tests.test_objects import FIELDS, vectors, visit

RADIUS_ARCSEC = 1.0
LEAST_SNR = 5


@dataclass(frozen=True)
class Object:
    vector: np.ndarray
    detections: int = 0
    first_time: float | None = None
    last_time: float | None = None
    kind: str | None = None

    def joined_by(self, others, position):
        everyone = [self, *others]
        total = sum(max(each.detections, 1) * each.vector for each in everyone)
        firsts = [each.first_time for each in everyone if each.first_time is not None]
        lasts = [each.last_time for each in everyone if each.last_time is not None]
        return replace(
            self,
            vector=total / np.linalg.norm(total) if position == "mean" else self.vector,
            detections=sum(each.detections for each in everyone),
            first_time=min(firsts, default=None),
            last_time=max(lasts, default=None),
        )


@dataclass(frozen=True)
class Call:
    """`what` names a method of `Survey`. To "forget" is to withdraw detections."""

    what: str
    given: object
    upsert: bool = False

    def make(self, sky, name, key, rule):
        """Returns the version, and the objects of its receipt if it has one."""
        objects, options = f"{name}@objects", {"upsert": True} if self.upsert else {}
        if self.what == "merge":
            return sky.merge_objects(name, self.given, key=key), None
        if self.what in ("withdraw", "forget"):
            catalog = objects if self.what == "withdraw" else name
            return sky.withdraw(catalog, ids=self.given, key=key), None
        if self.what == "seed":
            return sky.ingest(objects, self.given, key=key, id="number", **options).version, None
        associate = rule if self.what == "visit" else None
        receipt = sky.ingest(name, self.given, key=key, id="id", associate=associate, **options)
        return receipt.version, receipt.objects if associate else None


@dataclass
class Survey:
    rule: skyweave.Associate
    objects: dict = field(default_factory=dict)
    # Each row's id and its object. An id has two if a visit follows the upsert that took it.
    detections: list = field(default_factory=list)
    highest: int = 0

    def refusal(self, call):
        """The error that `call` would get now, if any."""
        if call.what == "seed" and not call.upsert:
            is_in_use = set(call.given["number"].to_pylist()) & set(self.objects)
            return skyweave.Conflict if is_in_use else None
        named = {
            "merge": lambda: {*call.given, *call.given.values()} - set(self.objects),
            "withdraw": lambda: set(call.given) - set(self.objects),
            "forget": lambda: set(call.given) - set(dict(self.detections)),
        }
        return skyweave.NotFound if named.get(call.what, set)() else None

    def apply(self, call):
        assert self.refusal(call) is None, call
        if call.what == "visit" and call.upsert:
            self._forget(set(call.given["id"].to_pylist()))
        return getattr(self, f"_{call.what}")(call.given)

    def _visit(self, table):
        rows, ids = table.to_pylist(), sorted(self.objects)
        here = vectors(table["ra"].to_numpy(), table["dec"].to_numpy())
        there = np.array([self.objects[id_].vector for id_ in ids]).reshape(-1, 3)
        chords = np.linalg.norm(here[:, None] - there[None], axis=-1)
        near = np.argwhere(chords <= 2 * np.sin(np.radians(RADIUS_ARCSEC / 3600) / 2))
        found = {}
        for _, id_, row in sorted((chords[row, old], ids[old], row) for row, old in near):
            if row not in found and id_ not in found.values():
                found[row] = id_
        for place, row in enumerate(rows):
            detected = Object(here[place], 1, row["mjd"], row["mjd"])
            if place in found:
                old = self.objects[found[place]]
                self.objects[found[place]] = old.joined_by([detected], self.rule.position)
            elif row["snr"] > LEAST_SNR:
                found[place] = row[self.rule.new_id] if self.rule.new_id else self.highest + 1
                self.highest = max(self.highest, found[place])
                self.objects[found[place]] = detected
            self.detections.append((row["id"], found.get(place)))
        return {row["id"]: found.get(place) for place, row in enumerate(rows)}

    def _history(self, table):
        self.detections.extend(
            zip(*table.select(["id", "object_id"]).to_pydict().values(), strict=True)
        )
        self.highest = max(self.highest, *table["object_id"].to_pylist())

    def _seed(self, table):
        for row in table.to_pylist():
            tallies = row["detections"], row["first_time"], row["last_time"]
            self.objects[row["number"]] = Object(
                vectors(row["ra"], row["dec"]), *tallies, row["kind"]
            )
            self.highest = max(self.highest, row["number"])

    def _merge(self, pairs):
        for kept in set(pairs.values()):
            gone = [self.objects.pop(duplicate) for duplicate in pairs if pairs[duplicate] == kept]
            self.objects[kept] = self.objects[kept].joined_by(gone, self.rule.position)
        self.detections = [(id_, pairs.get(old, old)) for id_, old in self.detections]

    def _withdraw(self, ids):
        self.objects = {id_: kept for id_, kept in self.objects.items() if id_ not in ids}

    def _forget(self, ids):
        self.detections = [(id_, kept) for id_, kept in self.detections if id_ not in ids]

    def check(self, sky, name, version):
        """Compares all the objects and detections of one version with these."""
        stored = sky.search(f"{name}@objects", at=version).to_arrow().sort_by("object_id")
        assert stored["object_id"].to_pylist() == sorted(self.objects), version
        expected = [self.objects[id_] for id_ in sorted(self.objects)]
        for column in {"detections", "first_time", "last_time", "kind"} & set(stored.column_names):
            assert stored[column].to_pylist() == [getattr(it, column) for it in expected], version
        here = vectors(stored["ra"].to_numpy(), stored["dec"].to_numpy())
        assert np.allclose(here, np.reshape([it.vector for it in expected], (-1, 3)), 0, 1e-13)
        assert sky.search(f"{name}@objects", at=version).count() == len(expected)
        if self.detections:
            rows = sky.search(name, columns=["id", "object_id"], at=version).to_arrow().to_pydict()
            stored = Counter(zip(*rows.values(), strict=True))
            expected = Counter(self.detections)
            assert stored == expected, (version, stored - expected, expected - stored)


def detections(number, place, rows=25, spread_arcsec=3):
    table, random = visit(number, place, rows, spread_arcsec), np.random.default_rng(number)
    columns = {"snr": random.uniform(0, 20, rows), "mjd": random.uniform(6e4, 7e4, rows)}
    # A detection that is upserted keeps its id, but gets a new name for any object that it founds.
    return pa.table({**table.to_pydict(), **columns, "name": table["id"].to_numpy() + 10**12})


def seeds(number, ids, place):
    table, random = visit(number, place, len(ids), 3), np.random.default_rng(number)
    return pa.table(
        {
            "kind": [f"kind {number}"] * len(ids),
            "number": ids,
            "ra": table["ra"],
            "dec": table["dec"],
            "detections": random.integers(0, 4, len(ids)),
            "first_time": [65_000.0] * len(ids),
            "last_time": pa.array([None] * len(ids), pa.float64()),
        }
    )


def night(count, seed=0):
    """A first seed, and then calls of every kind, which compete for four crowded fields."""
    random, places = np.random.default_rng(seed), list(FIELDS.values())
    first = [
        seeds(10_000 + at, list(range(10 * at - 5, 10 * at + 5)), it)
        for at, it in enumerate(places)
    ]
    calls, sent = [Call("seed", pa.concat_tables(first))], []

    def some_objects(how_many):
        """Among the first seeds, the first that the store numbers, and a few that never come."""
        return [int(id_) for id_ in random.choice(np.arange(-6, 50), how_many, replace=False)]

    for number in range(1, count):
        place, chance = places[random.integers(4)], random.random()
        # The first row chooses the gateway, so all of them work on each field.
        lead = detections(2 * number, (number % 12 * 30, 45), rows=1)
        rows = pa.concat_tables([lead, detections(2 * number + 1, place)])
        if chance < 0.55 or number < 3:
            calls.append(Call("visit", rows))
            sent += rows["id"].to_pylist()
        elif chance < 0.62:
            again = pa.array(random.choice(sent, rows.num_rows, replace=False))
            calls.append(Call("visit", rows.set_column(0, "id", again), upsert=True))
        elif chance < 0.65:
            history = rows.slice(0, 3).append_column("object_id", [[*some_objects(2), 40 * number]])
            calls.append(Call("history", history))
        elif chance < 0.68:
            calls.append(Call("forget", [int(random.choice(sent))]))
        elif chance < 0.75:
            calls.append(Call("seed", seeds(number, [*some_objects(1), -100 - number], place)))
        elif chance < 0.83:
            calls.append(Call("seed", seeds(number, some_objects(3), place), upsert=True))
        elif chance < 0.94:
            kept, *duplicates = some_objects(random.integers(2, 4))
            calls.append(Call("merge", dict.fromkeys(duplicates, kept)))
        else:
            calls.append(Call("withdraw", some_objects(2)))
    return calls


def make_until_settled(sky, name, calls, number, rule):
    """The call's version and objects, or else its refusal and the versions around that."""

    def again_if_unsure(attempt):
        while True:
            try:
                return attempt()
            except (skyweave.Unavailable, skyweave.OutcomeUnknown):
                continue

    before = again_if_unsure(lambda: sky.sql("SELECT 1").version)
    try:
        return again_if_unsure(lambda: calls[number].make(sky, name, f"call-{number}", rule))
    except (skyweave.NotFound, skyweave.Conflict) as refusal:
        return refusal, (before, again_if_unsure(lambda: sky.sql("SELECT 1").version))


def check_night(sky, name, calls, outcomes, rule):
    """Every version equals the replay, and each refusal was right at some moment of its call."""
    both = list(zip(calls, outcomes, strict=True))
    made = {first: (call, objects) for call, (first, objects) in both if isinstance(first, int)}
    refused = [(call, *outcome) for call, outcome in both if not isinstance(outcome[0], int)]
    assert len(made) + len(refused) == len(calls)
    survey, versions = Survey(rule), sorted(made)
    for version, later in zip(versions, [*versions[1:], np.inf], strict=True):
        call, objects = made[version]
        expected = survey.apply(call)
        if objects is not None:
            assert dict(zip(*objects.to_pydict().values(), strict=True)) == expected, version
        survey.check(sky, name, version)
        refused = [
            (call, error, (before, after))
            for call, error, (before, after) in refused
            if not (before < later and version <= after and survey.refusal(call) is type(error))
        ]
    assert not refused
    return survey
