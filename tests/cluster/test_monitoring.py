"""What a load balancer and Prometheus see of a cluster, and what a monitor's token cannot do."""

import itertools
import json
import re
import signal
import subprocess

import pytest
import requests

import skyweave
from tests.local_cluster import BINARY, Cluster, eventually
from tests.skies import all_sky


class Watcher:
    """Asks one gateway, with a monitor's token."""

    def __init__(self, http, token):
        self.http, self.token = http, token

    def get(self, page):
        return requests.get(self.http + page, auth=("", self.token), timeout=120)

    def series(self, name):
        """Each value by its label's, or by "" if it has no label."""
        pattern = rf'^skyweave_{name}(?:{{\w+="(.*)"}})? (\S+)$'
        found = re.findall(pattern, self.get("/metrics").text, re.MULTILINE)
        return {label: float(value) for label, value in found}

    def value(self, name):
        return self.series(name)[""]

    def down(self, name):
        return {label for label, is_up in self.series(name).items() if not is_up}

    def healthz(self):
        return requests.get(f"{self.http}/healthz", timeout=120).status_code


def watchers(cluster):
    token = cluster.token("prometheus", "monitor")
    return [Watcher(gateway["http"], token) for gateway in cluster.processes(role="gateway")]


@pytest.fixture(scope="module")
def lone(tmp_path_factory):
    """With a second gateway, a slow batch could be sent to both."""
    options = "--nodes=1", "--gateways=1", "--accept-weaker-promise"
    with Cluster(tmp_path_factory.mktemp("lone"), *options) as cluster:
        yield cluster


def test_every_gateway_shows_a_dead_node_a_dead_member_and_a_lost_quorum(tmp_path):
    with Cluster(tmp_path, "--nodes=5", "--gateways=2", "--repair-after=3600") as cluster:
        with cluster.connect() as sky:
            sky.ingest("stars", all_sky(0, 100_000))
        nodes, members = cluster.processes(role="node"), cluster.processes(role="ledger")
        both = watchers(cluster)

        def until(is_so):
            eventually(lambda: all(map(is_so, both)))

        until(lambda of: of.value("healthy") == 1 and of.healthz() == 200)
        until(lambda of: set(of.series("free_bytes")) == {node["name"] for node in nodes})
        until(lambda of: of.series("ledger_member_up") == {m["address"]: 1 for m in members})

        fullest = max(cluster.health()["nodes"], key=lambda node: node["rows"])["name"]
        cluster.send([*cluster.processes(name=fullest), members[0]])
        until(lambda of: of.down("node_up") == {fullest})
        until(lambda of: of.down("ledger_member_up") == {members[0]["address"]})
        until(lambda of: of.value("endangered_segments") > 0 == of.value("unreachable_segments"))
        until(lambda of: of.value("healthy") == 0 and of.healthz() == 200)

        cluster.send(members[1:3])
        until(lambda of: of.healthz() == 503 and of.value("serving") == of.value("healthy") == 0)

        cluster.start([*members[:3], *cluster.processes(name=fullest)])
        until(lambda of: of.value("healthy") == 1 and of.healthz() == 200)

        cluster.send(cluster.processes(role="node"))
        until(lambda of: of.value("unreachable_segments") > 0 and of.healthz() == 503)


def test_each_stored_batch_is_counted_once_and_a_refused_one_is_not(lone):
    [watcher] = watchers(lone)
    before = watcher.value("visit_seconds_count")
    with lone.connect() as sky:
        for seed, rows in enumerate([10, 10, 1, 20_000]):
            sky.ingest("night", all_sky(seed, rows), key=f"visit-{seed}")
        with pytest.raises(skyweave.Conflict):
            sky.ingest("night", all_sky(9, 10), key="visit-0")
    eventually(lambda: watcher.value("visit_seconds_count") == before + 4)
    assert watcher.value("visit_seconds_sum") > 0


def test_the_page_parses_and_names_the_build(lone):
    [watcher] = watchers(lone)
    assert watcher.series("build_info") == {skyweave.__version__: 1}
    page = watcher.get("/metrics").text
    outcome = subprocess.run(["promtool", "check", "metrics"], input=page, text=True)
    # It exits with 3 for matters of style, and with 1 for a page that it cannot read.
    assert outcome.returncode in (0, 3)


def test_a_monitor_sees_the_health_and_nothing_of_its_own_users_tables(lone, tmp_path):
    url, monitor = lone.description["url"], lone.token("vera", "monitor")
    with skyweave.connect(url, lone.token("vera", "read,ingest")) as vera:
        vera.ingest("vera~secret", all_sky(0, 10))
        vera.ingest("public", all_sky(0, 10))
    (tmp_path / "part.csv").write_text("id,ra,dec\n1,10.5,20.5\n")
    lone.operate(
        "ingest", "vera~unfinished", tmp_path / "part.csv", "--key=secret-key", "--part=0/2"
    )

    def run(*arguments):
        line = [BINARY, *arguments, "--url", url, "--token", monitor]
        return subprocess.run(line, capture_output=True, text=True)

    assert lone.health()["unfinished_loads"] == [["vera~unfinished", "secret-key"]]
    assert json.loads(run("health", "--json").stdout)["unfinished_loads"] == [["(hidden)"] * 2]
    for command in ["catalogs"], ["search", "public"], ["queries"], ["drain", "node-0"]:
        assert "lacks the" in run(*command).stderr
    with skyweave.connect(url, monitor) as sky:
        for change in lambda: sky.drop("vera~secret"), lambda: sky.share("vera~secret", "ada"):
            with pytest.raises(skyweave.Denied):
                change()
    watcher = Watcher(lone.description["http"], monitor)
    assert "vera" not in watcher.get("/metrics").text
    for page in "/tap/tables", "/scs/public?RA=0&DEC=0&SR=1", "/metrics/":
        assert watcher.get(page).status_code == 403


def test_in_a_large_cluster_only_one_gateway_calls_the_nodes_for_a_scrape(tmp_path):
    with Cluster(tmp_path, "--nodes=33", "--gateways=2") as cluster:
        both = watchers(cluster)
        eventually(lambda: all(sum(of.series("node_up").values()) == 33 for of in both))
        # Each process has this series, and the gateway's own is among them.
        eventually(lambda: sorted(len(of.series("incarnation")) for of in both) == [1, 34])


def test_a_slow_visit_names_the_node_that_it_waited_for(tmp_path):
    with Cluster(tmp_path, "--nodes=5", "--gateways=1") as cluster, cluster.connect() as sky:
        places = itertools.count()

        def waited_for():
            star = {"id": [1], "ra": [next(places) * 37.0 % 360], "dec": [20.0]}
            return sky.ingest("night", star, key=str(next(places)), timeout=180).waited_for

        def is_named_once_paused():
            cluster.send([node], signal.SIGSTOP)
            named = any(node["address"] in waited_for() for _ in range(10))
            cluster.send([node], signal.SIGCONT)
            return named

        waited_for()
        node = cluster.processes(role="node")[0]
        eventually(is_named_once_paused, every_seconds=1)
        log = tmp_path / "logs" / f"{cluster.processes(role='gateway')[0]['name']}.log"
        eventually(lambda: re.search(f'"waited_for":"[^"]*{node["address"]}', log.read_text()))
