"""Who is let in at the HTTP port, and how much they may send."""

import http.client
import resource
import socket
import subprocess
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import pytest
import requests

from tests.local_cluster import BINARY
from tests.web.sites import serve

CONE = "/scs/optical?RA=0&DEC=0&SR=1"
PAGES = [
    "/metrics",
    CONE,
    "/xmatch/api/v1/sync?REQUEST=xmatch&cat1=optical&cat2=infrared&distMaxArcsec=1",
    "/xmatch/api/v1/sync/tables?action=getVizieRTableNames",
]


@pytest.mark.parametrize("page", PAGES)
def test_a_token_is_taken_as_a_bearer_as_a_password_or_in_the_path(guarded, page):
    assert guarded.session().get(guarded.http + page).ok
    assert requests.get(guarded.http + page, auth=("anyone", guarded.token)).ok
    assert requests.get(guarded.root + page).ok


@pytest.mark.parametrize("page", [*PAGES, "/tap/sync", "/tap/async", "/tap/tables", "/absent"])
@pytest.mark.parametrize("method", ["GET", "POST"])
def test_no_page_is_served_without_the_right_to_read(cluster, guarded, method, page):
    def status(root, **options):
        return requests.request(method, root + page, **options).status_code

    forged = guarded.token.replace(".", ".A", 1)
    assert status(guarded.http) == status(f"{guarded.http}/token/") == 401
    assert status(guarded.http, auth=("", forged)) == 401
    assert status(f"{guarded.http}/token/{forged}") == 401
    assert status(guarded.http, auth=("", cluster.token("camera", "ingest"))) == 403


def test_anonymous_reading_needs_no_token_but_takes_no_bad_one(anonymous):
    assert requests.get(anonymous.http + CONE).ok
    assert requests.get(anonymous.http + CONE, auth=("anyone", "forged")).status_code == 401


def test_serve_wants_the_token_that_it_prints_unless_told_otherwise(store):
    with serve(store) as served:
        assert requests.get(served["http"] + CONE).status_code == 401
        assert requests.get(served["http"] + CONE, auth=("", served["token"])).ok


def test_serve_stays_on_loopback_without_tls(store, tmp_path):
    line = [BINARY, "serve", "--store", store, "--http=0.0.0.0:0"]
    assert "without TLS" in subprocess.run(line, capture_output=True, text=True).stderr
    subprocess.run([BINARY, "secrets", tmp_path], check=True, capture_output=True)
    with serve(store, "--secrets", tmp_path, "--tls", "--anonymous-read") as served:
        assert served["http"].startswith("https://") and served["token"] is None
        assert requests.get(served["http"] + CONE, verify=tmp_path / "authority.pem").ok


@pytest.mark.parametrize(
    ("method", "headers", "status"),
    [
        ("GET", {"Host": "rebound.example"}, 403),
        ("GET", {"Host": "127.0.0.1.rebound.example", "X-Forwarded-Host": "localhost"}, 403),
        ("GET", {"Host": "localhost:7180"}, 200),
        ("GET", {"Host": "[::1]:7180"}, 200),
        ("POST", {"Origin": "https://other.example"}, 403),
        ("POST", {"Origin": "null"}, 403),
        ("POST", {"Origin": "http://localhost:1", "Host": "localhost:1"}, 200),
        ("GET", {"Sec-Fetch-Site": "same-site", "Sec-Fetch-Dest": "image"}, 403),
        ("POST", {"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document"}, 403),
        ("GET", {"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Dest": "document"}, 200),
        ("POST", {"Sec-Fetch-Site": "same-origin"}, 200),
    ],
)
def test_another_sites_page_can_only_link_here(anonymous, method, headers, status):
    assert requests.request(method, anonymous.http + CONE, headers=headers).status_code == status


@pytest.mark.parametrize(
    ("kind", "most_mib"),
    [("application/x-www-form-urlencoded", 1), ("multipart/form-data; boundary=x", 128)],
)
def test_a_body_that_goes_on_and_on_is_refused_before_it_ends(anonymous, kind, most_mib):
    link = http.client.HTTPConnection(urlsplit(anonymous.http).netloc)
    link.putrequest("POST", "/xmatch/api/v1/sync")
    link.putheader("Content-Type", kind)
    link.putheader("Content-Length", str(1 << 40))
    link.endheaders()
    for _ in range(most_mib + 16):
        link.send(bytes(1 << 20))
    with link.getresponse() as reply:
        assert reply.status == 400 and f"over {most_mib} MiB" in reply.read().decode()


def test_a_refusal_that_leaves_a_body_unread_says_that_the_connection_ends(anonymous):
    connection = http.client.HTTPConnection(urlsplit(anonymous.http).netloc)
    connection.request("POST", "/tap/async/gone/phase", headers={"Content-Length": "11"})
    response = connection.getresponse()
    assert (response.status, response.will_close) == (404, True)


@pytest.mark.parametrize("addresses", [1, 20])
def test_no_few_addresses_can_take_every_connection(store, addresses):
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with serve(store, "--anonymous-read") as served, ExitStack() as links:
        address = "127.0.0.1", urlsplit(served["http"]).port

        def open_from(source):
            return links.enter_context(socket.create_connection(address, None, (source, 0)))

        def is_answered(link):
            with suppress(ConnectionError):
                link.sendall(b"HEAD /absent HTTP/1.1\r\nHost: localhost\r\n\r\n")
                return link.recv(1000)

        early, crowd = open_from("127.0.0.2"), []
        for number in range(1100):
            crowd.append(open_from(f"127.0.1.{1 + number * addresses // 1100}"))
            is_answered(crowd[-1])
        assert not all(map(is_answered, crowd))
        assert is_answered(early)
        assert is_answered(open_from("127.0.0.3"))


def test_serve_says_that_it_is_well_without_a_token_and_has_the_gauges(store):
    with serve(store) as served:
        assert requests.get(served["http"] + "/healthz").text == "ok\n"
        page = requests.get(served["http"] + "/metrics", auth=("", served["token"])).text
        assert "\nskyweave_serving 1\n" in page
        assert "\nskyweave_unreachable_segments 0\n" in page
