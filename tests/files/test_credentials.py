"""A bucket is reached as the identity that the user named, or not at all."""

import os
import re
import subprocess
import threading

import boto3
import pytest
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

from tests.local_cluster import BINARY

CREDENTIALS = """[default]
aws_access_key_id = DEFAULT
aws_secret_access_key = s

# A comment = no setting
[survey]
  AWS_ACCESS_KEY_ID=SURVEY
  aws_secret_access_key=s
[half]
aws_access_key_id = HALF
[assumed]
aws_access_key_id = SOURCE
aws_secret_access_key = s
"""
CONFIG = """[profile survey]
s3 =
    region = nested
region = eu-west-3
[profile configured]
aws_access_key_id = CONFIGURED
aws_secret_access_key = s
[profile assumed]
role_arn = arn:aws:iam::1:role/reader
[profile signed_on]
sso_session = observatory
[profile bare]
region = eu-west-3
"""
COUNT = ["sql", "SELECT count(*) FROM t", "--table", "t=s3://private/a.csv"]


@pytest.fixture
def run(tmp_path):
    """Runs a command against moto, and gives its outcome and the key and region of its requests.

    Moto stands in for the machine's metadata service too, so no request can leave loopback.
    """
    moto, signers = DomainDispatcherApplication(create_backend_app), set()

    def recorded(request, respond):
        signer = re.search(r"Credential=(\w+)/\d+/([^/]+)", request.get("HTTP_AUTHORIZATION", ""))
        is_metadata = request["PATH_INFO"].startswith("/latest")
        signers.add(signer.groups() if signer else "metadata" if is_metadata else "nobody")
        return moto(request, respond)

    server = make_server("127.0.0.1", 0, recorded, threaded=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.port}"
    keys = {"aws_access_key_id": "k", "aws_secret_access_key": "s", "region_name": "us-east-1"}
    bucket = boto3.resource("s3", endpoint_url=url, **keys).create_bucket(Bucket="private")
    bucket.put_object(Key="a.csv", Body=b"id,ra,dec\n1,1,1\n", ACL="public-read")
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/credentials").write_text(CREDENTIALS)
    (tmp_path / ".aws/config").write_text(CONFIG)

    def run(words, **settings):
        given = {"ENDPOINT_URL": url, "METADATA_ENDPOINT": url, "ALLOW_HTTP": "true"} | settings
        env = {"PATH": os.environ["PATH"], "HOME": str(tmp_path)}
        env |= {f"AWS_{name}": value.format(url=url) for name, value in given.items()}
        signers.clear()
        line = [BINARY, *words]
        return subprocess.run(line, env=env, cwd=tmp_path, capture_output=True, text=True), signers

    yield run
    bucket.objects.delete()
    bucket.delete()
    server.shutdown()


@pytest.mark.parametrize(
    ("settings", "signer"),
    [
        ({}, ("DEFAULT", "us-east-1")),
        ({"PROFILE": "survey"}, ("SURVEY", "eu-west-3")),
        ({"DEFAULT_PROFILE": "survey", "REGION": "us-west-2"}, ("SURVEY", "us-west-2")),
        ({"PROFILE": "survey", "REGION": ""}, ("SURVEY", "eu-west-3")),
        ({"PROFILE": "configured"}, ("CONFIGURED", "us-east-1")),
        (
            {"PROFILE": "signed_on", "ACCESS_KEY_ID": "EXPORTED", "SECRET_ACCESS_KEY": "s"},
            ("EXPORTED", "us-east-1"),
        ),
        ({"PROFILE": "signed_on", "SKIP_SIGNATURE": "true"}, "nobody"),
    ],
)
def test_requests_are_signed_as_the_user_said(run, settings, signer):
    done, signers = run(COUNT, **settings)
    assert (done.stdout.split()[-1:], signers) == (["1"], {signer}), done.stderr


@pytest.mark.parametrize(
    ("settings", "words"),
    [
        ({"PROFILE": "absent"}, "profile `absent`"),
        ({"PROFILE": "half"}, "profile `half`"),
        ({"PROFILE": "bare"}, "profile `bare`"),
        ({"PROFILE": "assumed"}, "export-credentials --profile assumed"),
        ({"PROFILE": "signed_on"}, "export-credentials --profile signed_on"),
        ({"SHARED_CREDENTIALS_FILE": "mistyped"}, "neither mistyped nor"),
        ({"ROLE_ARN": "arn:aws:iam::1:role/reader"}, "AWS_WEB_IDENTITY_TOKEN_FILE is not"),
        ({"CONTAINER_CREDENTIALS_FULL_URI": "{url}"}, "TOKEN_FILE is not"),
    ],
)
def test_an_identity_that_cannot_be_used_is_not_replaced(run, settings, words):
    done, signers = run(COUNT, **settings)
    assert done.returncode and words in done.stderr and not signers, done.stderr


@pytest.mark.parametrize("title", ["# [other]", "[other", "[survey]"])
def test_keys_that_may_be_another_profiles_are_not_used(run, tmp_path, title):
    keys = "aws_access_key_id = {}\naws_secret_access_key = s\n"
    text = f"[survey]\n{keys.format('SURVEY')}{title}\n{keys.format('OTHER')}"
    (tmp_path / ".aws/credentials").write_text(text)
    done, signers = run(COUNT, PROFILE="survey", EC2_METADATA_DISABLED="true")
    assert "`aws_access_key_id` twice" in done.stderr and not signers


def test_the_machines_role_is_not_asked_for_if_that_is_forbidden(run, tmp_path):
    (tmp_path / ".aws/credentials").unlink()
    done, signers = run(COUNT, EC2_METADATA_DISABLED="true")
    assert "no credentials" in done.stderr and not signers


def test_a_back_up_is_signed_in_the_same_way(run):
    ingest = ["ingest", "stars", "s3://private/a.csv", "--store", "sky"]
    for words in ingest, ["backup", "s3://private/saved", "--store", "sky"]:
        done, signers = run(words, PROFILE="survey")
        assert (done.returncode, signers) == (0, {("SURVEY", "eu-west-3")}), done.stderr
