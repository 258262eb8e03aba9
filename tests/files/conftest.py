"""A store of its own for the tests that are only about files."""

import gzip
import itertools

import pytest

import skyweave


@pytest.fixture(scope="module")
def load(tmp_path_factory):
    """Ingests a table or a path as a new catalog, and returns all its rows as a result."""
    names = (f"catalog_{number}" for number in itertools.count())
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:

        def load(table):
            sky.ingest(name := next(names), table)
            return sky.sql(f"SELECT * FROM {name} ORDER BY ra")

        yield load


@pytest.fixture(scope="module")
def select(tmp_path_factory):
    """Selects from a table or a path, which need have no positions."""
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        yield lambda table, what="*": sky.sql(f"SELECT {what} FROM t", tables={"t": table})


@pytest.fixture
def read(select, tmp_path):
    """Saves a text under a name, gzipped if the name says so, and returns its rows."""

    def read(name, text):
        pack = gzip.compress if name.endswith(".gz") else bytes
        (tmp_path / name).write_bytes(pack(text.encode()))
        return select(tmp_path / name).to_arrow()

    return read
