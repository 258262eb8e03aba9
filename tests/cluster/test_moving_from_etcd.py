"""A cluster whose ledger ran on etcd moves over when it is started, and keeps all that it had.

One archive is a cluster of commit 9d90355, without its secrets. Its ledger has a checkpoint and
large entries. Its first member was killed before the last four visits, and the others right after
them, so etcd had not yet written those to its databases. `earlier_cluster.py` made the other
two, and describes them.
"""

import json
import re
import shutil
import socket
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

import skyweave
from tests.backup import history
from tests.backup.exact_skies import all_sky, crowds
from tests.cluster import earlier_cluster
from tests.local_cluster import BINARY, BLOCK_PORTS, Cluster, eventually

VERSIONS = [1, 2, 3, 4, 5, 37, 38, 39, 42, 43, 44, 45]
RETRACTED_AT = 40
TRIMMED_ROUNDS = 426
LOWEST_PORT, LOWEST_OUTGOING_PORT = 10_240, 32_768


@pytest.fixture
def folder(request, tmp_path):
    with unpacked(getattr(request, "param", "9d90355"), tmp_path):
        yield tmp_path


@contextmanager
def unpacked(commit, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"cluster-of-{commit}.tar.xz")) as archive:
        archive.extractall(tmp_path)
    subprocess.run([BINARY, "secrets", tmp_path / "secrets"], check=True, capture_output=True)
    # Its own ports may be taken on this machine.
    with claimed_ports() as ports:
        record = tmp_path / "cluster.json"
        text = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda _: str(next(ports)), record.read_text())
        record.write_text(text)
        yield


@contextmanager
def claimed_ports():
    """A block of ports that neither another cluster nor an outgoing connection will take."""
    for first in range(LOWEST_PORT, LOWEST_OUTGOING_PORT, BLOCK_PORTS):
        ports = range(first, first + BLOCK_PORTS)
        with socket.socket(type=socket.SOCK_DGRAM) as claim:
            try:
                claim.bind(("127.0.0.1", first))
                for port in ports:
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield iter(ports)
            return
    pytest.fail("no block of ports is free")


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


@pytest.mark.parametrize("folder", ["5aa71dc"], indirect=True)
def test_an_aged_cluster_gives_the_same_answers_and_takes_new_batches(folder, tmp_path_factory):
    small = {f"small-{number}": crowds(number, 5, 20_000 + 10 * number) for number in range(24)}

    def send_small_batches(sky):
        with ThreadPoolExecutor(8) as pool:
            receipts = pool.map(lambda key: history.send(sky, key, small[key]), small)
            return [history.pairs(receipt.matches["optical"]) for receipt in receipts]

    with skyweave.open(tmp_path_factory.mktemp("new")) as sky:
        version = earlier_cluster.live(sky)
        answers, pairs = history.answers(sky, version), send_small_batches(sky)
    with started(folder) as cluster, cluster.connect() as sky:
        assert history.answers(sky, version) == answers
        assert sky.ingest("wide_late", earlier_cluster.wide(), key="late").version == version - 1
        assert sky.ingest("last", history.NAMES, key="last").version == version
        history.assert_goes_on_from(sky, version, was_restored=False)
        assert send_small_batches(sky) == pairs
        assert cluster.counter("skyweave_grouped_batches_total") > 0
        eventually(lambda: not list(folder.glob("data/*/etcd*")))
        eventually(lambda: pack_formats(folder) == {4})
    with Cluster(folder) as cluster, cluster.connect() as sky:
        assert history.answers(sky, version) == answers
        assert send_small_batches(sky) == pairs
        assert sky.search("seen").count() == 1200 + 5 * len(small)


@pytest.mark.parametrize("folder", ["9d90355-trimmed"], indirect=True)
def test_a_log_of_several_files_that_has_lost_its_first_moves_whole(folder):
    logs = sorted(data(folder, 0).glob("etcd/member/wal/*"))
    assert [int(log.name[:16]) for log in logs] == [1, 2]
    with started(folder) as cluster, cluster.connect() as sky:
        rounds = sky.search("stars").version // 3
        assert sorted(sky.search("stars").to_arrow()["id"].to_pylist()) == list(range(rounds))
        assert rounds == TRIMMED_ROUNDS
        for number in (0, rounds // 2, rounds - 1, rounds):
            receipt = sky.ingest("stars", earlier_cluster.star(number), key=str(number))
            assert receipt.version == 3 * number + 1
        eventually(lambda: not list(folder.glob("data/*/etcd*")))
    assert not any("damaged" in log.read_text() for log in folder.glob("logs/ledger-*"))


def pack_formats(folder):
    formats = set()
    for pack in folder.glob("data/node-*/segments/*.pack"):
        with suppress(FileNotFoundError):
            formats.update(pack.read_bytes()[-2:-1])
    return formats


@pytest.mark.parametrize("is_cold", [False, True])
def test_two_disks_from_before_the_move_return_and_catch_up(folder, is_cold):
    def roll_back():
        for member in [3, 4]:
            shutil.rmtree(data(folder, member))
            data(folder / "before", member).rename(data(folder, member))

    shutil.copytree(folder / "data", folder / "before/data")
    with started(folder) as cluster:
        check(cluster)
        with cluster.connect() as sky:
            sky.ingest("since", all_sky(7, 20))
        if not is_cold:
            members = cluster.processes(name="ledger-3") + cluster.processes(name="ledger-4")
            cluster.send(members)
            roll_back()
            cluster.start(members)
            check(cluster)
    if is_cold:
        roll_back()
    with Cluster(folder) as cluster, cluster.connect() as sky:
        assert sky.search("since").count() == 20
        check(cluster)


def test_a_member_finds_a_damaged_entry_by_itself_and_is_not_moved(folder):
    shutil.rmtree(data(folder, 3))
    database = data(folder, 4) / "etcd/member/snap/db"
    database.write_bytes(database.read_bytes().replace(b"visit-7", b"visit-6"))
    with started(folder) as cluster:
        check(cluster)
    assert "this disk is damaged" in (folder / "logs/ledger-4.log").read_text()


def test_it_moves_though_one_disk_is_empty_and_the_newest_database_is_damaged(folder):
    shutil.rmtree(data(folder, 3))
    database = data(folder, 4) / "etcd/member/snap/db"
    database.write_bytes(database.read_bytes().replace(b"skyweave/entries/", b"skyweave/entrier/"))
    with started(folder) as cluster:
        check(cluster)


@pytest.mark.parametrize("folder", ["5aa71dc"], indirect=True)
def test_damage_that_a_second_member_has_copied_is_outvoted(folder):
    """Member 1 runs on a copy, so its own log cannot vouch for its older entries."""
    shutil.rmtree(data(folder, 4))
    shutil.copytree(data(folder, 1), data(folder, 4))
    first, second = (data(folder, member) / "etcd/member/snap/db" for member in (1, 4))
    damaged = first.read_bytes().replace(b"entries/0000000000000066", b"revoked/0000000000000066")
    first.write_bytes(damaged)
    swapped = {b"ledger-1": b"ledger-4", b"ledger-4": b"ledger-1"}
    second.write_bytes(re.sub(rb"ledger-[14]", lambda name: swapped[name[0]], damaged))
    with started(folder):
        logs = folder.glob("logs/ledger-*")
        founders = {log.stem for log in logs if "starting from this disk" in log.read_text()}
    assert founders and not founders & {"ledger-1", "ledger-4"}


def test_the_old_files_are_all_kept_after_the_move(folder):
    def files(place):
        paths = sorted(folder.glob(f"data/{place}/etcd*/**/*"))
        return [path.read_bytes() for path in paths if path.is_file()]

    before = files("*")
    with started(folder) as cluster:
        check(cluster)
    assert before and files("*/before-the-move") == before


def test_a_move_that_is_interrupted_again_and_again_loses_nothing(folder):
    members = processes(folder, "Ledger")
    listed = [f"--member={of['name']}={of['address']},{of['second_address']}" for of in members]

    def start(number, member):
        ports = [f"--listen={member['address']}", f"--peer-listen={member['second_address']}"]
        places = [f"--dir={data(folder, number)}", f"--secrets={folder / 'secrets'}"]
        line = [BINARY, "ledger", f"--name={member['name']}", *ports, *places, *listed]
        return subprocess.Popen(line, stderr=subprocess.DEVNULL)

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
