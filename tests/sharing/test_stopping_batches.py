"""The work that is done for a group of batches ends when their senders have gone."""

import numpy as np
import pytest

import skyweave
from skyweave import Match
from tests.local_cluster import eventually
from tests.sharing.crowd import are_nodes_idle, crowded


@pytest.fixture
def cluster(tmp_path):
    with crowded(tmp_path, "--gateways=1") as cluster:
        yield cluster


def pile(count):
    return {"id": np.arange(count), "ra": np.full(count, 30.0), "dec": np.full(count, 30.0)}


def test_a_small_batchs_matches_end_with_its_call(cluster):
    costly = dict(catalog="crowd", find="nearest", where="left.id + right.id = -1")
    wanted = {f"table{number}": Match(9 - number / 100, **costly) for number in range(100)}
    with cluster.connect() as sky:
        sky.ingest("night", pile(1))
        sky.ingest("night", pile(900), match=wanted, timeout=8)
    eventually(lambda: are_nodes_idle(cluster), 20)


def test_the_search_for_objects_ends_with_its_call(cluster):
    with cluster.connect() as sky:
        sky.ingest("night", pile(1_000_000), associate=300)
        with pytest.raises(skyweave.Error):
            sky.ingest("night", pile(1_000_000), associate=300, timeout=8)
    eventually(lambda: are_nodes_idle(cluster), 20)
