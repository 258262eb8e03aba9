"""Variances, correlations and percentiles are right in groups, in windows and across pieces."""

import statistics

import numpy as np
import pyarrow as pa
import pytest

from tests.skies import all_sky

ROWS = 3000
_RANDOM = np.random.default_rng(1)
_HOURS = _RANDOM.random(ROWS) * 3
STAR, JD = np.arange(ROWS) // 30, 2_460_000.5 + _HOURS / 24
MAG = 15 + 0.1 * _HOURS + _RANDOM.normal(0, 0.03, ROWS)

# Each is given the magnitudes, and the dates without their large part.
STATISTICS = {
    "corr(mag, jd)": statistics.correlation,
    "regr_r2(mag, jd)": lambda mag, day: statistics.correlation(mag, day) ** 2,
    "regr_slope(mag, jd)": lambda mag, day: statistics.linear_regression(day, mag).slope,
    "regr_intercept(mag, jd - 2460000)": lambda mag, day: statistics.linear_regression(day, mag)[1],
    "covar_samp(mag, jd)": statistics.covariance,
    "covar_pop(mag, jd)": lambda mag, day: statistics.covariance(mag, day) * (1 - 1 / len(mag)),
    "var(jd)": lambda mag, day: statistics.variance(day),
    "var_pop(jd)": lambda mag, day: statistics.pvariance(day),
    "stddev(jd)": lambda mag, day: statistics.stdev(day),
    "stddev_pop(jd)": lambda mag, day: statistics.pstdev(day),
}


@pytest.fixture(scope="module")
def curves(stored):
    places = {name: all_sky(1, ROWS)[name] for name in ("ra", "dec")}
    rows = {"id": np.arange(ROWS), "star": STAR, "jd": JD, "mag": MAG}
    return stored(pa.table(rows | places | {"epoch": np.full(ROWS, 2016.1)}))


def column(sky, text):
    return sky.sql(text).to_arrow().column(0).to_pylist()


@pytest.mark.parametrize("call", STATISTICS)
def test_julian_dates_keep_their_digits(sky, curves, call):
    def of(rows):
        value = STATISTICS[call](MAG[rows].tolist(), (JD[rows] - 2_460_000).tolist())
        return pytest.approx(value, rel=1e-11, abs=0)

    assert column(sky, f"SELECT {call} FROM {curves}") == [of(slice(None))]
    each = [of(star == STAR) for star in range(100)]
    assert column(sky, f"SELECT {call} FROM {curves} GROUP BY star ORDER BY star") == each
    sliding = f"SELECT {call} OVER (ORDER BY id ROWS 29 PRECEDING) FROM {curves} ORDER BY id"
    assert column(sky, sliding)[29::30] == each


@pytest.mark.parametrize("groups", ["", "GROUP BY star"])
def test_a_constant_has_no_spread_and_gives_no_slope(sky, curves, groups):
    calls = "stddev(epoch), corr(mag, epoch), regr_slope(mag, epoch), regr_r2(epoch, mag)"
    found = sky.sql(f"SELECT DISTINCT {calls} FROM {curves} {groups}").to_arrow().to_pylist()
    assert [list(row.values()) for row in found] == [[0, None, None, 1]]


def test_a_percentile_is_found_for_each_of_many_small_groups(sky):
    stars = np.arange(150_000)
    text = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY mag) FROM t GROUP BY star"
    found = sky.sql(text, tables={"t": {"star": stars, "mag": stars / 4}}).to_arrow()
    assert np.array_equal(np.sort(found.column(0)), stars / 4)
