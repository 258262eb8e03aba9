"""The audited nights, played side by side where there are cores for it."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

import pytest

from tests.audit.nights import NIGHTS, audit

CORES_PER_NIGHT = 2


@pytest.fixture(scope="session")
def nights(tmp_path_factory):
    """By name, the finished future of each night's verdict."""
    count = max(1, min(len(NIGHTS), os.cpu_count() // CORES_PER_NIGHT))
    folders = {name: tmp_path_factory.mktemp(name.replace(" ", "-")) for name in NIGHTS}
    with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool:
        return {name: pool.submit(audit, folder, name) for name, folder in folders.items()}
