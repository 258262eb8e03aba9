"""A cluster that no test harms, with and without TLS, and the stock driver connected to it."""

import pytest
from adbc_driver_flightsql import DatabaseOptions, dbapi

from tests.local_cluster import Cluster
from tests.skies import crowds

OPTICAL, INFRARED = crowds(1), crowds(2, first_id=10_000)

PAIRS = """
    SELECT a.id AS left_id, b.id AS right_id,
           separation_arcsec(a.ra, a.dec, b.ra, b.dec) AS sep_arcsec
    FROM {} a JOIN {} b ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= {}
"""


def addresses(cluster):
    """Each gateway's own url, since a driver takes only one."""
    scheme, gateways = cluster.description["url"].split("://")
    return [f"{scheme}://{gateway}" for gateway in gateways.split(",")]


def bearing(token):
    return {DatabaseOptions.AUTHORIZATION_HEADER.value: f"Bearer {token}"}


def connect(cluster, credentials=None, gateway=0):
    options = bearing(cluster.description["token"]) if credentials is None else credentials
    if "--tls" in cluster.options:
        authority = (cluster.folder / "secrets/authority.pem").read_text()
        options = {**options, DatabaseOptions.TLS_ROOT_CERTS.value: authority}
    return dbapi.connect(addresses(cluster)[gateway], db_kwargs=options, autocommit=True)


@pytest.fixture(scope="package", params=[[], ["--tls"]], ids=["plain", "tls"])
def cluster(request, shared_folder):
    options = "--nodes=6", "--rows-per-cell=500", *request.param
    with shared_folder("flight") as folder, Cluster(folder, *options) as cluster:
        with cluster.connect() as sky:
            sky.ingest("optical", OPTICAL)
            sky.ingest("infrared", INFRARED)
        yield cluster


@pytest.fixture
def sky(cluster):
    with cluster.connect() as sky:
        yield sky


@pytest.fixture
def connection(cluster):
    with connect(cluster) as connection:
        yield connection


@pytest.fixture
def cursor(connection):
    with connection.cursor() as cursor:
        yield cursor
