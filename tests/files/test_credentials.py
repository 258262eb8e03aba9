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
        if request["PATH_INFO"].startswith("/wrong"):
            signers.add("another endpoint")
        if (tmp_path / "truncates").exists() and "list-type" in request["QUERY_STRING"]:
            respond("200 OK", [])
            return [b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"]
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
        env |= {"HTTPS_PROXY": url}  # A request that is meant for Amazon ends here too.
        config = tmp_path / ".aws/config"
        config.write_text(config.read_text().replace("{url}", url))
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


SERVICES = "services = site\n[services site]\nsts =\n  endpoint_url = {url}/wrong\n"
KEYS = {"ACCESS_KEY_ID": "EXPORTED", "SECRET_ACCESS_KEY": "s"}


@pytest.mark.parametrize("identity", [{}, KEYS, {"SKIP_SIGNATURE": "true"}])
@pytest.mark.parametrize(
    ("lines", "variables"),
    [
        ("endpoint_url = {url}\n", {}),
        ("endpoint_url = {url}\n" + SERVICES, {}),
        ("endpoint_url = {url}/wrong\n" + SERVICES + "s3 =\n  endpoint_url = {url}\n", {}),
        ("s3 =\n  endpoint_url = {url}\n", {}),
        (SERVICES + "s3 =\n  endpoint_url = {url}/wrong\n", {"ENDPOINT_URL": "{url}"}),
        ("", {"ENDPOINT_URL": "{url}/wrong", "ENDPOINT_URL_S3": "{url}"}),
    ],
)
def test_a_profile_says_where_s3_is_whoever_signs(run, tmp_path, lines, variables, identity):
    (tmp_path / ".aws/config").write_text(f"[profile survey]\n{lines}")
    done, signers = run(COUNT, PROFILE="survey", **{"ENDPOINT_URL": ""} | variables | identity)
    assert done.stdout.split()[-1:] == ["1"] and "another endpoint" not in signers, done.stderr


@pytest.mark.parametrize(
    ("config", "words"),
    [
        ("[profile sit]\nendpoint_url = {url}\n", "no AWS profile `site`"),
        ("[profile site]\nservices = own\n", "[services own]"),
        ("[profile site]\nendpoint_url = {url}\nignore_configured_endpoint_urls = true", "remove"),
    ],
)
def test_an_endpoint_that_cannot_be_found_is_not_replaced(run, tmp_path, config, words):
    (tmp_path / ".aws/config").write_text(config)
    done, signers = run(COUNT, PROFILE="site", ENDPOINT_URL="", **KEYS)
    assert words in done.stderr and not signers, done.stderr


def test_a_listing_that_is_cut_short_is_refused_for_tables_and_back_ups(run, tmp_path):
    assert not run(["ingest", "stars", "s3://private/a.csv", "--store", "sky"])[0].returncode
    (tmp_path / "truncates").touch()
    for words in ["ingest", "more", "s3://private/"], ["backup", "s3://private/saved"]:
        done, _ = run([*words, "--store", "sky"])
        assert done.returncode and "ListObjectsV2" in done.stderr, done.stderr
