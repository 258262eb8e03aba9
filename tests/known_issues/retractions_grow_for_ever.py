"""Every replaced batch stays in each gateway's memory, even once its version has expired.

30,000 batches each replace an earlier one. A gateway that is then started afresh has allocated over
100 bytes more for each. Batches that replace nothing cost it a fifth of that.
"""

import re
import time

import requests

import skyweave
from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster, eventually

KEPT, ROUNDS = 3000, 10


def send(sky, turn):
    futures = []
    for number in range(turn * KEPT, (turn + 1) * KEPT):
        options = {"replaces": f"b-{number - KEPT}"} if turn else {}
        row = {"id": [number + 1], "ra": [10 + number % 97 / 1000], "dec": [10.0]}
        futures.append(sky.submit("night", row, key=f"b-{number}", **options))
    return max(future.result().version for future in futures)


def connect(cluster, name):
    [gateway] = cluster.processes(name=name)
    url = f"grpc://{gateway['address']}"
    return skyweave.connect(url, token=cluster.description["token"], timeout=120)


def weigh(cluster, name, version):
    """The bytes that a gateway allocates if it starts once older versions have expired."""
    cluster.operate("expire", f"--before={version}")
    time.sleep(25)  # Flushing, filing and folding come to rest.
    cluster.send(cluster.processes(name=name))
    cluster.start(cluster.processes(name=name))
    with connect(cluster, name) as sky:
        assert sky.search("night").version == version
    [gateway], sizes = cluster.processes(name=name), []
    with requests.Session() as web:
        web.trust_env = False
        web.headers["Authorization"] = f"Bearer {cluster.description['token']}"
        for _ in range(8):
            time.sleep(0.5)
            metrics = web.get(f"{gateway['http']}/metrics").text
            sizes += re.findall(r"^skyweave_allocated_bytes (\S+)$", metrics, re.MULTILINE)
    return min(map(float, sizes))


def stands(folder):
    with Cluster(folder / "cluster", "--gateways=2", "--collect-after=6") as cluster:
        steward = eventually(lambda: cluster.health()["steward"])
        [other] = {each["name"] for each in cluster.processes(role="gateway")} - {steward}
        with connect(cluster, steward) as sky:
            sky.ingest("night", rows(1), key="first")
            before = weigh(cluster, other, send(sky, 0))
            after = weigh(cluster, other, max(send(sky, turn) for turn in range(1, ROUNDS + 1)))
    each = (after - before) / (KEPT * ROUNDS)
    print(f"a new gateway has {each:.0f} bytes for each replacement that has expired")
    return each > 65


if __name__ == "__main__":
    play(stands)
