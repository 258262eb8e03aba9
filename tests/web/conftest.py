"""A small cluster and a `skyweave serve`, which hold the same catalogs and which no test may harm.

The cluster's HTTP port wants a token, and that of `serve` does not.
"""

import pytest

import skyweave
from tests.local_cluster import Cluster
from tests.web.sites import CATALOGS, Site, serve


@pytest.fixture(scope="session", autouse=True)
def without_proxies():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("no_proxy", "127.0.0.1,localhost")
        yield


@pytest.fixture(scope="session")
def cluster(shared_folder):
    with (
        shared_folder("web") as folder,
        Cluster(folder, "--nodes=5", "--rows-per-cell=500") as cluster,
    ):
        yield cluster


@pytest.fixture(scope="session")
def guarded(cluster):
    with cluster.connect() as sky:
        for name, table in CATALOGS.items():
            sky.ingest(name, table)
        yield Site(cluster.description["http"], cluster.token("ada"), sky)


@pytest.fixture(scope="session")
def store(tmp_path_factory):
    folder = tmp_path_factory.mktemp("served")
    with skyweave.open(folder, rows_per_cell=500) as sky:
        for name, table in CATALOGS.items():
            sky.ingest(name, table)
    return folder


@pytest.fixture(scope="session")
def anonymous(store):
    with (
        serve(store, "--anonymous-read") as served,
        skyweave.connect(served["url"], token=served["token"]) as sky,
    ):
        yield Site(served["http"], None, sky)


@pytest.fixture(params=["guarded", "anonymous"], ids=["cluster", "serve"])
def site(request):
    return request.getfixturevalue(request.param)
