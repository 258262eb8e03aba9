"""A world with more types and spellings, and statements with more forms to go with it.

It has decimals, structs, Julian dates, names in mixed case, nested unions, `OFFSET` by itself,
lists of expressions, frames, and every aggregate that is offered.
"""

from decimal import Decimal

import pyarrow as pa

from tests.random_sql.expressions import COMPARISONS, Scope, double
from tests.random_sql.statements import Writer
from tests.random_sql.world import COLUMNS, World

_MORE = {"price": "decimal", "narrow": "decimal", "jd": "date"}
_COLUMNS = {name: each | _MORE for name, each in COLUMNS.items()} | {"bands": COLUMNS["bands"]}
_COLUMNS["targets"] = {
    name if name in ("ra", "dec") else name.upper(): kind
    for name, kind in _COLUMNS["targets"].items()
}
_FIELDS = {"fit": "struct", "fit.Mag": "real", "fit.n": "int"}
_COMMON_NAMES = ["id", "MAG", "n", "dec", "ra", "Band", "price", "ok"]
_OF_ONE = ("var_samp", "var_pop", "stddev", "stddev_pop")
_OF_TWO = ("corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept", "regr_r2")


def _with_room(total, kind):
    """DuckDB gives a sum 38 digits, and then rounds any decimal with more places that meets it."""
    return f"CAST({total} AS DECIMAL(24, 2))" if kind == "decimal" else total, kind


class RicherWriter(Writer):
    def table(self, depth, name=None):
        text, scope = super().table(depth, name)
        table, alias = text.rsplit(" ", 1)
        if table.strip('"').lower() in ("stars", "deep", "visits", "targets"):
            scope += Scope([(f"{alias}.{field}", kind) for field, kind in _FIELDS.items()])
            self.features.add("a table with a struct")
        return text, scope

    def names(self, count):
        """Often those of the tables' columns, or of another query's, which they then hide."""
        if count > len(_COMMON_NAMES) or self.draws.chance(0.4):
            return super().names(count)
        self.features.add("names that hide others")
        first = self.draws.between(0, len(_COMMON_NAMES) - 1)
        return (_COMMON_NAMES * 2)[first : first + count]

    def constant(self, kind):
        if kind == "decimal":
            return f"CAST('{self.draws.between(-50, 400) / 20}' AS DECIMAL(6, 2))"
        return super().constant(kind)

    def kind(self, scope):
        return "decimal" if scope.of("decimal") and self.draws.chance(0.2) else super().kind(scope)

    def value(self, scope, kind, depth=1):
        draws = self.draws
        if depth <= 0 or not draws.chance(0.15):
            return super().value(scope, kind, depth)
        one, other, third = (self.value(scope, kind, depth - 1) for _ in range(3))
        self.features.add("choices within choices")
        when = self.condition(scope, 0), self.condition(scope, 0)
        forms = [
            f"coalesce({one}, {other}, {self.constant(kind)})",
            f"CASE WHEN {when[0]} THEN {one} WHEN {when[1]} THEN {other} ELSE {third} END",
        ]
        if kind == "decimal":
            whole = self.value(scope, "int", 0)
            forms += [f"({one} {sign} {each})" for sign in "+-" for each in (other, whole)]
            forms += [f"({one} * 3)", f"abs({one})", f"floor({one})", f"greatest({one}, {whole})"]
        return draws.pick(*forms)

    def condition(self, scope, depth=1):
        draws = self.draws
        if not draws.chance(0.2):
            return super().condition(scope, depth)
        if scope.of("struct") and draws.chance(0.1):
            return f"({draws.pick(*scope.of('struct'))} IS {draws.pick('', 'NOT ')}NULL)"
        value, kind = self.output(scope, depth)
        if kind == "decimal" and draws.chance(0.7):
            self.features.add("a decimal beside another type")
            others = [self.value(scope, each, 0) for each in ("real", "int")]
            other = draws.pick(double(draws.between(-50, 400) / 20), *others)
            return f"({value} {draws.pick(*COMPARISONS)} {other})"
        self.features.add("a list of expressions")
        items = draws.several(lambda: self.value(scope, kind, draws.pick(0, depth)), 3)
        items.append(self.constant(kind))
        return f"({value} {draws.pick('', 'NOT ')}IN ({', '.join(items)}))"

    def nested(self, outer, depth):
        # A subquery cannot use a field of the outer row's struct.
        columns = [(text, kind) for text, kind in outer.columns if ".fit." not in text]
        draws, outer = self.draws, Scope(columns, outer.positions)
        shared = [kind for kind in ("int", "real", "decimal") if outer.of(kind)]
        if not shared or not draws.chance(0.3):
            return super().nested(outer, depth)
        self.features.add("bare names in a subquery")
        table, kind = draws.pick("targets", "stars"), draws.pick(*shared)
        spell = draws.pick(str.lower, str.upper, str.title)
        inner = Scope([(spell(name), kind) for name, kind in self.world.columns[table].items()])
        theirs = self.value(inner, draws.pick(kind, "decimal"))
        rows = f"SELECT {theirs} FROM {table} WHERE {self.condition(inner)}"
        return f"{draws.pick(*outer.of(kind))} {draws.pick('', 'NOT ')}IN ({rows})"

    def combined(self, depth, is_placed):
        draws = self.draws
        if is_placed or draws.chance(0.3):
            return super().combined(depth, is_placed)
        self.features.add("nested unions")
        names, kind = [self.name("c") for _ in range(2)], draws.pick("int", "real", "decimal")
        text, names = self.pairs(names, kind, draws.pick(2, 3))
        return f"SELECT * FROM ({text})", Scope([(name, kind) for name in names])

    def pairs(self, names, kind, depth):
        """A query of two columns that have these names, in either order, and that order."""
        draws = self.draws
        form = draws.pick("select", "set", "set", "around") if depth else "select"
        if form == "set":
            (left, names), (right, _) = (self.pairs(names, kind, depth - 1) for _ in range(2))
            operator = draws.pick("UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT")
            return f"({left}) {operator} ({right})", names
        if form == "around":
            source = f"({self.pairs(names, kind, depth - 1)[0]})"
            scope = Scope([(name, kind) for name in names])
        else:
            source, scope = self.table(0)
        names = draws.pick(names, names[::-1])
        listed = ", ".join(f"{self.value(scope, kind)} AS {name}" for name in names)
        where = draws.pick("", " WHERE 1 = 0", f" WHERE {self.condition(scope)}", "")
        text = f"SELECT {draws.pick('', 'DISTINCT ')}{listed} FROM {source}{where}"
        if draws.chance(0.25):
            text += f" ORDER BY {self.direction(1)}, {self.direction(2)}{self.limit()}"
        return text, names

    def aggregate(self, scope):
        draws = self.draws
        if draws.chance(0.5):
            return super().aggregate(scope)
        real, whole, decimal = (self.value(scope, kind) for kind in ("real", "int", "decimal"))
        other = draws.pick(real, whole, decimal, self.value(scope, "real", 0))
        forms = [(f"{name}({whole})", "int") for name in ("bit_and", "bit_or", "bit_xor")]
        forms += [(f"{name}({decimal})", "decimal") for name in ("sum", "min", "max")]
        forms += [(f"sum(DISTINCT {decimal})", "decimal"), (f"median({whole})", "fuzzy")]
        forms += [(f"{name}({draws.pick(other, *scope.of('date'))})", "fuzzy") for name in _OF_ONE]
        first = draws.pick(real, real, *scope.of("date"))
        forms += [(f"{name}({first}, {other})", "statistic") for name in _OF_TWO]
        forms += [(f"percentile_cont(0.25) WITHIN GROUP (ORDER BY {real})", "fuzzy")]
        forms += [(f"avg({decimal})", "fuzzy"), (f"stddev(DISTINCT {real})", "fuzzy")]
        text, kind = draws.pick(*forms)
        self.features.add(f"{self.grouping} {text.partition('(')[0]}")
        if draws.chance(0.2):
            text += f" FILTER (WHERE {self.condition(scope)})"
        if kind == "statistic":
            # Where the standard has a null, DuckDB has a NaN.
            return f"nullif({text}, CAST('NaN' AS DOUBLE))", "fuzzy"
        return _with_room(text, kind)

    def window(self, scope):
        draws, keys = self.draws, scope.of("int", "real", "decimal")
        if not keys or draws.chance(0.5):
            return super().window(scope)
        self.features.add("a RANGE with offsets")
        frame = draws.pick(
            "3 PRECEDING AND 1 PRECEDING",
            "1 PRECEDING AND 1 FOLLOWING",
            "1 FOLLOWING AND 2 FOLLOWING",
            "2 PRECEDING AND CURRENT ROW",
        )
        kind = draws.pick("int", "real", "decimal")
        call, kind = draws.pick(("count(*)", "int"), (f"sum({self.value(scope, kind, 0)})", kind))
        order = self.direction(draws.pick(*keys))
        return _with_room(f"{call} OVER (ORDER BY {order} RANGE BETWEEN {frame})", kind)

    def limit(self):
        if self.draws.chance(0.3):
            self.features |= {"limit", "OFFSET by itself"}
            return f" OFFSET {self.draws.pick(1, 10, 60)}"
        return super().limit()


class RicherWorld(World):
    """The upload `targets` spells its names in capitals, apart from its position and its struct."""

    writer = RicherWriter
    columns = _COLUMNS

    def _ingest(self, name, key, ids, **options):
        """These statements are about values more than places, and few rows make them quick."""
        return super()._ingest(name, key, ids[:: 100 if name == "wide" else 4], **options)

    def _rows(self, ids, **options):
        table, random = super()._rows(ids, **options), self.random

        def column(make, kind):
            numbers = random.integers(-50, 400, len(table)).tolist()
            return pa.array([None if random.random() < 0.1 else make(n) for n in numbers], kind)

        fit = pa.struct({"Mag": pa.float64(), "n": pa.int32()})
        more = {
            "price": column(lambda n: Decimal(n) / 20, pa.decimal128(6, 2)),
            "narrow": column(lambda n: Decimal(n // 8) / 10, pa.decimal32(5, 1)),
            "jd": column(lambda n: 2_460_000.5 + n / 64, pa.float64()),
            "fit": column(lambda n: {"Mag": 15 + n / 64, "n": n % 9 or None}, fit),
        }
        return pa.table(dict(zip(table.column_names, table.columns, strict=True)) | more)

    def _targets(self):
        table = super()._targets()
        return table.rename_columns([*self.columns["targets"], "fit"])
