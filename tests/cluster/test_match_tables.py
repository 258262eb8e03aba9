"""The tables of a `Match` are right by every route and through faults, and move few rows."""

import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Event

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skyweave
from skyweave import Match
from tests import brute_force, receipt_tables
from tests.cluster.conftest import INFRARED, OPTICAL
from tests.cluster.test_direct import is_direct
from tests.local_cluster import Cluster, eventually
from tests.receipt_tables import every_kind, visit
from tests.skies import crowds

STARS = visit(1, 900, spread_arcsec=60)


@pytest.fixture
def roomy(tmp_path):
    """A visit goes straight to the nodes only if its cells have room for it."""
    with Cluster(tmp_path, "--nodes=5") as cluster, cluster.connect() as sky:
        yield cluster, sky


def test_a_visit_that_goes_straight_to_the_nodes_gets_the_same_tables(roomy):
    cluster, sky = roomy
    sky.ingest("stars", STARS)
    # A visit in so many places would be relayed if it had under 250 rows for each of its orders.
    rows, wanted = visit(2, 7800, spread_arcsec=60)[2500:], every_kind(2, ["stars", "night"])

    def send():
        receipt = sky.ingest("night", rows, match=wanted)
        sky.retract("night", receipt.key)
        return is_direct(receipt) and receipt

    receipt_tables.assert_all_right("night", [(rows, eventually(send))], {"stars": STARS}, wanted)
    sky.share("night", "camera", write=True)
    url, token = cluster.description["url"], cluster.token("camera", "ingest")
    with skyweave.connect(url, token=token) as camera:
        eventually(lambda: is_direct(camera.ingest("night", rows)))
        for table in rows, rows[:5]:
            with pytest.raises(skyweave.Denied, match="read"):
                camera.ingest("night", table, match={"stars": Match(1, columns="*")})


def test_senders_get_the_right_tables_while_a_node_is_killed_and_comes_back(cluster, sky):
    sky.ingest("stars", STARS)
    wanted = dict(list(every_kind(3, ["stars", "night"]).items())[1::3])
    sent, is_under_way, nodes = [], Event(), cluster.processes(role="node")[:2]

    def send(seed):
        rows = visit(seed, 12)
        sent.append((rows, sky.ingest("night", rows, match=wanted)))
        is_under_way.set()

    for seeds, fault in (range(10, 70), cluster.send), (range(70, 100), cluster.start):
        is_under_way.clear()
        with ThreadPoolExecutor(15) as senders:
            done = senders.map(send, seeds)
            assert is_under_way.wait(180)
            fault(nodes)
            list(done)
    # The nodes have forgotten every task that the gateways sent them.
    eventually(lambda: cluster.status()["healthy"])
    for seed in range(100, 110):
        send(seed)
    receipt_tables.assert_all_right("night", sent, {"stars": STARS}, wanted)


def test_no_row_of_a_catalog_moves_for_a_visit_or_an_upload_however_wide_the_radius(cluster, sky):
    for seed, find in enumerate(["all", "nearest", "mutual"]):
        rows = crowds(seed + 3, rows=70, first_id=20_000)
        receipt = sky.ingest("night", rows, match={"optical": Match(60, find=find)})
        of_batch = sky.match("night", "optical", 60, find=find, batch=receipt.key).to_arrow()
        of_upload = sky.match(rows, "optical", 60, find=find).to_arrow()
        for table in receipt.matches["optical"], of_batch, of_upload:
            brute_force.assert_same(table, brute_force.match(rows, OPTICAL, 60, find=find))
    assert cluster.counter("skyweave_rows_fetched_total") == 0


def test_a_wide_receipt_costs_little_more_than_its_pairs(tmp_path):
    random = np.random.default_rng(0)

    def field(rows):
        ra, dec = 40 + random.uniform(0, 1, (2, rows))
        return {"id": np.arange(rows), "ra": ra, "dec": dec}

    options = "--nodes=5", "--gateways=1", "--rows-per-cell=5000"
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", field(400_000))
        sky.ingest("night", field(20))
        sent_bytes = partial(cluster.counter, "skyweave_network_bytes_total")

        def is_cheap():
            before = sent_bytes()
            pairs = sky.ingest("night", field(20), match="stars", radius=60).matches["stars"]
            assert len(pairs) > 5000
            return sent_bytes() - before < 30 * len(pairs)

        # Upkeep may send some bytes meanwhile.
        eventually(is_cheap, within_seconds=60)
        assert cluster.counter("skyweave_rows_fetched_total") == 0


@pytest.fixture
def lone(tmp_path):
    """With more nodes or gateways, a call that is slow would be made again to another."""
    options = "--nodes=1", "--gateways=1", "--accept-weaker-promise"
    with Cluster(tmp_path / "cluster", *options) as cluster, cluster.connect() as sky:
        sky.ingest("optical", OPTICAL)
        yield cluster, sky


def test_a_match_is_compiled_once_for_all_the_batches_that_ask_for_it(lone):
    (cluster, sky), counts = lone, []
    wanted = {f"{far}": Match(far, where="mag < 20", catalog="optical") for far in (1, 30)}
    for _ in range(6):
        sky.ingest("night", INFRARED[:50], match=wanted)
        counts.append(cluster.counter("skyweave_matches_compiled_total"))
    assert 0 < counts[2] == counts[-1]


def test_the_command_writes_each_table_under_its_name(lone, tmp_path):
    (cluster, sky), folder = lone, tmp_path / "matches"
    pq.write_table(INFRARED, rows := tmp_path / "visit.parquet")
    ingest = "ingest", "night", rows, "--key=visit", "--match=optical=3", "--match=near:optical=30"
    for option, message in [
        ("--columns=mag", "which match it is for"),
        ("--where=mag=20", "which match it is for"),
        ("--keep=near=all", "give matched, left or unmatched"),
        ("--columns=near=colour", "the match 'near'"),
        ("--match=../up:optical=1", "no slash"),
    ]:
        assert message in cluster.operate(*ingest, option, check=False).stderr
    assert sky.receipt("night", "visit") is None

    options = ["--columns", "optical=right_mag, left_ra", "--right-where", "optical=mag <= 20"]
    options += ["-k", "near=3", "--keep", "near=left", "-o", folder]
    counts = json.loads(cluster.operate(*ingest, *options).stdout)["matches"]
    bright = {"columns": ["right_mag", "left_ra"], "where": {"right": "mag <= 20"}}
    near = {"find": "nearest", "k": 3, "keep": "left"}
    for name, radius, options in ("optical", 3, bright), ("near", 30, near):
        written = pq.read_table(folder / f"{name}.parquet")
        asked = pa.table(sky.match("night", "optical", radius, batch="visit", **options))
        assert written.sort_by("sep_arcsec") == asked.sort_by("sep_arcsec")
        assert counts[name] == len(asked) > 0


def test_a_table_that_outgrows_its_room_uses_what_the_others_leave(cluster, sky):
    def pile(rows):
        decs = [20 + 1e-9 * row for row in range(rows)]
        return pa.table({"id": range(rows), "ra": [40.0] * rows, "dec": decs})

    sky.ingest("stars", pile(1000))
    wanted = {f"near{n}": Match(1 + n, catalog="stars", find="nearest") for n in range(7)}

    def is_found_by_its_group():
        alone = cluster.counter("skyweave_matches_alone_total", gateways=True)
        pairs = sky.ingest("night", pile(20), match=wanted | {"stars": Match(1)}).matches["stars"]
        assert len(pairs) == len(pairs.group_by(["left_id", "right_id"]).aggregate([])) == 20_000
        return cluster.counter("skyweave_matches_alone_total", gateways=True) == alone

    # A group gives up on any table if its node is slow to answer.
    eventually(is_found_by_its_group)
