"""Seeded tables whose rows are where matchers go wrong."""

import numpy as np
import pyarrow as pa

from tests.brute_force import vectors

# The poles, the RA seam, corners where three or four HEALPix faces meet, and an ordinary place.
HARD_PLACES = {
    "ra": [0, 0, 0, 90, 45, 180, 123.4],
    "dec": [90, -90, 0, 41.8103149, 0, -41.8103149, 56.7],
}


def crowds(seed, rows=700, first_id=0, spread_arcsec=12.0):
    """Rows scattered about the hard places, with unique ids in no order."""
    random = np.random.default_rng(seed)
    centres = random.choice(vectors(HARD_PLACES), rows)
    x, y, z = (centres + random.normal(0, np.radians(spread_arcsec / 3600), (rows, 3))).T
    return pa.table(
        {
            "id": first_id + random.permutation(rows),
            "ra": np.degrees(np.arctan2(y, x)) % 360,
            "dec": np.degrees(np.arctan2(z, np.hypot(x, y))),
            "mag": random.uniform(15, 25, rows),
        }
    )


def all_sky(seed, rows, first_id=0):
    """Rows spread evenly over the sphere, with ids in order."""
    random = np.random.default_rng(seed)
    return pa.table(
        {
            "id": first_id + np.arange(rows),
            "ra": random.uniform(0, 360, rows),
            "dec": np.degrees(np.arcsin(random.uniform(-1, 1, rows))),
            "mag": random.uniform(15, 25, rows),
        }
    )


def knot(rows=1_000_000):
    """So many rows so close together that no test could wait for their pairs."""
    ra, dec, mag = np.random.default_rng(0).uniform(1, 1.001, (3, rows))
    return pa.table({"id": np.arange(rows), "ra": ra, "dec": dec, "mag": mag})


ENDLESS_SUM = """SELECT sum(a.mag * b.mag) FROM knot a
                 JOIN knot b ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= 10"""


def with_column(table, name, values):
    return table.set_column(table.schema.get_field_index(name), name, pa.array(values))


def with_value(table, name, row, value):
    values = table[name].to_pylist()
    values[row] = value
    return with_column(table, name, values)


def rows_of(sky, catalog, **options):
    """A catalog's rows in order of id."""
    return sky.search(catalog, **options).to_arrow().sort_by("id")


def exists(sky, catalog):
    return catalog in [each.name for each in sky.catalogs()]


def around_a_point(rows=60):
    """Rows near (10, 0), at distances where turning arcseconds into degrees often loses a digit."""
    random = np.random.default_rng(5)
    distance_deg, bearing = random.uniform(0.5, 0.57, rows), random.uniform(0, 2 * np.pi, rows)
    ra, dec = 10 + distance_deg * np.sin(bearing), distance_deg * np.cos(bearing)
    return pa.table({"id": np.arange(rows), "ra": ra, "dec": dec})


def heavy_visit(number, fields, rows):
    """A visit to one of so many `fields` in turn. Each row has 500 bytes of noise."""
    random = np.random.default_rng(number)
    noise = pa.py_buffer(random.bytes(500 * rows))
    return pa.table(
        {
            "id": number * rows + np.arange(rows),
            "ra": 20 * (number % fields) + random.random(rows),
            "dec": random.random(rows),
            "stamp": pa.FixedSizeBinaryArray.from_buffers(pa.binary(500), rows, [None, noise]),
        }
    )
