"""A statement is told that it is too large only if it would be on a gateway of its own."""

import numpy as np
import pyarrow as pa
import pytest
import requests

from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky
from tests.web.clients import pyvo_tap
from tests.web.sites import Site

# One statement may have a third of this, which is 40 MiB.
OPTIONS = "--gateways=1", "--nodes=1", "--accept-weaker-promise", "--working-memory=120"
ROWS = 400_000

# None of these can use the disk.
STATEMENTS = {
    "groups": "SELECT COUNT(DISTINCT ra), COUNT(DISTINCT dec) FROM stars",
    "medians": "SELECT MEDIAN(ra), MEDIAN(dec), MEDIAN(mag), MEDIAN(ra + dec) FROM stars",
    "window": "SELECT id, ra, dec, mag, COUNT(*) OVER () FROM stars",
}
TOO_LARGE = "SELECT MEDIAN(a.ra + b.ra) FROM stars AS a, (SELECT TOP 20 ra FROM stars) AS b"

# It is more than a statement may have, and comes in batches of just over 1 MiB.
UPLOAD = pa.concat_tables([pa.table({"x": np.arange(140_000)})] * 45)


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("working") as folder, Cluster(folder, *OPTIONS) as cluster:
        with cluster.connect() as sky:
            sky.ingest("stars", all_sky(1, ROWS))
        yield cluster


def ask(cluster, statement):
    """Over HTTP, where no client tries again."""
    with requests.Session() as session:
        session.trust_env = False
        session.headers["Authorization"] = f"Bearer {cluster.token('vera')}"
        query = {"LANG": "ADQL", "QUERY": statement, "MAXREC": 1}
        return session.post(f"{cluster.description['http']}/tap/sync", query)


def hold_memory(cluster, user, upload=UPLOAD):
    """The batches of an endless answer, whose upload has all the memory that it can get."""
    endless = "SELECT t.x, s.id FROM t, (SELECT id FROM stars LIMIT 100) s"
    batches = cluster.connect(user).sql(endless, tables={"t": upload}).batches(timeout=600)
    next(batches)
    return batches


def test_a_statement_that_others_have_left_no_memory_is_told_to_try_again(cluster):
    holders = [hold_memory(cluster, f"user{number}") for number in range(8)]
    for name, statement in STATEMENTS.items():
        response = ask(cluster, statement)
        assert response.status_code == 503, name
        assert "overloaded: other queries hold the memory" in response.text
    holders.clear()
    for statement in STATEMENTS.values():
        eventually(lambda: 'value="OK"' in ask(cluster, statement).text)  # noqa: B023


def test_a_statement_that_cannot_fit_by_itself_is_told_so_beside_a_small_one(cluster):
    _holder = hold_memory(cluster, "ada", UPLOAD[:1_000_000])

    # Until the statements of other tests have let go, it is rightly told to try again.
    def is_refused_for_good():
        response = ask(cluster, TOO_LARGE)
        return response.status_code == 400 and "more memory than it may have" in response.text

    eventually(is_refused_for_good)


def test_a_large_upload_leaves_memory_for_the_statement_that_reads_it(cluster):
    with cluster.connect() as sky:
        result = sky.sql("SELECT count(DISTINCT x) n FROM t", tables={"t": UPLOAD})
        assert result.to_arrow(timeout=300)["n"].to_pylist() == [140_000]


def test_a_job_that_others_have_left_no_memory_is_queued_until_they_end(cluster):
    holders = [hold_memory(cluster, f"user{number}") for number in range(8)]
    site = Site(cluster.description["http"], cluster.token("vera"), None)
    job = pyvo_tap(site).submit_job(STATEMENTS["groups"]).run()
    eventually(lambda: job.phase in ("QUEUED", "ERROR"), every_seconds=0.05)
    holders.clear()
    job.wait().raise_if_error()
    assert list(job.fetch_result().to_table()[0]) == [ROWS, ROWS]
