"""Tokens that can do little: that of a sender who may not read, and that of a partition."""

import pickle
import signal
import urllib.error
import urllib.request

import pytest
from adbc_driver_flightsql import dbapi

import skyweave
from tests.flight_sql.conftest import bearing
from tests.local_cluster import Cluster
from tests.test_reruns_in_python import write_stars

STAR = {"id": [1], "ra": [10.0], "dec": [20.0]}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--nodes=5", "--gateways=1") as cluster:
        yield cluster


@pytest.fixture
def operator(cluster):
    with cluster.connect() as sky:
        yield sky


@pytest.fixture
def camera(cluster):
    with skyweave.connect(cluster.description["url"], cluster.token("camera", "ingest")) as sky:
        yield sky


def test_a_sender_who_may_not_read_keeps_its_words_in_a_column_of_text(
    operator, camera, name, tmp_path
):
    for night, flag in enumerate(["A", "1"]):
        path = tmp_path / f"{night}.csv"
        path.write_text(f"id,ra,dec,flag\n1{night},10,5,{flag}\n2{night},11,5,NA\n")
        camera.ingest(name, path)
    flags = operator.search(name).to_arrow().sort_by("id")["flag"]
    assert flags.to_pylist() == ["A", "1", "NA", "NA"]


@pytest.mark.parametrize("new", [1, 3, 5])
def test_it_cannot_store_a_grown_folder_twice(operator, camera, name, tmp_path, new):
    for number in 2, 4:
        write_stars(tmp_path / f"{number}.csv", [number, 10 * number])
    camera.ingest(name, tmp_path)
    added = write_stars(tmp_path / f"{new}.csv", [new])
    with pytest.raises(skyweave.Conflict, match="only the new files"):
        camera.ingest(name, tmp_path)
    camera.ingest(name, added)
    with pytest.raises(skyweave.Conflict, match="only the new files or rows"):
        camera.ingest(name, write_stars(added, [new, 99]))
    assert operator.search(name).count() == 5


@pytest.mark.parametrize(
    ("old", "new"), [("30", "7.5"), ("30", "30.0"), ("NA", "30"), ("7.5", "long"), ("30", "long")]
)
@pytest.mark.parametrize("is_one_file", [False, True])
def test_nor_a_grown_csv_whose_new_rows_change_a_type(
    operator, camera, name, tmp_path, old, new, is_one_file
):
    heading, rows = "id,ra,dec,exposure,airmass\n", f"1,10,20.5,{old},1.0\n"
    (tmp_path / "0.csv").write_text(heading + rows)
    key = camera.ingest(name, tmp_path).key
    added = f"2,10.5,20.5,{new},1.5\n"
    (tmp_path / f"{1 - is_one_file}.csv").write_text(heading + rows * is_one_file + added)
    with pytest.raises(skyweave.Conflict, match=key):
        camera.ingest(name, tmp_path)
    assert operator.search(name).count() == 1


def test_its_submit_of_a_file_waits_for_no_gateway(cluster, camera, name, tmp_path):
    cluster.send(gateway := cluster.processes(role="gateway"), signal.SIGSTOP)
    try:
        future = camera.submit(name, write_stars(tmp_path / "visit.csv", [1]), timeout=60)
        assert not future.done()
    finally:
        cluster.send(gateway, signal.SIGCONT)
    assert future.result().rows == 1


def test_it_cannot_ask_whether_a_row_is_there(camera, name, tmp_path):
    camera.ingest(name, write_stars(tmp_path / "secret.csv", range(10)))
    assert camera.ingest(name, write_stars(tmp_path / "guess.csv", range(3))).rows == 3


def test_it_can_pickle_a_resent_receipt_whose_objects_it_may_not_read(camera, name):
    first, again = (camera.ingest(name, STAR, key="visit", associate=1) for _ in range(2))
    copy = pickle.loads(pickle.dumps(again))
    assert copy.version == first.version
    with pytest.raises(skyweave.Denied):
        len(copy.objects)


def test_the_token_of_a_partition_reads_its_result_and_does_nothing_else(cluster, operator, name):
    operator.ingest(name, STAR)
    [part] = operator.search(name, columns=["id"]).partitions(1)
    assert cluster.description["token"].split(".")[-1].encode() not in pickle.dumps(part)
    assert pickle.loads(pickle.dumps(part)).to_arrow().to_pydict() == {"id": [1]}

    [wider] = operator.search(name).partitions(1)
    operator.ingest(name, STAR)
    [later] = operator.search(name, columns=["id"]).partitions(1)
    url, token = part._reopen.args
    with skyweave.connect(url, token) as worker:
        for misuse in [
            lambda: worker.ingest(name, STAR),
            lambda: worker.drop(name),
            lambda: worker.search(name).count(),
            worker.catalogs,
            skyweave.Partition(part._reopen, wider._question, None).to_arrow,
            skyweave.Partition(part._reopen, later._question, None).to_arrow,
        ]:
            with pytest.raises(skyweave.Denied, match="can only read that one result"):
                misuse()
    with (
        pytest.raises(dbapi.Error, match="can only read that one result"),
        dbapi.connect(url, db_kwargs=bearing(token), autocommit=True) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute("SELECT 1")
    [gateway] = cluster.processes(role="gateway")
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"{gateway['http']}/metrics", headers=headers)
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)


def test_a_partition_of_a_private_table_is_read_until_its_user_is_revoked(cluster):
    token = cluster.token("vera", "read,ingest")
    with skyweave.connect(cluster.description["url"], token) as vera:
        vera.ingest("vera~stars", STAR)
        corners = [(9.1, 19.1), (11.3, 19.2), (10.1, 21.7)]
        regions = [
            skyweave.Cone(-350.1, 20, 1 / 3),
            skyweave.Box(-10.1, 11, 19, 21),
            skyweave.Polygon(corners),
            skyweave.Polygon(corners[::-1]),
        ]
        parts = [vera.search("vera~stars", region).partitions(1)[0] for region in regions]
    assert [len(part.to_arrow()) for part in parts] == [1] * len(regions)
    (cluster.folder / "secrets/gateway/revoked").write_text("vera")
    with pytest.raises(skyweave.Denied, match="revoked"):
        parts[0].to_arrow()
