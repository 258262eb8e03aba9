"""A call that is delivered late takes effect, unless its catalog has been dropped meanwhile."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

import skyweave
from tests.audit.record import Question, Record
from tests.audit.recorder import Recorder
from tests.audit.relay import Relay
from tests.audit.rows import Universe
from tests.local_cluster import Cluster

RANDOM = np.random.default_rng(1)
OLD, LATE, NEW = (Universe(RANDOM).observe(RANDOM, count) for count in (10, 100, 30))
# More than any of these calls has, so that each is held up at every point of its course.
FRAME_COUNTS = range(9)
GIVING_UP_SECONDS = LANDING_SECONDS = 2
# Each with the count of rows that is left once it has landed. A dropped catalog has none.
ATTEMPTS = {
    "ingest": ({"key": "late", "rows": LATE}, len(OLD) + len(LATE)),
    "retract": ({"key": "first"}, 0),
    "drop": ({}, None),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("late")) as cluster:
        yield cluster


def deliver_late(cluster, verb, frame_count, is_dropped):
    """The attempt's error, and the catalog's count of rows after its delivery."""
    catalog = f"{verb}_{frame_count}_{is_dropped}"
    direct = Recorder(cluster.connect(), Record())
    assert direct.ingest(catalog=catalog, key="first", rows=OLD).error is None
    with closing(Relay(cluster.processes(role="gateway")[0]["address"], frame_count)) as relay:
        late = Recorder(skyweave.connect(relay.url, token=cluster.description["token"]), Record())
        fields = ATTEMPTS[verb][0]
        call = getattr(late, verb)(catalog=catalog, timeout_seconds=GIVING_UP_SECONDS, **fields)
        if is_dropped:
            direct.drop(catalog=catalog)
            assert direct.ingest(catalog=catalog, key="first", rows=NEW).error is None
        relay.deliver()
        time.sleep(LANDING_SECONDS)
        return call.error, direct.ask(Question(catalog, reading="count")).answer


@pytest.mark.parametrize("verb", ATTEMPTS)
def test_a_late_attempt_never_touches_a_catalog_that_was_made_again(cluster, verb):
    with ThreadPoolExecutor(2 * len(FRAME_COUNTS)) as pool:
        kept, dropped = [
            [pool.submit(deliver_late, cluster, verb, count, is_dropped) for count in FRAME_COUNTS]
            for is_dropped in (False, True)
        ]
    kept, dropped = ({each.result() for each in futures} for futures in (kept, dropped))
    assert ("OutcomeUnknown", ATTEMPTS[verb][1]) in kept, "no attempt landed late"
    assert {count for error, count in kept if error == "Unavailable"} <= {len(OLD)}
    assert {count for _, count in dropped} == {len(NEW)}
