"""The work that is done for a group of batches ends when their senders have gone."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import skyweave
from skyweave import Match
from tests.local_cluster import eventually
from tests.sharing.crowd import are_nodes_idle, crowded

COSTLY = dict(catalog="crowd", find="nearest", where="left.id + right.id = -1")
TABLES = {f"table{number}": Match(9 - number / 100, **COSTLY) for number in range(100)}


@pytest.fixture
def cluster(tmp_path):
    with crowded(tmp_path, "--gateways=1") as cluster:
        yield cluster


def pile(count):
    return {"id": np.arange(count), "ra": np.full(count, 30.0), "dec": np.full(count, 30.0)}


def test_a_small_batchs_matches_end_with_its_call(cluster):
    with cluster.connect() as sky:
        sky.ingest("night", pile(1))
        sky.ingest("night", pile(900), match=TABLES, timeout=8)
    eventually(lambda: are_nodes_idle(cluster), 60)


def test_the_search_for_objects_ends_with_its_call(cluster):
    with cluster.connect() as sky:
        sky.ingest("night", pile(1_000_000), associate=300)
        with pytest.raises(skyweave.Error):
            sky.ingest("night", pile(1_000_000), associate=300, timeout=8)
    eventually(lambda: are_nodes_idle(cluster), 60)


def test_a_batchs_long_match_is_listed_and_can_be_cancelled(cluster):
    with cluster.connect() as sky, ThreadPoolExecutor() as pool:
        sky.ingest("night", pile(1))
        for rows in (900, 1100):
            sending = pool.submit(sky.ingest, "night", pile(rows), match=TABLES, timeout=100)
            eventually(sky.queries, 60)
            [listed] = sky.queries()
            assert listed.user == "admin" and listed.question.startswith("match batch")
            sky.cancel(listed.id)
            receipt = sending.result(30)
            assert (receipt.rows, len(receipt.unread)) == (rows, len(TABLES))
            eventually(lambda: not sky.queries() and are_nodes_idle(cluster), 60)


def test_a_cancelled_batchs_matches_end_though_its_group_wants_more_tables_than_it(cluster):
    costly = dict(list(TABLES.items())[:50])
    cheap = {f"cheap{number}": Match(1 + number / 10, catalog="tiny") for number in range(60)}
    with cluster.connect() as sky:
        sky.ingest("crowd", pile(4_000_000))  # Its matches would now take minutes.
        sky.ingest("tiny", pile(1))
        sky.ingest("night", pile(1))
        # After a crowd, the gateway gathers the next batches into one group.
        for sent in [sky.submit("night", pile(1), key=f"early{number}") for number in range(40)]:
            sent.result()
        sky.submit("night", pile(900), key="costly", match=costly, timeout=300)
        others = [sky.submit("night", pile(2), key=key, match=cheap, timeout=300) for key in "abc"]
        [listed] = eventually(lambda: [each for each in sky.queries() if "costly" in each.question])
        sky.cancel(listed.id)
        for sent in others:
            assert [len(pairs) for pairs in sent.result(30).matches.values()] == 60 * [2]
    eventually(lambda: are_nodes_idle(cluster), 60)
