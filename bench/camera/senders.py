"""One process's calls to an engine. Each stores rows durably, and gets four tables and objects."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Protocol

import numpy as np
import psycopg
import pyarrow as pa

import skyweave
from bench.camera.work import NEAREST, NEAREST_ARCSEC, RADIUS_ARCSEC, REFERENCE_COLUMNS
from bench.night.engines import TIMEOUT_S, ArrayDumper
from bench.peers.files import COLUMNS
from bench.peers.pairs import Pairs
from bench.peers.runners import q3c
from bench.peers.runners.skyweave import ids

# These do not depend on the order of the batches, so every engine must give the same.
COMPARED = ("optical", "infrared", "nearest")

Call = Callable[[], Future[Any]]


class Sender(Protocol):
    """What is done before the clock starts, and after it has stopped."""

    def prepare(self, key: str, rows: pa.Table) -> Call:
        """A call that sends these rows."""

    def read(self, answer: Any) -> tuple[list[Pairs], int]:
        """The pairs of the `COMPARED` tables, and the number of rows that got an object."""


class Skyweave:
    """`submit`, on one connection."""

    def __init__(self, catalog: str, url: str, token: str) -> None:
        self.catalog, self.sky = catalog, skyweave.connect(url, token, progress=False)
        counterparts = skyweave.Match(RADIUS_ARCSEC, columns={"right": REFERENCE_COLUMNS})
        self.match = {
            "optical": counterparts,
            "infrared": counterparts,
            "nearest": skyweave.Match(NEAREST_ARCSEC, find="nearest", k=NEAREST, catalog="optical"),
            "earlier": skyweave.Match(RADIUS_ARCSEC, catalog=catalog),
        }

    def prepare(self, key: str, rows: pa.Table) -> Call:
        """A call that sends these rows."""
        options = {"key": key, "match": self.match, "associate": RADIUS_ARCSEC}
        return lambda: self.sky.submit(self.catalog, rows, timeout=TIMEOUT_S, **options)

    def read(self, answer: Any) -> tuple[list[Pairs], int]:
        """The pairs of the `COMPARED` tables, and the number of rows that got an object."""
        return [ids(answer.matches[name]) for name in COMPARED], len(answer.objects)


# Each table is one bytea, which costs the client nothing to parse.
TABLE = """(SELECT string_agg(int8send(v.id) || int8send(c.id) || float8send(c.far) {values}, '')
    FROM v, LATERAL (
        SELECT c.*, q3c_dist(v.ra, v.dec, c.ra, c.dec) AS far FROM {table} c
        WHERE q3c_join(v.ra, v.dec, c.ra, c.dec, {radius_deg}::float8) {ending}) c)"""

# It takes no lock, so two calls that race may found one object twice. Skyweave's never do.
MATCH = """
    WITH v AS MATERIALIZED (
        SELECT * FROM unnest(%(id)b::int8[], %(ra)b::float8[], %(dec)b::float8[]) v (id, ra, dec)),
    known AS MATERIALIZED (
        SELECT v.*, (
            SELECT id FROM {catalog}_objects c
            WHERE q3c_join(v.ra, v.dec, c.ra, c.dec, {radius_deg}::float8)
            ORDER BY q3c_dist(v.ra, v.dec, c.ra, c.dec) LIMIT 1) AS object
        FROM v),
    founded AS (INSERT INTO {catalog}_objects SELECT id, ra, dec FROM known WHERE object IS NULL)
    SELECT (SELECT string_agg(int8send(coalesce(object, id)), '' ORDER BY id) FROM known), {tables}
"""
PAIR = np.dtype([("left", ">i8"), ("right", ">i8"), ("far", ">f8")])
WITH_VALUES = np.dtype([*PAIR.descr, ("values", ">f4", len(REFERENCE_COLUMNS))])


class Q3C:
    """One transaction for each call: a prepared statement, and a binary COPY that is made ahead."""

    def __init__(self, catalog: str, address: str, connections: int) -> None:
        self.catalog, self.address, self.local = catalog, address, threading.local()
        self.pool = ThreadPoolExecutor(connections, initializer=self._connect)
        close = {"radius_deg": RADIUS_ARCSEC / 3600, "ending": "OFFSET 0"}
        wide = {"radius_deg": NEAREST_ARCSEC / 3600, "ending": f"ORDER BY far LIMIT {NEAREST}"}
        values = "".join(f" || float4send(c.{name})" for name in REFERENCE_COLUMNS)
        tables = [
            TABLE.format(table="optical", values=values, **close),
            TABLE.format(table="infrared", values=values, **close),
            TABLE.format(table="optical", values="", **wide),
            TABLE.format(table=catalog, values="", **close),
        ]
        self.match = MATCH.format(catalog=catalog, tables=", ".join(tables), **close)

    def prepare(self, key: str, rows: pa.Table) -> Call:
        """A call that sends these rows, whose ids must rise."""
        places = {name: rows[name].to_numpy() for name in COLUMNS}
        records = q3c.records_of(with_objects(rows))
        return lambda: self.pool.submit(self._send, places, records)

    def read(self, answer: Any) -> tuple[list[Pairs], int]:
        """The pairs of the `COMPARED` tables, and the number of rows that got an object."""
        layouts = [WITH_VALUES, WITH_VALUES, PAIR]
        tables = [np.frombuffer(it or b"", of) for it, of in zip(answer[1:4], layouts, strict=True)]
        return [(table["left"], table["right"]) for table in tables], len(answer[0]) // 8

    def _connect(self) -> None:
        # The detections are empty at first, and a plan that was made then would scan them for ever.
        options = "-c enable_seqscan=off -c plan_cache_mode=force_generic_plan"
        self.local.connection = psycopg.connect(self.address, options=options)
        self.local.connection.adapters.register_dumper(np.ndarray, ArrayDumper)

    def _send(self, places: dict[str, Any], records: Any) -> Any:
        connection = self.local.connection
        answer = connection.execute(self.match, places, prepare=True, binary=True).fetchone()
        records["object_id"] = np.frombuffer(answer[0], ">i8")
        q3c.copy_records(connection, self.catalog, [records])
        connection.commit()
        return answer


def with_objects(rows: pa.Table) -> pa.Table:
    """The rows, with a column for their objects."""
    return rows.append_column("object_id", rows["id"])
