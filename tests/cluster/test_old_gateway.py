"""A gateway that outlives its cluster leaves alone the new one that takes over the addresses."""

import os
import socket
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

import skyweave
from tests.local_cluster import BINARY, eventually
from tests.skies import all_sky

# A loopback host of this process's own, so that nobody takes a port while its server is down.
HOST = f"127.{os.getpid() >> 8 & 255}.{os.getpid() & 255}.200"
LEDGER, PEERS = f"{HOST}:7001", f"{HOST}:7002"
NODES = [f"{HOST}:{port}" for port in (7011, 7012, 7013)]


def is_listening(address):
    with socket.socket() as caller:
        return caller.connect_ex((HOST, int(address.rpartition(":")[2]))) == 0


class Site:
    """One cluster's folders and secrets, and the address of its gateway."""

    def __init__(self, folder, secrets, port):
        if not secrets.exists():
            subprocess.check_output([BINARY, "secrets", secrets, f"--host={HOST}"])
        self.folder, self.secrets, self.address = folder, f"--secrets={secrets}", f"{HOST}:{port}"
        token = [BINARY, "token", self.secrets, "--user=operator", "--rights=admin"]
        self.token = subprocess.check_output(token, text=True).strip()

    @contextmanager
    def running(self, role, name, address, *flags):
        line = [BINARY, role, f"--name={name}", f"--dir={self.folder / name}", self.secrets]
        with subprocess.Popen([*line, f"--listen={address}", *flags]) as process:
            try:
                eventually(lambda: is_listening(address))
                yield
            finally:
                process.kill()

    def ledger(self):
        member = ["--found", f"--peer-listen={PEERS}", f"--member=a={LEDGER},{PEERS}"]
        return self.running("ledger", "a", LEDGER, *member)

    @contextmanager
    def nodes(self):
        with ExitStack() as servers:
            for number, address in enumerate(NODES):
                rack = f"--rack=r{number}"
                servers.enter_context(self.running("node", f"n{number}", address, rack))
            yield

    @contextmanager
    def ledger_and_nodes(self):
        with self.ledger(), self.nodes():
            yield
        eventually(lambda: not any(map(is_listening, [LEDGER, PEERS])))

    def gateway(self):
        flags = [f"--ledger={LEDGER}", f"--nodes={','.join(NODES)}", "--accept-weaker-promise"]
        return self.running("gateway", "gateway", self.address, *flags, f"--http={HOST}:0")

    def operate(self, *words):
        access = [f"--url=grpc://{self.address}", f"--token={self.token}"]
        return subprocess.run([BINARY, *words, *access], capture_output=True, text=True)

    def health(self):
        """Has the gateway greet every node."""
        return self.operate("health", "--check")

    def store_and_count(self, rows):
        with skyweave.connect(f"grpc://{self.address}", token=self.token, timeout=60) as sky:
            sky.ingest("stars", all_sky(1, rows))
            return sky.search("stars").count()


def labels(site):
    return list(site.folder.glob("n*/segments/cluster-*"))


@pytest.mark.parametrize("new_secrets", ["secrets", "new-secrets"])
def test_a_gateway_that_was_left_running_claims_no_empty_node(tmp_path, new_secrets):
    old = Site(tmp_path / "old", tmp_path / "secrets", 7021)
    new = Site(tmp_path / "new", tmp_path / new_secrets, 7022)
    with old.gateway():
        with old.ledger_and_nodes():
            assert old.store_and_count(10) == 10
        with new.ledger_and_nodes():
            for _ in range(3):
                assert old.health().returncode != 0
            assert list(new.folder.glob("n*/**/cluster-*")) == []
            with new.gateway():
                assert new.store_and_count(20) == 20
                assert len(list(new.folder.glob("n*/**/cluster-*"))) == len(NODES)
                assert old.health().returncode != 0
                eventually(lambda: new.health().returncode == 0)


def test_a_cluster_that_has_none_of_its_disks_leaves_empty_ones_to_the_next(tmp_path):
    old = Site(tmp_path / "old", tmp_path / "secrets", 7021)
    new = Site(tmp_path / "new", tmp_path / "secrets", 7022)
    with ExitStack() as new_servers:
        with old.ledger(), old.gateway():
            with old.nodes():
                assert old.store_and_count(10) == 10
            new_servers.enter_context(new.nodes())
            eventually(lambda: labels(new) or old.health().stdout.count("skyweave join") == 3)
            assert labels(new) == []
        with new.ledger(), new.gateway():
            assert new.store_and_count(20) == 20


def test_one_join_lets_such_a_cluster_take_them_all(tmp_path):
    site = Site(tmp_path / "old", tmp_path / "secrets", 7021)
    replacements = Site(tmp_path / "new", tmp_path / "secrets", 7022)
    with site.ledger(), site.gateway():
        with site.nodes():
            eventually(lambda: site.health().returncode == 0)
        with replacements.nodes():
            eventually(lambda: site.operate("join", NODES[1]).returncode == 0)
            assert site.store_and_count(20) == 20
            assert len(labels(replacements)) == len(NODES)
