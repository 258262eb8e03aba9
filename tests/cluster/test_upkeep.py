"""The steward merges, splits, moves and collects while the cluster is in use."""

import itertools
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.brute_force import assert_same, id_pairs
from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky, crowds, rows_of

STARS = pa.concat_tables([crowds(1), all_sky(2, 1500, first_id=1000)])
PAIRS = brute_force.match(STARS, STARS, 3)


@contextmanager
def running(folder, *options):
    with Cluster(folder, "--collect-after=6", *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", STARS)
        yield cluster, sky


@contextmanager
def in_use(sky):
    """Sends visits and queries throughout the block, none of which may fail or be wrong."""
    is_over = threading.Event()

    def use():
        for seed in itertools.count(100):
            visit = crowds(seed, 20, first_id=1000 * seed)
            receipt = sky.ingest("night", visit, match="stars", radius=5, timeout=60)
            assert_same(receipt.matches["stars"], brute_force.match(visit, STARS, 5))
            assert_same(sky.match("stars", "stars", 3).to_arrow(), PAIRS)
            if is_over.wait(0.1):
                return

    with ThreadPoolExecutor() as threads:
        user = threads.submit(use)
        try:
            yield
        finally:
            is_over.set()
        user.result()


def node(cluster, name):
    return next(each for each in cluster.health()["nodes"] if each["name"] == name)


def total(cluster, field):
    return sum(each[field] for each in cluster.health()["nodes"])


def rows_in_three_copies(sky):
    return 3 * sum(catalog.rows + catalog.margin_rows for catalog in sky.catalogs())


def test_visits_are_merged_and_what_they_replace_is_collected(tmp_path):
    visits = [crowds(seed, 50, first_id=1000 * seed) for seed in range(10, 70)]
    with running(tmp_path) as (cluster, sky):
        before = cluster.health()["segments"]
        receipts = [sky.ingest("night", visit, match="night", radius=4) for visit in visits]
        cells = next(each.cells for each in sky.catalogs() if each.name == "night")
        eventually(lambda: cluster.health()["segments"] - before < 4 * cells)
        eventually(lambda: len(list(tmp_path.rglob("*.pack"))) < len(visits))
        for count in (1, 25, 60):
            receipt = receipts[count - 1]
            expected = pa.concat_tables(visits[:count]).sort_by("id")
            assert rows_of(sky, "night", at=receipt.version) == expected
            again = sky.receipt("night", receipt.key).matches["night"]
            assert id_pairs(again) == id_pairs(receipt.matches["night"])


def test_a_reader_that_outlasts_many_leases_keeps_the_segments_of_its_version(tmp_path):
    with running(tmp_path, "--keep-versions=0") as (cluster, sky):
        sky.ingest("big", all_sky(3, 3_000_000))
        reader = pa.RecordBatchReader.from_stream(sky.search("big"))
        rows = reader.read_next_batch().num_rows
        version = sky.drop("big")
        eventually(lambda: cluster.health()["oldest_version"] == version)
        time.sleep(15)
        assert rows + reader.read_all().num_rows == 3_000_000
        eventually(lambda: total(cluster, "stored_bytes") < 5e6)


def test_a_short_outage_moves_only_what_stand_ins_took(tmp_path):
    with running(tmp_path, "--nodes=10", "--repair-after=3600") as (cluster, sky):
        sky.ingest("big", big := all_sky(3, 300_000))
        away = cluster.processes(name="node-3")
        cluster.send(away, signal.SIGSTOP)
        sky.ingest("night", big.slice(0, 3000))
        time.sleep(8)
        cluster.send(away, signal.SIGCONT)
        assert cluster.counter("skyweave_stand_ins_total", gateways=True) > 0
        eventually(lambda: cluster.counter("skyweave_bytes_copied_total", gateways=True) > 0)
        eventually(lambda: total(cluster, "rows") == rows_in_three_copies(sky))
        copied_bytes = cluster.counter("skyweave_bytes_copied_total", gateways=True)
        assert copied_bytes < node(cluster, "node-3")["stored_bytes"] / 20
        fetched = cluster.counter("skyweave_rows_fetched_total")
        assert sky.match("night", "big", 0).count() == 3000
        assert cluster.counter("skyweave_rows_fetched_total") == fetched


def test_a_node_that_joins_gets_its_share_and_one_that_drains_can_be_taken_away(tmp_path):
    with running(tmp_path, "--nodes=6") as (cluster, sky):
        sky.ingest("big", all_sky(3, 200_000))
        with in_use(sky):
            name = cluster.command("add").strip()
            eventually(lambda: node(cluster, name)["rows"] > 0.85 * total(cluster, "rows") / 7)
            cluster.operate("drain", "node-0")
            eventually(lambda: node(cluster, "node-0")["status"] == "left")
            cluster.send(cluster.processes(name="node-0"))
        eventually(lambda: total(cluster, "rows") == rows_in_three_copies(sky))
        assert cluster.health()["healthy"]
        assert sky.search("big").count() == 200_000


@pytest.mark.parametrize(
    ("options", "reason"),
    [(["--nodes=3", "--accept-weaker-promise"], "join another first"), ([], "4 racks cannot")],
)
def test_a_node_that_the_cluster_cannot_do_without_is_not_drained(tmp_path, options, reason):
    with running(tmp_path, *options) as (cluster, _):
        assert reason in cluster.operate("drain", "node-0", check=False).stderr


def test_two_drains_at_once_do_not_take_a_rack_that_is_needed(tmp_path):
    with running(tmp_path, "--nodes=10") as (cluster, _), ThreadPoolExecutor(2) as pool:
        rack = cluster.processes(role="node", rack="rack-0")
        for _ in range(20):
            drains = pool.map(lambda of: cluster.operate("drain", of["name"], check=False), rack)
            assert any("4 racks cannot" in drain.stderr for drain in list(drains))
            assert "serving" in [node(cluster, each["name"])["status"] for each in rack]
            for each in rack:
                cluster.operate("join", each["address"])


def test_a_drain_that_was_confirmed_stands_though_others_race_with_it(tmp_path):
    names = ["node-0", "node-5", "node-0"]
    with Cluster(tmp_path, "--nodes=10", "--gateways=2") as cluster, ThreadPoolExecutor(3) as pool:
        for _ in range(150):
            drains = list(pool.map(lambda name: cluster.operate("drain", name, check=False), names))
            status = {each["name"]: each["status"] for each in cluster.health()["nodes"]}
            is_confirmed = [drain.returncode == 0 for drain in drains]
            assert is_confirmed in ([True, False, True], [False, True, False])
            assert [status[name] != "serving" for name in names] == is_confirmed
            for each in cluster.processes(role="node", rack="rack-0"):
                cluster.operate("join", each["address"])


def test_cells_that_fill_up_are_divided_and_spread(tmp_path):
    with running(tmp_path, "--nodes=10", "--rows-per-cell=2000") as (cluster, sky), in_use(sky):
        sky.ingest("crowd", crowds(5, 200_000, spread_arcsec=900))

        def fullest_to_mean():
            rows = [each["rows"] for each in cluster.health()["nodes"]]
            return max(rows) * len(rows) / sum(rows)

        eventually(lambda: fullest_to_mean() < 1.2)
        eventually(lambda: cluster.counter("skyweave_segments_replaced_total", gateways=True) > 0)


def test_a_busy_cell_is_split_though_it_has_few_rows(tmp_path):
    with running(tmp_path, "--nodes=10", "--traffic-per-cell=10") as (_, sky):
        cells = sky.catalogs()[0].cells
        with in_use(sky):
            eventually(lambda: sky.catalogs()[-1].cells > cells)


@pytest.mark.parametrize("owner", ["another cluster", "another node"])
def test_a_disk_that_is_anothers_is_refused_and_left_as_it_is(tmp_path, owner):
    with running(tmp_path / "ours", "--repair-after=1") as (cluster, sky):
        ours, theirs = cluster.processes(role="node")[:2]
        if owner == "another cluster":
            with running(tmp_path / "theirs") as (other, _):
                theirs = other.processes(role="node")[0]
        cluster.send([ours])
        shutil.rmtree(ours["dir"])
        shutil.copytree(theirs["dir"], ours["dir"])
        packs = set(Path(ours["dir"]).rglob("*.pack"))
        cluster.start([ours])
        assert "belongs to" in node(cluster, ours["name"])["trouble"]
        with in_use(sky):
            eventually(lambda: cluster.health()["healthy"])
            time.sleep(10)
        assert set(Path(ours["dir"]).rglob("*.pack")) == packs != set()


def test_disks_that_were_only_unmounted_come_back_with_their_data(tmp_path):
    with running(tmp_path) as (cluster, sky):
        nodes = cluster.processes(role="node")
        cluster.send(nodes)
        for each in nodes:
            shutil.move(each["dir"], each["dir"] + ".unmounted")
        cluster.start(nodes)
        with pytest.raises(skyweave.Unavailable):
            sky.search("stars").count()
        time.sleep(10)
        cluster.send(cluster.processes(role="node"))
        for each in nodes:
            shutil.rmtree(each["dir"])
            shutil.move(each["dir"] + ".unmounted", each["dir"])
        cluster.start(nodes)
        eventually(lambda: cluster.health()["healthy"])
        time.sleep(10)
        assert_same(sky.match("stars", "stars", 3).to_arrow(), PAIRS)


def test_an_overloaded_gateway_refuses_clearly_and_loses_nothing(tmp_path):
    with running(tmp_path, "--gateways=1") as (cluster, sky), ThreadPoolExecutor(400) as threads:
        # One connection would keep most of its batches to itself until the first were answered.
        skies = [cluster.connect() for _ in range(100)]
        # With the nodes paused, no batch can finish and make room for another.
        cluster.send(cluster.processes(role="node"), signal.SIGSTOP)
        visits = [crowds(seed, 5, first_id=1000 * seed) for seed in range(400)]
        sent = [
            threads.submit(sender.ingest, "night", visit, timeout=300)
            for sender, visit in zip(itertools.cycle(skies), visits)
        ]
        eventually(lambda: cluster.counter("skyweave_overloads_total") > 0)
        cluster.send(cluster.processes(role="node"), signal.SIGCONT)
        assert len({receipt.result().version for receipt in sent}) == len(visits)
        assert rows_of(sky, "night") == pa.concat_tables(visits).sort_by("id")
