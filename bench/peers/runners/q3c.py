"""q3c in a private PostgreSQL, with clustered and prewarmed tables. It stores visits durably."""

import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from bench.peers.files import CATALOGS, COLUMNS
from bench.peers.pairs import concatenate
from bench.peers.runners import Peer

SQL_TYPES = {pa.int64(): "int8", pa.float64(): "float8", pa.float32(): "float4"}
SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "",
    "shared_buffers": "6GB",
    "work_mem": "256MB",
    "maintenance_work_mem": "2GB",
    "max_wal_size": "4GB",
    "wal_level": "minimal",
    "max_wal_senders": 0,
    "random_page_cost": 1.1,
    "jit": "off",
    "enable_mergejoin": "off",
    "enable_hashjoin": "off",
    "max_parallel_workers_per_gather": 0,
    "autovacuum": "off",
}
# OFFSET 0 stops the planner from flipping the join. One bytea costs the client nothing to parse.
JOIN = """
    WITH a AS MATERIALIZED (
        SELECT id, ra, dec FROM {outer} WHERE {before} AND mod(id, {shares}) = {share})
    SELECT string_agg(int8send(a.id) || int8send(b.id), '')
    FROM a, LATERAL (
        SELECT * FROM {inner} c WHERE q3c_join(a.ra, a.dec, c.ra, c.dec, {radius_deg}::float8)
        OFFSET 0) b
    WHERE {after}
"""


def _free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def create_table(connection, name, schema):
    """Make an empty table for rows of this Arrow schema."""
    columns = ", ".join(f"{field.name} {SQL_TYPES[field.type]}" for field in schema)
    connection.execute(f"CREATE TABLE {name} ({columns})")


def records_of(rows):
    """Arrow rows in the layout of binary COPY."""
    kinds = {
        field.name: np.dtype(field.type.to_pandas_dtype()).newbyteorder(">")
        for field in rows.schema
    }
    layout = [("fields", ">i2")]
    for column, kind in kinds.items():
        layout += [(f"{column}_bytes", ">i4"), (column, kind)]
    records = np.empty(len(rows), layout)
    records["fields"] = len(kinds)
    for column, kind in kinds.items():
        records[f"{column}_bytes"] = kind.itemsize
        records[column] = rows[column].to_numpy()
    return records


def copy_records(connection, name, parts):
    """Append what `records_of` has made."""
    with connection.cursor().copy(f"COPY {name} FROM STDIN (FORMAT binary)") as stream:
        stream.write(b"PGCOPY\n\xff\r\n\0" + bytes(8))
        for records in parts:
            stream.write(records.tobytes())
        stream.write(b"\xff\xff")


def copy_rows(connection, name, table):
    """Append an Arrow table through binary COPY."""
    copy_records(connection, name, map(records_of, table.to_batches(100_000)))


def unpack(packed):
    """The pairs in the bytes that `JOIN` returns."""
    return np.frombuffer(packed or b"", ">i8").astype(np.int64).reshape(-1, 2).T


def _create(connection, name, path, columns):
    table = pq.read_table(path, columns=list(columns))
    create_table(connection, name, table.schema)
    copy_rows(connection, name, table)


class Runner(Peer):
    """Splits each join by hand over a connection a core, as q3c_join is not parallel safe."""

    packages = ("psycopg",)
    shares_pages = True
    server = None
    columns = (*COLUMNS, "mag")

    def load(self, sky):
        def load_one(name, connection):
            _create(connection, name, sky / name, self.columns)
            connection.execute(f"CREATE INDEX {name}_q3c ON {name} (q3c_ang2ipix(ra, dec))")
            connection.execute(f"CLUSTER {name} USING {name}_q3c")
            connection.execute(f"VACUUM ANALYZE {name}")
            connection.execute(f"SELECT pg_prewarm('{name}'), pg_prewarm('{name}_q3c')")

        self.address = f"host=127.0.0.1 port={self._start()} user=bench dbname=postgres"
        count = max(len(CATALOGS), self.cores)
        self.connections = [psycopg.connect(self.address, autocommit=True) for _ in range(count)]
        self.pool = ThreadPoolExecutor(count)
        self.connections[0].execute("CREATE EXTENSION q3c; CREATE EXTENSION pg_prewarm")
        list(self.pool.map(load_one, CATALOGS, self.connections))
        self.connections[0].execute("CHECKPOINT")

    def full(self, radius_arcsec):
        return self._match("infrared", "optical", radius_arcsec)[::-1]

    def field(self, cone, radius_arcsec):
        centre, reach_deg = f"{cone.ra}, {cone.dec}", cone.widened(radius_arcsec).radius_deg
        nearby = f"q3c_radial_query(ra, dec, {centre}, {reach_deg})"
        inside = f"q3c_dist(b.ra, b.dec, {centre}) <= {cone.radius_deg}"
        return self._match("infrared", "optical", radius_arcsec, nearby, inside)[::-1]

    def visit(self, path, cone, radius_arcsec):
        name = path.stem.replace("-", "_")
        with self.connections[0].transaction():
            _create(self.connections[0], name, path, self.columns)
        return concatenate(self._match(name, catalog, radius_arcsec) for catalog in CATALOGS)

    def versions(self):
        query = "SELECT current_setting('server_version'), q3c_version()"
        postgresql, q3c = self.connections[0].execute(query).fetchone()
        return super().versions() | {"postgresql": postgresql, "q3c": q3c}

    def close(self):
        if self.server:
            self.server.send_signal(signal.SIGINT)  # PostgreSQL's fast shutdown.
            self.server.wait()

    def _start(self):
        """Start a server on a new database, and return its port once it is ready."""
        tools = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
        user = "postgres" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.
        if user:
            shutil.chown(self.work, user)
        port, log_path = _free_port(), self.work / "log"
        flags = [f"--{key}={value}" for key, value in (SETTINGS | {"port": port}).items()]
        place = {"user": user, "cwd": self.work}
        initdb = [f"{tools}/initdb", "--no-sync", "--auth=trust", "--username=bench", "data"]
        subprocess.run(initdb, check=True, stdout=subprocess.DEVNULL, **place)
        with log_path.open("w") as log:
            postgres = [f"{tools}/postgres", "-D", "data", *flags]
            self.server = subprocess.Popen(postgres, stderr=log, **place)
        while "ready to accept" not in log_path.read_text():
            if self.server.poll() is not None:
                raise RuntimeError(log_path.read_text())
            time.sleep(0.05)
        return port

    def _match(self, outer, inner, radius_arcsec, before="true", after="true"):
        """All (outer id, inner id), with conditions on the outer rows and on the pairs."""

        def match_share(share):
            query = JOIN.format(
                outer=outer,
                inner=inner,
                radius_deg=radius_arcsec / 3600,
                before=before,
                after=after,
                shares=len(self.connections),
                share=share,
            )
            (packed,) = self.connections[share].execute(query, binary=True).fetchone()
            return unpack(packed)

        return concatenate(self.pool.map(match_share, range(len(self.connections))))
