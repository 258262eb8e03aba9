"""Makes an archive of a cluster with an earlier build, whose ledger ran on etcd.

Run it with that build's package on the path, and with etcd 3.4.23 beside that build's command:

    python -m tests.cluster.earlier_cluster OLD/bin/skyweave cluster-of-COMMIT.tar.xz

etcd has then taken two snapshots and compacted its database. `ledger-1` runs on a copy of another
member's database. `ledger-0` has taken such a copy and never run on it, so it still has its own
data in `etcd.previous`. All the processes are killed right after the last batch.

With `trimmed` as a third argument, catalogs are instead created and dropped until etcd's log has
filled two files on every member, and the first has been deleted.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa

from tests.backup import history
from tests.local_cluster import Cluster, eventually


def wide():
    """A star whose columns have so much description that its entry is stored in chunks."""
    table = pa.table({"id": [1], "ra": [1.0], "dec": [1.0]})
    for number in range(20):
        field = pa.field(f"c{number}", pa.int64(), metadata={"description": "x" * 15_000})
        table = table.append_column(field, [[1]])
    return table


def live(sky, meanwhile=lambda: None):
    """Leaves a checkpoint, and small and large entries after it. Returns the last version."""
    for number in range(4):
        sky.ingest(f"wide{number}", wide())
    history.live(sky)
    meanwhile()
    sky.ingest("wide_late", wide(), key="late")
    return sky.ingest("last", history.NAMES, key="last").version


def age(cluster, sky):
    def restart(name):
        cluster.send(cluster.processes(name=name))
        subprocess.run([cluster.binary, "cluster", "start", "--dir", cluster.folder, name])

    restart("ledger-1")
    # Each query writes to etcd's log.
    while len(list(cluster.folder.glob("data/ledger-[234]/etcd/member/snap/*.snap"))) < 6:
        sky.search("names").count()
    time.sleep(35)

    record = cluster.folder / "cluster.json"
    text, failing = record.read_text(), cluster.folder / "failing-etcd"
    etcd = json.loads(text)["etcd"]
    failing.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {etcd} --version\n')
    failing.chmod(0o755)
    record.write_text(text.replace(etcd, str(failing)))
    restart("ledger-0")
    folder = cluster.folder / "data/ledger-0"
    eventually(lambda: all((folder / name).exists() for name in ["etcd.previous", "etcd"]))
    record.write_text(text.replace(etcd, "/usr/local/bin/etcd"))


def trim(cluster, sky):
    """Each round adds one star, whose id and key are its number, and takes three versions."""
    number = 0
    while list(cluster.folder.glob("data/*/etcd/member/wal/0000000000000000-*")):
        is_long_enough = len(list(cluster.folder.glob("data/*/etcd/member/wal/*2-*.wal"))) == 5
        sky.ingest("stars", star(number), key=str(number))
        sky.ingest("wide", star(0) if is_long_enough else wide())
        sky.expire(sky.drop("wide"))
        number += 1
        time.sleep(is_long_enough)


def star(number):
    return {"id": [number], "ra": [1.0], "dec": [1.0]}


def main(binary, archive, kind="aged"):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        options = ["--nodes=5", "--racks=5", "--gateways=1"]
        with Cluster(folder, *options, binary=binary) as cluster, cluster.connect() as sky:
            if kind == "trimmed":
                trim(cluster, sky)
            else:
                live(sky, lambda: (age(cluster, sky), cluster.start([])))
            cluster.send([process for process in cluster.processes() if process["pid"]])
        for spare in folder.glob("data/*/etcd*/member/wal/*.tmp"):
            spare.unlink()
        # etcd fills its log with 64 MB of zeros in advance.
        for log in folder.glob("data/*/etcd*/member/wal/*.wal"):
            log.write_bytes(log.read_bytes().rstrip(b"\0") + bytes(4096))
        line = ["tar", "--owner=0", "--group=0", "--numeric-owner", "--use-compress-program=xz -9"]
        subprocess.run([*line, "-cf", archive, "-C", folder, "cluster.json", "data"], check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
