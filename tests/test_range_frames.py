"""A `RANGE` frame holds the right rows even where its bounds lie beyond its key's type."""

from datetime import date, datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from math import inf

import numpy as np
import pyarrow as pa
import pytest

import skyweave

ORDERS = [f"{way} NULLS {nulls}" for way in ("ASC", "DESC") for nulls in ("FIRST", "LAST")]
INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]

# A negative offset stands for PRECEDING, and a positive one for FOLLOWING.
FRAMES = [(-3, -1), (0, 5000), (1, 3), (-inf, -2), (2, inf), (-(10**18), 10**18), (300, 70_000)]
FRAMES += [(Decimal("-1.5"), Decimal("0.5"))]


def near_both_ends(least, most, step=1):
    return [least, least + step, least + 5 * step, None, most - 2 * step, most, most, None]


KEYS = {
    name: pa.array(near_both_ends(np.iinfo(name).min, np.iinfo(name).max), name)
    for name in INTEGERS
}
KEYS["small decimal"] = pa.array(
    near_both_ends(Decimal("-99.9"), Decimal("99.9"), Decimal("0.5")), pa.decimal128(3, 1)
)
KEYS["large decimal"] = pa.array(near_both_ends(1 - 10**38, 10**38 - 1), pa.decimal128(38, 0))


def table(keys):
    ids = np.arange(len(keys))
    return pa.table({"id": ids, "ra": 40.0 * ids, "dec": 0.0 * ids, "k": keys})


def window(order, frame, spell="{}"):
    def bound(offset):
        size = "UNBOUNDED" if abs(offset) == inf else spell.format(abs(offset))
        return f"{size} {'PRECEDING' if offset < 0 else 'FOLLOWING'}"

    return f"(ORDER BY k {order} RANGE BETWEEN {bound(frame[0])} AND {bound(frame[1])})"


def expected_sizes(keys, order, frame):
    """By exact arithmetic. A null is infinitely far away, so no offset moves it or reaches it."""
    way, null = -1 if "DESC" in order else 1, -inf if "FIRST" in order else inf
    places = [null if key is None else way * Fraction(key) for key in keys]

    def size(own):
        start, end = (offset if abs(offset) == inf else own + Fraction(offset) for offset in frame)
        return sum(start <= other <= end for other in places)

    return list(map(size, places))


def sizes(sky, catalog, windows):
    counts = ", ".join(f"count(*) OVER {each} AS n{place}" for place, each in enumerate(windows))
    answer = sky.sql(f"SELECT {counts} FROM {catalog} ORDER BY id").to_arrow()
    return list(answer.to_pydict().values())


@pytest.mark.parametrize("kind", KEYS)
def test_a_frame_of_numbers_is_exact_at_both_ends_of_their_type(sky, stored, kind):
    catalog, keys = stored(table(KEYS[kind])), KEYS[kind].to_pylist()
    for order in ORDERS:
        found = sizes(sky, catalog, [window(order, frame) for frame in FRAMES])
        assert found == [expected_sizes(keys, order, frame) for frame in FRAMES], order


def test_a_named_window_and_a_computed_key_are_exact_too(sky, stored):
    catalog = stored(table(pa.array([1, 2**63 - 2, None])))
    for key, expected in [
        ("k", [1, 1, 1]),
        ("max(k)", [1, 1, 1]),
        ("CASE WHEN id = 0 THEN 0 ELSE id * 2.6 END", [2, 2, 1]),
    ]:
        answer = sky.sql(
            f"""SELECT count(*) OVER w AS n FROM {catalog} GROUP BY id, k
                WINDOW w AS (ORDER BY {key} RANGE BETWEEN CURRENT ROW AND 5 FOLLOWING)
                ORDER BY id"""
        )
        assert answer.to_arrow()["n"].to_pylist() == expected, key


@pytest.mark.parametrize(
    ("keys", "too_far"),
    [
        (pa.array([datetime(2200, 1, 1), None], pa.timestamp("ns")), "100 years"),
        (pa.array([datetime(2200, 1, 1), None], pa.timestamp("ms", "UTC")), "900000 years"),
        (pa.array([date(2200, 1, 1), None]), "900000 years"),
    ],
    ids=["nanoseconds", "milliseconds", "date"],
)
def test_a_frame_that_passes_the_last_time_of_its_type_is_refused(sky, stored, keys, too_far):
    catalog = stored(table(keys))
    for frame in [
        f"ASC RANGE BETWEEN CURRENT ROW AND INTERVAL '{too_far}' FOLLOWING",
        f"DESC RANGE INTERVAL '{too_far}' PRECEDING",
    ]:
        with pytest.raises(skyweave.InvalidInput, match="write UNBOUNDED"):
            sizes(sky, catalog, [f"(ORDER BY k {frame})"])


def test_a_frame_of_times_may_reach_far_where_their_type_has_room(sky, stored):
    days = [0, 1, 30_000, None]
    times = [None if day is None else datetime(2150, 1, 1) + timedelta(day) for day in days]
    catalog = stored(table(pa.array(times, pa.timestamp("ns"))))
    cases = [("ASC NULLS FIRST", (-40_000, 1)), ("DESC NULLS LAST", (-1, 40_000))]
    found = sizes(sky, catalog, [window(*case, spell="INTERVAL '{} days'") for case in cases])
    assert found == [expected_sizes(days, *case) for case in cases]


@pytest.mark.parametrize("key", [None, np.nan, inf])
@pytest.mark.parametrize("order", ["ASC", "DESC"])
def test_peers_share_a_frame_though_they_come_in_several_batches(sky, key, order):
    rows = {"k": pa.array([key] * 9000 + [1.0, 2.0], pa.float64())}
    frame = f"ORDER BY k {order} RANGE BETWEEN 7 PRECEDING AND 1 PRECEDING"
    text = f"SELECT DISTINCT count(*) OVER ({frame}) AS n FROM t ORDER BY n"
    assert sky.sql(text, tables={"t": rows}).to_arrow()["n"].to_pylist() == [0, 1, 9000]
