"""One audited night: clients and a nemesis on a new cluster, and at last a reading of it all."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from tests.audit.nemesis import LOSSES, Nemesis
from tests.audit.record import Ingest, Question, Record
from tests.audit.recorder import Recorder
from tests.audit.rows import Universe
from tests.audit.workload import MARGIN_ARCSEC, Client
from tests.local_cluster import BINARY, Cluster

ROLES = [Client.write] * 4 + [Client.read] * 4
# Patient clients sit a disaster out, so it takes hasty ones to meet refusals.
HASTES = [0, 0.4, 0.4, 1] * 2
REST_SECONDS = 0.1
ROUNDS_UNDER_A_FAULT = 5


def run(folder, seed, seconds, binary=BINARY, node_count=10, losses=LOSSES):
    """The record of about `seconds` of faults. The seed fixes choices, but not their timing."""
    record, random = Record(), np.random.default_rng(seed)
    options = [f"--nodes={node_count}", "--rows-per-cell=200", f"--margin={MARGIN_ARCSEC}"]
    with Cluster(folder, *options, binary=binary) as cluster:
        universe, recorder = Universe(random), Recorder(cluster.connect(), record)
        for catalog in ("optical", "infrared"):
            recorder.ingest(catalog=catalog, key="first", rows=universe.observe(random, 3000))
        # Half share one connection, as threads may, and half have their own.
        recorders = itertools.cycle([lambda: recorder, lambda: Recorder(cluster.connect(), record)])
        visits = []
        clients = [
            Client(
                f"client-{number}", next(recorders)(), universe, generator, visits, HASTES[number]
            )
            for number, generator in enumerate(random.spawn(len(ROLES)))
        ]
        _work_under_faults(cluster, record, random, clients, seconds, losses)
        _read_everything(recorder)
    return record


def _work_under_faults(cluster, record, random, clients, seconds, losses):
    stop = threading.Event()

    def work(client, role):
        while not stop.wait(REST_SECONDS):
            role(client)
            client.rounds += 1

    def await_progress(rounds=ROUNDS_UNDER_A_FAULT):
        """So that a call cannot pass merely by outlasting the fault."""
        goals = [client.rounds + rounds for client in clients]
        for client, worker, goal in zip(clients, workers, goals, strict=True):
            while client.rounds < goal and not worker.done():
                time.sleep(0.05)

    with ThreadPoolExecutor(len(clients)) as pool:
        workers = [pool.submit(work, *each) for each in zip(clients, ROLES, strict=True)]
        try:
            nemesis = Nemesis(cluster, record, random, await_progress)
            for fault in _schedule(nemesis, seconds, losses):
                await_progress(2)
                fault()
        finally:
            stop.set()
    for worker in workers:
        worker.result()


def _schedule(nemesis, seconds, losses):
    """Disks are harmed late, for after that most outages are beyond the promise."""
    began = time.monotonic()

    def mixture_until(fraction):
        while True:
            outages = iter(nemesis.outages())
            for disaster in nemesis.disasters():
                for fault in (disaster, next(outages), next(outages)):
                    if time.monotonic() > began + fraction * seconds:
                        return
                    yield fault

    yield nemesis.keep_old_disks
    yield from mixture_until(0.65)
    yield from nemesis.losses(losses)
    yield from mixture_until(1)


def _read_everything(recorder):
    keys = sorted({(call.catalog, call.key) for call in recorder.record.only(Ingest)})
    with ThreadPoolExecutor(len(ROLES)) as pool:
        list(pool.map(lambda each: recorder.look_up(catalog=each[0], key=each[1]), keys))
    for catalog in sorted({catalog for catalog, _ in keys}):
        recorder.ask(Question(catalog))
        recorder.ask(Question(catalog, "optical", MARGIN_ARCSEC))
