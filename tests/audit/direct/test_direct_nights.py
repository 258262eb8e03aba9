"""No promise is broken by visits that go straight to the nodes, while machines and senders fail."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import pytest

from tests.audit.direct import checker
from tests.audit.direct.nights import NIGHTS, audit, routes, summary
from tests.audit.record import Drop, Ingest, Query, Retract, Save

CORES_PER_NIGHT = 4


@pytest.fixture(scope="module")
def verdicts(tmp_path_factory):
    count = max(1, min(len(NIGHTS), os.cpu_count() // CORES_PER_NIGHT))
    with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool:
        return {
            name: pool.submit(audit, tmp_path_factory.mktemp("direct"), night, seed, night.faults)
            for seed, (name, night) in enumerate(NIGHTS.items(), 1)
        }


@pytest.mark.parametrize("name", NIGHTS)
def test_no_promise_is_broken_by_direct_visits(verdicts, name):
    record, violations = verdicts[name].result()
    print(*summary(record), sep="\n")
    assert violations == []
    assert {fault.kind for fault in record.faults} == set(NIGHTS[name].faults)
    assert routes(record)["direct"] > routes(record)["other"]
    for kind in (Retract, Drop, Save):
        assert any(call.error is None for call in record.only(kind))


def test_senders_are_killed_and_paused_in_mid_visit(verdicts):
    blows = [blow for each in verdicts.values() for blow in each.result().record.sender_blows]
    assert {blow == "kill" for blow in blows} == {True, False}


def test_a_falsified_night_is_caught_out(verdicts):
    record = verdicts["three racks"].result().record
    receipts = [call for call in record.only(Ingest) if call.is_direct]
    visit = next(call for call in receipts if len(call.matches.get("text_night", [])))
    counts = (call for call in record.only(Query) if isinstance(call.answer, int))
    count = next(call for call in counts if any(call.question.conditions))
    lies = {
        "matches": replace(visit, matches={k: pairs[1:] for k, pairs in visit.matches.items()}),
        "exact": replace(count, answer=count.answer + 1),
        "explicit": replace(visit, error="NotFound", version=None, radii_arcsec={"plates": 1.0}),
    }
    violations = checker.check(replace(record, calls=[*record.calls, *lies.values()]))
    for promise, lie in lies.items():
        assert any(each.promise == promise and each.call is lie for each in violations), promise
