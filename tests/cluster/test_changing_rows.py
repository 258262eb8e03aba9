"""Racing upserts and withdrawals equal a serial replay at every version, while processes fail."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count, islice

import numpy as np
import pytest

import skyweave
from tests import brute_force
from tests.changing_rows import RADIUS, Replay, assert_has
from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky, crowds, with_column

IDS, SENDERS, CALLS_BETWEEN_FAULTS = 200, 4, 12


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with (
        shared_folder("changing") as folder,
        Cluster(folder, "--nodes=6", "--rows-per-cell=100") as cluster,
    ):
        yield cluster


def until_it_is_settled(call):
    """Gives None if the call was refused for an id that had no row."""
    while True:
        try:
            return call()
        except (skyweave.Unavailable, skyweave.OutcomeUnknown):
            continue
        except skyweave.NotFound:
            return None


def call_once(sky, key, seed):
    """Moves some rows to any of the hard places, withdraws a few, or adds rows with ids in use."""
    random = np.random.default_rng(seed)
    kind = random.choice(["upsert", "upsert", "withdraw", "withdraw", "ingest"])
    ids = random.choice(IDS, random.integers(1, 40 if kind == "upsert" else 4), replace=False)
    if kind == "withdraw":
        return kind, ids, until_it_is_settled(lambda: sky.withdraw("rows", ids, key=key)), None
    table = with_column(crowds(seed, rows=len(ids), spread_arcsec=5), "id", ids)
    options = {"key": key, "upsert": bool(kind == "upsert"), "radius": {"rows": RADIUS}}
    receipt = until_it_is_settled(lambda: sky.ingest("rows", table, **options))
    return kind, table, receipt.version, receipt


def test_racing_calls_under_faults_equal_a_serial_replay_at_every_version(cluster):
    calls, is_over, replay = {}, threading.Event(), Replay()

    def send(sender):
        with cluster.connect() as sky:
            for number in count():
                if is_over.is_set():
                    return
                key = f"{sender}-{number}"
                calls[key] = call_once(sky, key, 1000 * number + sender)

    def await_more_calls():
        enough = len(calls) + CALLS_BETWEEN_FAULTS
        eventually(lambda: len(calls) >= enough or any(each.done() for each in senders), 180, 0.01)

    with cluster.connect() as sky, ThreadPoolExecutor(SENDERS) as pool:
        first = crowds(0, rows=IDS, spread_arcsec=5)
        since = sky.ingest("rows", first).version
        senders = [pool.submit(send, sender) for sender in range(SENDERS)]
        try:
            await_more_calls()
            victims = [cluster.processes(role=role)[0] for role in ("node", "gateway")]
            for victim in victims:
                cluster.send([victim])
                await_more_calls()
            paused = cluster.processes(role="node")[1:2]
            cluster.start(victims)
            cluster.send(paused, signal.SIGSTOP)
            await_more_calls()
            cluster.send(paused, signal.SIGCONT)
            await_more_calls()
        finally:
            is_over.set()
        for sender in senders:
            sender.result()

        replay.ingest("first", first)
        stored = sorted((call[2], key) for key, call in calls.items() if call[2])
        assert sorted((each.version, each.key) for each in sky.batches("rows", since)) == stored
        changes = islice(sky.follow("rows", since), len(stored))
        for (version, key), change in zip(stored, changes, strict=True):
            kind, given, _, receipt = calls[key]
            if kind == "withdraw":
                assert change.withdrawn == replay.withdraw(given) == sorted(given)
            else:
                assert change.withdrawn == replay.ingest(key, given, upsert=kind == "upsert")
                earlier = replay.rows().slice(0, len(replay.rows()) - len(given))
                pairs = brute_force.match(given, earlier, RADIUS)
                pairs += brute_force.match(given, given, RADIUS)
                found = until_it_is_settled(lambda receipt=receipt: receipt.matches["rows"])
                assert sorted(brute_force.id_pairs(found).elements()) == sorted(
                    p[:2] for p in pairs
                )
            assert_has(sky, "rows", replay.rows(), version)


def test_a_stream_of_batches_whose_ids_overlap_does_not_keep_a_withdrawal_out(cluster):
    is_over = threading.Event()

    def send(sender):
        with cluster.connect() as sky:
            for number in count():
                if is_over.is_set():
                    return number
                row = {"id": [f"{sender}-{number}"], "ra": [10.0], "dec": [20.0], "mag": [1.0]}
                sky.ingest("busy", row)

    with cluster.connect() as sky, ThreadPoolExecutor(8) as pool:
        sky.ingest("busy", with_column(all_sky(1, 1000), "id", list(map(str, range(1000)))))
        senders = [pool.submit(send, sender) for sender in range(8)]
        try:
            eventually(lambda: len(sky.batches("busy")) > 20)
            for first in range(0, 1000, 250):
                sky.withdraw("busy", list(map(str, range(first, first + 250))))
        finally:
            is_over.set()
        sent = sum(sender.result() for sender in senders)
        assert sky.search("busy").count() == sent


def test_a_withdrawal_makes_room_in_a_private_space_that_is_full(cluster):
    rows = all_sky(1, 240_000)
    with cluster.connect() as operator, cluster.connect("vera") as stranger:
        token = cluster.token("max", "read,ingest")
        with skyweave.connect(cluster.description["url"], token=token) as sky:
            sky.ingest("max~stars", rows)
            full = sky.space().used_bytes
            operator.set_quota("max", full)
            with pytest.raises(skyweave.Denied):
                sky.ingest("max~stars", all_sky(2, 10_000))
            sky.share("max~stars", "vera")
            with pytest.raises(skyweave.Denied):
                stranger.withdraw("max~stars", [1])
            sky.withdraw("max~stars", range(120_000))
            assert sky.space().used_bytes == pytest.approx(full / 2, rel=0.01)
            sky.ingest("max~stars", all_sky(2, 10_000))


def test_a_withdrawal_reads_few_of_the_rows_that_stay(tmp_path):
    count, random = 2_000_000, np.random.default_rng(1)
    rows = with_column(all_sky(1, count), "id", random.permutation(count) * 7919)
    with Cluster(tmp_path, "--nodes=5") as cluster, cluster.connect() as sky:
        sky.ingest("large", rows)
        before = cluster.counter("skyweave_values_read_total")
        sky.withdraw("large", rows["id"].take(random.choice(count, 1000, replace=False)))
        assert 1000 <= cluster.counter("skyweave_values_read_total") - before < count / 20
        assert sky.search("large", where="mag > 0").count() == count - 1000


def test_a_few_withdrawals_do_not_make_the_nearest_with_no_radius_read_every_cell(cluster):
    def values_read():
        before = cluster.counter("skyweave_values_read_total")
        assert sky.match("seekers", "sought", find="nearest").count() == 2000
        return cluster.counter("skyweave_values_read_total") - before

    with cluster.connect() as sky:
        sky.ingest("sought", all_sky(1, 40_000))
        sky.ingest("seekers", all_sky(2, 2000))
        at_first = values_read()
        sky.withdraw("sought", range(0, 40_000, 10))
        assert values_read() < 6 * at_first
