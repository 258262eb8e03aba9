"""A stored batch gets its receipt, even if its pairs are too many or cannot be found."""

import json
import pickle
import re
from pathlib import Path

import pyarrow.parquet as pq
import pytest

import skyweave
from tests import brute_force
from tests.cluster.conftest import OPTICAL
from tests.local_cluster import Cluster, eventually
from tests.skies import crowds, knot

# Every row of a knot is within ten arcseconds of every other.
STARS, VISIT = knot(50_000), knot(2000)
PAIRS = len(STARS) * len(VISIT)


def peak_mib(process):
    status = Path(f"/proc/{process['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def test_no_process_holds_the_pairs_of_a_huge_receipt(tmp_path):
    with Cluster(tmp_path, "--nodes=5") as cluster, cluster.connect() as sky:
        sky.ingest("knot", STARS)
        sky.ingest("night", VISIT.slice(0, 1))
        receipts = [sky.ingest("night", VISIT, key=key, radius={"knot": 10}) for key in "abc"]
        assert cluster.counter("skyweave_direct_visits_total", gateways=True)
        with cluster.connect("guest") as guest:
            receipts.append(guest.receipt("night", "a"))
            assert guest.match("night", "knot", 10, batch="a").count() == PAIRS
        for receipt in receipts:
            assert (receipt.rows, receipt.unread) == (len(VISIT), {"knot": 10})
            assert "unread pairs with knot" in repr(receipt)
        # The pairs of one receipt are 2,300 MiB.
        assert max(map(peak_mib, cluster.processes())) < 1000


def test_pairs_that_are_too_many_for_a_receipt_are_read_when_they_are_wanted(
    cluster, sky, tmp_path
):
    sky.ingest("knot", knot(6000))
    receipt = sky.ingest("night", VISIT, key="visit", radius={"knot": 10})
    assert receipt.unread
    assert len(receipt.matches["knot"]) == 6000 * len(VISIT)

    pq.write_table(VISIT, path := tmp_path / "visit.parquet")
    again = ("ingest", "night", path, "--key=visit", "--match=knot=10")
    for output in ((), ("-o", tmp_path / "pairs")):
        printed = json.loads(cluster.operate(*again, *output).stdout)
        assert printed["matches"] == {"knot": 6000 * len(VISIT)}
    assert pq.read_metadata(tmp_path / "pairs/knot.parquet").num_rows == 6000 * len(VISIT)


def test_a_table_that_is_read_later_still_has_its_columns_and_its_filter(sky):
    sky.ingest("knot", stars := knot(6000))
    wanted = skyweave.Match(30, keep="left", columns="*", where="right_id >= 3000", catalog="knot")
    receipt = sky.ingest("night", VISIT, match={"half": wanted})
    assert receipt.unread == {"half": 30}
    pairs = receipt.matches["half"]
    assert len(pairs) == 3000 * len(VISIT)
    assert pairs["right_mag"] == stars["mag"].take(pairs["right_id"])


def test_unread_pairs_can_be_read_after_closing(cluster):
    with cluster.connect() as sky:
        sky.ingest("knot", knot(6000))
        receipt = sky.ingest("night", VISIT, key="visit", radius={"knot": 10})
    assert receipt.unread.keys() == {"knot"}
    assert len(receipt.matches["knot"]) == 6000 * len(VISIT)


def test_a_stored_batch_is_acknowledged_though_its_pairs_are_unreachable(cluster, sky):
    visit = crowds(3, first_id=20_000)
    first = sky.ingest("night", visit, key="visit", radius={"optical": 3})
    cluster.send(nodes := cluster.processes(role="node"))
    again = sky.ingest("night", visit, key="visit", radius={"optical": 3}, timeout=10)
    assert (again, list(again.matches), again.unread) == (first, ["optical"], {"optical": 3})
    with pytest.raises(skyweave.OutcomeUnknown, match="the batch is stored"):
        again.matches["optical"]
    copy = pickle.loads(pickle.dumps(again))
    assert (copy, copy.unread) == (first, again.unread)
    with pytest.raises(skyweave.OutcomeUnknown, match="batch=key"):
        copy.matches["optical"]
    cluster.start(nodes)
    assert cluster.status()["healthy"]
    brute_force.assert_same(again.matches["optical"], brute_force.match(visit, OPTICAL, 3))


def test_a_backlog_for_one_gateway_is_all_stored_and_nodes_pass_its_groups_on(cluster, name):
    url, token = cluster.description["url"].split(",")[0], cluster.description["token"]
    with skyweave.connect(url, token=token) as sky:
        sky.ingest(name, VISIT.slice(0, 1))
        sent = [sky.submit(name, VISIT.slice(row, 1), timeout=600) for row in range(1, 1000)]
        assert len({future.result().version for future in sent}) == 999
        assert sky.search(name).count() == 1000

        def is_passed_on():
            sky.ingest(name, VISIT.slice(0, 1))
            return cluster.counter("skyweave_groups_passed_on_total")

        eventually(is_passed_on)


def test_a_receipt_times_the_commit_of_a_new_batch_and_only_the_check_of_a_repeat(cluster):
    # With one gateway, no other can have stored the batch first.
    url, rows = cluster.description["url"].split(",")[0], crowds(3, 300)
    with skyweave.connect(url, token=cluster.description["token"]) as sky:
        new, repeat = (
            sky.ingest("night", rows, key="visit", match="optical", radius=2) for _ in range(2)
        )
    assert new.timings["commit"] > 0
    assert repeat.timings["check"] > 0 and "commit" not in repeat.timings
    for receipt in new, repeat:
        brute_force.assert_same(receipt.matches["optical"], brute_force.match(rows, OPTICAL, 2))
