"""The audited nights, which are played once for all the tests that read their records."""

from functools import partial

import pytest

from tests.audit.nights import NIGHTS, audit, side_by_side


@pytest.fixture(scope="session")
def nights(tmp_path_factory):
    """By name, the finished future of each night's verdict."""
    folders = {name: tmp_path_factory.mktemp(name.replace(" ", "-")) for name in NIGHTS}
    return side_by_side({name: partial(audit, folder, name) for name, folder in folders.items()})
