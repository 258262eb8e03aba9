"""An answer that is cut off is an error, and one that nobody wants is no longer computed."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa
import pytest
from adbc_driver_flightsql import StatementOptions

from tests.flight_sql.conftest import PAIRS, bearing, connect
from tests.local_cluster import Cluster, eventually
from tests.skies import ENDLESS_SUM, crowds, knot

PATIENCE_SECONDS = 60
wait_until = partial(eventually, within_seconds=PATIENCE_SECONDS, every_seconds=0)


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, "--nodes=6", "--rows-per-cell=500", "--repair-after=3600") as cluster:
        yield cluster


def digest(batches):
    """How many pairs there are, and a sum over them that no order changes."""
    rows = total = 0
    for batch in batches:
        left, right = (np.asarray(batch[side]) for side in ("left_id", "right_id"))
        rows, total = rows + len(left), total + int(((left * 7919 + right) ** 2 % 65_521).sum())
    return rows, total


def test_nodes_killed_in_mid_answer_cost_no_row(cluster, sky, cursor):
    sky.ingest("optical", crowds(1, 60_000))
    sky.ingest("infrared", crowds(2, 60_000))
    expected = digest(sky.match("optical", "infrared", 10).batches())
    before, failovers = cluster.counts("skyweave_units_total"), []

    def killing(batches):
        yield next(batches)
        # A node whose disk has been slow gets no part in the answer, and would not be missed.
        units, nodes = (
            cluster.counts("skyweave_units_total") - before,
            cluster.processes(role="node"),
        )
        nodes.sort(key=lambda node: -units[f'node="{node["name"]}"'])
        failovers.append(cluster.counts("skyweave_failovers_total")[""])
        cluster.send(nodes[:2])
        yield from batches

    cursor.execute(PAIRS.format("optical", "infrared", 10))
    assert digest(killing(cursor.fetch_record_batch())) == expected
    assert cluster.counts("skyweave_failovers_total")[""] > failovers[0]


@pytest.mark.parametrize(
    ("role", "words"), [("node", "the sky at keys"), ("gateway", "Unavailable")]
)
def test_an_answer_that_cannot_be_finished_is_an_error(cluster, sky, cursor, role, words):
    sky.ingest("knot", knot())
    # The cursor would prepare the statement, and then fail to close it on a dead gateway.
    cursor.adbc_statement.set_sql_query(PAIRS.format("knot", "knot", 10))
    batches = pa.RecordBatchReader.from_stream(cursor.adbc_statement.execute_query()[0])
    assert next(batches).num_rows
    cluster.send(cluster.processes(role=role))
    with pytest.raises(Exception, match=words):
        digest(batches)


def is_busy(cluster):
    before = cluster.counter("process_cpu_seconds_total")
    time.sleep(1)
    return cluster.counter("process_cpu_seconds_total") - before > 0.5


def add_up_for_ever(cursor):
    cursor.execute(ENDLESS_SUM)
    return cursor.fetchall()


def test_cancelling_stops_the_work(cluster, sky, cursor):
    sky.ingest("knot", knot())
    wait_until(lambda: not is_busy(cluster))
    # A crowded machine may never give a query half a core, so its start is told by a total.
    computed_seconds = partial(cluster.counter, "skyweave_query_cpu_seconds_total")
    enough = computed_seconds() + 0.5
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(add_up_for_ever, cursor)
        wait_until(lambda: sky.queries() and computed_seconds() > enough)
        cursor.adbc_cancel()
        assert "cancel" in str(answer.exception(PATIENCE_SECONDS)).lower()

    def has_stopped():
        before = computed_seconds()
        return not sky.queries() and not is_busy(cluster) and computed_seconds() == before

    wait_until(has_stopped)


def test_a_query_is_listed_under_its_user_and_an_operator_can_cancel_it(cluster, sky):
    sky.ingest("knot", knot())
    vera = connect(cluster, bearing(cluster.token("vera")))
    with vera, vera.cursor() as cursor, ThreadPoolExecutor() as pool:
        answer = pool.submit(add_up_for_ever, cursor)
        wait_until(sky.queries)
        (query,) = sky.queries()
        sky.cancel(query.id)
        assert query.user == "vera"
        assert f"query {query.id} was cancelled" in str(answer.exception(PATIENCE_SECONDS))


def test_a_timeout_stops_the_work(cluster, sky, cursor):
    sky.ingest("knot", knot())
    cursor.adbc_statement.set_options(**{StatementOptions.TIMEOUT_FETCH.value: "2"})
    with pytest.raises(Exception, match="DeadlineExceeded"):
        add_up_for_ever(cursor)
    wait_until(lambda: not is_busy(cluster))
