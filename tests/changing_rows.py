"""A serial replay of batches, upserts, withdrawals and retractions, and a check against it."""

from collections import Counter
from dataclasses import dataclass, field

import pyarrow as pa
import pyarrow.compute as pc

from tests import brute_force

RADIUS = 3


@dataclass
class Replay:
    """The rows that one catalog must have, after calls that are told in the order of versions."""

    batches: dict = field(default_factory=dict)

    def ingest(self, key, table, upsert=False):
        """Gives the ids whose earlier rows go."""
        gone = self.withdraw(table["id"].to_pylist()) if upsert else []
        self.batches[key] = table
        return gone

    def withdraw(self, ids):
        had = set(ids) & set(self.ids())
        for key, table in self.batches.items():
            listed = pa.array(sorted(had), table["id"].type)
            self.batches[key] = table.filter(pc.invert(pc.is_in(table["id"], listed)))
        return sorted(had)

    def retract(self, key):
        self.batches[key] = self.batches[key].slice(0, 0)

    def ids(self):
        return [one for table in self.batches.values() for one in table["id"].to_pylist()]

    def rows(self):
        return pa.concat_tables(self.batches.values())


def counted(table):
    return Counter(
        zip(*(table[name].to_pylist() for name in ("id", "ra", "dec", "mag")), strict=True)
    )


def assert_has(sky, name, rows, at):
    """The catalog has just these rows at that version, and just their pairs."""
    assert counted(sky.search(name, at=at).to_arrow()) == counted(rows)
    count = sky.sql(f"SELECT count(*) AS n FROM {name}", at=at).to_arrow()["n"][0].as_py()
    assert (count, sky.search(name, at=at).count()) == (len(rows), len(rows))
    pairs = sky.match(name, name, RADIUS, at=at).to_arrow()
    expected = Counter(pair[:2] for pair in brute_force.match(rows, rows, RADIUS))
    assert brute_force.id_pairs(pairs) == expected
