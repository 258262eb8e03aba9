"""Keys, certificates and tokens are replaced and revoked while the cluster runs."""

import itertools
import re
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest

import skyweave
from tests.local_cluster import BINARY, Cluster, eventually


def secrets(step, cluster):
    line = [BINARY, "secrets", step, cluster.folder / "secrets"]
    return subprocess.run(line, capture_output=True, text=True, check=False)


def connect(cluster, token, url=None):
    url, authority = url or cluster.description["url"], cluster.description.get("authority")
    return skyweave.connect(url, token, authority=authority, progress=False)


def each_gateway(cluster):
    scheme, addresses = cluster.description["url"].split("://")
    return [f"{scheme}://{address}" for address in addresses.split(",")]


def refusal(cluster, token, url):
    with connect(cluster, token, url) as sky:
        try:
            sky.search("stars").count()
        except skyweave.Denied as denial:
            return str(denial)


def distrust(page, authority):
    try:
        urllib.request.urlopen(page, context=authority).close()
    except OSError as error:
        return str(error)


def stars(count):
    places = np.random.default_rng(1).uniform(10, 12, (2, 5000))[:, :count]
    return {"id": np.arange(count), "ra": places[0], "dec": places[1]}


@contextmanager
def sending(sky, receipts):
    """Sends visits and small batches, each of which must be stored and matched."""

    def send(count):
        while not has_ended.is_set():
            key = str(next(numbers) + first)
            receipt = sky.ingest("night", stars(count), key=key, match="stars", radius=0.01)
            assert len(receipt.matches["stars"]) == count
            receipts.append(receipt)

    has_ended, numbers, first = threading.Event(), itertools.count(), len(receipts)
    with ThreadPoolExecutor() as pool:
        senders = [pool.submit(send, count) for count in (5000, 50)]

        def until_a_visit_goes_straight_to_the_nodes():
            def has_gone():
                for sender in senders:
                    assert not sender.done(), sender.exception()
                return any("route" in receipt.timings for receipt in receipts[since:])

            since = len(receipts) + len(senders)
            eventually(has_gone)

        try:
            yield until_a_visit_goes_straight_to_the_nodes
        finally:
            has_ended.set()
    for sender in senders:
        sender.result()


def test_all_secrets_are_replaced_during_a_night_and_no_batch_fails(tmp_path):
    with Cluster(tmp_path, "--gateways=2", "--tls") as cluster:
        folder, receipts = tmp_path / "secrets", []
        before = {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
        old_token, gateways = cluster.description["token"], each_gateway(cluster)
        (old_pem := tmp_path / "old.pem").write_bytes((folder / "authority.pem").read_bytes())
        old_authority = ssl.create_default_context(cafile=folder / "authority.pem")
        page = cluster.processes(role="gateway")[0]["http"] + "/healthz"
        assert "rotate` first" in secrets("retire", cluster).stderr

        with connect(cluster, old_token) as sky:
            sky.ingest("stars", stars(5000))
            with sending(sky, receipts) as until_direct:
                until_direct()
                assert secrets("rotate", cluster).returncode == 0
                new_token = cluster.token("admin", "admin")
                eventually(lambda: not any(refusal(cluster, new_token, at) for at in gateways))
                until_direct()
        assert "rotated already" in secrets("rotate", cluster).stderr
        assert not distrust(page, old_authority)

        with connect(cluster, new_token) as sky:
            with sending(sky, receipts) as until_direct:
                until_direct()
                assert secrets("retire", cluster).returncode == 0
                eventually(lambda: all(refusal(cluster, old_token, at) for at in gateways))
                until_direct()
            assert sky.search("night").count() == sum(receipt.rows for receipt in receipts)
        time.sleep(1.1)  # A certificate is read again when it is used, if it is a second old.
        assert "CERTIFICATE_VERIFY_FAILED" in distrust(page, old_authority)
        with pytest.raises(skyweave.Unavailable, match=r"use the cluster's current authority\.pem"):
            skyweave.connect(gateways[0], new_token, authority=old_pem, timeout=20).catalogs()
        after = b"".join(path.read_bytes() for path in folder.rglob("*") if path.is_file())
        assert not [path for path, secret in before.items() if secret in after]

        cluster.send(member := cluster.processes(role="ledger")[:1])
        cluster.start(member)
        eventually(lambda: cluster.status()["healthy"])


def test_a_revoked_token_stops_on_every_gateway_and_stays_so_after_a_restore(tmp_path):
    with Cluster(tmp_path / "first", "--gateways=2") as cluster:
        line = [BINARY, "token", "--secrets", cluster.folder / "secrets", "--user=vera"]
        made = subprocess.run([*line, "--rights=read"], capture_output=True, text=True, check=True)
        leaked, (its_id,) = made.stdout.strip(), re.findall(r"[0-9a-f]{16}", made.stderr)
        other, third, gateways = cluster.token("vera"), cluster.token("vera"), each_gateway(cluster)
        with cluster.connect() as sky:
            sky.ingest("stars", stars(10))
        assert not any(refusal(cluster, leaked, at) for at in gateways)

        as_vera = [BINARY, "token", "revoke", its_id, "--url", gateways[0], "--token", other]
        assert "admin right" in subprocess.run(as_vera, capture_output=True, text=True).stderr
        assert "names no token" in cluster.operate("token", "revoke", "4f1c", check=False).stderr
        cluster.operate("token", "revoke", its_id)
        cluster.operate("token", "revoke", third)

        def check(site):
            for at in each_gateway(site):
                assert its_id in refusal(site, leaked, at)
                assert "revoked" in refusal(site, third, at)
                assert not refusal(site, other, at)

        eventually(lambda: all(refusal(cluster, third, at) for at in gateways))
        check(cluster)
        cluster.send(restarted := cluster.processes(role="gateway"))
        cluster.start(restarted)
        check(cluster)
        cluster.operate("backup", tmp_path / "backup")

    (tmp_path / "second").mkdir()
    (cluster.folder / "secrets").rename(tmp_path / "second/secrets")
    with Cluster(tmp_path / "second", "--gateways=1") as restored:
        restored.operate("restore", tmp_path / "backup")
        check(restored)


def test_a_gateway_that_has_not_read_the_ledger_shows_a_revoked_token_nothing(tmp_path):
    with Cluster(tmp_path, "--gateways=1") as cluster:
        leaked, [gateway] = cluster.token("vera"), cluster.processes(role="gateway")
        cluster.operate("token", "revoke", leaked)
        cluster.send([gateway, *cluster.processes(role="ledger")])
        cluster.start([gateway])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for page in ["metrics?cluster=false", "tap/async"]:
            with pytest.raises(urllib.error.HTTPError, match="503"):
                opener.open(f"{gateway['http']}/token/{leaked}/{page}")
