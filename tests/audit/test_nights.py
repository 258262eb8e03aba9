"""No promise is broken while machines fail."""

import pytest

from tests.audit.chores import BACK_UP_SECONDS, BACK_UPS, EXPIRIES
from tests.audit.faults import FAULTS
from tests.audit.floods import FLOODS
from tests.audit.nights import NIGHTS
from tests.audit.record import Drop, Ingest, Lookup, Query, Reread, Retract, Save, Select

pytestmark = pytest.mark.night


def test_the_nights_meet_every_fault():
    kinds = {kind for kinds in NIGHTS.values() for kind in kinds}
    assert kinds - EXPIRIES.keys() - BACK_UPS.keys() - FLOODS.keys() == FAULTS.keys()


@pytest.mark.parametrize("name", NIGHTS)
def test_no_promise_is_broken_while_machines_fail(nights, name):
    assert_passes(nights[name].result(), name)


def assert_passes(verdict, name):
    record, violations, _ = verdict
    print(verdict.explain())
    assert violations == []
    assert {fault.kind for fault in record.faults} == set(NIGHTS[name])
    for kind in (Retract, Drop, Select, Save, Reread):
        assert any(call.error is None for call in record.only(kind))


def test_gateways_are_struck_with_commits_under_way(nights):
    for night in nights.values():
        record = night.result().record
        for fault in record.faults:
            if "mid-commit" in fault.kind:
                [blow] = (blow for blow in record.gateway_blows if fault.overlaps(blow))
                assert any(map(blow.overlaps, record.only(Ingest)))


def test_the_analysts_meet_what_they_are_there_for(nights):
    records = [night.result().record for night in nights.values()]
    selects = [call for record in records for call in record.only(Select)]
    assert any(call.is_by_flight and call.answer for call in selects)
    assert any(call.error == "Cancelled" for call in selects)
    assert any(call.message.startswith("overloaded:") for call in selects)
    errors = {call.error for record in records for call in record.only(Save)}
    assert errors >= {None, "Conflict", "OutcomeUnknown"}


def test_the_chores_get_done(nights):
    expiry, back_ups = (nights[name].result().record for name in ("expiry", "back-ups"))
    assert any(call.is_expired for call in expiry.only(Lookup))
    restored = [call for call in back_ups.only(Query) if call.timeout_seconds == BACK_UP_SECONDS]
    assert any(call.error is None for call in restored)
