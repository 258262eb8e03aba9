"""Whatever several users do at once, a gateway stays within the memory of a small machine."""

import itertools
import string
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests.local_cluster import Cluster, eventually
from tests.sharing.crowd import STARS, are_nodes_idle, own_mib, peak_mib, preloadable
from tests.skies import knot

ONE_NODE = "--gateways=1", "--nodes=1", "--accept-weaker-promise"

# What ballast.c makes resident.
BALLAST_MIB = 1536


def test_slow_readers_are_ended_before_they_fill_the_gateway(tmp_path):
    random = np.random.default_rng(0)
    places = 40 + np.arange(300) / 1e6
    images = [random.bytes(100_000) for _ in places]
    table = pa.table({"id": np.arange(300), "ra": places, "dec": places, "image": images})
    union = " UNION ALL ".join(["SELECT * FROM cutouts"] * 30)

    def begin(user):
        """A reader who has taken one batch. Only one who has rivals may be ended before that."""
        batches = cluster.connect(f"user{user}").sql(union).batches(timeout=300)
        try:
            next(batches)
        except skyweave.Unavailable as error:
            assert user > 0 and "short of memory" in str(error)
        return batches

    with Cluster(tmp_path, *ONE_NODE) as cluster, cluster.connect() as sky:
        sky.ingest("stars", STARS)
        sky.ingest("cutouts", table)
        readers = [begin(user) for user in range(5)]
        eventually(lambda: are_nodes_idle(cluster))
        [gateway] = cluster.processes(role="gateway")
        assert peak_mib(gateway) < 3800
        assert 0 < len(sky.queries()) < len(readers)
        assert sky.search("stars").count(timeout=60) == len(STARS)
        assert sky.ingest("stars", STARS, timeout=60).rows == len(STARS)


def test_memory_that_nothing_holds_counts_too_and_is_given_back(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", preloadable("ballast", tmp_path))
    columns = np.random.default_rng(0).random((17, 400_000))
    table = dict(zip(["ra", "dec", *string.ascii_lowercase], columns, strict=False))
    union = " UNION ALL ".join(["SELECT * FROM stars"] * 30)

    def begin(user):
        with suppress(skyweave.Unavailable):
            batches = cluster.connect(f"user{user}").sql(union).batches(timeout=300)
            next(batches)
            return batches

    with Cluster(tmp_path / "cluster", *ONE_NODE) as cluster, cluster.connect() as sky:
        sky.ingest("stars", {"id": np.arange(400_000), **table})
        [gateway] = cluster.processes(role="gateway")
        assert own_mib(gateway) > BALLAST_MIB
        readers = [begin(user) for user in range(4)]
        eventually(lambda: are_nodes_idle(cluster))
        assert peak_mib(gateway) < 4096 - 512
        readers.clear()
        eventually(lambda: own_mib(gateway) < BALLAST_MIB + 768)
        assert sky.search("stars").count(timeout=300) == 400_000


def plain_and_wide():
    """Two tables of one row. The columns of the second take as much memory as any can."""
    names = itertools.islice(itertools.product(string.ascii_letters, repeat=2), 449)
    notes = {"".join(letters): "x" for letters in names}
    plain = pa.table({"id": [1], "ra": [1.0], "dec": [1.0]})
    wide = plain
    for number in range(132):
        wide = wide.append_column(pa.field(f"c{number}", pa.int64(), metadata=notes), [[1]])
    return plain, wide


def test_unfinished_loads_are_refused_before_their_columns_fill_the_gateway(tmp_path):
    _, wide = plain_and_wide()
    with skyweave.open(tmp_path) as sky:
        sky.ingest("wide", wide)
        with pytest.raises(skyweave.InvalidInput, match="the columns of all unfinished loads"):
            for number in range(40):
                sky.ingest("wide", wide, key=str(number), part=(0, 2))
        assert number > 10
        sky.ingest("wide", wide, key="0", part=(1, 2))
        sky.ingest("wide", wide, key="another", part=(0, 2))
        sky.ingest("wide", wide)
        assert sky.search("wide").count() == 4


def test_batches_with_objects_are_refused_before_their_new_columns_fill_the_gateway(tmp_path):
    plain, wide = plain_and_wide()
    with skyweave.open(tmp_path) as sky:
        sky.ingest("wide", wide.drop_columns("c0"), associate=1)
        with pytest.raises(skyweave.InvalidInput, match="the columns of all catalogs"):
            for number in range(40):
                grown = plain.append_column(f"new{number}", [[1]])
                sky.ingest("wide", grown, evolve=True, associate=1)
        assert number > 10
        sky.ingest("wide", plain, evolve=True, associate=1)


def test_new_catalogs_are_refused_before_their_columns_fill_the_gateway(tmp_path):
    plain, wide = plain_and_wide()

    def create(number):
        try:
            return sky.ingest(f"wide{number}", wide).rows == 1
        except (skyweave.InvalidInput, skyweave.Unavailable) as error:
            assert "the columns of all catalogs" in str(error)
            return False

    with skyweave.open(tmp_path) as sky:
        assert create(0)
        with ThreadPoolExecutor(8) as pool:
            assert 10 < sum(pool.map(create, range(1, 60))) < 40
        # Those that were under way together may have left room for a few more.
        assert not all(create(number) for number in range(60, 70))
        assert sky.ingest("wide0", wide).rows == 1
        assert sky.ingest("plain", plain).rows == 1
        with pytest.raises(skyweave.InvalidInput, match="the columns of all catalogs"):
            sky.search("wide0").save("saved")
        sky.expire(max(sky.drop(catalog.name) for catalog in sky.catalogs()))
        assert create(0)


def test_one_users_long_windows_hold_up_no_other_users_statement(tmp_path):
    # A window cannot pause, and each of these takes a second or more.
    window = """SELECT median(ra) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING) FROM knot"""
    with Cluster(tmp_path, *ONE_NODE, "--pin") as cluster, cluster.connect() as sky:
        sky.ingest("knot", knot(25_000))
        ada, vera = cluster.connect("ada"), cluster.connect("vera")
        results = [ada.sql(window) for _ in range(24)]
        with ThreadPoolExecutor(len(results)) as pool:
            windows = [pool.submit(result.to_arrow, timeout=600) for result in results]
            eventually(lambda: any(each.done() for each in windows), every_seconds=0.01)
            for _ in range(3):
                assert vera.sql("SELECT max(id) m FROM knot").to_arrow()["m"].to_pylist() == [
                    24_999
                ]
            assert sum(each.done() for each in windows) < len(windows) / 2
            for query in ada.queries():
                with suppress(skyweave.NotFound):
                    ada.cancel(query.id)
