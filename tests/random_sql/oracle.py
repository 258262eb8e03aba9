"""The right answers: DuckDB tries every row and every pair, with sky functions of our own."""

import functools
import re
import threading

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from tests.brute_force import vectors

_MACROS = """
SET enable_progress_bar = false;
SET threads = 1; SET integer_division = true; SET memory_limit = '1GB'; SET temp_directory = '';
CREATE MACRO known(x) AS nullif(x::DOUBLE, 'NaN'::DOUBLE);
CREATE MACRO haversine(x) AS pow(sin(radians(x) / 2), 2);
CREATE MACRO angle(h) AS degrees(2 * asin(sqrt(CASE WHEN h > 1 THEN 1 ELSE h END)));
CREATE MACRO wrapped(x) AS CASE WHEN x < 0 THEN (x % 360 + 360) % 360 ELSE x % 360 END;
CREATE MACRO from_axis(dec) AS sin(radians(90 - abs(known(dec))));
CREATE MACRO distance(a, b, c, d) AS angle(haversine(known(b) - known(d))
    + from_axis(b) * from_axis(d)
    * haversine(wrapped(known(a)) - wrapped(known(c))));
CREATE MACRO separation_arcsec(a, b, c, d) AS 3600 * distance(a, b, c, d);
CREATE MACRO in_cone(a, b, c, d, radius) AS distance(a, b, c, d) <= radius;
CREATE MACRO in_box(a, b, west, east, south, north) AS CASE
    WHEN known(a) + known(b) IS NULL THEN NULL
    WHEN b NOT BETWEEN south AND north THEN false
    WHEN abs(b) = 90 THEN true
    WHEN west <= east THEN wrapped(a) BETWEEN west AND east
    ELSE wrapped(a) >= west OR wrapped(a) <= east END;
CREATE MACRO healpix(depth, a, b) AS deepest_cell(known(a), known(b)) >> (58 - 2 * depth);
CREATE MACRO in_moc(a, b, cells) AS in_cells(healpix(29, a, b), cells);
CREATE MACRO in_polygon
    (a, b, c, d, e, f, g, h) AS in_ring(known(a), known(b), [c, d, e, f, g, h]),
    (a, b, c, d, e, f, g, h, i, j, k, l)
        AS in_ring(known(a), known(b), [c, d, e, f, g, h, i, j, k, l]);
"""


def deepest_cell(ra, dec):
    """NESTED indices of order 29, after Gorski et al. (2005)."""
    side, dec = 2**29, np.radians(np.asarray(dec, float))
    z, turn = np.sin(dec), np.mod(np.asarray(ra, float), 360) / 90
    up, down = (np.floor(side * (0.5 + turn + sign * 0.75 * z)).astype(int) for sign in (-1, 1))
    rising, falling = up // side, down // side
    face = np.where(rising == falling, rising | 4, np.where(rising < falling, rising, falling + 8))
    x, y = down % side, side - 1 - up % side

    quarter, reach = turn.astype(int), side * np.cos(dec) * np.sqrt(3 / (1 + abs(z)))
    east, west = (
        np.minimum(part * reach, side - 1).astype(int) for part in (turn % 1, 1 - turn % 1)
    )
    caps = [z > 2 / 3, z < -2 / 3]
    face = np.select(caps, [quarter, quarter + 8], face)
    x, y = np.select(caps, [side - 1 - west, east], x), np.select(caps, [side - 1 - east, west], y)
    bits = np.arange(29)[:, None]
    return face * side**2 + ((x >> bits & 1 | (y >> bits & 1) << 1) << 2 * bits).sum(axis=0)


def in_ranges(cells, ranges):
    starts, ends = np.array(ranges).T[:, :, None]
    return ((starts <= np.asarray(cells)) & (np.asarray(cells) < ends)).any(axis=0)


def _in_cells(cells, texts):
    ranges = []
    for word in texts[0].as_py().split():
        order, span = word.split("/")
        ends, size = [int(end) for end in span.split("-")], 4 ** (29 - int(order))
        ranges.append((ends[0] * size, (ends[-1] + 1) * size))
    return in_ranges(cells, ranges)


def _in_ring(ra, dec, rings):
    """Seen from a point inside, the edges go once round. So they do from its antipode."""
    ring = rings[0].as_py()
    corners, points = vectors({"ra": ring[::2], "dec": ring[1::2]}), vectors({"ra": ra, "dec": dec})
    turned = 0
    for start, end in zip(corners, np.roll(corners, -1, axis=0), strict=True):
        one, other = np.cross(points, start), np.cross(points, end)
        sine = (np.cross(one, other) * points).sum(axis=1)
        turned += np.arctan2(sine, (one * other).sum(axis=1))
    return (abs(turned) > np.pi) & (points @ corners.sum(axis=0) > 0)


def rows_of(table):
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


def with_nulls_for_nans(table):
    """A NaN is missing in a statement, but DuckDB takes it for the greatest number."""
    for place, column in enumerate(table.columns):
        if pa.types.is_floating(column.type):
            known = pc.if_else(pc.is_nan(column), None, column)
            table = table.set_column(place, table.field(place), known)
    return table


class NoAnswer(Exception):
    """Brute force would take too long or give too many rows, or DuckDB lacks the form."""


class Oracle:
    """For one thread."""

    def __init__(self, patience_s):
        self.database, self.loaded, self.patience_s = duckdb.connect(), {}, patience_s
        self._define("deepest_cell", deepest_cell, ["DOUBLE", "DOUBLE"], "BIGINT")
        self._define("in_cells", _in_cells, ["BIGINT", "VARCHAR"], "BOOLEAN")
        self._define("in_ring", _in_ring, ["DOUBLE", "DOUBLE", "DOUBLE[]"], "BOOLEAN")
        self.database.execute(_MACROS)

    def _define(self, name, function, arguments, result):
        @functools.wraps(function)
        def call(*columns):
            return pa.array(function(*columns) if len(columns[0]) else [])

        self.database.create_function(name, call, arguments, result, type="arrow")

    def literal_rows(self, text, tables):
        self.database.execute("PRAGMA disable_optimizer")
        try:
            return self.rows(text, tables)
        finally:
            self.database.execute("PRAGMA enable_optimizer")

    def rows(self, text, tables):
        for name, table in tables.items():
            if name.lower() in text.lower() and table is not self.loaded.get(name):
                self.database.register("given", with_nulls_for_nans(table))
                self.database.execute(f"CREATE OR REPLACE TABLE {name} AS FROM given")
                self.loaded[name] = table
        timer = threading.Timer(self.patience_s, self.database.interrupt)
        timer.start()
        try:
            rows = self.database.sql(re.sub(r"(first|last)_value", r"\1", text)).to_arrow_table()
        except duckdb.Error as error:
            raise NoAnswer(str(error).partition("\n")[0]) from error
        finally:
            timer.cancel()
        if len(rows) > 50_000:
            raise NoAnswer("too many rows")
        return rows_of(rows)
