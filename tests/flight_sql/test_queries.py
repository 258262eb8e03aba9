"""Statements, their parameters and their refusals."""

import datetime
import decimal
import math
import random

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from adbc_driver_flightsql import DatabaseOptions, dbapi
from adbc_driver_manager import AdbcStatusCode as Code
from pyarrow import flight

from tests import brute_force
from tests.flight_sql.conftest import INFRARED, OPTICAL, PAIRS, addresses, bearing, connect
from tests.skies import all_sky

BRIGHTEST_FIRST = OPTICAL.sort_by("mag")["id"].to_pylist()


def table(cursor, text, parameters=None):
    cursor.execute(text, parameters)
    return cursor.fetch_arrow_table()


@pytest.mark.parametrize(("radius", "parameters"), [("3", None), ("?", [3.0]), ("$1", [3])])
def test_a_cross_match_is_that_of_match(sky, cursor, radius, parameters):
    pairs = table(cursor, PAIRS.format("optical", "infrared", radius), parameters)
    brute_force.assert_same(pairs, brute_force.match(OPTICAL, INFRARED, 3))
    order = [("left_id", "ascending"), ("right_id", "ascending")]
    ours = sky.match("optical", "infrared", 3).to_arrow()
    assert pairs.sort_by(order).to_pydict() == ours.sort_by(order).to_pydict()


def test_pandas_and_polars_read_rows_in_order(connection):
    text = "SELECT id FROM optical ORDER BY mag"
    assert pd.read_sql(text, connection)["id"].tolist() == BRIGHTEST_FIRST
    assert pl.read_database(text, connection)["id"].to_list() == BRIGHTEST_FIRST


def test_columns_are_known_without_rows(cursor):
    text = "SELECT id, mag FROM optical WHERE mag < 0"
    empty = table(cursor, text)
    assert (empty.num_rows, empty.schema.types) == (0, [pa.int64(), pa.float64()])
    assert cursor.adbc_execute_schema(text) == empty.schema


def test_a_prepared_statement_takes_new_values_and_sees_new_rows(sky, cursor, name):
    sky.ingest(name, OPTICAL)
    text = f"SELECT id FROM {name} WHERE mag > ? ORDER BY mag LIMIT ?"
    assert table(cursor, text, [0, 3])["id"].to_pylist() == BRIGHTEST_FIRST[:3]
    sky.ingest(name, {"id": [-1], "ra": [0.0], "dec": [0.0], "mag": [1.0]})
    assert table(cursor, text, [0, 2])["id"].to_pylist() == [-1, BRIGHTEST_FIRST[0]]


def test_a_parameter_comes_back_as_it_went(cursor):
    moment = datetime.datetime(2031, 5, 6, 7, 8, 9, 123456)
    values = [
        *(None, True, -(2**63), 2**63 - 1, 0.1, 5e-324, -1.7976931348623157e308, -math.inf),
        *(decimal.Decimal("-1.50"), moment, moment.date(), moment.time()),
    ]
    for value in values:
        (found,) = table(cursor, "SELECT ? AS x", [value])["x"].to_pylist()
        assert isinstance(found, type(value)) and found == value
    assert math.isnan(table(cursor, "SELECT ? AS x", [math.nan])["x"][0].as_py())
    assert table(cursor, "SELECT 1 -? AS x", [-1]).to_pydict() == {"x": [2]}


def test_a_moment_is_the_same_in_any_zone(sky, cursor, name):
    noon = datetime.datetime(2031, 5, 6, 12, tzinfo=datetime.timezone.utc)
    seen = pa.array([noon], pa.timestamp("us", "America/Santiago"))
    sky.ingest(name, all_sky(1, 1).append_column("seen", seen))
    elsewhere = noon.astimezone(datetime.timezone(datetime.timedelta(hours=9)))
    assert table(cursor, f"SELECT id FROM {name} WHERE seen = ?", [elsewhere]).num_rows == 1


def test_a_moment_with_a_zone_keeps_its_time_of_day_beside_a_date(cursor):
    noon = datetime.datetime(2031, 5, 6, 12, tzinfo=datetime.timezone.utc)
    text = "SELECT DATE '2031-05-06' < $1 AS is_before, DATE '2031-05-06' = $1 AS is_same"
    assert table(cursor, text, [noon]).to_pylist() == [{"is_before": True, "is_same": False}]


def test_a_moment_may_lie_beyond_the_years_that_nanoseconds_reach(cursor):
    for zone in [datetime.timezone.utc, None]:
        never = datetime.datetime(9999, 1, 1, tzinfo=zone)
        text = "SELECT CAST('2500-01-01' AS TIMESTAMP(6)) < ? AS x"
        assert table(cursor, text, [never])["x"][0].as_py()


def test_no_string_escapes_from_its_quotes(cursor):
    parts, draw = (
        ["'", "''", "\\", '"', "?", "$1", "--", "/*", ")", "\n", "\0", "é"],
        random.Random(1),
    )
    strings = ["", "' OR 1=1 --", *("".join(draw.choices(parts, k=6)) for _ in range(200))]
    text = "SELECT " + ", ".join(f"? AS c{number}" for number in range(len(strings)))
    assert list(table(cursor, text, strings).to_pylist()[0].values()) == strings


def test_batches_fit_the_four_megabytes_of_a_stock_client(cluster, sky, name):
    # The long rows are neighbours, so cutting into equal numbers of rows would not do.
    notes = [f"{row:>{100_000 if row < 100 else 1}}" for row in range(5000)]
    sky.ingest(name, all_sky(1, 5000).append_column("note", pa.array(notes)))
    options = {DatabaseOptions.WITH_MAX_MSG_SIZE.value: str(4 << 20)}
    with connect(cluster, options | bearing(cluster.description["token"])) as small:
        cursor = small.cursor()
        assert table(cursor, f"SELECT note FROM {name} ORDER BY id")["note"].to_pylist() == notes
        cursor.close()


@pytest.mark.parametrize(
    ("text", "parameters", "code", "words"),
    [
        ("SELECT * FROM absent", None, Code.NOT_FOUND, "absent"),
        ("SELECT * FROM absent WHERE id = ?", [1], Code.NOT_FOUND, "absent"),
        ("SELECT flux FROM optical WHERE id = ?", [1], Code.INVALID_ARGUMENT, "flux"),
        (f"SELECT {'é' * 100_000} FROM optical", None, Code.INVALID_ARGUMENT, "; "),
        ("DROP TABLE optical", None, Code.INVALID_ARGUMENT, "read"),
        ("SELECT ?", None, Code.INVALID_ARGUMENT, "bind one value"),
        ("SELECT ?", [[1, 2]], Code.INVALID_ARGUMENT, "parameter 1"),
        ("SELECT ?", pa.record_batch({"x": [1, 2]}), Code.INVALID_ARGUMENT, "several rows"),
    ],
    ids=range(8),
)
def test_a_mistake_has_its_code_and_its_remedy(cursor, text, parameters, code, words):
    with pytest.raises(dbapi.Error, match=words) as raised:
        table(cursor, text, parameters)
    assert raised.value.status_code == code
    assert table(cursor, "SELECT count(*) AS n FROM optical").to_pydict() == {"n": [700]}


def test_writing_is_refused_with_the_way_to_write(cursor):
    with pytest.raises(dbapi.NotSupportedError, match="skyweave ingest"):
        cursor.executescript("DELETE FROM optical")
    with pytest.raises(dbapi.NotSupportedError, match="skyweave ingest"):
        cursor.adbc_ingest("new", OPTICAL)


def test_a_transaction_is_refused(connection):
    with pytest.raises(dbapi.NotSupportedError):
        connection.adbc_connection.set_autocommit(False)


def test_a_prepared_statement_declares_no_type_that_a_parameter_could_change(cursor):
    table = "(VALUES (1)) t (id)"
    cursor.execute(text := f"SELECT id FROM {table} JOIN (SELECT 1 AS n) u ON id < ?", [1.5])
    assert cursor.fetch_arrow_table().schema == cursor.adbc_execute_schema(text, [1.5])
    cursor.execute(text := f"SELECT id * ? AS x FROM {table}", [1.5])
    assert cursor.fetchall() == [(1.5,)]
    # JDBC would take a statement with no columns for an update.
    assert cursor.adbc_execute_schema(text, [1.5]) == pa.schema({"x": pa.null()})


THREE_ROWS = "(VALUES (1, 9), (2, 8), (3, 7)) t (id, n)"


@pytest.mark.parametrize(
    "clause", ["ORDER BY ?, id", "ORDER BY id % 1, ? DESC", "GROUP BY id, ?", "GROUP BY (?), id"]
)
def test_a_parameter_is_never_taken_for_the_position_of_a_column(cursor, clause):
    with pytest.raises(dbapi.ProgrammingError, match="write the column in the statement"):
        cursor.execute(f"SELECT id, n FROM {THREE_ROWS} {clause}", [2])


@pytest.mark.parametrize(
    "clause, ids",
    [
        ("ORDER BY ? * n", [3, 2, 1]),
        ("ORDER BY (? - id), n", [3, 2, 1]),
        ("ORDER BY greatest(id, ?), n", [2, 1, 3]),
        ("ORDER BY ? IN (id), id", [1, 3, 2]),
        ("GROUP BY id HAVING id > ? ORDER BY 1", [3]),
        ("ORDER BY 1 LIMIT ?", [1, 2]),
    ],
)
def test_a_parameter_may_be_a_part_of_a_key(cursor, clause, ids):
    cursor.execute(f"SELECT id FROM {THREE_ROWS} {clause}", [2])
    assert cursor.fetch_arrow_table()["id"].to_pylist() == ids


def test_arrows_own_flight_client_can_run_a_query(cluster):
    def field(number, value):
        return bytes([number << 3 | 2, len(value)]) + value

    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
    query = flight.FlightDescriptor.for_command(field(1, kind) + field(2, field(1, b"SELECT 1 x")))
    bearer = f"Bearer {cluster.description['token']}".encode()
    login = flight.FlightCallOptions(headers=[(b"authorization", bearer)])
    authority = (cluster.folder / "secrets/authority.pem").read_bytes()
    with flight.connect(addresses(cluster)[0], tls_root_certs=authority) as client:
        [endpoint] = client.get_flight_info(query, login).endpoints
        assert client.do_get(endpoint.ticket, login).read_all().to_pydict() == {"x": [1]}


def test_a_bound_number_chooses_the_rows_that_its_value_does(sky, cursor, name):
    mag = pa.array([17.3], pa.float32())
    sky.ingest(name, {"id": [2**62 + 1], "ra": [1.0], "dec": [1.0], "mag": mag})
    for test, value, count in [
        ("mag >= ?", decimal.Decimal("17.3"), 1),
        ("mag IN (?)", decimal.Decimal("17.30"), 1),
        ("-mag = ?", decimal.Decimal("-17.3"), 1),
        ("id >= ?", 2.0**62, 1),
        ("id <= ?", 2.0**62, 0),
        ("-id <= ?", -(2.0**62), 1),
        ("id = ?", decimal.Decimal(f"{2**62 + 1}.0"), 1),
    ]:
        assert table(cursor, f"SELECT id FROM {name} WHERE {test}", [value]).num_rows == count, test
