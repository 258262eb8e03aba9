"""Several users at every entrance at once, with the largest things allowed, beside visits."""

import itertools
import os
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

import numpy as np
import pyarrow as pa
import requests
from adbc_driver_flightsql import dbapi

import skyweave
from tests.flight_sql.conftest import bearing, connect
from tests.local_cluster import eventually, is_alive
from tests.sharing.by_hand import Link, parcel, prefix, sized, variant
from tests.sharing.crowd import crowded, own_mib
from tests.skies import all_sky

MIB = 1 << 20
USERS = "ada", "bob", "eve"
STARS = all_sky(1, 20_000)
UNION = " UNION ALL ".join(["SELECT * FROM cutouts"] * 30)
# Its reader holds about 200 MiB, where a reader of the other holds 900.
SHORT_UNION = " UNION ALL ".join(["SELECT * FROM cutouts"] * 7)
LONG_LIST = f"SELECT count(*) FROM stars WHERE id IN ({','.join(['1'] * 130_000)})"


def field(rows, row_bytes):
    places, image = 40 + np.arange(rows) / 1e6, np.random.default_rng(0).bytes(row_bytes)
    images = pa.chunked_array([pa.array([image])] * rows)
    return pa.table({"id": np.arange(rows), "ra": places, "dec": places, "image": images})


def stock(cluster):
    with cluster.connect() as sky:
        sky.share("stars", skyweave.EVERYONE, write=True)
        sky.ingest("sky", STARS)
        sky.ingest("cutouts", field(300, 100_000))


def check_not_refused(response):
    if response.status_code == 503 or "overloaded" in response.text:
        raise skyweave.Unavailable(response.text)


def is_served(call):
    """In a crowd anything may be refused or hung up on, but nothing may be answered wrongly."""
    try:
        call()
    except (skyweave.Unavailable, dbapi.Error, OSError) as error:
        print(f"{call.__name__}: {error!r}")
        return False
    return True


def is_served_alone(cluster, name):
    with ExitStack() as held:
        return is_served(getattr(Caller(cluster, USERS[0], held), name))


class Caller:
    """One user. Whatever they begin is left unfinished or unread until `held` is closed."""

    def __init__(self, cluster, user, held):
        self.cluster, self.held = cluster, held
        self.token = cluster.token(user, "read,ingest")
        url, authority = cluster.description["url"], cluster.description["authority"]
        self.sky = held.enter_context(skyweave.connect(url, token=self.token, authority=authority))
        link = self.link("gateway", self.token)
        chart = link.ask(parcel(link.protocol(), variant(15, sized(b"stars"))))
        self.pass_for_nodes = re.findall(rb"@([0-9a-f]{64})", chart)[-1].decode()

    def read_slowly(self):
        batches = self.sky.sql(UNION).batches()
        next(batches)
        self.held.callback(lambda: batches)

    def plan_the_longest_statement(self):
        self.sky.sql(LONG_LIST)

    def upload_the_widest_rows(self):
        upload, where = field(30, 8 * MIB - 100), {"right": "image IS NOT NULL"}
        assert self.sky.match("cutouts", upload, 11, where=where).count() == 300 * 30

    def read_slowly_in_flight_sql(self):
        connection = self.held.enter_context(connect(self.cluster, bearing(self.token)))
        cursor = self.held.enter_context(connection.cursor())
        cursor.execute(UNION)

    def post(self, query, **options):
        session = self.held.enter_context(requests.Session())
        session.trust_env, session.verify = False, self.cluster.description["authority"]
        session.headers["Authorization"] = f"Bearer {self.token}"
        address = f"{self.cluster.description['http']}/tap/sync"
        return session.post(address, {"LANG": "ADQL", **query}, stream=True, **options)

    def read_slowly_over_http(self):
        response = self.held.enter_context(self.post({"QUERY": UNION}))
        if not response.ok:
            check_not_refused(response)
        assert response.ok

    def upload_over_http(self):
        table = b"id,note\n" + (b"1," + b"x" * 10_000 + b"\n") * 13_000
        query = {"QUERY": "SELECT count(note) FROM TAP_UPLOAD.t", "UPLOAD": "t,param:t"}
        response = self.post(query, files={"t": table})
        check_not_refused(response)
        assert ">13000<" in response.text

    def link(self, role, credentials, **options):
        [process] = self.cluster.processes(role=role)
        return self.held.enter_context(Link(process["address"], credentials, **options))

    def leave_unfinished(self, link, method, length):
        """Sends all but the last byte of one message after another, until one is refused."""
        almost = prefix(length) + bytes(length - 1)
        for _ in range(100):
            if not link.ended:
                link.send(link.begin(method), almost)

    def leave_queries_unfinished(self):
        self.leave_unfinished(self.link("gateway", self.token), "DoGet", 4 * MIB)

    def leave_visits_unfinished(self):
        link = self.link("gateway", self.token, is_for_visits=True)
        self.leave_unfinished(link, "DoExchange", 32 * MIB)

    def leave_deliveries_unfinished(self):
        link = self.link("node", self.pass_for_nodes, is_for_visits=True)
        self.leave_unfinished(link, "DoExchange", 160 * MIB)

    def everything(self):
        return [
            self.leave_queries_unfinished,
            self.leave_visits_unfinished,
            self.leave_deliveries_unfinished,
            self.read_slowly,
            self.read_slowly_in_flight_sql,
            self.read_slowly_over_http,
            self.plan_the_longest_statement,
            self.upload_the_widest_rows,
            self.upload_over_http,
        ]


@contextmanager
def machines_of_4_gib(processes):
    """Stands in for their kernels, which kill a process that takes more. Gives their peaks."""
    peaks, is_over = {process["role"]: 0 for process in processes}, threading.Event()

    def watch():
        while not is_over.wait(0.01):
            for process in filter(is_alive, processes):
                peaks[process["role"]] = max(peaks[process["role"]], mib := own_mib(process))
                if mib > 4096:
                    os.kill(process["pid"], signal.SIGKILL)

    with ThreadPoolExecutor(1) as pool:
        watching = pool.submit(watch)
        try:
            yield peaks
        finally:
            is_over.set()
            watching.result()
            assert max(peaks.values()) <= 4096, peaks


def test_no_process_passes_4_gib_and_no_visit_fails(tmp_path):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise", "--tls"
    with crowded(tmp_path, *options) as cluster, cluster.connect() as sky, ExitStack() as held:
        stock(cluster)
        calls = [call for user in USERS for call in Caller(cluster, user, held).everything()]

        def visit():
            receipt = sky.ingest("night", STARS, match="sky", radius=0.001, timeout=300)
            assert len(receipt.matches["sky"]) == len(STARS)

        def is_full():
            """Chance decides which readers were ended. If too few are left, another comes.

            It is a small one, for a large one would be over the budget as soon as over the mark.
            """
            if peaks["gateway"] <= 2048:
                with suppress(skyweave.Unavailable):
                    batches = cluster.connect(next(latecomers)).sql(SHORT_UNION).batches()
                    next(batches)
                    held.callback(lambda: batches)
            return peaks["gateway"] > 2048

        latecomers = (f"latecomer{number}" for number in itertools.count())
        with (
            machines_of_4_gib(cluster.processes()) as peaks,
            ThreadPoolExecutor(len(calls)) as pool,
        ):
            under_way = [pool.submit(is_served, call) for call in calls]
            while wait(under_way, timeout=0.3).not_done:
                visit()
            # This shows that the callers were enough to fill the gateway.
            eventually(is_full)
            visit()
            # This one takes it over its budget.
            with suppress(skyweave.Unavailable):
                batches = cluster.connect(next(latecomers)).sql(UNION).batches()
                next(batches)
                held.callback(lambda: batches)
            visit()
            outcomes = zip(calls, under_way, strict=True)
            served = {call.__name__ for call, outcome in outcomes if outcome.result()}
        assert all(map(is_alive, cluster.processes()))
        assert sky.search("sky").count(timeout=300) == len(STARS)

        # What nobody was served must work once the crowd has gone.
        held.close()
        for name in {call.__name__ for call in calls} - served:
            eventually(partial(is_served_alone, cluster, name))
