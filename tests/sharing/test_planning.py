"""A statement is planned only once its user has a place, whichever way it came in."""

import pytest
import requests
from adbc_driver_flightsql import dbapi

import skyweave
from tests.flight_sql.conftest import bearing, connect
from tests.sharing.crowd import crowded, stalled

# Only planning can find the mistake, so the error tells whether the statement was planned.
MISTAKEN = "SELECT missing FROM stars"


@pytest.fixture(scope="module")
def cluster(shared_folder):
    """It has one place for each of two users, and Ada's is taken."""
    with (
        shared_folder("planning") as folder,
        crowded(folder, "--gateways=1", "--queries=2") as cluster,
    ):
        reader = stalled(cluster.connect("ada"))
        yield cluster
        del reader


def error_in_python(cluster, user):
    with cluster.connect(user) as sky, pytest.raises(skyweave.Error) as caught:
        sky.sql(MISTAKEN, timeout=10)
    return str(caught.value)


def error_in_a_filter(cluster, user):
    with cluster.connect(user) as sky, pytest.raises(skyweave.Error) as caught:
        sky.search("stars", where="missing > 0", timeout=10)
    return str(caught.value)


def error_in_flight_sql(cluster, user, call):
    with (
        connect(cluster, bearing(cluster.token(user))) as connection,
        connection.cursor() as cursor,
    ):
        cursor.adbc_statement.set_sql_query(MISTAKEN)
        with pytest.raises(dbapi.Error) as caught:
            getattr(cursor.adbc_statement, call)()
    return str(caught.value)


def error_in_tap(cluster, user):
    with requests.Session() as session:
        session.trust_env, session.auth = False, (user, cluster.token(user))
        address = f"{cluster.description['http']}/tap/sync"
        return session.get(address, params={"LANG": "ADQL", "QUERY": MISTAKEN}).text


ENTRANCES = {
    "Python": error_in_python,
    "a filter": error_in_a_filter,
    "TAP": error_in_tap,
    "Flight SQL's prepare": lambda *caller: error_in_flight_sql(*caller, "prepare"),
    "Flight SQL's schema": lambda *caller: error_in_flight_sql(*caller, "execute_schema"),
    "Flight SQL's query": lambda *caller: error_in_flight_sql(*caller, "execute_query"),
}


@pytest.mark.parametrize("entrance", ENTRANCES)
def test_nothing_is_planned_for_a_user_who_has_their_share(cluster, entrance):
    assert "overloaded: user ada has 1 of" in ENTRANCES[entrance](cluster, "ada")
    assert "missing" in ENTRANCES[entrance](cluster, "bob")


def test_a_file_without_a_key_waits_for_no_place(cluster, tmp_path):
    path = tmp_path / "visit.csv"
    with skyweave.connect(cluster.description["url"], cluster.token("ada", "read,ingest")) as ada:
        for number in 1, 2:
            path.write_text(f"id,ra,dec\n{number},10.5,20.5\n")
            ada.ingest("ada~visits", path, timeout=60)
        path.write_text("id,ra,dec\n2,10.5,20.5\n3,10.5,20.5\n")
        with pytest.raises(skyweave.Conflict, match="already has"):
            ada.ingest("ada~visits", path, timeout=60)
