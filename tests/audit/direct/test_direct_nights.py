"""No promise is broken by visits that go straight to the nodes, while machines and senders fail."""

from dataclasses import replace
from functools import partial

import pytest

from tests.audit import tally
from tests.audit.direct import checker
from tests.audit.direct.nights import NIGHTS, audit_briefly, routes
from tests.audit.nights import side_by_side
from tests.audit.record import Drop, Ingest, Query, Retract, Save

pytestmark = pytest.mark.night


@pytest.fixture(scope="module")
def verdicts(tmp_path_factory):
    return side_by_side(
        {name: partial(audit_briefly, tmp_path_factory.mktemp("direct"), name) for name in NIGHTS}
    )


@pytest.mark.parametrize("name", NIGHTS)
def test_no_promise_is_broken_by_direct_visits(verdicts, name):
    assert_passes(verdicts[name].result(), name)


def assert_passes(verdict, name):
    record, violations, _ = verdict
    print(*tally.lines(tally.tally(record)), verdict.explain(), sep="\n")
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
