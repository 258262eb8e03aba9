"""`skyweave ingest` writes all of a receipt that it has been given."""

import subprocess
from contextlib import closing

import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import skyweave
from tests.cluster.ambush import Ambush
from tests.local_cluster import BINARY, Cluster


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("receipts") as folder, Cluster(folder, "--gateways=1") as cluster:
        yield cluster


@pytest.fixture
def visit(tmp_path):
    (path := tmp_path / "visit.csv").write_text("source_id,ra,dec\n5,10,20\n")
    return path


def test_a_table_that_fails_does_not_cost_the_later_ones(cluster, visit, tmp_path):
    with cluster.connect() as sky:
        sky.ingest("stars", {"id": [1, 2], "ra": [10.0] * 2, "dec": [20.0] * 2, "n": [2, 0]})
    tables = "--match=bad:stars=1", "--match=sound:stars=1", "--where=bad=10 % right_n = 0"
    ended = cluster.operate("ingest", "night", visit, *tables, "-o", tmp_path / "out", check=False)
    assert ended.returncode == 7
    assert len(pq.read_table(tmp_path / "out" / "sound.parquet")) == 2


def test_a_sender_that_may_not_read_gets_its_objects(cluster, visit, tmp_path):
    line = [BINARY, "ingest", "sources", visit, "--key=1", "--associate=1", "--objects=objects.csv"]
    access = ["--url", cluster.description["url"], "--token", cluster.token("camera", "ingest")]
    subprocess.run(line + access, cwd=tmp_path, check=True)
    with cluster.connect() as sky:
        stored = sky.search("sources", columns=["source_id", "object_id"]).to_arrow()
    assert pyarrow.csv.read_csv(tmp_path / "objects.csv").to_pylist() == stored.to_pylist()


def lost_answer(cluster, key, meanwhile):
    """A way to the gateway on which the first answer to the batch with `key` is lost."""
    ambush = Ambush(cluster.processes(role="gateway")[0]["address"])
    ambush.set(key, meanwhile, holds=False)
    return closing(ambush)


def star(number):
    return {"source_id": [number], "ra": [float(number)], "dec": [20.0]}


def test_the_objects_of_another_batch_with_its_key_are_not_written(cluster, visit, tmp_path, name):
    def begin_again():
        sky.drop(name)
        sky.ingest(name, star(70), key="visit-2", associate=1)

    with cluster.connect() as sky, lost_answer(cluster, "visit-2", begin_again) as ambush:
        sky.ingest(name, star(1), associate=1)
        line = [BINARY, "ingest", name, visit, "--key=visit-2", "--associate=1", "--objects=o.csv"]
        access = ["--url", ambush.url, "--token", cluster.description["token"]]
        ended = subprocess.run(line + access, cwd=tmp_path, capture_output=True, text=True)
    assert ended.returncode == 7 and "was dropped" in ended.stderr
    assert not (tmp_path / "o.csv").exists()


def test_a_batch_with_objects_gets_its_receipt_though_a_result_has_taken_the_name(cluster, name):
    def save_over_it():
        count = sky.sql(f'SELECT count(*) AS n FROM "{name}"')
        sky.drop(name)
        count.save(name)

    with cluster.connect() as sky, lost_answer(cluster, "visit-2", save_over_it) as ambush:
        first = sky.ingest(name, star(1), associate=1)
        with skyweave.connect(ambush.url, cluster.description["token"], timeout=30) as sender:
            receipt = sender.ingest(name, star(2), key="visit-2", associate=1)
        assert ambush.sprung.is_set() and receipt.version == first.version + 1
