"""Random values and conditions, which mean the same in both dialects."""

import math
from dataclasses import dataclass, field

from tests.random_sql.oracle import deepest_cell
from tests.random_sql.world import PLACES, WORDS

COMPARISONS = ("<", ">", "=", "<=", ">=", "<>")


@dataclass
class Scope:
    """The `(text, kind)` of the columns that may be named, and the `(ra, dec)` among them."""

    columns: list
    positions: list = field(default_factory=list)

    def __add__(self, other):
        return Scope(self.columns + other.columns, self.positions + other.positions)

    def of(self, *kinds):
        return [text for text, kind in self.columns if kind in kinds]


def double(number):
    """Without an exponent, DuckDB would read a decimal."""
    text = repr(float(number))
    return text if "e" in text else f"{text}e0"


def doubles(*numbers):
    return ", ".join(map(double, numbers))


class Expressions:
    def __init__(self, draws, world, snapshot):
        self.draws, self.world, self.snapshot, self.features = draws, world, snapshot, set()

    def constant(self, kind):
        draws = self.draws
        if kind == "text":
            return "'" + draws.pick(*WORDS, "J17").replace("'", "''") + "'"
        if kind == "bool":
            return draws.pick("true", "false")
        if kind in ("int", "key"):
            offset = 2**60 * (kind == "key")
            return str(offset + draws.between(0, draws.pick(4, 8, 60, 300)))
        return double(draws.between(15 * 4, 25 * 4) / 4 if kind == "real" else draws.between(0, 20))

    def value(self, scope, kind, depth=1):
        draws, columns = self.draws, scope.of(kind)
        if kind == "bool" and depth > 0 and draws.chance(0.5):
            return f"({self.condition(scope, depth - 1)})"
        if depth <= 0 or not draws.chance(0.4):
            return draws.pick(*columns) if columns else self.constant(kind)

        def sub(kind=kind):
            return self.value(scope, kind, depth - 1)

        forms = [
            lambda: f"coalesce({sub()}, {self.constant(kind)})",
            lambda: f"nullif({sub()}, {self.constant(kind)})",
            lambda: f"CASE WHEN {self.condition(scope, 0)} THEN {sub()} END",
            lambda: f"CASE WHEN {self.condition(scope, 0)} THEN {sub()} ELSE {sub()} END",
        ]
        if kind == "int":
            forms += [
                lambda: f"({sub()} {draws.pick('+', '-')} {sub()})",
                lambda: f"({sub()} {draws.pick('%', '/', '*')} {draws.between(2, 7)})",
                lambda: f"CAST(floor({sub('real')}) AS BIGINT)",
                lambda: f"length({sub('text')})",
                lambda: "CASE WHEN {0} <> 0 THEN 100 / {0} END".format(sub()),
            ]
            if scope.positions:
                forms += [
                    lambda: f"healpix({draws.between(0, 9)}, {self.position(scope)})",
                    lambda: f"CAST(floor({self.separation(scope)} / 1.37e0) AS BIGINT)",
                ]
            if scope.of("divisor") and scope.of("code") and not self.snapshot.is_poisoned:
                forms += [
                    lambda: f"(100 / {draws.pick(*scope.of('divisor'))})",
                    lambda: f"CAST({draws.pick(*scope.of('code'))} AS BIGINT)",
                ]
        if kind == "real":
            forms += [
                lambda: f"({sub()} {draws.pick('+', '-')} {sub()})",
                lambda: f"abs({sub()} - 2e1)",
                lambda: f"CAST({sub('int')} AS DOUBLE)",
                lambda: f"{draws.pick('least', 'greatest')}({sub()}, {sub()})",
            ]
        if kind == "text":
            forms += [
                lambda: f"{draws.pick('upper', 'lower', 'trim')}({sub()})",
                lambda: f"substr({sub()}, 1, 2)",
                lambda: f"CAST({sub('int')} AS VARCHAR)",
            ]
        return draws.pick(*forms)()

    def kind(self, scope):
        """A kind that both engines compute exactly."""
        kinds = ("int", "real", "text", "bool", "wild", "key")
        return self.draws.pick(*[kind for _, kind in scope.columns if kind in kinds] or ["int"])

    def output(self, scope, depth=2):
        kind = self.kind(scope)
        return self.value(scope, kind, depth), kind

    def position(self, scope):
        return ", ".join(self.draws.pick(*scope.positions))

    def separation(self, scope):
        if len(scope.positions) > 1:
            (a, b), (c, d) = scope.positions[0], self.draws.pick(*scope.positions[1:])
            return f"separation_arcsec({a}, {b}, {c}, {d})"
        return f"separation_arcsec({self.position(scope)}, {doubles(*self.place())})"

    def condition(self, scope, depth=1):
        draws = self.draws
        if depth > 0 and draws.chance(0.4):
            one, other = (self.condition(scope, depth - 1) for _ in range(2))
            forms = ["({} OR {})", "({} AND {})", "(NOT ({} AND {}))", "(NOT ({} OR {}))"]
            forms += ["(NOT {})", "(({}) IS NOT TRUE)", "(({}) IS NULL)"]
            return draws.pick(*forms).format(one, other)
        if scope.positions and draws.chance(0.35):
            return self.region(*draws.pick(*scope.positions))
        value, kind = self.output(scope, depth)
        negation, constant = draws.pick("", "NOT "), lambda: self.constant(kind)
        forms = [
            lambda: f"{value} {draws.pick(*COMPARISONS)} {constant()}",
            lambda: f"{value} {draws.pick('<', '>', '<>')} {constant()}",
            lambda: f"{value} {draws.pick(*COMPARISONS)} {self.value(scope, kind, depth)}",
            lambda: f"{value} IS {negation}NULL",
            lambda: f"({value} IS {negation}DISTINCT FROM {constant()})",
            lambda: f"{value} {negation}BETWEEN {constant()} AND {constant()}",
            lambda: f"{value} {negation}IN ({', '.join(draws.several(constant, 6))})",
        ]
        if kind == "text":
            forms += [lambda: f"{value} {negation}LIKE '{draws.pick('r%', '%e%', '_', 'J1%')}'"]
        return f"({draws.pick(*forms)()})"

    def across(self, left, right, comparisons=COMPARISONS):
        """A comparison of one side with the other."""
        shared = [
            kind for kind in ("int", "real", "text", "wild") if left.of(kind) and right.of(kind)
        ]
        kind = self.draws.pick(*shared or ["int"])
        operator = self.draws.pick(*comparisons)
        return f"({self.value(left, kind)} {operator} {self.value(right, kind)})"

    def place(self):
        return self.draws.pick(*self.draws.pick(PLACES, self.world.positions))

    def region(self, ra, dec):
        draws, at = self.draws, f"{ra}, {dec}"
        (x, y), size = self.place(), draws.pick(31.7, 1.13, 0.0213, 0.00217, 88.3, 131.9)
        centre = doubles(x, y)
        shape = draws.pick("ra", "dec", "cone", "distance", "box", "polygon", "moc", "healpix")
        self.features.add(f"region: {shape}")
        if shape in ("ra", "dec"):
            column, bound = (ra, x) if shape == "ra" else (dec, y)
            low, high = double(bound - draws.pick(size, 0)), double(bound + draws.pick(size, 0))
            operator = draws.pick(*COMPARISONS)
            between = f"({column} BETWEEN {low} AND {high})"
            return draws.pick(
                f"({column} {operator} {low})", f"({high} {operator} {column})", between
            )
        if shape == "cone":
            return f"in_cone({draws.pick(f'{at}, {centre}', f'{centre}, {at}')}, {double(size)})"
        if shape == "distance":
            return f"({self.bound(at, centre, size * 3600)})"
        if shape == "box":
            # An edge may pass exactly through a row, or be a pole.
            west, east = x - draws.pick(size, 0), x + size
            south, north = max(y - size, -90), min(y + draws.pick(size, 0), 90)
            return f"in_box({at}, {doubles(west % 360, east % 360, south, north)})"
        if shape == "polygon":
            return f"in_polygon({at}, {doubles(*self.corners(x, y, min(size, 50)))})"

        def cell():
            order, (x, y) = draws.pick(0, 1, 3, 5, 9, 13, 16), self.place()
            return order, int(deepest_cell([x], [y])[0]) >> (58 - 2 * order)

        if shape == "healpix":
            order, index = cell()
            tests = [f"= {index}", f"IN ({index}, {index + 1})", f"<= {index}", f"<> {index}"]
            return f"(healpix({order}, {at}) {draws.pick(tests[0], *tests)})"
        spans = [f"{o}/{max(i - draws.pick(1, 3), 0)}-{i}" for o, i in draws.several(cell, 4)]
        return f"in_moc({at}, '{' '.join(spans)}')"

    def corners(self, ra, dec, size_deg):
        """A triangle, or a pentagon that may be concave, either way round."""
        count, sense, dec = self.draws.pick(3, 5), self.draws.pick(1, -1), math.radians(dec)
        for index in range(count):
            bearing = sense * (index + 0.13 + 0.3 * self.draws.fraction()) * math.tau / count
            reach = math.radians(size_deg * self.draws.pick(1, 0.2))
            north, east = math.sin(reach) * math.cos(bearing), math.sin(reach) * math.sin(bearing)
            x = math.cos(reach) * math.cos(dec) - north * math.sin(dec)
            z = math.cos(reach) * math.sin(dec) + north * math.cos(dec)
            yield round((ra + math.degrees(math.atan2(east, x))) % 360, 8)
            yield round(math.degrees(math.atan2(z, math.hypot(x, east))), 8)

    def bound(self, one, other, radius_arcsec):
        """One of the ways to say that two positions are close."""
        both = self.draws.pick(f"{one}, {other}", f"{other}, {one}")
        arcsec, degrees = double(radius_arcsec), double(radius_arcsec / 3600)
        separation, distance = f"separation_arcsec({both})", f"distance({both})"
        return self.draws.pick(
            f"{separation} <= {arcsec}",
            f"{separation} < {arcsec}",
            f"{arcsec} >= {separation}",
            f"{degrees} > {distance}",
            f"{distance} <= {arcsec} / 3600",
            f"{distance} * 3600 < {arcsec}",
            f"3600 * {distance} <= {arcsec}",
            f"{separation} / 60 <= {double(radius_arcsec / 60)}",
            f"{separation} * -2 >= {double(-2 * radius_arcsec)}",
            f"{separation} BETWEEN 0 AND {arcsec}",
            f"{separation} BETWEEN {double(radius_arcsec / 3)} AND {arcsec}",
            f"NOT ({separation} > {arcsec})",
            f"in_cone({both}, {degrees})",
        )
