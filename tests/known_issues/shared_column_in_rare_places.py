"""A column that a join shares can be the second table's in a `HAVING`, or be called ambiguous."""

import skyweave
from tests.known_issues._scene import fails, play

TABLES = {"a": {"n": [2, 3]}, "b": {"n": [2.0, 3.0]}}
HALVED = "SELECT b.n FROM a JOIN b USING (n) GROUP BY b.n HAVING max({}) / 2 = 1"
NEGATED = "SELECT -n FROM (a JOIN b USING (n))"


def stands(folder):
    with skyweave.open(folder / "store") as sky:
        bare, full = (sky.sql(HALVED.format(n), tables=TABLES).count() for n in ["n", "a.n"])
        print(f"with n there are {bare} rows, and with a.n there are {full}")
        return fails(NEGATED, lambda: sky.sql(NEGATED, tables=TABLES).to_arrow()) or bare != full


if __name__ == "__main__":
    play(stands)
