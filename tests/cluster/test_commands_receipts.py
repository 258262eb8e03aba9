"""`skyweave ingest` writes all of a receipt that it has been given."""

import subprocess

import pyarrow.csv
import pyarrow.parquet as pq
import pytest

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
