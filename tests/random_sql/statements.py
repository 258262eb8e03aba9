"""Random statements, composed recursively. Each has just one right answer."""

import itertools
import re
from dataclasses import dataclass

from tests.random_sql.expressions import COMPARISONS, Expressions, Scope, double
from tests.random_sql.world import Snapshot

EXACT = ("int", "real", "text", "bool", "wild", "key", "angle", "divisor", "code", "decimal")
# What is added to an RA, and what a declination is multiplied by.
MOVES = [(7.1e-4, 0.999993), (-1.3e-2, 0.999993)]


@dataclass
class Statement:
    text: str
    snapshot: Snapshot
    features: set
    is_ordered: bool
    # With a LIMIT and no ORDER BY, any so many rows of `text` are right.
    any_rows: int | None

    def __str__(self):
        return self.text + ("" if self.any_rows is None else f" LIMIT {self.any_rows}")


def generate(draws, world):
    snapshot = draws.pick(world.snapshots[-1], *reversed(world.snapshots))
    writer = (world.writer or Writer)(draws, world, snapshot)
    depth, prefix = draws.pick(0, 1, 1, 2, 2), ""
    if draws.chance(0.1):
        text, writer.common = writer.select(0, is_placed=True)
        prefix = f"WITH shared AS ({text}) "
    text, scope = writer.select(depth, is_outermost=True)
    if scope.columns[0][0] != "*" and draws.chance(0.12):
        text, scope = writer.best(text, scope)
    is_ordered = all(kind in EXACT for _, kind in scope.columns) and draws.chance(0.25)
    any_rows = None
    if is_ordered:
        text += writer.order(scope) + (writer.limit() if draws.chance(0.7) else "")
    elif draws.chance(0.07):
        any_rows = draws.pick(5, 0, 1, 100, 3000)
        writer.features.add("limit")
    if re.search(r"\d / \d", prefix + text):
        writer.features.add("a quotient of constants")
    return Statement(prefix + text, snapshot, writer.features, is_ordered, any_rows)


def generate_plain(draws, world):
    """One that is likely to be allowed a partial answer."""
    others = {"group", "distinct", "window", "set", "order", "limit", "3 tables", "equality join"}
    while True:
        statement = generate(draws, world)
        if not statement.features & others:
            return statement


class Writer(Expressions):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.numbers, self.common, self.grouping = itertools.count(), None, None

    def name(self, letter):
        return f"{letter}{next(self.numbers)}"

    def names(self, count):
        """For the columns of one query."""
        return [self.name("c") for _ in range(count)]

    def table(self, depth, name=None):
        """A table or a subquery under an alias of its own, and its scope."""
        draws, alias = self.draws, self.name("t")
        if name is None and self.common and draws.chance(0.6):
            self.features.add("with")
            text, scope = "shared", self.common
        elif name is None and depth > 0 and draws.chance(0.45):
            self.features.add("subquery")
            text, scope = self.select(depth - 1, is_placed=draws.chance(0.7))
            if all(kind in EXACT for _, kind in scope.columns) and draws.chance(0.25):
                self.features.add("inner limit")
                text += self.order(scope) + self.limit()
            elif draws.chance(0.1):
                text, scope = self.best(text, scope)
            text = f"({text})"
        else:
            names = ["stars", "Deep", "visits"] * 3 + ["targets", "targets", "kept", "bands"]
            name = name or draws.pick(*[each for each in names if each in self.snapshot.tables])
            self.features.add(f"table: {name}")
            spell = draws.pick(str, str, str.lower, str.upper, '"{}"'.format)
            columns = [(spell(column), kind) for column, kind in self.world.columns[name].items()]
            positions = [(spell("ra"), spell("dec"))] * (name != "bands")
            text, scope = spell(name), Scope(columns, positions)
        return f"{text} {alias}", Scope(
            [(f"{alias}.{column}", kind) for column, kind in scope.columns],
            [(f"{alias}.{ra}", f"{alias}.{dec}") for ra, dec in scope.positions],
        )

    def moved(self, scope):
        ra, dec = self.draws.pick(*scope.positions)
        if not self.draws.chance(0.08):
            return f"{ra}, {dec}"
        self.features.add("moved positions")
        shift, scale = self.draws.pick(*MOVES)
        return f"{ra} + {double(shift)}, {dec} * {double(scale)}"

    def link(self, left, right):
        """The terms that join two scopes."""
        draws = self.draws
        if not (left.positions and right.positions) or draws.chance(0.15):
            self.features.add("equality join")
            terms = [self.across(left, right, ("=", "=", "=", "IS NOT DISTINCT FROM"))]
        else:
            radius = draws.pick(2, 0, 0.5, 1, 5, 9.99, 10, 10.01, 25, 170, 3600, 4000)
            self.features.add("match " + ("beyond" if radius > 10 else "within") + " the margin")
            one, other = self.moved(left), self.moved(right)
            terms = [self.bound(one, other, radius)]
            if draws.chance(0.1):
                self.features.add("a radius that depends on the row")
                scale = self.value(draws.pick(left, right), "int", 0)
                terms.append(f"separation_arcsec({one}, {other}) < {double(1.17)} * {scale}")
            if draws.chance(0.06):
                terms.append(self.bound(self.moved(left), self.moved(right), draws.pick(3, 14)))
            if draws.chance(0.04):
                terms[0] = f"({terms[0]} OR {self.across(left, right, '=')})"
        while draws.chance(0.35):
            extra = draws.pick(
                lambda: self.across(left, right),
                lambda: self.condition(left),
                lambda: self.condition(right),
                lambda: self.condition(left + right),
            )
            terms.insert(draws.pick(0, len(terms)), extra())
        return terms

    def source(self, depth, is_outermost):
        """A FROM clause, the terms of its WHERE, and its scope."""
        draws, terms = self.draws, []
        is_wide = is_outermost and draws.chance(0.1)
        text, scope = self.table(depth, "wide" if is_wide else None)
        joins = draws.pick(0, 0, 1) if is_wide else draws.pick(0, 0, 1, 1, 1, 1 + is_outermost)
        for _ in range(joins):
            other, added = self.table(depth, draws.pick("bands", "targets") if is_wide else None)
            link = self.link(scope, added)
            how = draws.pick("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "CROSS")
            self.features |= {f"{how.lower()} join", f"{joins + 1} tables"}
            if how == "CROSS":
                text, terms = f"{text} CROSS JOIN {other}", terms + link
            elif (
                is_outermost
                and joins == 1
                and not re.search(r"\(|shared", text + other)
                and draws.chance(0.04)
            ):
                self.features.add("USING" if how == "INNER" else "outer join with USING")
                text = f"{text} {how} JOIN {other} USING (n, band)"
                scope = Scope([("n", "int"), ("band", "text")]) + scope
            else:
                text = f"{text} {how} JOIN {other} ON {' AND '.join(link)}"
            if how in ("LEFT", "RIGHT", "FULL") and draws.chance(0.25):
                lacking, _ = draws.pick(*draws.pick(added, scope).columns)
                terms.append(f"({lacking} IS NULL OR {self.condition(scope + added, 0)})")
            scope += added
        while draws.chance(0.35):
            terms.append(self.condition(scope, 2))
        if not is_wide and draws.chance(0.1 if joins else 0.35):
            terms.append(self.nested(scope, depth))
            if draws.chance(0.1):
                self.features.add("subquery under OR")
                terms[-1] = f"({terms[-1]} OR {self.condition(scope, 0)})"
        return text, terms, scope

    def nested(self, outer, depth):
        """A condition with a subquery in it."""
        draws, (table, inner) = self.draws, self.table(depth)
        form, negation = draws.pick("exists", "exists", "in", "scalar"), draws.pick("", "NOT ")
        self.features.add(f"{negation.lower()}{form}" if form != "scalar" else "scalar subquery")
        self.features.add("nested")
        if form == "exists":
            link = " AND ".join(self.link(outer, inner))
            return f"{negation}EXISTS (SELECT 1 FROM {table} WHERE {link})"
        kind = draws.pick(
            *[k for k in ("int", "real", "text") if outer.of(k) and inner.of(k)] or [0]
        )
        if not kind:
            return f"{negation}EXISTS (SELECT 1 FROM {table})"
        value, theirs = draws.pick(*outer.of(kind)), self.value(inner, kind)
        if form == "scalar":
            best = f"{draws.pick('min', 'max')}({theirs})"
            rest = f"FROM {table} WHERE {self.condition(inner)}"
            if draws.chance(0.3):
                self.features.add("correlated scalar subquery")
                rest += f" AND {value} = {draws.pick(*inner.of(kind))}"
                best = draws.pick(best, "count(*)" if kind == "int" else best)
            return f"{value} {draws.pick('>', '<', '=')} (SELECT {best} {rest})"
        terms = [self.condition(inner)]
        if draws.chance(0.2):
            self.features.add("ANY or ALL")
            test = f"{draws.pick(*COMPARISONS)} {draws.pick('ANY', 'ALL')}"
            terms = self.link(outer, inner) if draws.chance(0.4) else terms
            return f"{value} {test} (SELECT {theirs} FROM {table} WHERE {' AND '.join(terms)})"
        if draws.chance(0.3):
            self.features.add(f"correlated {negation.lower()}in")
            terms = self.link(outer, inner)
        return f"{value} {negation}IN (SELECT {theirs} FROM {table} WHERE {' AND '.join(terms)})"

    def select(self, depth, is_outermost=False, is_placed=False):
        """A query and its columns. If `is_placed`, they have a position where that can be."""
        draws = self.draws
        form = draws.pick("plain", "plain", "plain", "group", "group", "distinct", "window", "set")
        self.features.add(form)
        if form == "set":
            return self.combined(depth, is_placed)
        source, terms, scope = self.source(depth, is_outermost)
        outputs, positions, suffix = [], [], ""
        if scope.positions and (is_placed or draws.chance(0.2)):
            positions = [draws.pick(*scope.positions)]
            outputs += [(each, "angle") for each in positions[0]]
        if is_outermost and scope.of("int") and draws.chance(0.1):
            self.features.add("guarded division")
            divisor = draws.pick(*scope.of("int"))
            terms.append(f"{divisor} <> 0")
            outputs.append((f"(1000 / {divisor})", "int"))
        if form == "group":
            keys = [self.key(scope) for _ in range(draws.pick(0, 1, 1, 2))]
            outputs = list(dict.fromkeys(outputs + [key for key in keys if key]))
            if outputs:
                suffix = f" GROUP BY {', '.join(str(n + 1) for n in range(len(outputs)))}"
            self.grouping = "grouped" if outputs else "ungrouped"
            outputs += draws.several(lambda: self.aggregate(scope), 4)
            if draws.chance(0.25):
                self.features.add("having")
                suffix += (
                    f" HAVING count({self.output(scope, 0)[0]}) {draws.pick('> 1', '< 3', '= 0')}"
                )
        else:
            outputs += draws.several(lambda: self.output(scope), 4)
        if form == "window":
            outputs += draws.several(lambda: self.window(scope), 2)
        if form == "plain" and draws.chance(0.07):
            self.features.add("subquery in the select list")
            outputs.append((f"({self.nested(scope, 0)})", "bool"))
        if form == "plain" and scope.positions and draws.chance(0.25):
            outputs.append((self.separation(scope), "fuzzy"))
        listed, result = self.named(outputs, bool(positions))
        if form == "plain" and is_outermost and "USING" not in source and draws.chance(0.1):
            listed, result = "*", Scope([("*", "fuzzy")])
        where = f" WHERE {' AND '.join(terms)}" if terms else ""
        distinct = "DISTINCT " * (form == "distinct")
        return f"SELECT {distinct}{listed} FROM {source}{where}{suffix}", result

    def named(self, outputs, is_placed):
        names = self.names(len(outputs))
        listed = ", ".join(
            f"{text} AS {name}" for (text, _), name in zip(outputs, names, strict=True)
        )
        columns = [(name, kind) for (_, kind), name in zip(outputs, names, strict=True)]
        return listed, Scope(columns, [tuple(names[:2])] * is_placed)

    def combined(self, depth, is_placed):
        draws, sides = self.draws, []
        kinds = draws.several(lambda: draws.pick("int", "text", "real", "bool"), 3)
        sources = [self.source(depth - 1, False) for _ in range(2)]
        is_placed = is_placed and all(scope.positions for *_, scope in sources)
        for source, terms, scope in sources:
            outputs = [(each, "angle") for each in scope.positions[-1]] if is_placed else []
            outputs += [(self.value(scope, kind), kind) for kind in kinds]
            listed, result = self.named(outputs, is_placed)
            where = f" WHERE {' AND '.join(terms)}" if terms else ""
            sides.append((f"SELECT {listed} FROM {source}{where}", result))
        operator = draws.pick("UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT")
        if "UNION" not in operator and draws.chance(0.05):
            self.features.add("counted set operation")
            operator += " ALL"
        self.features.add(operator.lower())
        return f"{sides[0][0]} {operator} {sides[1][0]}", sides[0][1]

    def best(self, text, scope):
        """A limit that may cut through ties, of which only what all choices share is kept."""
        self.features.add("limit through ties")
        name, kind = self.draws.pick(*reversed(scope.columns))
        if self.draws.chance(0.25):
            counted = f"count(*) AS {name} FROM ({text}{self.limit()}) {self.name('t')}"
            return f"SELECT {counted}", Scope([(name, "int")])
        text += f" ORDER BY {self.direction(name)}{self.limit()}"
        return f"SELECT {name} FROM ({text}) {self.name('t')}", Scope([(name, kind)])

    def key(self, scope):
        text, kind = self.output(scope, 1)
        return (text, kind) if any(column in text for column, _ in scope.columns) else None

    def aggregate(self, scope):
        draws, (value, kind) = self.draws, self.output(scope, 1)
        forms = [
            ("count(*)", "int"),
            (f"count({value})", "int"),
            (f"count(DISTINCT {value})", "int"),
        ]
        if kind == "bool":
            forms += [(f"bool_and({value})", kind), (f"bool_or({value})", kind)]
        else:
            forms += [(f"min({value})", kind), (f"max({value})", kind)]
        if kind in ("int", "real", "wild"):
            forms += [(f"sum({value})", kind), (f"sum(DISTINCT {value})", kind)]
            forms += [(f"avg({value})", "fuzzy"), (f"avg(DISTINCT {value})", "fuzzy")]
        if kind == "real":
            forms += [(f"median({value})", kind)] * 2
            forms += [(f"{name}({value})", "fuzzy") for name in ("var_samp", "var_pop", "stddev")]
            forms += [(f"covar_pop({value}, {self.value(scope, kind, 0)})", "fuzzy")]
        order = f"({value} ORDER BY {self.direction(value)})"
        if value in scope.of(kind):
            forms += [(draws.pick("first_value", "last_value") + order, kind)]
        if scope.positions:
            forms += [(f"{draws.pick('min', 'avg', 'max')}({self.separation(scope)})", "fuzzy")]
        text, kind = draws.pick(*forms)
        self.features.add(f"{self.grouping} {text.partition('(')[0]}")
        if draws.chance(0.2):
            text += f" FILTER (WHERE {self.condition(scope)})"
        return text, kind

    def window(self, scope):
        """One that gives peers the same value."""
        draws = self.draws
        parts = f"PARTITION BY {key[0]}" if (key := self.key(scope)) and draws.chance(0.7) else ""
        keys = [each[0] for _ in range(2) if (each := self.key(scope))]
        order = f" ORDER BY {', '.join(map(self.direction, keys))}" if keys else ""
        kind = draws.pick("int", "real")
        total = f"{draws.pick('sum', 'min', 'max')}({self.value(scope, kind, 0)})"
        forms = [("count(*)", "int"), (total, kind)]
        forms += [("rank()", "int"), ("dense_rank()", "int")] * bool(keys)
        text, kind = draws.pick(*forms)
        return f"{text} OVER ({parts}{order})", kind

    def direction(self, key):
        return f"{key} {self.draws.pick('ASC', 'DESC')} NULLS {self.draws.pick('LAST', 'FIRST')}"

    def order(self, scope):
        """By every column, so that ties are between equal rows."""
        self.features.add("order")
        names = [name for name, _ in scope.columns]
        first = self.draws.between(0, len(names) - 1)
        return f" ORDER BY {', '.join(map(self.direction, names[first:] + names[:first]))}"

    def limit(self):
        self.features.add("limit")
        offset = self.draws.pick("", "", " OFFSET 1", " OFFSET 30")
        return f" LIMIT {self.draws.pick(20, 1, 3, 150, 5000, 0)}{offset}"
