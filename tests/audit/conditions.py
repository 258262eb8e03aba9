"""Conditions on ids, which let a query pass batches over, in SQL and as masks."""

from dataclasses import dataclass

from tests.audit import text_ids

FORMS = {
    "id = {0}": lambda id, mag, a, b: id == a,
    "id <> {0}": lambda id, mag, a, b: id != a,
    "id >= {1}": lambda id, mag, a, b: id >= b,
    "id > {1}": lambda id, mag, a, b: id > b,
    "id <= {0}": lambda id, mag, a, b: id <= a,
    "{0} > id": lambda id, mag, a, b: id < a,
    "id IN ({1}, {0})": lambda id, mag, a, b: (id == a) | (id == b),
    "id NOT IN ({0}, {1})": lambda id, mag, a, b: (id != a) & (id != b),
    "id BETWEEN {0} AND {1}": lambda id, mag, a, b: (a <= id) & (id <= b),
    "id NOT BETWEEN {0} AND {1}": lambda id, mag, a, b: (id < a) | (b < id),
    "NOT (id < {0} OR id > {1})": lambda id, mag, a, b: (a <= id) & (id <= b),
    "id <= {0} OR id >= {1}": lambda id, mag, a, b: (id <= a) | (b <= id),
    "id >= {1} OR mag < 12": lambda id, mag, a, b: (b <= id) | (mag < 12),
    "id >= {0} AND id <= {1} AND mag < 20": lambda id, mag, a, b: (
        (a <= id) & (id <= b) & (mag < 20)
    ),
    "NOT (id >= {0} AND mag < 20)": lambda id, mag, a, b: (id < a) | (mag >= 20),
}


@dataclass(frozen=True)
class Condition:
    form: str
    bounds: tuple[int, int]
    is_on_text: bool

    @property
    def text(self):
        if self.is_on_text:
            return self.form.format(*(f"'{each}'" for each in text_ids.spelt(self.bounds)))
        return self.form.format(*self.bounds)

    def holds(self, rows):
        return FORMS[self.form](rows["id"], rows["mag"], *self.bounds)
