"""No condition, however large, can bring down the process that plans it."""

import pytest

import skyweave
from tests.skies import all_sky

HUGE = {
    "alternatives": " or ".join(f"id={number}" for number in range(2000)),
    "sums": "id" + "+1" * 20_000 + ">0",
    "brackets": "(" * 5000 + "id>0" + ")" * 5000,
    "negations": "not " * 5000 + "id>0",
    "text": "repeat('x', 2000000000) = 'y'",
}


@pytest.mark.parametrize("kind", HUGE)
def test_a_condition_too_large_to_plan_is_refused(sky, stored, kind):
    with pytest.raises(skyweave.InvalidInput, match="condition"):
        sky.search(stored(all_sky(1, 10)), where=HUGE[kind]).count()


def test_a_long_list_and_the_deepest_sum_allowed_are_answered(sky, stored):
    stars = stored(all_sky(1, 100))
    odd = ", ".join(str(number) for number in range(-9999, 10_000, 2))
    assert sky.search(stars, where=f"id in ({odd})").count() == 50
    assert sky.search(stars, where="id" + "+1" * 250 + ">339").count() == 10
