"""Each rule for Prometheus fires on its fault and then clears, as `promtool test rules` judges."""

import json
import re
import subprocess

import pytest

from tests.documents.reader import ROOT

FOLDER = ROOT / "docs/operating/monitoring"
RULES = FOLDER / "rules.yml"
GATEWAYS, NODES, MEMBERS = ["g1", "g2", "g3"], ["n1", "n2"], ["a", "b", "c", "d", "e"]


def each(name, label, values):
    return [f'{name}{{{label}="{value}"}}' for value in values]


HEALTHY = {
    **dict.fromkeys(["up", "skyweave_serving", "skyweave_healthy"], 1),
    **dict.fromkeys(each("skyweave_node_up", "node", NODES), 1),
    **dict.fromkeys(each("skyweave_ledger_member_up", "member", MEMBERS), 1),
    **dict.fromkeys(each("skyweave_free_bytes", "node", NODES), 300),
    **dict.fromkeys(each("skyweave_stored_bytes", "node", NODES), 700),
    "skyweave_scattered_segments_limit": 100,
}
MEMBERS_DOWN = dict.fromkeys(each("skyweave_ledger_member_up", "member", MEMBERS), 0)
NODE_DOWN = {'skyweave_node_up{node="n1"}': 0}


def missing(percent, nodes):
    """The `nodes` miss so many of each hundred copies."""
    due = dict.fromkeys(each("skyweave_copies_due_total", "node", NODES), 100)
    return due | dict.fromkeys(each("skyweave_copies_missed_total", "node", nodes), percent)


# A counter rises by its number each minute. Any series that is not in HEALTHY is otherwise 0.
FAULTS = {
    "NoQuorum": {**MEMBERS_DOWN, "skyweave_serving": 0},
    "UnreachableSegments": {"skyweave_unreachable_segments": 1},
    "GatewayNotServing": {"skyweave_serving": 0},
    "MergesDisagree": {"skyweave_merges_disagreed_total": 1},
    "GatewayDown": {"up": 0},
    "NodeDown": NODE_DOWN | missing(100, ["n1"]),
    "LedgerMemberDown": {'skyweave_ledger_member_up{member="b"}': 0},
    "EndangeredSegments": {"skyweave_endangered_segments": 40},
    "FaultyDisk": {'skyweave_disk_faulty{node="n1"}': 1},
    "TooFewRacks": {"skyweave_too_few_racks": 1},
    "DiskNearlyFull": {'skyweave_free_bytes{node="n2"}': 170},
    "DiskUnchecked": {'skyweave_unchecked_bytes{node="n2"}': 500},
    "LateBatches": {"skyweave_late_batches": 3},
    "SlowedCatalogs": {"skyweave_slowed_catalogs": 1},
    "ScatteredSegments": {"skyweave_scattered_segments": 81},
    "UnmergeableSegments": {"skyweave_unmergeable_segments": 2},
    "MergesUnseen": {"skyweave_merges_unseen_total": 1},
    "CollectionHeldUp": {"skyweave_held_up_seconds": 1201},
    "Overloaded": {'skyweave_overloads_total{node="n1"}': 5},
    "StandIns": missing(30, ["n2"]),
    "Unhealthy": {"skyweave_healthy": 0},
}


def night(fault, seen_by=GATEWAYS):
    """A sample a minute: ten healthy minutes, forty with the `fault`, and eighty healthy again."""
    for gateway in GATEWAYS:
        for series in HEALTHY | fault:
            usual = HEALTHY.get(series, 0)
            then = fault.get(series, usual) if gateway in seen_by else usual
            values = f"{usual}x9 {then}x39 {usual}x79"
            if "_total" in series:
                values = f"0x9 0+{then}x39 {39 * then}x79"
            name, _, label = series.rstrip("}").partition("{")
            labels = f'job="skyweave",instance="{gateway}",{label}'
            yield {"series": f"{name}{{{labels}}}", "values": values}


def firing(minute, **counts):
    samples = [
        {"labels": f'{{alertname="Skyweave{name}"}}', "value": count}
        for name, count in counts.items()
    ]
    expression = 'count by (alertname) (ALERTS{alertstate="firing"})'
    return {"expr": expression, "eval_time": f"{minute}m", "exp_samples": samples}


def promtool(*arguments):
    outcome = subprocess.run(["promtool", *arguments], capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr


def judge(folder, series, *expected):
    test = {"interval": "1m", "input_series": list(series), "promql_expr_test": expected}
    (folder / "test.json").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    promtool("test", "rules", folder / "test.json")


@pytest.mark.parametrize("name", FAULTS)
def test_a_fault_fires_its_rule_alone_and_once_however_many_gateways_see_it(name, tmp_path):
    count = len(GATEWAYS) if name.startswith("Gateway") else 1
    judge(tmp_path, night(FAULTS[name]), firing(9), firing(48, **{name: count}), firing(125))


def test_a_gateway_that_is_cut_off_is_blamed_and_the_cluster_is_not(tmp_path):
    fault = {**MEMBERS_DOWN, **NODE_DOWN, "skyweave_serving": 0, "skyweave_unreachable_segments": 9}
    judge(tmp_path, night(fault, seen_by=["g2"]), firing(30, GatewayNotServing=1))


def test_a_busy_night_on_which_every_node_misses_a_few_copies_fires_nothing(tmp_path):
    judge(tmp_path, night({**missing(5, NODES), "skyweave_stand_ins_total": 10}), firing(48))


def test_a_recorded_sum_is_not_multiplied_by_the_gateways(tmp_path):
    sums = {
        "sum(job_node:skyweave_free_bytes:min)": 600,
        "sum(job_node:skyweave_node_up:avg)": 2,
        "sum(job:skyweave_endangered_segments:max)": 40,
    }
    expected = [
        {"expr": expression, "eval_time": "30m", "exp_samples": [{"value": value}]}
        for expression, value in sums.items()
    ]
    judge(tmp_path, night(FAULTS["EndangeredSegments"]), *expected)


def test_each_alarm_in_the_manual_has_a_rule_and_each_rule_is_explained_and_tested():
    manual = (ROOT / "docs/operating/operations.md").read_text()
    table = manual.partition("| rule | alarm |")[2].partition("\n\n")[0]
    explained = [re.findall(r"`Skyweave(\w+)`", row) for row in table.splitlines()[2:]]
    rules = set(re.findall(r"alert: Skyweave(\w+)", RULES.read_text()))
    assert all(explained)
    assert {name for row in explained for name in row} == rules == set(FAULTS)


def test_the_settings_and_the_dashboards_queries_are_valid(tmp_path):
    promtool("check", "config", "--syntax-only", FOLDER / "prometheus.yml")
    dashboard = (FOLDER / "dashboard.json").read_text()
    queries = [each["expr"] for of in json.loads(dashboard)["panels"] for each in of["targets"]]
    rules = [{"record": f"query{number}", "expr": query} for number, query in enumerate(queries)]
    (tmp_path / "rules.json").write_text(json.dumps({"groups": [{"name": "a", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "rules.json")
    recorded = set(re.findall(r"record: (\S+)", RULES.read_text()))
    assert set(re.findall(r"job\w*:skyweave\w+:\w+", dashboard)) <= recorded
