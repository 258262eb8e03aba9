"""A cluster for each test to break, with two catalogs on it."""

import pytest

from tests.local_cluster import Cluster
from tests.skies import crowds

OPTICAL, INFRARED = crowds(1), crowds(2, first_id=10_000)


def racks(cluster):
    return sorted({process["rack"] for process in cluster.processes()})


@pytest.fixture
def cluster(tmp_path, request):
    """A test may give more options, as an indirect parameter."""
    options = getattr(request, "param", [])
    with Cluster(tmp_path, "--nodes=10", "--rows-per-cell=100", *options) as cluster:
        with cluster.connect() as sky:
            sky.ingest("optical", OPTICAL)
            sky.ingest("infrared", INFRARED)
        yield cluster


@pytest.fixture
def sky(cluster):
    with cluster.connect() as sky:
        yield sky
