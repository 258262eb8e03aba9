"""No promise is broken while machines fail."""

import pytest

from tests.audit import report
from tests.audit.faults import FAULTS
from tests.audit.nights import NIGHTS
from tests.audit.record import Drop, Ingest, Retract


def test_the_nights_meet_every_fault():
    assert {kind for kinds in NIGHTS.values() for kind in kinds} == FAULTS.keys()


@pytest.mark.parametrize("name", NIGHTS)
def test_no_promise_is_broken_while_machines_fail(nights, name):
    record, violations = nights[name].result()
    print(*report.summary(record), sep="\n")
    assert violations == []
    assert {fault.kind for fault in record.faults} == set(NIGHTS[name])
    for kind in (Retract, Drop):
        assert any(call.error is None for call in record.only(kind))


def test_gateways_are_struck_with_commits_under_way(nights):
    for night in nights.values():
        record = night.result().record
        for fault in record.faults:
            if "mid-commit" in fault.kind:
                [blow] = (blow for blow in record.gateway_blows if fault.overlaps(blow))
                assert any(map(blow.overlaps, record.only(Ingest)))
