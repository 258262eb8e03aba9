"""Old rows whose lists' items have gained wide fields are read and merged in bounded memory."""

import numpy as np
import pyarrow as pa
import pytest

from skyweave import InvalidInput
from tests.local_cluster import Cluster, eventually
from tests.sharing.crowd import peak_mib

CUTOUT = pa.binary(4000)
MOST_MIB = 700


def alerts(first_id, lengths, has_cutouts=False):
    """Rows an arcsecond apart, each with a list of so many earlier detections."""
    offsets = np.cumsum([0, *lengths], dtype="int32")
    fields = {"mag": pa.array(np.arange(offsets[-1], dtype="float32"))}
    if has_cutouts:
        fields["cutout"] = pa.array([b"x" * 4000] * offsets[-1], CUTOUT)
    items = pa.StructArray.from_arrays(fields.values(), fields.keys())
    rows = np.arange(len(lengths))
    places = {"id": first_id + rows, "ra": 10 + rows % 60 / 3600, "dec": 1 + rows // 60 / 3600}
    return pa.table(places | {"earlier": pa.ListArray.from_arrays(offsets, items)})


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, "--nodes=1", "--gateways=1", "--accept-weaker-promise") as cluster:
        yield cluster
        servers = cluster.processes(role="node") + cluster.processes(role="gateway")
        assert max(map(peak_mib, servers)) < MOST_MIB


@pytest.fixture
def sky(cluster):
    with cluster.connect() as sky:
        yield sky


def test_only_the_old_rows_that_are_wanted_are_given_new_fields(sky):
    sky.ingest("alerts", old := alerts(0, [100] * 3000))
    sky.ingest("alerts", alerts(5000, [1], has_cutouts=True), evolve=True)
    wanted = [[item | {"cutout": None} for item in old["earlier"][77].as_py()]]
    target = old.select(["ra", "dec"]).slice(77, 1)
    for answer in [
        sky.search("alerts", where="id = 77"),
        sky.search("alerts", where="earlier IS NOT NULL AND id = 77"),
        sky.sql("SELECT earlier FROM alerts WHERE id = 77"),
        sky.match(target, "alerts", 0.1, columns="earlier"),
        sky.match(target, "alerts", find="nearest", columns="earlier"),
        sky.match("alerts", target, 0.1, columns="earlier"),
    ]:
        assert answer.to_arrow().columns[-1].to_pylist() == wanted
    many = sky.search("alerts", where="id < 200").to_arrow().sort_by("id")["earlier"]
    assert many.combine_chunks().flatten().field("mag").to_pylist() == list(range(20_000))


def test_a_single_old_row_that_would_be_huge_is_refused_and_can_be_left_out(sky):
    before = sky.ingest("alerts", alerts(0, [300_000, 2])).version
    sky.ingest("alerts", alerts(2, [1], has_cutouts=True), evolve=True)
    with pytest.raises(InvalidInput, match="fields that column 'earlier' has gained"):
        sky.sql("SELECT count(earlier) FROM alerts").to_arrow()
    assert len(sky.search("alerts", where="earlier IS NOT NULL AND id > 0").to_arrow()) == 2
    assert len(sky.search("alerts", at=before).to_arrow()) == 2


@pytest.mark.parametrize(("lengths", "limit"), [([100] * 3000, "256 MiB"), ([3000], "8 MiB")])
def test_a_batch_is_weighed_with_the_fields_that_it_lacks(sky, lengths, limit):
    sky.ingest("alerts", alerts(0, [1], has_cutouts=True))
    with pytest.raises(InvalidInput, match=f"unpack to over {limit}"):
        sky.ingest("alerts", alerts(1, lengths), evolve=True)
    assert sky.ingest("alerts", alerts(1, [100] * 30), evolve=True).rows == 30


def test_new_segments_are_merged_without_the_old_one_that_would_swell(cluster, sky):
    sky.ingest("alerts", alerts(0, [100] * 3000))
    for number in range(1, 9):
        visit = alerts(10_000 * number, [1] * 320 + [0] * 1000, has_cutouts=True)
        sky.ingest("alerts", visit, evolve=True)
    eventually(lambda: cluster.counter("skyweave_segments_replaced_total", gateways=True))
    assert sky.search("alerts").count() == 3000 + 8 * 1320
