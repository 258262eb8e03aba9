"""A refusal leaves no doubt, even if an earlier attempt of the connection is still on its way."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import skyweave
from tests.audit.record import Record
from tests.audit.recorder import Recorder
from tests.audit.relay import Relay
from tests.audit.test_late_attempts import FRAME_COUNTS, LANDING_SECONDS, LATE, NEW, OLD
from tests.local_cluster import Cluster

# So many that the connection tries the gateway that is held up, and passes it again.
SENDINGS = 3
ALL_FRAMES = 10**9


def refuse_and_deliver(cluster, frame_count):
    """The last error, whether an attempt was held up, and whether the batch came all the same."""
    catalog, absent = f"visits_{frame_count}", f"absent_{frame_count}"
    operator = Recorder(cluster.connect(), Record())
    assert operator.ingest(catalog=catalog, key="first", rows=OLD).error is None
    relays = [Relay(each["address"], ALL_FRAMES) for each in cluster.processes(role="gateway")[:2]]
    with closing(relays[0]), closing(relays[1]):
        url = f"{relays[0].url},{relays[1].url.removeprefix('grpc://')}"
        connect = partial(skyweave.connect, url, token=cluster.description["token"])
        # These rows always try the same gateway first. A trial shows which one to hold up.
        trial = Recorder(connect(), Record())
        trial.ingest(catalog=catalog, key="trial", rows=LATE, radii_arcsec={"nowhere": 2.0})
        relay = min(relays, key=lambda each: each.frame_count)
        relay.frame_count = frame_count
        sender, batch = Recorder(connect(), Record()), {"catalog": catalog, "key": "late"}
        for _ in range(SENDINGS):
            call = sender.ingest(**batch, rows=LATE, radii_arcsec={absent: 2.0})
        assert operator.ingest(catalog=absent, key="first", rows=NEW).error is None
        relay.deliver()
        time.sleep(LANDING_SECONDS)
        return call.error, bool(relay.held), operator.look_up(**batch).version is not None


def test_a_visit_that_was_refused_for_want_of_a_catalog_never_lands(tmp_path):
    with Cluster(tmp_path) as cluster, ThreadPoolExecutor(len(FRAME_COUNTS)) as pool:
        outcomes = set(pool.map(partial(refuse_and_deliver, cluster), FRAME_COUNTS))
    assert {(error, has_landed) for error, _, has_landed in outcomes} == {("NotFound", False)}
    assert any(was_held for _, was_held, _ in outcomes)
