"""Starting each engine on a sky, and giving it an empty catalog for each play."""

import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

import skyweave
from bench.camera import senders
from bench.camera.work import REFERENCE_COLUMNS
from bench.night.engines import TIMEOUT_S
from bench.peers.files import CATALOGS, COLUMNS
from bench.peers.runners import q3c


class Engine(NamedTuple):
    """A running engine."""

    begin: Callable[[str, pa.Table], Callable[[], senders.Sender]]
    """Makes a catalog for rows like these, and gives what connects a process to it."""

    detectors_in_a_call: tuple[int, ...]
    """The ways of batching that are tried."""


@contextmanager
def _q3c(binary: Path, folder: Path, sky: Path, processes: int) -> Iterator[Engine]:
    def begin(catalog: str, rows: pa.Table) -> Callable[[], senders.Sender]:
        connection = runner.connections[0]
        q3c.create_table(connection, catalog, senders.with_objects(rows).schema)
        q3c.create_table(connection, f"{catalog}_objects", rows.select(COLUMNS).schema)
        for table in (catalog, f"{catalog}_objects"):
            connection.execute(f"CREATE INDEX ON {table} (q3c_ang2ipix(ra, dec))")
        connection.execute("CHECKPOINT")
        # Two connections a core, so that one works while the other waits for the disk.
        return partial(senders.Q3C, catalog, runner.address, -(-2 * runner.cores // processes))

    with closing(q3c.Runner(folder)) as runner:
        runner.columns = (*COLUMNS, *REFERENCE_COLUMNS)
        runner.load(sky)
        yield Engine(begin, (1, 4, 16))


def _skyweave(url: str, token: str, sky: Path) -> Engine:
    with skyweave.connect(url, token, progress=False) as store:
        for name in CATALOGS:
            store.ingest(name, str(sky / name), key=name, timeout=TIMEOUT_S)
    return Engine(lambda catalog, _: partial(senders.Skyweave, catalog, url, token), (1, 16))


@contextmanager
def _served(binary: Path, folder: Path, sky: Path, processes: int) -> Iterator[Engine]:
    skyweave.open(folder).close()
    serve = [str(binary), "serve", f"--store={folder}", "--http=127.0.0.1:0", "--json"]
    with subprocess.Popen(serve, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as server:
        try:
            assert server.stdout
            served = json.loads(server.stdout.readline())
            yield _skyweave(served["url"], served["token"], sky)
        finally:
            server.terminate()


@contextmanager
def _cluster(binary: Path, folder: Path, sky: Path, processes: int) -> Iterator[Engine]:
    up = [str(binary), "cluster", "up", f"--dir={folder}", "--nodes=5", "--json"]
    cluster = json.loads(subprocess.check_output(up))
    try:
        yield _skyweave(cluster["url"], cluster["token"], sky)
    finally:
        subprocess.run([binary, "cluster", "down", "--dir", folder], check=True)


ENGINES = {"q3c": _q3c, "served": _served, "cluster": _cluster}
