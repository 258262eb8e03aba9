"""Seeded catalogs with a history, and what each table held at each version."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from tests.brute_force import vectors
from tests.skies import HARD_PLACES

PLACES = [*zip(HARD_PLACES["ra"], HARD_PLACES["dec"], strict=True), (0, 63.3), (270, 0)]
WORDS = ["", "g", "G", "r", "red", "red ", "it's", "étoile", "a rather longer word"]
KEPT = "SELECT * FROM stars WHERE mag < 19"

# The kinds of columns. A `real` is a multiple of a power of two, so that its sums are exact in any
# order. `wild` has NaNs, a `key` is too large for a double, and a `fuzzy` value may be rounded.
# `divisor` and `code` break a division and a cast, but only in the batch that is retracted.
_SHARED = {"ra": "angle", "dec": "angle", "mag": "real", "Flux": "wild", "n": "int"}
_SHARED |= {"band": "text", "ok": "bool", "divisor": "divisor", "code": "code"}
_IDS = {"stars": "int", "Deep": "text", "visits": "int", "wide": "key"}
CATALOGS = list(_IDS)
COLUMNS = {
    name: {"id": kind} | _SHARED
    for name, kind in (_IDS | {"kept": "int", "targets": "int"}).items()
}
COLUMNS["bands"] = {"band": "text", "n": "int", "weight": "real"}


@dataclass(eq=False)
class Snapshot:
    version: int
    tables: dict
    is_poisoned: bool = False


class World:
    """Fills a store. Its last snapshot is the latest."""

    # The kinds of its columns, and what writes its statements if it needs a writer of its own.
    columns, writer = COLUMNS, None

    def __init__(self, sky, seed):
        self.random = random = np.random.default_rng(seed)
        self.sky, self.batches, self.snapshots = sky, {name: {} for name in CATALOGS}, []
        # Every catalog draws on these, so that positions repeat exactly, within one and between.
        edges = [(33.3, 90), (211.1, -90), (0, 1e-3), (360, -2e-3), (-1e-3, 1e-4), (483.4, 56.7001)]
        self.repeated = np.concatenate([edges, self._scatter(30)])
        self.uploads = {"targets": self._targets(), "bands": self._bands()}

        self._ingest("wide", "first", 2**60 + np.arange(20_000), crowded=0.02)
        self._ingest("stars", "first", random.permutation(250))
        self._ingest("Deep", "first", [f"J{each}" for each in random.permutation(300)])
        self._ingest("visits", "first", random.integers(0, 60, 120))
        self._remember(self._ingest("visits", "second", random.integers(-5, 60, 3)))
        self._ingest("stars", "bad", 1000 + np.arange(60), is_poisoned=True)
        self._ingest("visits", "bad", random.integers(0, 60, 40), is_poisoned=True)
        self._remember(self._ingest("stars", "second", 250 + np.arange(150)), is_poisoned=True)
        for number in range(5):
            self._ingest("visits", f"later-{number}", random.integers(0, 60, 30))
        for name in ("stars", "visits"):
            del self.batches[name]["bad"]
            version = sky.retract(name, "bad")
        self._remember(version)
        stars = self.snapshots[-1].tables["stars"]
        self.batches["kept"] = {"saved": stars.filter(pc.field("mag") < 19)}
        self._remember(sky.sql(KEPT).save("kept"))
        self.positions = [(row["ra"], row["dec"]) for row in stars.to_pylist()]

    def _remember(self, version, is_poisoned=False):
        tables = {name: pa.concat_tables(each.values()) for name, each in self.batches.items()}
        self.snapshots.append(Snapshot(version, tables | self.uploads, is_poisoned))

    def _ingest(self, name, key, ids, **options):
        rows = self._rows(ids, **options)
        self.batches[name][key] = rows.set_column(1, "ra", pa.array(np.mod(rows["ra"], 360)))
        return self.sky.ingest(name, rows, key=key).version

    def _scatter(self, rows, crowded=0.85):
        random = self.random
        ra, dec = random.choice(PLACES, rows).T
        spread = np.radians(random.choice([1, 4, 15, 100, 2000], rows) / 3600)
        spread[random.random(rows) > crowded] = 1000
        offsets = random.normal(size=(rows, 3)) * spread[:, None]
        x, y, z = (vectors({"ra": ra, "dec": dec}) + offsets).T
        return np.degrees([np.arctan2(y, x) % (2 * np.pi), np.arctan2(z, np.hypot(x, y))]).T

    def _rows(self, ids, crowded=0.85, is_poisoned=False):
        random, rows = self.random, len(ids)
        positions = self._scatter(rows, crowded)
        repeats = random.random(rows) < crowded / 6
        positions[repeats] = random.choice(self.repeated, repeats.sum())

        def with_nulls(values, type=None):
            return pa.array(values, type, mask=random.random(rows) < 0.1)

        flux = np.where(random.random(rows) < 0.1, np.nan, random.integers(-40, 200, rows) / 8)
        return pa.table(
            {
                "id": ids,
                "ra": positions[:, 0],
                "dec": positions[:, 1],
                "mag": with_nulls(random.integers(15 * 16, 25 * 16, rows) / 16),
                "Flux": with_nulls(flux.astype("float32")),
                "n": with_nulls(random.integers(-3, 9, rows), pa.int32()),
                "band": with_nulls(random.choice(WORDS, rows), pa.string()),
                "ok": with_nulls(random.random(rows) < 0.6),
                "divisor": random.integers(1, 9, rows) * (not is_poisoned),
                "code": ["junk" if is_poisoned else str(n) for n in random.integers(0, 30, rows)],
            }
        )

    def _targets(self):
        rows = self._rows(self.random.integers(0, 60, 60)).to_pydict()
        rows["ra"][:3], rows["dec"][2:5] = [None, np.nan, None], [None, np.nan, None]
        rows["ra"][5:9] = self._scatter(4)[:, 0] + [-360, 360, 360, -360]
        return pa.table(rows)

    def _bands(self):
        words = [*WORDS[1:], "g", "unused", None]
        numbers = [None, *self.random.integers(-3, 9, len(words) - 1).tolist()]
        return pa.table({"band": words, "n": numbers, "weight": np.arange(len(words)) / 4})
