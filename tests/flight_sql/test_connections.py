"""Logging in, looking around, and moving between gateways."""

import pytest
from adbc_driver_flightsql import dbapi
from adbc_driver_manager import AdbcStatusCode as Code

import skyweave
from tests.flight_sql.conftest import OPTICAL, bearing, connect


def count(cluster, credentials):
    with connect(cluster, credentials) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT count(*) FROM optical")
        return cursor.fetchone()[0]


def as_password(token):
    return {"username": "anyone", "password": token}


@pytest.mark.parametrize("showing", [bearing, as_password])
def test_only_a_token_with_the_read_right_is_served(cluster, showing):
    reader, sender = cluster.token("vera"), cluster.token("telescope", "ingest")
    assert count(cluster, showing(reader)) == 700
    for token, code in [(reader[:-1], Code.UNAUTHENTICATED), (sender, Code.UNAUTHORIZED)]:
        with pytest.raises(dbapi.Error, match="skyweave token") as raised:
            count(cluster, showing(token))
        assert raised.value.status_code == code


def test_every_table_that_is_listed_can_be_read_by_its_name(sky, connection, cursor):
    sky.match("optical", "infrared", 3).save("pairs")
    (database,) = connection.adbc_get_objects().read_all().to_pylist()
    (schema,) = database["catalog_db_schemas"]
    assert not database["catalog_name"] and not schema["db_schema_name"]
    tables = {table["table_name"]: table for table in schema["db_schema_tables"]}
    assert list(tables) == [catalog.name for catalog in sky.catalogs()]
    for name, table in tables.items():
        cursor.execute(f'SELECT * FROM "{name}"')
        rows = cursor.fetch_arrow_table()
        assert [column["column_name"] for column in table["table_columns"]] == rows.column_names
        assert connection.adbc_get_table_schema(name).types == rows.schema.types
        assert [table["table_type"]] == connection.adbc_get_table_types()


def test_tables_are_found_by_pattern(connection):
    (database,) = connection.adbc_get_objects(table_name_filter="_pt%").read_all().to_pylist()
    tables = database["catalog_db_schemas"][0]["db_schema_tables"]
    assert [table["table_name"] for table in tables] == ["optical"]


def test_a_table_is_found_by_a_name_that_is_a_pattern_for_others_too(sky, connection):
    row = {"id": [1], "ra": [1.0], "dec": [1.0]}
    sky.ingest("zeta-dr3", row)
    sky.ingest("zeta_dr3", row | {"mag": [1.0]})
    try:
        assert connection.adbc_get_table_schema("zeta_dr3").names == [*row, "mag"]
    finally:
        sky.drop("zeta-dr3")
        sky.drop("zeta_dr3")


def test_the_server_names_itself(connection):
    facts = connection.adbc_get_info()
    assert (facts["vendor_name"], facts["vendor_version"]) == ("Skyweave", skyweave.__version__)


def test_a_ticket_gives_its_own_version_on_another_gateway(cluster, sky, cursor, name):
    sky.ingest(name, OPTICAL)
    (ticket,), _ = cursor.adbc_execute_partitions(f"SELECT count(*) AS n FROM {name}")
    sky.ingest(name, OPTICAL)
    with connect(cluster, gateway=1) as other, other.cursor() as elsewhere:
        elsewhere.adbc_read_partition(ticket)
        assert elsewhere.fetchall() == [(700,)]
