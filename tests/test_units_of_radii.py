"""No statement or condition takes a column for another unit than the one that it declares."""

import re

import astropy.units as u
import pyarrow as pa
import pytest
from astropy.table import QTable

import skyweave

BOTH = "s.ra, s.dec, g.ra, g.dec"


@pytest.fixture(scope="module")
def joined(sky, stored):
    radii = {name: ([1.0] * u.arcmin).to(name) for name in ("arcmin", "arcsec", "deg")}
    galaxies = stored(QTable({"id": [1], "ra": [10.0], "dec": [0.0]} | radii))
    stars = stored({"id": [1, 2, 3], "ra": [10.0] * 3, "dec": [0.5 / 3600, 30 / 3600, 0.5]})

    def joined(on):
        renamed = f"SELECT *, greatest(arcmin, 0) AS renamed FROM {galaxies}"
        text = f"SELECT s.id FROM ({renamed}) g JOIN {stars} s ON {on} ORDER BY s.id"
        return sky.sql(text).to_arrow()["id"].to_pylist()

    return joined


@pytest.mark.parametrize(
    ("on", "column", "converted"),
    [
        (f"in_cone({BOTH}, g.arcmin)", "arcmin", "arcmin / 60.0"),
        (f"in_cone({BOTH}, trunc(g.arcmin, 3))", "arcmin", "arcmin / 60.0"),
        (f"in_cone({BOTH}, g.renamed)", "arcmin", "arcmin / 60.0"),
        (f"separation_arcsec({BOTH}) < g.arcmin", "arcmin", "arcmin * 60.0"),
        (f"separation_arcsec({BOTH}) - g.deg < 0", "deg", "deg * 3600.0"),
        (f"distance({BOTH}) BETWEEN 0 AND coalesce(g.arcsec, 0)", "arcsec", "arcsec / 3600.0"),
        ("in_box(s.ra, s.dec, 9, 11, -1, g.dec + g.arcmin)", "arcmin", "arcmin / 60.0"),
    ],
)
def test_another_unit_is_refused_with_a_conversion_that_works(joined, on, column, converted):
    with pytest.raises(skyweave.InvalidInput) as refusal:
        joined(on)
    assert f"'{converted}'" in str(refusal.value)
    assert joined(on.replace("renamed", column).replace(f"g.{column}", converted)) == [1, 2]


@pytest.mark.parametrize(
    "on",
    [
        f"in_cone({BOTH}, g.deg)",
        f"separation_arcsec({BOTH}) < g.arcsec",
        f"distance({BOTH}) * 60 < g.arcmin",
    ],
)
def test_a_radius_in_the_right_unit_is_taken(joined, on):
    assert joined(on) == [1, 2]


@pytest.fixture(scope="module")
def sides(stored):
    place = {"id": [1], "ra": [10.0], "dec": [0.0]}
    errors = {"mas": [50.0] * u.mas, "pm": [50.0] * u.mas / u.yr, "age": [1.0] * u.yr}
    offsets = {"id": [1, 2, 3], "ra": [10.0] * 3, "dec": [0.1 / 3600, 20 / 3600, 100 / 3600]}
    others = {"arcsec": [0.01] * 3 * u.arcsec, "noise": [100, 900, 900] * u.mJy}
    return stored(QTable(place | errors | {"flux": [1.0] * u.Jy})), stored(QTable(offsets | others))


def in_a_statement(sky, sides, condition):
    on = condition.replace("sep_arcsec", "separation_arcsec(a.ra, a.dec, b.ra, b.dec)")
    return sky.sql("SELECT b.id FROM {} a JOIN {} b ON ".format(*sides) + on).count()


def in_a_match(sky, sides, condition):
    return sky.match(*sides, 200, where=condition).count()


@pytest.mark.parametrize("count", [in_a_statement, in_a_match])
@pytest.mark.parametrize(
    ("condition", "column", "converted"),
    [
        ("sep_arcsec < 3 * mas", "mas", "mas / 1000.0"),
        ("sep_arcsec / 60 < mas * 3", "mas", "mas / 60000.0"),
        ("sep_arcsec / mas < 3", "mas", "mas / 1000.0"),
        ("sep_arcsec BETWEEN 0 AND 3 * (mas + 0.01)", "mas", "mas / 1000.0"),
        ("sep_arcsec < 3 * sqrt(mas * mas + arcsec * arcsec)", "arcsec", "arcsec * 1000.0"),
        ("power(sep_arcsec, 2) < 9 * power(mas, 2)", "mas", "mas / 1000.0"),
        ("sep_arcsec < 3 * pm * age", "pm", "pm / 1000.0"),
        ("flux > 5 * noise", "noise", "noise / 1000.0"),
        ("flux / noise > 5", "flux", "flux * 1000.0"),
    ],
)
def test_a_product_keeps_its_unit(sky, sides, count, condition, column, converted):
    with pytest.raises(skyweave.InvalidInput) as refusal:
        count(sky, sides, condition)
    assert f"'{converted}'" in str(refusal.value)
    condition = re.sub(rf"\b{column}\b", f"({converted})", condition)
    if "sqrt" in condition:
        with pytest.raises(skyweave.InvalidInput, match="where arcseconds are wanted"):
            count(sky, sides, condition)
        condition += " / 1000"
    assert count(sky, sides, condition) == 1


@pytest.mark.parametrize("count", [in_a_statement, in_a_match])
@pytest.mark.parametrize(
    "condition",
    [
        "sep_arcsec < 3 * mas / 1000",
        "sep_arcsec < 0.003 * mas",
        "sep_arcsec * 1000 < 3 * mas",
        "sep_arcsec / mas * 1000 < 3",
        "sep_arcsec < 15 * arcsec",
        "radians(sep_arcsec / 3600) < 3 * mas / 3.6e6 * pi() / 180",
        "sep_arcsec < 3 * sqrt(mas * mas / 1e6 + arcsec * arcsec)",
    ],
)
def test_a_conversion_may_be_written_anywhere(sky, sides, count, condition):
    assert count(sky, sides, condition) == 1


def test_a_conversion_may_come_from_a_subquery(sky, sides):
    left = f"(SELECT * FROM {sides[0]}, (SELECT 1000.0 AS per_arcsec))"
    assert in_a_statement(sky, (left, sides[1]), "sep_arcsec < 3 * mas / per_arcsec") == 1


@pytest.fixture(scope="module")
def timed(stored):
    times = {"hours": [2.0] * u.h, "seconds": [60.0] * u.s, "mjd": [60000.0] * u.d}
    place = {"id": [1], "ra": [10.0], "dec": [0.0], "error": [1.0] * u.arcsec}
    return stored(QTable(place | times)), stored({"id": [1], "ra": [10.0], "dec": [50 / 3600]})


@pytest.mark.parametrize("count", [in_a_statement, in_a_match])
def test_an_hour_is_a_time_unless_it_stands_for_an_angle(sky, timed, count):
    for wrong in "hours > seconds", "mjd + hours > 60001", "hours > sep_arcsec":
        with pytest.raises(skyweave.InvalidInput, match="convert it"):
            count(sky, timed, wrong)
    for right in "hours * 3600 > seconds", "sep_arcsec / hours < 30", "sep_arcsec < 30 * hours":
        assert count(sky, timed, right) == 1


def test_a_conversion_may_be_rounded(sky, timed):
    assert in_a_statement(sky, timed, "distance(a.ra, a.dec, b.ra, b.dec) > 0.00028 * error") == 1


def test_a_scatter_has_the_unit_of_its_values(sky, sides):
    with pytest.raises(skyweave.InvalidInput, match=r"'mas / 1000\.0'"):
        in_a_statement(sky, sides, f"sep_arcsec < 3 * (SELECT stddev(mas) FROM {sides[0]})")


def test_ergs_and_watts_measure_the_same(sky):
    units = {"cgs": "erg / (s cm2)", "milli": "mW / m2", "si": "W / m2"}
    tables = {"t": QTable({name: [1.0] * u.Unit(unit) for name, unit in units.items()})}
    assert sky.sql("SELECT * FROM t WHERE cgs = milli AND cgs < si * 1e3", tables=tables).count()
    with pytest.raises(skyweave.InvalidInput, match=r"'si \* 1000\.0'"):
        sky.sql("SELECT * FROM t WHERE cgs < si", tables=tables)


LENGTHS = {"a": 206264.806 * u.AU, "d": 1 * u.pc, "k": 1e-3 * u.kpc, "ly": 3.26156 * u.lyr}
LENGTHS |= {"sep": 2 * u.arcsec, "small": 2 * u.mas, "pm": 1 * u.mas / u.yr, "v": 1 * u.km / u.s}
LENGTHS |= {"star": 1 * u.solRad, "planet": 1 * u.jupiterRad, "m": 1 * u.Msun, "mp": 1 * u.Mjup}


def among_lengths(sky, condition):
    table = QTable({name: [value] for name, value in LENGTHS.items()})
    return sky.sql(f"SELECT * FROM t WHERE {condition}", tables={"t": table}).count()


@pytest.mark.parametrize(
    "condition",
    [
        "a > d",
        "a + k > 1",
        "ly > d",
        "a > small * d",
        "planet / star < 0.2",
        "mp < m",
        "v > pm * d",
    ],
)
def test_lengths_and_masses_in_different_units_do_not_meet(sky, condition):
    with pytest.raises(skyweave.InvalidInput, match="convert it"):
        among_lengths(sky, condition)


@pytest.mark.parametrize(
    "condition",
    [
        "a / 206265 < 2 * d",
        "a / d > 0.1",
        "a / d > sep",
        "a / (d + 1000 * k) > sep",
        "a > sep * d",
        "a > small * k",
        "d > sep / 206265 * d",
        "d < 2000 / small * 2",
        "v > 4.74 * pm * k",
        "v > 4.74 * pm * d / 1000",
        "planet * 0.10276 / star < 0.2",
    ],
)
def test_the_usual_formulas_for_them_pass(sky, condition):
    assert among_lengths(sky, condition) == 1


DECLARED = {"a": "AU", "d": "pc", "mj": "MJup", "mj2": "M_jupiter", "ms": "Msun", "lm": "[solMass]"}
DECLARED |= {
    "rj": "RJup",
    "rs": "solRad",
    "drift": "pc/Myr",
    "v": "km/s",
    "ev": "keV",
    "erg": "erg",
}
DECLARED |= {"foo": "furlong", "bar": "cubit", "odd": "m(1/2)", "jy": "Jy", "ujy": "uJy", "t": "s"}
DECLARED |= {"nmgy": "nanomaggy", "peak": "Jy/beam", "cgs": "erg/s/cm2/Angstrom", "lum": "erg/s"}
DECLARED |= {"g": "mag", "r": "mag(AB)", "k": "Magnitude[mag]", "mu": "mag/arcsec2", "plx": "mas"}
DECLARED |= {"e": "e-/s", "e_err": "'electron'.s**-1", "n": "ct", "noise": "ct", "w": "pix"}
DECLARED |= {"pm": "mas/yr", "fx": "erg/s/cm2", "feh": "dex", "flag": "---", "scaled": "1e-17"}
DECLARED |= {"nu": "Hz", "days": "d", "far": "lyr", "size": "arcsec", "kev": "10+3eV", "bare": ""}


@pytest.fixture(scope="module", params=["statement", "where"])
def among_many(request, sky, stored):
    fields = [pa.field(name, pa.float64(), metadata={"unit": it}) for name, it in DECLARED.items()]
    table = pa.table([[2.0]] * len(fields), schema=pa.schema(fields))
    for name in "id", "ra", "dec":
        table = table.append_column(name, [[1]])
    name = stored(table)
    if request.param == "where":
        return lambda condition: sky.search(name, where=condition).count()
    return lambda condition: sky.sql(f"SELECT id FROM {name} WHERE {condition}").count()


MIXED = """a * a > d * d; power(a, 3) > power(d, 3); sqrt(a) > sqrt(d); log10(a) > log10(d)
    ln(a) - ln(d) > 0.5; log10(a) > log10(d) + 0.5; 1 / a > 1 / d; exp(a) > exp(d); far / d > 1
    power(a, bare) > power(d, bare); mj > ms; mj2 > 3 * ms; rj > rs; lm > mj; lm > log10(mj)
    power(10, lm) > mj; drift > v; ev > erg; foo > bar; foo > 3 * a; foo / bar > 5; odd > a
    log10(foo) > log10(a); foo * foo < bar * bar; nmgy > 5 * ujy; jy > cgs; g > jy; w > size
    -2.5 * log10(jy / ujy) > 1; 2.5 * log10(jy) - 2.5 * log10(ujy) > 1; peak > ujy; nu > 1 / days
    days % t > 1
    2 * log10(a) > log10(d * d)
    atan2(a, d) > 1; foo BETWEEN a AND bar; foo IN (1, bar); abs(-foo) > round(bar)"""

SOUND = """g - r > 0.5; g - k > 2 * (r - k) + 0.1; mu - g < 1; jy / peak > 0.8; e / e_err > 5
    g + 5 * log10(plx) - 10 < r; g < 3 + 2 * (g - r) + (g - r) * (g - r); g < 20 - 2 * size
    -2.5 * log10(ujy) + 23.9 < r; 22.5 - 2.5 * log10(nmgy) < 23.9 - 2.5 * log10(ujy) + 0.3
    8.9 - 2.5 * log10(jy) - (23.9 - 2.5 * log10(ujy)) > 1; g + 2.5 * log10(e) < 25.7
    n / sqrt(n + noise * noise) > 5; n > 3 * sqrt(n); n / t > 5; n / (w * w) > 5; 0.2 * w > size
    log10(n) - log10(t) > 1; 4.74 * pm / plx < v; d < 1000 / plx; size < pm * bare; feh + g > flag
    mj * 0.001 < ms; mj = mj2; lm > log10(ms); power(10, lm) > ms; lm + 3.02 > log10(mj); ev = kev
    log10(a) - 5.3144 > log10(d); a * a > power(206265 * d, 2); drift * 0.978 > v; scaled > 5
    1 * foo > bar; foo * 440 > bar; foo > 3 * foo; 1 * foo / bar > 5; lum > 1.2e38 * fx * d * d
    log10(lum) > 1.5 * log10(ms) + 30; 9.3 * rs / d > 1; power(10, -0.4 * (g - 8.9)) > jy
    1.0857 * e_err / e < g; sin(radians(ra)) > cos(radians(size / 3600)); nmgy * 3.631 > ujy
    lum > power(ms, 3.5); 1 / size < d"""


def test_no_operation_and_no_spelling_lets_two_units_meet(among_many):
    for condition in re.split(r";|\n", MIXED):
        with pytest.raises(skyweave.InvalidInput, match="convert it"):
            among_many(condition)
            pytest.fail(condition)


def test_the_formulas_of_photometry_and_motion_pass(among_many):
    for condition in re.split(r";|\n", SOUND):
        assert among_many(condition) + among_many(f"NOT ({condition})") == 1, condition


@pytest.mark.parametrize(
    "text",
    [
        "SELECT coalesce(a, d) FROM t",
        "SELECT CASE WHEN a > 0 THEN a ELSE d END FROM t",
        "SELECT 1 FROM t HAVING var(a) > var(d)",
        "SELECT max(x) FROM (SELECT a AS x FROM t UNION ALL SELECT d FROM t)",
        "SELECT a FROM t INTERSECT SELECT d FROM t",
        "SELECT 1 FROM (SELECT a AS x FROM t) JOIN (SELECT d AS x FROM t) USING (x)",
        "SELECT 1 FROM (SELECT log10(a) AS x, log10(d) AS y FROM t) WHERE x > y",
    ],
)
def test_nor_does_a_clause(sky, text):
    with pytest.raises(skyweave.InvalidInput, match="convert it"):
        sky.sql(text, tables={"t": QTable({"a": [2] * u.AU, "d": [1] * u.pc})}).count()


def test_a_rounded_or_averaged_column_of_an_answer_keeps_its_unit(sky):
    text = "SELECT round(a, 1) AS x, avg(d) OVER () AS y, a * 2 AS z FROM t"
    answer = sky.sql(text, tables={"t": QTable({"a": [2] * u.AU, "d": [1] * u.pc})})
    assert [column.unit for column in answer.to_astropy().itercols()] == [u.AU, u.pc, None]
