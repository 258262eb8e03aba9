"""The engines. Each stores a visit durably and returns its pairs, for many senders at once."""

import json
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import numpy as np
import psutil
import psycopg
import pyarrow.dataset

import skyweave
from bench.peers.files import CATALOGS, COLUMNS
from bench.peers.jobs import RADIUS_ARCSEC
from bench.peers.pairs import concatenate
from bench.peers.runners import q3c
from bench.peers.runners.skyweave import ids

TIMEOUT_S = 600
# A smaller share costs more in its round trip than it saves.
LEAST_SHARE_ROWS = 250
MATCH = " UNION ALL ".join(
    f"({q3c.JOIN})".format(
        outer="unnest(%(id)b::int8[], %(ra)b::float8[], %(dec)b::float8[]) v (id, ra, dec)",
        inner=catalog,
        radius_deg=RADIUS_ARCSEC / 3600,
        before="true",
        after="true",
        shares=1,
        share=0,
    )
    for catalog in CATALOGS
)


class Skyweave:
    """The embedded store or a cluster, untuned, through the public Python interface."""

    tunings = ({},)

    def __init__(self, store, sky, servers=()):
        self.store, self.servers = store, servers
        for name in CATALOGS:
            store.ingest(name, str(sky / name), key=name, timeout=TIMEOUT_S)

    def visit(self, key, rows):
        receipt = self.store.ingest(
            "night", rows, key=key, match=list(CATALOGS), radius=RADIUS_ARCSEC, timeout=TIMEOUT_S
        )
        return concatenate(ids(receipt.matches[name]) for name in CATALOGS)


class ArrayDumper(psycopg.adapt.Dumper):
    """Sends a NumPy column of 8-byte numbers as a binary array, with no Python for each row."""

    format = psycopg.pq.Format.BINARY

    def dump(self, column):
        element = psycopg.postgres.types["int8" if column.dtype == np.int64 else "float8"]
        items = np.empty(len(column), [("bytes", ">i4"), ("value", column.dtype.newbyteorder(">"))])
        items["bytes"], items["value"] = column.itemsize, column
        return struct.pack(">5i", 1, 0, element.oid, len(column), 1) + items.tobytes()


class Q3C:
    """Copies a visit into an unindexed table on one connection while others match it."""

    def __init__(self, runner, pool, schema):
        self.address, self.pool, self.local = runner.address, pool, threading.local()
        self.servers = [psutil.Process(runner.server.pid)]
        self.tunings = ({"most_shares": 1}, {"most_shares": runner.cores})
        self.most_shares = 1
        q3c.create_table(runner.connections[0], "night", schema)

    def visit(self, key, rows):
        stored = self.pool.submit(lambda: q3c.copy_rows(self._connection(), "night", rows))
        shares = max(1, min(self.most_shares, len(rows) // LEAST_SHARE_ROWS))
        columns = [np.array_split(rows[name].to_numpy(), shares) for name in COLUMNS]
        pairs = concatenate(self.pool.map(self._match, *columns))
        stored.result()
        return pairs

    def _match(self, *columns):
        share = dict(zip(COLUMNS, columns, strict=True))
        found = self._connection().execute(MATCH, share, binary=True, prepare=True)
        return concatenate(q3c.unpack(packed) for (packed,) in found)

    def _connection(self):
        if not hasattr(self.local, "connection"):
            self.local.connection = psycopg.connect(self.address, autocommit=True)
            self.local.connection.adapters.register_dumper(np.ndarray, ArrayDumper)
            self.local.connection.execute("SET plan_cache_mode = force_generic_plan")
        return self.local.connection


@contextmanager
def _q3c(binary, folder, sky):
    # Two connections a core, so that one works while the other waits for the disk or the sender.
    with closing(q3c.Runner(folder)) as runner, ThreadPoolExecutor(2 * runner.cores) as pool:
        runner.load(sky)
        # Detections have the columns of the catalogs.
        yield Q3C(runner, pool, pyarrow.dataset.dataset(sky / CATALOGS[0]).schema)


@contextmanager
def _embedded(binary, folder, sky):
    with skyweave.open(folder, progress=False) as store:
        yield Skyweave(store, sky)


@contextmanager
def _cluster(binary, folder, sky):
    up = [binary, "cluster", "up", "--dir", folder, "--nodes", "5", "--json"]
    cluster = json.loads(subprocess.check_output(up))
    try:
        with skyweave.connect(cluster["url"], cluster["token"], progress=False) as store:
            yield Skyweave(store, sky, [psutil.Process(node["pid"]) for node in cluster["nodes"]])
    finally:
        subprocess.run([binary, "cluster", "down", "--dir", folder], check=True)


ENGINES = {"q3c": _q3c, "embedded": _embedded, "cluster": _cluster}
