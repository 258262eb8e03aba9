"""The store that tests share. None may assume that it is empty, embedded or at some version."""

import itertools
import uuid

import pytest

import skyweave
from tests.local_cluster import Cluster

pytest.register_assert_rewrite("tests.brute_force")


@pytest.fixture(scope="session", params=["embedded", "cluster"])
def sky(request, tmp_path_factory):
    # Cells this small put edges and margins through the middle of every test's rows.
    folder = tmp_path_factory.mktemp(request.param)
    if request.param == "embedded":
        with skyweave.open(folder, rows_per_cell=500) as sky:
            yield sky
    else:
        with Cluster(folder, "--nodes=6", "--rows-per-cell=500") as up, up.connect() as sky:
            yield sky


@pytest.fixture
def name():
    """A name that no catalog has."""
    return f"catalog_{uuid.uuid4().hex}"


@pytest.fixture(scope="session")
def stored(sky):
    """Stores tables as the batches of a new catalog, and returns its name."""
    prefix, numbers = f"stored_{uuid.uuid4().hex}", itertools.count()

    def store(*tables):
        name = f"{prefix}_{next(numbers)}"
        for table in tables:
            sky.ingest(name, table)
        return name

    return store
