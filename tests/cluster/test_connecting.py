"""Reaching a cluster, and being refused by it."""

import pytest

import skyweave
from tests.skies import crowds


def test_a_missing_or_altered_token_is_denied(cluster, monkeypatch):
    monkeypatch.delenv("SKYWEAVE_TOKEN", raising=False)
    url, token = cluster.description["url"], cluster.description["token"]
    for bad in [None, "nonsense", token[:-1] + ("A" if token[-1] != "A" else "B")]:
        with skyweave.connect(url, token=bad) as sky:
            with pytest.raises(skyweave.Denied):
                sky.search("optical")
            with pytest.raises(skyweave.Denied):
                sky.ingest("optical", crowds(3))


def test_the_environment_names_the_cluster(cluster, monkeypatch):
    monkeypatch.setenv("SKYWEAVE_URL", cluster.description["url"])
    monkeypatch.setenv("SKYWEAVE_TOKEN", cluster.description["token"])
    with skyweave.connect() as sky:
        assert [catalog.name for catalog in sky.catalogs()] == ["infrared", "optical"]


def test_an_ingest_that_reached_no_gateway_is_certainly_not_committed():
    with (
        skyweave.connect("grpc://127.0.0.1:1", token="any") as sky,
        pytest.raises(skyweave.Unavailable),
    ):
        sky.ingest("optical", crowds(3), timeout=1)


@pytest.mark.parametrize("url", ["localhost:7100", "http://localhost:7100", "grpc://localhost"])
def test_a_url_that_cannot_be_read_says_how_to_write_one(url):
    with pytest.raises(skyweave.InvalidInput, match="grpc://host:port"):
        skyweave.connect(url, token="any")


def test_a_file_that_another_connection_has_stored_is_refused_on_one_that_is_in_use(
    cluster, sky, tmp_path
):
    (path := tmp_path / "a.csv").write_text("id,ra,dec\n1,10.0,5.0\n")
    sky.ingest("reruns", {"id": [2], "ra": [20.0], "dec": [5.0]})
    with cluster.connect() as other:
        other.ingest("reruns", path)
    with pytest.raises(skyweave.Conflict, match="has had these rows"):
        sky.ingest("reruns", path)
