"""Makes `verdicts-of-5727d02d.tar.xz`, whose entries today's rules would judge otherwise.

Run it with that commit's Python:

    OLD/bin/python -m tests.backup.old_verdicts verdicts-of-5727d02d.tar.xz

The archive has a `store` and a `cluster`, which were killed with those entries after their
checkpoints, and a back-up of the store in `vault`. `told.json` has what each of them listed.
"""

import json
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skyweave
from tests.backup.late_sender import admin_token
from tests.cluster.ambush import Ambush
from tests.cluster.earlier_cluster import wide
from tests.local_cluster import BINARY, Cluster
from tests.web.sites import serve

MIB = 1 << 20


def rows(count, width=0, first_id=0):
    ids = range(first_id, first_id + count)
    place = {"ra": [10 + number / 1000 for number in ids], "dec": [20.0] * count}
    return pa.table({"id": ids, **place, "note": ["x" * width] * count})


def connect(url, secrets, user):
    line = [BINARY, "token", "--secrets", secrets, "--user", user, "--rights=read,ingest"]
    return skyweave.connect(url, subprocess.check_output(line, text=True).strip())


def listing(sky):
    """The batches of each table, as JSON would have them."""

    def batches(name):
        return [[each.key, each.version, each.rows, each.retracted] for each in sky.batches(name)]

    names = ["vera~sources", "ben~alerts", "eve~targets", "spoilt"]
    return {name: batches(name) for name in names}


def outgrow_a_checkpoint(sky):
    for number in range(5):
        sky.ingest(f"wide{number}", wide())


def live(url, secrets):
    operator = skyweave.connect(url, admin_token(secrets))
    vera, ben, eve, ada = (connect(url, secrets, user) for user in ("vera", "ben", "eve", "ada"))

    operator.set_quota("vera", 9 * MIB)
    vera.ingest("vera~sources", rows(10), key="first", associate=1)
    matched = {"match": "vera~sources", "radius": 1, "associate": 1}
    vera.ingest("vera~sources", rows(1200, 10_000), key="over the quota", **matched)

    operator.set_quota("ben", 16 * MIB)
    ben.ingest("ben~alerts", rows(3000), key="narrow")
    ben.ingest("ben~alerts", rows(100, 100_000), key="wide")
    ben.retract("ben~alerts", "wide")
    with pytest.raises(skyweave.Denied):
        ben.ingest("ben~alerts", rows(100, 100_000), key="refused")

    for name in "eve~targets", "eve~later":
        eve.ingest(name, rows(1))
        eve.share(name, "ada", write=True)
        with closing(Ambush(url.removeprefix("grpc://"))) as ambush:

            def begin_load(name=name):
                ada.ingest(name, rows(1), key="load", part=(0, 2))

            ambush.set(name, begin_load, holds=True, after=1)
            connect(ambush.url, secrets, "eve").drop(name)
    eve.ingest("eve~targets", rows(2), key="anew")
    ada.ingest("eve~targets", rows(3), key="by an old grant")

    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        pq.write_table(rows(1).append_column("mag\0\0", [[{"g\0": 3}]]), file.name)
        vera.ingest("spoilt", Path(file.name), key="padded")
    return listing(operator)


def main(archive):
    with tempfile.TemporaryDirectory() as name:
        folder, told = Path(name), {}
        with skyweave.open(folder / "store") as sky:
            outgrow_a_checkpoint(sky)
        admin_token(folder / "secrets")
        with serve(folder / "store", "--secrets", folder / "secrets") as server:
            told["store"] = told["vault"] = live(server["url"], folder / "secrets")
            access = ["--url", server["url"], "--token", admin_token(folder / "secrets")]
            subprocess.run([BINARY, "backup", folder / "vault", *access], check=True)
        with Cluster(folder / "cluster", "--nodes=5", "--racks=5", "--gateways=1") as cluster:
            outgrow_a_checkpoint(cluster.connect())
            time.sleep(20)
            told["cluster"] = live(cluster.description["url"], cluster.folder / "secrets")
            cluster.send([process for process in cluster.processes() if process["pid"]])
        (folder / "told.json").write_text(json.dumps(told))
        line = ["tar", "-S", "--owner=0", "--group=0", "--use-compress-program=xz -9"]
        kept = ["store", "vault", "cluster/cluster.json", "cluster/data", "told.json"]
        subprocess.run([*line, "-cf", archive, "-C", folder, *kept], check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
