"""No user can take the places, the memory or the disk that others need."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.brute_force import assert_same, id_pairs
from tests.local_cluster import Cluster, eventually
from tests.sharing.crowd import STARS, are_nodes_idle, crowded, peak_mib, stalled
from tests.skies import all_sky

PAIRS = brute_force.match(STARS, STARS, 3)
ENDLESS_SQL = "select a.id from crowd a join crowd b on distance(a.ra, a.dec, b.ra, b.dec) < 1"


@pytest.fixture(scope="module")
def cramped(shared_folder):
    """A user's large queries get four of its places."""
    with (
        shared_folder("cramped") as folder,
        crowded(folder, "--gateways=1", "--queries=12") as cluster,
    ):
        yield cluster


def test_a_flood_is_refused_by_name_while_others_and_small_queries_go_on(cramped):
    ada, bob = cramped.connect("ada"), cramped.connect("bob")
    readers = [stalled(ada) for _ in range(4)]
    # A plan cannot know that only five rows pass, and so this is large.
    large = ada.match("crowd", "crowd", 3600, where="id % 100000 = 0")
    with pytest.raises(skyweave.Unavailable, match="overloaded: user ada has 4 of"):
        large.count(timeout=10)
    assert ada.search("stars", region=skyweave.Cone(123.4, 56.7, 0.1)).count() > 0
    # What is cheap is small, even if it covers the whole sky.
    assert ada.search("stars").count() == len(STARS)
    assert ada.sql("select id from stars").count() == len(STARS)
    with pytest.raises(skyweave.Unavailable, match="overloaded: user ada has 4 of"):
        ada.sql(ENDLESS_SQL).count(timeout=10)
    assert_same(bob.match("stars", "stars", 3).to_arrow(), PAIRS)

    # An overload is tried again for longer than the three seconds that a fault is.
    with ThreadPoolExecutor() as threads:
        refusals = cramped.counter("skyweave_overloads_total")
        count = threads.submit(large.count, timeout=150)
        eventually(lambda: cramped.counter("skyweave_overloads_total") > refusals + 5)
        readers.clear()
        assert count.result() == 10


def test_one_token_serves_far_more_threads_than_there_are_places(cramped):
    pairs = cramped.connect("pipeline").match("stars", "stars", 3, timeout=150)
    with ThreadPoolExecutor(100) as threads:
        assert set(threads.map(lambda _: pairs.count(), range(300))) == {len(PAIRS)}


def test_twenty_stalled_readers_hold_under_a_gibibyte_and_starve_nobody(tmp_path):
    with crowded(tmp_path, "--gateways=1") as cluster:
        readers = [stalled(cluster.connect(f"user-{number % 5}")) for number in range(20)]
        # A crowd is divided only as it is read, so it takes some pieces to fill a window.
        for reader in readers:
            assert all(next(reader).num_rows for _ in range(200))
        eventually(lambda: are_nodes_idle(cluster))
        for user in ["user-0", "newcomer"]:
            assert_same(cluster.connect(user).match("stars", "stars", 3).to_arrow(), PAIRS)
        assert peak_mib(cluster.processes(role="gateway")[0]) < 1024


def test_an_upload_spills_past_its_memory_and_is_refused_past_its_disk(tmp_path):
    options = "--gateways=1", "--working-memory=1", "--upload-disk=60"
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        version = sky.ingest("stars", STARS).version
        fits, too_large = (
            pa.concat_tables([STARS, all_sky(3, rows, first_id=1000)]) for rows in (150_000, 10**6)
        )
        expected = id_pairs(sky.match(STARS, "stars", 0.5).to_arrow())
        # Each takes most of what one query may have, so the disk must have been given back.
        for _ in range(5):
            assert id_pairs(sky.match(fits, "stars", 0.5).to_arrow()) == expected
            with pytest.raises(skyweave.InvalidInput, match="too large for the gateway's disk"):
                sky.match(too_large, "stars", 0.5).count()
        assert sky.search("stars").version == version
