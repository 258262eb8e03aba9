"""Back-ups in an object store, which here is a server that speaks S3."""

import boto3
import pytest
from moto.server import ThreadedMotoServer

import skyweave
from tests.backup import history
from tests.backup.commands import INVALID, NOT_FOUND, UNAVAILABLE, refusal, run


@pytest.fixture
def bucket(monkeypatch):
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    settings = {
        "AWS_ENDPOINT_URL": "http://{}:{}".format(*server.get_host_and_port()),
        "AWS_ALLOW_HTTP": "true",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "NO_PROXY": "127.0.0.1",
        "no_proxy": "127.0.0.1",
    }
    for name, value in settings.items():
        monkeypatch.setenv(name, value)
    yield boto3.resource("s3").create_bucket(Bucket="vault")
    server.stop()


def test_a_bucket_keeps_back_ups_as_a_folder_does(bucket, tmp_path):
    store, copy, place = tmp_path / "store", tmp_path / "copy", "s3://vault/skies/ours"
    with skyweave.open(store, rows_per_cell=1000) as sky:
        version = history.live(sky)
        expected = history.answers(sky, version)
    assert "s3://absent" in refusal(UNAVAILABLE, store, "backup", "s3://absent")
    assert "no whole back-up" in refusal(NOT_FOUND, copy, "restore", place)
    run(store, "backup", place)

    damaged = next(iter(bucket.objects.filter(Prefix="skies/ours/segments/")))
    damaged.put(Body=damaged.get()["Body"].read()[:-1])
    assert f"s3://vault/{damaged.key} fails" in refusal(INVALID, copy, "restore", place)
    assert run(store, "backup", place)["copied_segments"] == 1

    run(copy, "restore", place)
    with skyweave.open(copy) as sky:
        assert history.answers(sky, version) == expected
