"""Sorts, groups and joins that are large enough to be done in buckets give DuckDB's answers."""

from contextlib import ExitStack

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import skyweave
from tests.local_cluster import Cluster
from tests.random_sql.oracle import with_nulls_for_nans
from tests.skies import all_sky

ROWS = 700_000


def stars(seed: int) -> pa.Table:
    random = np.random.default_rng(seed)
    keys = pa.array(random.integers(0, 2 * ROWS, ROWS), mask=random.random(ROWS) < 0.01)
    special = random.choice([0.0, -0.0, np.nan, -np.nan, np.inf, -np.inf], ROWS)
    columns = {
        "k": keys,
        # Its first 16 bytes say nothing.
        "name": pc.binary_join_element_wise("a survey with a long name", keys.cast("string"), " "),
        "x": np.where(random.random(ROWS) < 0.1, special, random.normal(size=ROWS)),
        "skewed": np.where(random.random(ROWS) < 0.4, -seed, np.arange(ROWS)),
        "flag": pa.array(random.random(ROWS) < 0.01, mask=random.random(ROWS) < 0.01),
    }
    table = all_sky(seed, ROWS)
    return pa.table(dict(zip(table.column_names, table.columns, strict=True)) | columns)


SUMS = "count(*) AS n, CAST(sum(a.id) AS BIGINT) AS s, CAST(sum(a.id % 99 * b.id) AS BIGINT) AS p"
MANY = "(SELECT b.id, b.k + few.id AS k FROM b, (SELECT id FROM a WHERE id < 8 LIMIT 8) few)"
STATEMENTS = [
    "SELECT id FROM a ORDER BY x DESC, id",
    "SELECT id, name FROM a ORDER BY name DESC NULLS FIRST, id",
    "SELECT id FROM a ORDER BY flag NULLS LAST, name NULLS LAST, -id",
    "SELECT id, ra, dec FROM a ORDER BY dec, id",
    "SELECT flag, substr(coalesce(name, 'a survey'), 1, 8) AS s FROM a ORDER BY flag NULLS FIRST",
    "SELECT id FROM a QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) = 3 ORDER BY id",
    "SELECT count(DISTINCT x) AS n FROM a",
    f"SELECT id % 300 g, count(DISTINCT k) AS d, count(*) AS n FROM {MANY} GROUP BY g ORDER BY g",
    "SELECT count(*) AS n FROM (SELECT DISTINCT x, flag FROM a)",
    "SELECT DISTINCT name FROM a ORDER BY name NULLS LAST",
    "SELECT skewed, count(*) AS n, max(name) AS m FROM a GROUP BY skewed ORDER BY skewed",
    "SELECT k, array_agg(id ORDER BY id DESC) AS ids FROM a GROUP BY k ORDER BY k NULLS LAST",
    f"SELECT {SUMS}, max(a.name) AS one, max(b.name) AS other FROM a"
    " FULL JOIN b ON CASE WHEN a.id < 9000 THEN a.k END = b.k",
    "SELECT id % 300 AS g, count(DISTINCT name) AS d, count(*) AS n FROM a GROUP BY g ORDER BY g",
    f"SELECT id % 999 AS g, array_agg(id ORDER BY id) AS ids FROM {MANY} WHERE id < 150000"
    " GROUP BY g ORDER BY g",
    f"SELECT {SUMS} FROM a JOIN b ON a.name = b.name AND a.mag < b.mag",
    f"SELECT {SUMS} FROM a JOIN b ON a.skewed = b.skewed",
    f"SELECT {SUMS} FROM a JOIN {MANY} b ON a.k = b.k",
    f"SELECT {SUMS} FROM a RIGHT JOIN {MANY} b ON a.k = b.k",
    f"SELECT {SUMS} FROM a FULL JOIN {MANY} b ON a.k = b.k",
    f"SELECT count(*) AS n FROM {MANY} b WHERE NOT EXISTS (SELECT 1 FROM a WHERE a.k = b.k)",
    f"SELECT count(*) AS n FROM {MANY} b WHERE id < 9 OR k IN (SELECT k FROM a)",
]


@pytest.fixture(scope="module")
def tables() -> dict[str, pa.Table]:
    return {"a": stars(1), "b": stars(2)}


@pytest.fixture(scope="module", params=["in memory", "on disk"])
def sky(request, tables, tmp_path_factory):
    folder = tmp_path_factory.mktemp("large")
    with ExitStack() as stack:
        if request.param == "in memory":
            sky = stack.enter_context(skyweave.open(folder))
        else:
            options = "--gateways=1", "--nodes=1", "--accept-weaker-promise", "--working-memory=150"
            sky = stack.enter_context(stack.enter_context(Cluster(folder, *options)).connect())
        for name, table in tables.items():
            sky.ingest(name, table)
        yield sky


@pytest.mark.parametrize("statement", STATEMENTS)
def test_a_large_statement_agrees_with_duckdb(sky, tables, statement):
    oracle = duckdb.connect(config={"default_null_order": "nulls_last_on_asc_first_on_desc"})
    for name, table in tables.items():
        oracle.register(name, with_nulls_for_nans(table))
    found = sky.sql(statement, timeout=300).to_arrow()
    assert found.equals(pa.table(oracle.sql(statement)).cast(found.schema))
