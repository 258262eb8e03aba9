"""Times statements that do not fit in memory, in an embedded store and in DuckDB.

python -m bench.statements --scale 0.015
"""

import argparse
import math
import os
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import duckdb

from tests.local_cluster import BINARY

STATEMENTS = {
    "pairs joined to their catalogs": "SELECT avg(o.mag - i.mag) AS answer FROM m"
    " JOIN optical o ON o.id = m.left_id JOIN infrared i ON i.id = m.right_id",
    "distinct ids": "SELECT count(DISTINCT id) AS answer FROM optical",
    "a sort": "SELECT id AS answer, mag FROM optical ORDER BY mag, id",
    "groups": "SELECT avg(nearest) AS answer"
    " FROM (SELECT min(sep_arcsec) AS nearest FROM m GROUP BY left_id)",
}


def command(*words: str) -> None:
    """Runs `skyweave` on the store in the working folder."""
    subprocess.run([BINARY, *words], env=os.environ | {"SKYWEAVE_STORE": "sky"}, check=True)


def timed(answer: Callable[[str], object], statement: str) -> str:
    """The wait and the processor time of one answer."""

    def processor_seconds() -> float:
        return time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    began, spent = time.perf_counter(), processor_seconds()
    answer(statement)
    return f"{time.perf_counter() - began:.2f} s, processor {processor_seconds() - spent:.2f} s"


def compare(scale: str) -> None:
    """Makes a sky, and has each program answer each statement three times, in turns."""
    command("synth", "sky", "files", "--scale", scale)
    threads = len(os.sched_getaffinity(0))
    peer = duckdb.connect(config={"memory_limit": "1GiB", "threads": threads})
    for name in "optical", "infrared":
        command("ingest", name, f"files/{name}")
        peer.sql(f"CREATE VIEW {name} AS FROM 'files/{name}/*.parquet'")
    command("match", "optical", "infrared", "--radius=1", "--save=m")
    command("sql", "SELECT * FROM m", "-o", "m.parquet")
    peer.sql("CREATE VIEW m AS FROM 'm.parquet'")
    for name, statement in 3 * list(STATEMENTS.items()):
        Path("ours.parquet").unlink(missing_ok=True)
        ours = timed(lambda sql: command("sql", sql, "-o", "ours.parquet"), statement)
        theirs = timed(lambda sql: peer.sql(f"COPY ({sql}) TO 'theirs.parquet'"), statement)
        print(f"{name}: {ours}; DuckDB {theirs}", flush=True)
        one, other = (
            peer.sql(f"SELECT answer FROM '{who}.parquet'").fetchnumpy()["answer"]
            for who in ("ours", "theirs")
        )
        assert (
            math.isclose(one[0], other[0], rel_tol=1e-6) if len(one) == 1 else (one == other).all()
        )


def main() -> None:
    """Runs the comparison in an empty folder."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", default="0.015", help="0.015 is 30 million optical rows")
    scale = parser.parse_args().scale
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        compare(scale)


if __name__ == "__main__":
    main()
