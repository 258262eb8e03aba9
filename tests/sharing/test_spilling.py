"""Sorts, groups and joins that do not fit in memory use the disk, and give DuckDB's answers."""

import re

import duckdb
import numpy as np
import pyarrow as pa
import pytest
import requests

import skyweave
from tests.local_cluster import Cluster
from tests.skies import all_sky

# One statement may have 8 MiB of memory and 200 MiB of disk.
OPTIONS = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
LIMITS = "--working-memory=24", "--upload-disk=600"
ROWS = 400_000


def stars(seed):
    random = np.random.default_rng(seed)
    keys = random.integers(0, ROWS, ROWS)
    table = all_sky(seed, ROWS).append_column("k", pa.array(keys, mask=random.random(ROWS) < 0.001))
    return table.append_column("name", pa.array(keys).cast(pa.string()))


TABLES = {"a": stars(1), "b": stars(2)}
SUMS = "count(*) AS n, CAST(sum(a.id) AS BIGINT) AS s, CAST(sum(a.id * b.id) AS BIGINT) AS p"
STATEMENTS = [
    "SELECT id, name FROM a ORDER BY mag, id",
    "SELECT id FROM a ORDER BY ra + dec DESC, name",
    "SELECT count(DISTINCT name) AS n FROM (SELECT name FROM a UNION ALL SELECT name FROM b)",
    "SELECT k, count(*) AS n, max(mag) AS m, min(id) AS i FROM a GROUP BY k ORDER BY k NULLS LAST",
    f"SELECT {SUMS} FROM a JOIN b ON a.name = b.name AND a.mag < b.mag",
    f"SELECT {SUMS} FROM a FULL JOIN b ON a.k = b.k",
    f"SELECT {SUMS} FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k",
    f"SELECT {SUMS} FROM a LEFT JOIN (SELECT * FROM a UNION ALL SELECT * FROM b) b ON a.id = b.k",
    f"SELECT {SUMS} FROM a m JOIN a ON a.id = m.k JOIN b ON b.k = m.id",
    "SELECT count(*) AS n FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k)",
    "SELECT count(*) AS n FROM a WHERE mag < 16 OR k IN (SELECT k FROM b)",
    "SELECT b.mag, a.id FROM a JOIN b ON a.id = b.k ORDER BY b.mag",
    "SELECT count(*) AS n FROM (SELECT a.id FROM a JOIN b ON a.id = b.k LIMIT 1000)",
]


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("spilling") as folder, Cluster(folder, *OPTIONS, *LIMITS) as cluster:
        with cluster.connect() as sky:
            for name, table in TABLES.items():
                sky.ingest(name, table)
        yield cluster


def spilled_bytes(cluster):
    with requests.Session() as session:
        session.trust_env, session.auth = False, ("", cluster.description["token"])
        metrics = session.get(f"{cluster.description['http']}/metrics?nodes=false").text
    return sum(map(int, re.findall(r"^skyweave_spilled_bytes_total (\d+)", metrics, re.M)))


@pytest.mark.parametrize("statement", STATEMENTS)
def test_what_does_not_fit_in_memory_is_answered(cluster, statement):
    oracle, before = duckdb.connect(), spilled_bytes(cluster)
    for name, table in TABLES.items():
        oracle.register(name, table)
    with cluster.connect() as sky:
        found = sky.sql(statement, timeout=300).to_arrow()
    assert found.equals(pa.table(oracle.sql(statement)).cast(found.schema))
    assert spilled_bytes(cluster) > before


@pytest.mark.parametrize(
    ("side", "end"),
    [
        ("SELECT id, mag FROM a WHERE id % 16 = {}", "ORDER BY mag, id LIMIT 25000"),
        ("SELECT id, max(mag) OVER () FROM a WHERE id % 5 = 0 AND id <> {}", "ORDER BY id LIMIT 9"),
        ("SELECT median(id) AS m FROM a WHERE id < 150000 + {}", "ORDER BY m"),
        (
            "SELECT count(DISTINCT id) AS n, count(DISTINCT k) FROM a WHERE id < 50000 + {}",
            "ORDER BY n",
        ),
    ],
)
def test_the_sides_of_a_union_need_not_fit_in_memory_together(cluster, side, end):
    statement = " UNION ALL ".join(map(side.format, range(16)))
    oracle = duckdb.connect()
    oracle.register("a", TABLES["a"])
    with cluster.connect() as sky:
        found = sky.sql(f"{statement} {end}", timeout=300).to_arrow()
    expected = pa.table(oracle.sql(f"{statement} {end}")).rename_columns(found.column_names)
    assert found.equals(expected.cast(found.schema))


def test_what_does_not_fit_on_the_disk_is_refused_by_the_name_of_the_setting(cluster):
    statement = "SELECT a.* FROM a, (SELECT id FROM b LIMIT 100) few ORDER BY a.mag, few.id"
    limit = r"200 MiB \(a third of --upload-disk"
    with cluster.connect() as sky, pytest.raises(skyweave.InvalidInput, match=limit):
        sky.sql(statement, timeout=300).head()


def test_a_join_needs_no_room_for_all_of_its_larger_side(cluster):
    many = "SELECT b.id, b.mag, few.mag AS other FROM b, (SELECT mag FROM b LIMIT 30) few"
    statement = f"SELECT count(m.mag + m.other) AS n FROM a JOIN ({many}) m ON a.id = m.id"
    with cluster.connect() as sky:
        assert sky.sql(statement, timeout=300).to_arrow()["n"].to_pylist() == [30 * ROWS]


def test_sorting_many_columns_writes_them_only_a_few_times(cluster):
    wide = all_sky(3, 10_000)
    for number in range(600):
        wide = wide.append_column(f"c{number}", pa.array(np.arange(10_000.0) * number))
    wide = wide.append_column("exact", wide["id"].cast(pa.decimal128(30, 2)))
    with cluster.connect() as sky:
        sky.ingest("wide", wide)
        before = spilled_bytes(cluster)
        found = sky.sql("SELECT * FROM wide ORDER BY mag, id", timeout=300).to_arrow()
    expected = wide.sort_by([("mag", "ascending"), ("id", "ascending")])
    assert found.equals(expected.cast(found.schema))
    assert spilled_bytes(cluster) - before < 6 * wide.nbytes
