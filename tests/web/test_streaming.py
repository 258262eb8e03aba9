"""Answers that are larger than any buffer, and what becomes of them in mid-stream."""

import os
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from http.client import IncompleteRead
from pathlib import Path
from urllib.parse import quote, urlsplit

import pytest
import pyvo
import requests
from astropy.table import Table

from tests.local_cluster import Cluster, eventually
from tests.skies import knot
from tests.web.clients import (
    astroquery_match,
    astroquery_tap,
    pyvo_cone,
    pyvo_tap,
    stilts_cone,
    stilts_match,
    stilts_tap,
)
from tests.web.sites import Site, serve

CENTRE = Table({"ra": [1.0], "dec": [1.0]})
EVERYTHING = "/scs/streamed?RA=1&DEC=1&SR=1"
AS_CSV = "/xmatch/api/v1/sync?REQUEST=xmatch&cat1=streamed&cat2=streamed&distMaxArcsec=0.05"
AS_CSV += "&RESPONSEFORMAT=csv"

# No test could wait for all these pairs, and they come too slowly to pile up.
ENDLESS = """SELECT a.id, b.id FROM streamed a JOIN streamed b
             ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.01 WHERE MOD(a.id + b.id, 1000) = 0"""
AS_TAP_CSV = "/tap/sync?LANG=ADQL&FORMAT=csv&QUERY=SELECT * FROM streamed"

CLIENTS = {
    "pyvo": (lambda site: pyvo_cone(site, "streamed", 1, 1, 1), pyvo.dal.DALAccessError),
    "stilts cone": (
        lambda site: stilts_cone(site, "streamed", 1, 1, 1),
        subprocess.CalledProcessError,
    ),
    "astroquery": (
        lambda site: astroquery_match(site, CENTRE, "streamed", 10, colRA1="ra", colDec1="dec"),
        requests.exceptions.ChunkedEncodingError,
    ),
    "stilts cdsskymatch": (
        lambda site: stilts_match(site, CENTRE, "streamed", 10),
        subprocess.CalledProcessError,
    ),
    "csv": (
        lambda site: site.session().get(site.http + AS_CSV),
        requests.exceptions.ChunkedEncodingError,
    ),
    "pyvo tap": (lambda site: pyvo_tap(site).run_sync(ENDLESS), pyvo.dal.DALQueryError),
    "stilts tapquery": (
        lambda site: stilts_tap(site, ENDLESS, "sync=true"),
        subprocess.CalledProcessError,
    ),
    "astroquery tap": (
        lambda site: astroquery_tap(site, "SELECT TOP 999999999 * FROM streamed"),
        IncompleteRead,
    ),
    "astropy tap": (
        lambda site: Table.read(
            f"{site.root}/tap/sync?LANG=ADQL&QUERY={quote('SELECT * FROM streamed')}",
            format="votable",
        ),
        IncompleteRead,
    ),
    "tap csv": (
        lambda site: site.session().get(site.http + AS_TAP_CSV),
        requests.exceptions.ChunkedEncodingError,
    ),
}


@pytest.fixture(scope="module", autouse=True)
def streamed(guarded, anonymous):
    for site in (guarded, anonymous):
        site.sky.ingest("streamed", knot(300_000))
    yield
    for site in (guarded, anonymous):
        site.sky.drop("streamed")


def connect(site):
    address = urlsplit(site.http)
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    link.connect((address.hostname, address.port))
    return link


def streaming(site):
    return [query for query in site.sky.queries() if "streamed" in query.question]


def cancel(site):
    (query,) = streaming(site)
    site.sky.cancel(query.id)
    eventually(lambda: not streaming(site))


@contextmanager
def failing_midway(site, harm=cancel):
    """The site through a relay, which does the query `harm` once some rows have passed.

    It ends every connection tidily, so a client has only the bytes to go by.
    """
    cancelled = threading.Event()

    def carry(source, sink, cancel_after_bytes=None):
        passed = 0
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                sink.sendall(chunk)
                passed += len(chunk)
                if cancel_after_bytes and passed > cancel_after_bytes and not cancelled.is_set():
                    harm(site)
                    cancelled.set()
        with suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def relay(near):
        with near, connect(site) as far:
            threads.submit(carry, near, far)
            carry(far, near, 100_000)

    def accept():
        with suppress(OSError):
            while True:
                threads.submit(relay, door.accept()[0])

    threads = ThreadPoolExecutor(32)
    with socket.create_server(("127.0.0.1", 0)) as door:
        threads.submit(accept)
        try:
            yield replace(site, http=f"http://127.0.0.1:{door.getsockname()[1]}")
        finally:
            door.shutdown(socket.SHUT_RDWR)
            threads.shutdown(wait=False)
    assert cancelled.is_set()


@pytest.mark.parametrize("client", CLIENTS)
def test_a_failure_in_mid_stream_is_not_taken_for_a_whole_table(site, client):
    ask, failure = CLIENTS[client]
    with failing_midway(site) as relayed, pytest.raises(failure):
        ask(relayed)


def test_in_http_1_0_a_failure_is_a_reset(anonymous):
    with connect(anonymous) as link:
        link.sendall(f"GET {AS_CSV} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
        assert link.recv(12, socket.MSG_WAITALL) == b"HTTP/1.0 200"
        cancel(anonymous)
        with pytest.raises(ConnectionResetError):
            while link.recv(1 << 16):
                pass


@pytest.mark.parametrize("blow", [signal.SIGTERM, signal.SIGKILL, None], ids=str)
def test_in_http_1_0_a_server_that_stops_or_a_client_that_half_closes_gets_a_reset(store, blow):
    with (
        serve(store, "--anonymous-read") as served,
        connect(Site(served["http"], None, None)) as link,
    ):
        link.sendall(f"GET {AS_CSV} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
        assert link.recv(12, socket.MSG_WAITALL) == b"HTTP/1.0 200"
        if blow:
            os.kill(served["pid"], blow)
        else:
            link.shutdown(socket.SHUT_WR)
        with pytest.raises(ConnectionResetError):
            while link.recv(1 << 16):
                pass


def test_in_http_1_0_a_whole_answer_has_an_orderly_end(anonymous):
    with connect(anonymous) as link:
        link.sendall(
            f"GET {quote(AS_TAP_CSV, '/?&=*')} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode()
        )
        body = link.makefile("rb").read().partition(b"\r\n\r\n")[2]
    assert body.count(b"\n") == 1 + 300_000


def test_a_query_is_its_users_waits_for_its_reader_and_ends_when_they_go(site):
    with site.session().get(site.http + EVERYTHING, stream=True) as reply:
        (query,) = streaming(site)
        assert reply.ok and query.user == ("ada" if site.token else "(no token)")
        assert query.rows < 300_000
    eventually(lambda: not streaming(site))


def test_an_answer_is_sent_by_threads_that_give_way_to_visits(cluster, guarded):
    (gateway,) = cluster.processes(http=guarded.http)

    def written_by_low_threads():
        tasks = Path(f"/proc/{gateway['pid']}/task").iterdir()
        return {task: count for task in tasks if (count := written_if_low(task))}

    def written_if_low(task):
        with suppress(OSError):  # The thread has ended.
            if (task / "stat").read_text().split()[18] == "19":
                return int((task / "io").read_text().split("wchar:")[1].split()[0])

    before = written_by_low_threads()
    answer = guarded.session().get(guarded.http + EVERYTHING).content
    growth = sum(count - before.get(task, 0) for task, count in written_by_low_threads().items())
    assert growth >= len(answer) > 10_000_000


def start_job(site):
    job = pyvo_tap(site).submit_job(ENDLESS).run()
    eventually(lambda: streaming(site))
    return job


def test_a_job_waits_for_its_users_share_and_lost_nodes_fail_it_and_a_stream(tmp_path):
    with Cluster(tmp_path, "--gateways=1", "--queries=2") as cluster, cluster.connect() as sky:
        sky.ingest("streamed", knot(300_000))
        ada, vera = (
            Site(cluster.description["http"], cluster.token(name), sky) for name in ("ada", "vera")
        )
        first, job = start_job(ada), start_job(ada)
        eventually(lambda: job.phase == "QUEUED")
        first.abort()
        eventually(lambda: job.phase == "EXECUTING")

        with (
            failing_midway(vera, lambda _: cluster.send(cluster.processes(role="node"))) as relayed,
            pytest.raises(pyvo.dal.DALQueryError, match="the sky at keys"),
        ):
            pyvo_tap(relayed).run_sync(ENDLESS)
        assert job.wait().phase == "ERROR" and job.result_uri is None
        with pytest.raises(pyvo.dal.DALQueryError, match="the sky at keys"):
            job.raise_if_error()


JOB_ENDINGS = {
    "abort": lambda site, job: job.abort(),
    "cancel": lambda site, job: cancel(site),
    "delete": lambda site, job: site.session().delete(job.url),
    "expire": lambda site, job: setattr(job, "destruction", "2020-01-01T00:00:00.000Z"),
}


@pytest.mark.parametrize("ending", JOB_ENDINGS)
def test_a_job_is_its_users_query_and_its_work_stops_with_it(guarded, ending):
    job = start_job(guarded)
    assert [query.user for query in streaming(guarded)] == ["ada"]
    # pyvo follows the reply to a job that has just expired.
    with suppress(pyvo.dal.DALServiceError):
        JOB_ENDINGS[ending](guarded, job)
    eventually(lambda: not streaming(guarded))
    if ending in ("abort", "cancel"):
        eventually(lambda: job.phase == "ABORTED")
    else:
        assert guarded.session().get(job.url).status_code == 404


def test_a_job_is_aborted_when_its_time_is_up(anonymous):
    job = pyvo_tap(anonymous).submit_job(ENDLESS, executionduration=1).run()
    eventually(lambda: job.phase == "ABORTED" and not streaming(anonymous))


def test_a_result_that_outgrows_its_users_share_of_memory_fails_its_job(anonymous):
    wide = ", ".join(f"'{'x' * 250}' AS text_{number}" for number in range(4))
    with pytest.raises(pyvo.dal.DALQueryError, match="does not fit in your share"):
        pyvo_tap(anonymous).run_async(f"SELECT {wide} FROM streamed", responseformat="csv")
