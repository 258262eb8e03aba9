"""No promise is broken when machines fail and are short of processor time and disk as well."""

from functools import partial

import pytest

from tests.audit import nights, test_nights
from tests.audit.direct import nights as direct
from tests.audit.direct import test_direct_nights
from tests.audit.starving import CORES_PER_STARVED_NIGHT, busy_disk, on_few_cores

pytestmark = pytest.mark.night

# By name, how each night is played and judged, which is just as when it is not starved.
NIGHTS = {
    "outages": (nights.audit, test_nights.assert_passes),
    "three racks": (direct.audit_briefly, test_direct_nights.assert_passes),
    "five racks": (direct.audit_briefly, test_direct_nights.assert_passes),
}


@pytest.fixture(scope="module")
def verdicts(tmp_path_factory):
    plays = {
        name: partial(
            on_few_cores, number, partial(audit, tmp_path_factory.mktemp("starved"), name)
        )
        for number, (name, (audit, _)) in enumerate(NIGHTS.items())
    }
    with busy_disk(tmp_path_factory.mktemp("rivals")):
        return nights.side_by_side(plays, CORES_PER_STARVED_NIGHT)


@pytest.mark.parametrize("name", NIGHTS)
def test_no_promise_is_broken_on_a_starved_machine(verdicts, name):
    _, assert_passes = NIGHTS[name]
    assert_passes(verdicts[name].result(), name)
