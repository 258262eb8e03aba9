"""Asks the engine and the oracle the same thing, and says whether they agree."""

import itertools
import math
import random
import re
import time
import uuid
from collections import Counter
from dataclasses import dataclass, field

import numpy as np

import skyweave
from tests.random_sql.draws import Draws, shrink
from tests.random_sql.oracle import NoAnswer, Oracle, deepest_cell, in_ranges, rows_of
from tests.random_sql.statements import MOVES, generate, generate_plain

TIMEOUT_S = 120
# The refusals that docs/reference/sql.md announces, and the feature that earns each.
DOCUMENTED = {
    "a partial answer to this statement": "allow_partial",
    "the sides of an INTERSECT ALL or EXCEPT ALL": "counted set operation",
    "a RIGHT or FULL join cannot be NATURAL or have USING": "outer join with USING",
    "an angle is computed by dividing two integers": "a radius that depends on the row",
    "terms when written out": "choices within choices",
    "because both are integers": "a quotient of constants",
}


@dataclass
class Verdict:
    """`kind` is right, partial, not asked, refused, unavailable, failed or wrong."""

    kind: str = "right"
    detail: str = ""
    rows: int = 0
    checks: set = field(default_factory=set)
    # When the engine was at work on the statement.
    calls: list = field(default_factory=list)


class Wrong(Exception):
    """The engine's answer is not the oracle's."""


def _comparable(row):
    return tuple(map(_comparable_value, row))


def _comparable_value(value):
    if isinstance(value, dict):
        return _comparable(value.values())
    return None if value != value else value


def _are_close(one, other):
    return len(one) == len(other) and all(
        a == b or (type(a) is type(b) is float and math.isclose(a, b, rel_tol=1e-8, abs_tol=1e-6))
        for a, b in zip(one, other, strict=True)
    )


def compare(found, expected, is_ordered=False, any_rows=None):
    """Raises `Wrong` unless the rows are the same, as often, to within the rounding of floats."""
    found, expected = list(map(_comparable, found)), list(map(_comparable, expected))
    wanted = len(expected) if any_rows is None else min(any_rows, len(expected))
    if is_ordered and Counter(found) == Counter(expected) and found != expected:
        raise Wrong("the right rows in the wrong order")

    def exact_part(row):
        return tuple(value for value in row if type(value) is not float)

    def by_floats(row):
        return [float(f"{value:.6g}") for value in row if type(value) is float]

    extra, unmet = [], {}
    for row in sorted((Counter(expected) - Counter(found)).elements(), key=by_floats):
        unmet.setdefault(exact_part(row), []).append(row)
    for row in sorted((Counter(found) - Counter(expected)).elements(), key=by_floats):
        candidates = unmet.get(exact_part(row), [])
        index = next((i for i, each in enumerate(candidates) if _are_close(row, each)), None)
        if index is not None:
            del candidates[index]
        elif len(extra := [*extra, row]) > 3:
            break
    if extra or len(found) != wanted or (is_ordered and found != expected):
        lacking = [row for rows in unmet.values() for row in rows]
        raise Wrong(f"{len(found)} rows for {wanted}; extra {extra[:3]}; lacking {lacking[:3]}")


class Checker:
    """For one thread."""

    def __init__(self, sky, world, patience_s=60):
        self.sky, self.world, self.oracle = sky, world, Oracle(patience_s)

    def statement(self, seed, is_plain=False):
        return (generate_plain if is_plain else generate)(Draws(seed), self.world)

    def check(self, statement, seed, allow_partial=False):
        verdict = Verdict()
        features = statement.features | ({"allow_partial"} if allow_partial else set())
        try:
            self._check(statement, random.Random(seed).getrandbits(30), allow_partial, verdict)
        except NoAnswer as error:
            verdict.kind, verdict.detail = "not asked", str(error)
        except Wrong as error:
            verdict.kind, verdict.detail = "wrong", str(error)
        except skyweave.Error as error:
            verdict.kind, verdict.detail = "failed", f"{type(error).__name__}: {error}"
            if isinstance(error, skyweave.Unavailable | skyweave.OutcomeUnknown):
                verdict.kind = "unavailable"
            elif isinstance(error, skyweave.InvalidInput) and any(
                words in str(error) and feature in features for words, feature in DOCUMENTED.items()
            ):
                verdict.kind = "refused"
        return verdict

    def _check(self, statement, dice, allow_partial, verdict):
        def timed(call, *arguments, **options):
            began = time.monotonic()
            try:
                return call(*arguments, **options)
            finally:
                verdict.calls.append((began, time.monotonic()))

        text, snapshot = str(statement), statement.snapshot
        expected = self.oracle.rows(statement.text, snapshot.tables)
        uploads = {name: rows for name, rows in self.world.uploads.items() if name in text.lower()}
        at = None if snapshot is self.world.snapshots[-1] else snapshot.version
        asked = {"tables": uploads, "at": at, "timeout": TIMEOUT_S}
        result = timed(self.sky.sql, text, allow_partial=allow_partial, **asked)
        table = timed(result.to_arrow)
        found, verdict.rows = rows_of(table), len(table)
        if result.missing:
            verdict.kind = "partial"
            if not allow_partial:
                raise Wrong("a partial answer that was not allowed")
            return self._check_partial(statement, self.sky.explain(text, **asked), result, found)
        try:
            compare(found, expected, statement.is_ordered, statement.any_rows)
        except Wrong as error:
            # DuckDB's optimizer has been seen to lose a LIMIT. Its slow, literal plan decides.
            try:
                expected = self.oracle.literal_rows(statement.text, snapshot.tables)
            except NoAnswer:
                raise error from None
            compare(found, expected, statement.is_ordered, statement.any_rows)
            verdict.checks.add("a mistake by DuckDB's optimizer")
        if at not in (None, result.version):
            raise Wrong(f"version {result.version} for {at}")
        if table.schema != result.schema:
            raise Wrong(f"the rows have {table.schema}, not {result.schema}")
        for column, described in zip(table.columns, table.schema, strict=True):
            if column.null_count and not described.nullable:
                raise Wrong(f"nulls in {described}")
        if dice % 4 == 0:
            verdict.checks.add("count")
            if (count := timed(result.count)) != len(table):
                raise Wrong(f"count() is {count} for {len(table)} rows")
        if dice % 17 == 0 and not allow_partial:
            verdict.checks.add("save")
            timed(result.save, name := f"saved_{uuid.uuid4().hex}")
            saved = timed(
                lambda: self.sky.sql(f"SELECT * FROM {name}", timeout=TIMEOUT_S).to_arrow()
            )
            compare(rows_of(saved), expected, any_rows=statement.any_rows)
            self.sky.drop(name, timeout=TIMEOUT_S)

    def _check_partial(self, statement, plan, result, found):
        """The answer is the one without the first table's rows in the missing cells."""
        if statement.is_ordered or statement.any_rows is not None or "AggregateExec" in plan:
            raise Wrong(f"a partial answer to more than a search or a match:\n{plan}")
        first, tables = re.search(r"CellsExec: \w+ (\S+?),? ", plan)[1], statement.snapshot.tables
        # The plan does not say which side of a self-join is first, nor whose rows are fed, nor
        # whether they were moved. One reading must fit exactly.
        is_fed = first not in tables
        names = [name for name in tables if name != "bands"] if is_fed else [first]
        moves, reason = [(0, 1), *MOVES] if is_fed else [(0, 1)], "no table is first"
        for name, (shift, scale) in itertools.product(names, moves):
            rows = tables[name]
            ra, dec = np.asarray(rows["ra"]) + shift, np.asarray(rows["dec"]) * scale
            cells = deepest_cell(np.nan_to_num(ra), np.nan_to_num(dec))
            rest = rows.filter(np.isnan(ra + dec) | ~in_ranges(cells, result.missing))
            for place in re.finditer(rf'"?{name}"?(?= t\d)', statement.text, re.IGNORECASE):
                text = f"{statement.text[: place.start()]}reachable{statement.text[place.end() :]}"
                try:
                    return compare(found, self.oracle.rows(text, tables | {"reachable": rest}))
                except Wrong as error:
                    reason = error
        raise Wrong(f"a partial answer: {reason}\n{plan}")

    def simplest(self, seed, verdict, patience_s):
        """A shorter statement that goes wrong in the same way."""

        def size_if_failing(record, below=math.inf):
            statement = generate(Draws(replay=record), self.world)
            if len(str(statement)) < below:
                again = self.check(statement, seed)
                is_alike = again.kind == "wrong" or again.detail[:40] == verdict.detail[:40]
                return again.kind == verdict.kind and is_alike and len(str(statement))

        generate(draws := Draws(seed), self.world)
        return generate(Draws(replay=shrink(draws.record, size_if_failing, patience_s)), self.world)
