"""Reads that choose among a segment's blocks give what a look at every row gives.

Each catalog here has merged segments of mixed versions and of several shapes, a retracted batch
among them, and a tail. Its columns rise with position, so that the bounds of blocks rule much out.
"""

import operator
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.local_cluster import Cluster, eventually

COMPARISONS = {"<": operator.lt, "<=": operator.le, "=": operator.eq}
COMPARISONS |= {">": operator.gt, ">=": operator.ge, "<>": operator.ne}
FIRST_TYPES = {"level": pa.int16(), "flux": pa.float32(), "count": pa.int32()}
LATER_TYPES = {"level": pa.int32(), "flux": pa.float64(), "count": pa.float64()}
BATCH_ROWS = [20_000] * 8 + [150] * 56 + [25_000, 6000, 40]
FIRST_EVOLVED, RETRACTED, VERSIONS_AFTER = 5, 2, (3, 7)


def batch(number, rows):
    random = np.random.default_rng(number)
    x, y = random.uniform(-1, 1, (2, rows))
    numbers = (100_000 * number + np.arange(rows)) * 0x9E3779B97F % (1 << 40) - (1 << 39)

    def sometimes(value, values):
        return np.where(random.random(rows) < 1e-4, value, values)

    def with_nulls(values):
        return pa.array(values, mask=(random.random(rows) < 0.01) | ((x > 0.6) & (y > 0.6)))

    types = FIRST_TYPES if number < FIRST_EVOLVED else LATER_TYPES
    widened = 0 if number < FIRST_EVOLVED else 1
    columns = {
        "id": [f"é{each}" for each in numbers],
        "ra": 20 + x / 2,
        "dec": 10 + y / 2,
        "number": numbers,
        "object": random.integers(0, 30_000, rows).astype("u8") * np.uint64(0x9E3779B97F4A7C15),
        "large": (1000 * y).astype("i8").astype("u8") + np.uint64(1 << 63),
        "byte": (127 * (x + 1)).astype("u1"),
        "single": sometimes(np.nan, np.round(80 * y) / 8).astype("f4"),
        "zero": sometimes(-np.nan, sometimes(np.inf, np.trunc(3 * x))),
        "level": with_nulls((300 * x + 40_000 * widened * (y > 0.9)).astype(int)),
        "flux": with_nulls(np.round(800 * y) / 8 + widened / 1024),
        "count": np.round(50 * (x + y)) + widened / 2,
    }
    columns |= {name: pa.array(columns[name]).cast(kind) for name, kind in types.items()}
    return pa.table(columns | ({"added": with_nulls((99 * y).astype(int))} if widened else {}))


@pytest.fixture(scope="module", params=["embedded", "cluster"])
def field(request, shared_folder):
    """A store with that catalog, and the rows that it shows at several versions."""
    with shared_folder("blocks") as folder, ExitStack() as stack:
        if request.param == "embedded":
            sky = stack.enter_context(skyweave.open(folder))
        else:
            cluster = stack.enter_context(Cluster(folder, "--nodes=5"))
            sky = stack.enter_context(cluster.connect())
        tables, snapshots = [], []

        def note(version):
            rows = pa.concat_tables(tables, promote_options="permissive").combine_chunks()
            snapshots.append((version, rows))

        for number, rows in enumerate(BATCH_ROWS):
            tables.append(batch(number, rows))
            version = sky.ingest("field", tables[-1], key=str(number), evolve=True).version
            if number in VERSIONS_AFTER:
                note(version)
        del tables[RETRACTED]
        note(sky.retract("field", str(RETRACTED)))
        if request.param == "cluster":
            eventually(lambda: cluster.counter("skyweave_segments_replaced_total", gateways=True))
        yield sky, snapshots


def comparison(random, rows):
    """A condition on one column, and which rows pass it."""
    name = random.choice([name for name in rows.column_names if name not in ("ra", "dec")])
    column = rows[name]
    is_valid = column.is_valid().to_numpy()
    chosen = [column[row].as_py() for row in random.choice(np.flatnonzero(is_valid), 12)]
    if name == "id":
        chosen = [*chosen[: random.integers(12)], "absent"]
        passes = pa.compute.is_in(column, pa.array(chosen)).to_numpy()
        return f"id IN ({', '.join(map(repr, chosen))})", passes
    values = column.fill_null(0).to_numpy()
    if column.type.bit_width < 64 or pa.types.is_floating(column.type):
        # A NaN is missing. The column's type cannot hold some of the constants.
        values, is_valid = values.astype(float), is_valid & ~np.isnan(values)
        shift = [0, 0, 0, 0.5, 1 / 4096, 1 << 33][random.integers(6)]
        chosen = [each + shift for each in chosen if np.isfinite(each)]
    if random.random() < 0.3:
        chosen = chosen[: random.integers(1, 12)]
        passes = np.isin(values, np.array(chosen, values.dtype))
        return f"{name} IN ({', '.join(map(str, chosen))})", passes & is_valid
    sign = random.choice(list(COMPARISONS))
    if random.random() < 0.3:
        return f"{chosen[0]} {sign} {name}", COMPARISONS[sign](chosen[0], values) & is_valid
    return f"{name} {sign} {chosen[0]}", COMPARISONS[sign](values, chosen[0]) & is_valid


def condition(random, rows, depth=2):
    if depth == 0 or random.random() < 0.6:
        return comparison(random, rows)
    (first, a), (second, b) = (condition(random, rows, depth - 1) for _ in range(2))
    if random.random() < 0.6:
        return f"({first} AND {second})", a & b
    return f"({first} OR {second})", a | b


@pytest.mark.parametrize("seed", range(4))
def test_a_filter_gives_every_row_that_passes_and_no_other(field, seed):
    (sky, snapshots), random = field, np.random.default_rng(seed)
    for version, rows in snapshots * 20:
        where, passes = condition(random, rows)
        found = sky.search("field", where=where, at=version, columns=["number"])
        if random.random() < 0.3:
            found = sky.sql(f"SELECT number FROM field WHERE {where}", at=version)
        expected = np.sort(rows["number"].to_numpy()[passes])
        assert np.array_equal(np.sort(found.to_arrow()["number"]), expected), (version, where)


def test_rows_that_are_looked_up_by_id_have_all_their_values(field):
    (sky, snapshots), random = field, np.random.default_rng(0)
    for version, rows in snapshots:
        for name in ("id", "number"):
            wanted = rows.take(random.choice(len(rows), 15, replace=False)).sort_by("id")
            where = f"{name} IN ({', '.join(map(repr, wanted[name].to_pylist()))})"
            found = sky.search("field", where=where, at=version).to_arrow().sort_by("id")
            assert str(found.to_pylist()) == str(wanted.to_pylist())


@pytest.mark.parametrize(("find", "k"), [("all", None), ("nearest", 2), ("mutual", None)])
@pytest.mark.parametrize("radius", [4, 40])
def test_a_small_match_finds_every_pair(field, radius, find, k):
    (sky, snapshots), random = field, np.random.default_rng(radius)
    for version, rows in snapshots * 2:
        where, passes = condition(random, rows)
        stars = rows.take(random.choice(len(rows), 8))
        dec = stars["dec"].to_numpy() + random.normal(0, 1 / 3600, 8)
        visit = pa.table({"id": np.arange(8), "ra": stars["ra"], "dec": dec})
        ask = {"find": find, "k": k, "keep": "left", "at": version, "where": {"right": where}}
        expected = brute_force.match(visit, rows.filter(passes), radius, find, k or 1, "left")
        brute_force.assert_same(sky.match(visit, "field", radius, **ask).to_arrow(), expected)
