"""A retry with a new DuckDB relation over a used stream is stored without that stream's rows."""

import duckdb
import polars as pl

import skyweave
from tests.known_issues._scene import fails, play, rows

QUERIES = {
    "union": "SELECT * FROM (SELECT * FROM extra UNION ALL SELECT * FROM source) WHERE {}",
    "limit": "SELECT * FROM (SELECT * FROM source LIMIT 1000) WHERE {}",
    "join": "SELECT * FROM (SELECT * FROM extra FULL JOIN source USING (id, ra, dec)) WHERE {}",
}


def is_wrong(sky, name):
    def connect():
        stars = rows(1000 if name != "limit" else 300_000)
        stars["dec"][999] = -999
        connection = duckdb.connect()
        connection.sql("SET threads = 1")
        connection.register("source", pl.LazyFrame(stars).collect_batches(chunk_size=1000))
        connection.sql("CREATE TABLE extra AS SELECT -1 AS id, 1e0 AS ra, 1e0 AS dec")
        return connection

    first, fresh = connect(), connect()
    good = QUERIES[name].format("dec > -90")
    wanted = sorted(fresh.sql(good).to_arrow_table()["id"].to_pylist())
    assert fails(name, lambda: sky.ingest(name, first.sql(QUERIES[name].format("true")), key="k"))
    if fails("  the retry", lambda: sky.ingest(name, first.sql(good), key="k")):
        return False
    got = sorted(sky.search(name).to_arrow()["id"].to_pylist())
    print(f"  {len(set(got) & set(wanted))} of the {len(wanted)} rows were stored")
    return got != wanted


def stands(folder):
    with skyweave.open(folder) as sky:
        return any(is_wrong(sky, name) for name in QUERIES)


if __name__ == "__main__":
    play(stands)
