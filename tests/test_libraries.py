"""A table from another library is taken whole or refused.

`make test` also runs these with the oldest versions that Skyweave supports.
"""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pytest

import skyweave
from skyweave import InvalidInput

STARS = pa.table({"id": range(500), "ra": [n / 8 for n in range(500)], "dec": [5.0] * 500})
IS_OLD_DUCKDB = duckdb.__version__.startswith("1.")

# DuckDB hands over a million rows at a time.
MANY = 1_100_000


@pytest.fixture(scope="module")
def sky(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        yield sky


@pytest.fixture
def connection():
    with duckdb.connect(config={"threads": 2}) as connection:
        yield connection


def stars_in(connection, rows):
    return connection.sql(f"SELECT range id, range * 1e-4 ra, 5e0 AS dec FROM range({rows})")


def reader_of(relation):
    return (getattr(relation, "to_arrow_reader", None) or relation.fetch_arrow_reader)()


def count(sky, **tables):
    rows = " UNION ALL ".join(f"SELECT id FROM {name}" for name in tables)
    return sky.sql(rows, tables=tables).count()


@pytest.mark.parametrize(
    "convert",
    [
        pa.Table.to_reader,
        pa.Table.to_pandas,
        ds.dataset,
        lambda table: ds.dataset(table).scanner(),
        lambda table: table.to_pandas().set_index("id"),
        lambda table: pd.concat([table[:9].to_pandas(), table[9:].to_pandas()]),
        pl.from_arrow,
        lambda table: pl.from_arrow(table).lazy(),
        lambda table: duckdb.from_df(table.to_pandas()),
        lambda table: reader_of(duckdb.from_arrow(table)),
    ],
)
def test_each_kind_of_table_is_the_same_batch(sky, name, convert):
    receipt = sky.ingest(name, convert(STARS), key="visit")
    assert sky.search(name).to_arrow().sort_by("id").to_pydict() == STARS.to_pydict()
    assert sky.search(name).to_pandas()["id"].sum() == sum(range(500))
    assert sky.ingest(name, convert(STARS), key="visit") == receipt


def test_one_call_takes_two_relations_of_one_connection(sky, connection):
    assert count(sky, a=stars_in(connection, MANY), b=stars_in(connection, MANY)) == 2 * MANY


def test_a_reader_is_over_before_a_relation_of_its_connection_runs(sky, connection):
    relation = stars_in(connection, 10)
    assert count(sky, a=reader_of(stars_in(connection, 3 * MANY)), b=relation) == 3 * MANY + 10


def test_a_reader_that_a_relation_would_close_does_not_pass_for_empty(sky, connection):
    relation = stars_in(connection, 10)
    with pytest.raises(InvalidInput, match="relation"):
        count(sky, a=relation, b=reader_of(stars_in(connection, MANY)))


@pytest.mark.skipif(not IS_OLD_DUCKDB, reason="DuckDB 2 refuses the second query")
def test_nor_does_one_that_the_caller_has_closed(sky, name, connection):
    reader = reader_of(stars_in(connection, MANY))
    connection.sql("SELECT 1").fetchall()
    with pytest.raises(InvalidInput, match="has no batch"):
        sky.ingest(name, reader)


@pytest.mark.skipif(not IS_OLD_DUCKDB, reason="DuckDB 2 refuses the second query")
def test_nor_does_one_that_another_thread_cuts_off_pass_for_whole(sky, name, connection):
    reader = reader_of(stars_in(connection, MANY))

    def batches():
        for batch in reader:
            yield batch
            pool.submit(lambda: connection.sql("SELECT 1").fetchall()).result()

    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        with pytest.raises(InvalidInput, match="ends on a full batch"):
            sky.ingest(name, pa.RecordBatchReader.from_batches(reader.schema, batches()))
        assert count(sky, a=reader_of(stars_in(connection, MANY))) == MANY
        assert count(sky, a=pa.table({"id": range(500)}).to_reader(100)) == 500


def test_a_frame_may_have_the_big_endian_columns_of_a_fits_file(sky):
    frame = pd.DataFrame({"id": np.array([1, 2], ">i8"), "mag": np.array([1.5, 2], ">f4")})
    rows = sky.sql("SELECT * FROM t ORDER BY id", tables={"t": frame}).to_arrow()
    assert rows.to_pydict() == {"id": [1, 2], "mag": [1.5, 2]} and not frame["id"].dtype.isnative


@pytest.mark.skipif(not IS_OLD_DUCKDB, reason="a relation of DuckDB 2 keeps no result")
def test_a_relation_has_the_rows_that_were_fetched_from_it_too(sky, connection):
    (relation := stars_in(connection, 10_000)).fetchone()
    assert count(sky, a=relation) == 10_000


def test_threads_that_share_a_connection_get_all_the_rows_or_none(sky, connection):
    relations = [stars_in(connection, 2 * MANY) for _ in range(4)]
    with ThreadPoolExecutor(2) as pool:
        futures = [pool.submit(count, sky, a=relation) for relation in relations]
    for future in futures:
        assert isinstance(future.exception(), InvalidInput) or future.result() == 2 * MANY


@pytest.mark.parametrize(
    "statement",
    [
        "FROM source",
        "FROM source LIMIT 100",
        "FROM source USING SAMPLE 10",
        "FROM extra UNION ALL FROM source",
        "FROM extra FULL JOIN source USING (id, ra, dec)",
        "FROM extra POSITIONAL JOIN (SELECT ra AS x FROM source)",
        "FROM extra WHERE id NOT IN (SELECT id FROM source)",
        pytest.param("FROM extra UNION ALL " * 20 + "FROM source", id="wide"),
        "SET explain_output = 'all'; FROM source",
        "PRAGMA disable_optimizer; FROM source",
    ],
)
def test_a_relation_over_a_stream_is_refused_before_it_takes_a_row(
    sky, name, connection, statement
):
    connection.register("source", stream := STARS.to_reader())
    connection.sql("CREATE TABLE extra AS SELECT -1 AS id, 1e0 AS ra, 1e0 AS dec")
    *settings, query = statement.split(";")
    for setting in settings:
        connection.execute(setting)
    with pytest.raises(InvalidInput, match="pass the stream"):
        sky.ingest(name, connection.sql(query))
    assert sky.ingest(name, stream).rows == len(STARS)


@pytest.mark.skipif(IS_OLD_DUCKDB, reason="its plans show no table's length")
@pytest.mark.parametrize("plans", ["physical_only", "all", "optimized_only"])
def test_a_relation_over_an_arrow_table_may_be_sent_again(sky, name, connection, plans):
    connection.execute(f"SET explain_output = '{plans}'")
    relation = connection.from_arrow(STARS)
    assert sky.ingest(name, relation, key="visit") == sky.ingest(name, relation, key="visit")


def test_a_lazy_frame_that_python_feeds_is_refused_until_it_is_collected(sky, name):
    frame = pl.scan_pyarrow_dataset(ds.dataset(STARS))
    with pytest.raises(InvalidInput, match=r"collect\(\)"):
        sky.ingest(name, pl.concat([pl.from_arrow(STARS).lazy(), frame]))
    assert sky.ingest(name, frame.collect()).rows == len(STARS)
