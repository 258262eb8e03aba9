"""The store that tests share. None may assume that it is empty, embedded or at some version."""

import itertools
import uuid

import pytest

import skyweave

pytest.register_assert_rewrite("tests.brute_force")


@pytest.fixture(scope="session")
def sky(tmp_path_factory):
    # Cells this small put edges and margins through the middle of every test's rows.
    with skyweave.open(tmp_path_factory.mktemp("store"), rows_per_cell=500) as sky:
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
