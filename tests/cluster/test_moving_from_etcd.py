"""A cluster whose ledger ran on etcd moves over when it is started, and keeps all that it had.

The archive is a cluster of commit 9d90355, without its secrets. Its ledger has a checkpoint and
large entries. Its first member was killed before the last four visits, and the others right after
them, so etcd had not yet written those to its databases.
"""

import json
import re
import shutil
import socket
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from tests.local_cluster import BINARY, Cluster, eventually
from tests.skies import all_sky

VERSIONS = [1, 2, 3, 4, 5, 37, 38, 39, 42, 43, 44, 45]
RETRACTED_AT = 40


@pytest.fixture
def folder(tmp_path):
    with tarfile.open(Path(__file__).with_name("cluster-of-9d90355.tar.xz")) as archive:
        archive.extractall(tmp_path)
    subprocess.run([BINARY, "secrets", tmp_path / "secrets"], check=True, capture_output=True)
    # Its own ports may be taken on this machine.
    with ExitStack() as held:

        def free_address(_):
            listener = held.enter_context(socket.create_server(("127.0.0.1", 0)))
            return f"127.0.0.1:{listener.getsockname()[1]}"

        record = tmp_path / "cluster.json"
        record.write_text(re.sub(r"127\.0\.0\.1:\d+", free_address, record.read_text()))
    return tmp_path


def processes(folder, role):
    record = json.loads((folder / "cluster.json").read_text())
    return [process for process in record["processes"] if process["role"] == role]


def data(folder, member):
    return folder / "data" / f"ledger-{member}"


@contextmanager
def started(folder):
    """`cluster up` waits for the nodes, so it is meanwhile told of their new ports."""
    cluster = Cluster(folder)
    url = f"--url=grpc://{processes(folder, 'Gateway')[0]['address']}"
    token = f"--token={cluster.token('operator', 'admin')}"
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        up = pool.submit(stack.enter_context, cluster)
        for node in processes(folder, "Node"):
            line = [BINARY, "join", node["address"], url, token]
            eventually(lambda line=line: up.done() or not subprocess.run(line).returncode)
        yield up.result()


def check(cluster):
    with cluster.connect() as sky:
        for number, version in enumerate(VERSIONS):
            visits = number + 1 - (version > RETRACTED_AT)
            assert sky.search("stars", at=version).count() == 20 * visits
            again = sky.ingest("stars", all_sky(number, 20, 100 * number), key=f"visit-{number}")
            assert (again.version, again.retracted) == (version, number == 1)
        assert [sky.search(name).count() for name in ["wide0", "wide_late"]] == [3, 3]
        assert sky.ingest("stars", all_sky(99, 20, 9900), key="new").version == VERSIONS[-1] + 1
    eventually(lambda: not list(cluster.folder.glob("data/*/etcd*")))


def test_every_version_key_and_receipt_is_kept_through_the_move_and_a_cold_start(folder):
    for _ in range(2):
        with started(folder) as cluster:
            check(cluster)


def test_it_moves_though_one_disk_is_empty_and_the_newest_database_is_damaged(folder):
    shutil.rmtree(data(folder, 3))
    # Nothing but the other members' databases can show that an entry has been hidden.
    database = data(folder, 4) / "etcd/member/snap/db"
    database.write_bytes(database.read_bytes().replace(b"skyweave/entries/", b"skyweave/entrier/"))
    with started(folder) as cluster:
        check(cluster)


def test_a_move_that_is_interrupted_again_and_again_loses_nothing(folder):
    members = processes(folder, "Ledger")
    listed = [f"--member={of['name']}={of['address']},{of['second_address']}" for of in members]

    def start(number, member):
        ports = [f"--listen={member['address']}", f"--peer-listen={member['second_address']}"]
        places = [f"--dir={data(folder, number)}", f"--secrets={folder / 'secrets'}"]
        line = [BINARY, "ledger", f"--name={member['name']}", *ports, *places, *listed]
        # A site's command line still names its etcd.
        return subprocess.Popen([*line, "--etcd=/usr/local/bin/etcd"], stderr=subprocess.DEVNULL)

    def label():
        path = data(folder, 4) / "label"
        return path.read_bytes() if path.exists() else None

    for seconds in [0, 0.002, 0.005, 0.01, 0.02, 0.04, 0.08]:
        before, running = label(), [start(*each) for each in enumerate(members)]
        try:
            eventually(lambda before=before: label() != before, every_seconds=0.001)
            time.sleep(seconds)
        finally:
            for process in running:
                process.kill()
                process.wait()
    with started(folder) as cluster:
        check(cluster)


def test_nothing_is_moved_or_deleted_until_all_five_members_have_been_started(folder):
    def old_files():
        paths = sorted(folder.glob("data/*/etcd/**/*"))
        return {path: path.read_bytes() for path in paths if path.is_file()}

    before, cluster = old_files(), Cluster(folder)
    try:
        for member in range(4):
            cluster.command("start", f"ledger-{member}")
        log = folder / "logs/ledger-3.log"
        eventually(lambda: "waiting for ledger-4: no quorum" in log.read_text())
        assert old_files() == before and not list(folder.glob("data/ledger-*/label"))
    finally:
        cluster.command("down")
