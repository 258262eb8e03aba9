"""No condition, however large, can bring down the process that plans it."""

from datetime import date

import pyarrow as pa
import pytest

import skyweave
from tests.skies import all_sky

HUGE = {
    "alternatives": " or ".join(f"id={number}" for number in range(2000)),
    "sums": "id" + "+1" * 20_000 + ">0",
    "brackets": "(" * 5000 + "id>0" + ")" * 5000,
    "negations": "not " * 5000 + "id>0",
    "types": "arrow_cast(id, '" + "List(" * 3000 + "Int64" + ")" * 3000 + "') is null",
    "casts": "cast(" * 40 + "id" + ")" * 40,
    "cases": "case " * 100 + "id",
    "ranges": "(id>0)" + " between false and true" * 25,
    "padding": "lpad('x', 2000000000, 'y') = 'y'",
    "joining": "'x' || 'y' = 'z'",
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


def test_arithmetic_functions_ranges_and_text_are_understood(sky, stored):
    stars = stored(
        {"id": [1, 2, 3], "ra": [1.0] * 3, "dec": [-5.5, 0.0, 7.0], "Name": ["a'b", "c", None]}
    )
    for condition, ids in {
        "ABS(dec) BETWEEN 5 AND 6": [1],
        "floor(dec) = -6 or sqrt(power(dec, 2)) >= 7e0": [1, 3],
        "Name = 'a''b'": [1],
        "not (Name is null) and upper(Name) like 'C%'": [2],
        "id % 2 <> 0 and id & 2 = 2": [3],
    }.items():
        assert sorted(sky.search(stars, where=condition).to_arrow()["id"].to_pylist()) == ids


def test_a_column_of_text_is_compared_with_a_date_in_any_of_its_spellings(sky, stored):
    nights = ["20210101", "20210103", "2021-1-3", "2021-01-02", "2021-01-02T00:00:01", None, "x"]
    places = {"id": range(7), "ra": [1.0] * 7, "dec": [0.0] * 7, "day": [date(2021, 1, 2)] * 7}
    for column in [pa.array(nights), pa.array(nights).dictionary_encode()]:
        stars = pa.table(places | {"night": column})
        found = sky.search(stored(stars[:6]), where="night > day").to_arrow()
        assert sorted(found["id"].to_pylist()) == [1, 2, 4]
        with pytest.raises(skyweave.InvalidInput, match="'x'"):
            sky.search(stored(stars), where="night > day").count()


@pytest.mark.parametrize(("side", "other"), [("right", "left"), ("left", "right")])
def test_a_name_that_means_another_column_on_each_side_is_refused(sky, stored, side, other):
    """The answer of an earlier match has columns such as `right_mag`."""
    places = {"id": [1, 2], "ra": [1.0, 2.0], "dec": [0.0, 0.0]}
    tables = {
        side: stored(places | {"mag": [10, 30]}),
        other: stored(places | {f"{side}_mag": [30, 10], f"{side}_flux": [1, 2]}),
    }

    def ids(where):
        pairs = sky.match(tables["left"], tables["right"], 1, where=where)
        return pairs.to_arrow()["left_id"].to_pylist()

    with pytest.raises(skyweave.InvalidInput, match=f"'{side}.mag' or '{other}.{side}_mag'"):
        ids(f"{side}_mag < 20")
    assert ids(f"{side}.mag < 20") == ids({side: "mag < 20"}) == ids(f"{side}_id < 2") == [1]
    assert ids(f"{other}.{side}_mag < 20") == ids(f"{side}_flux > 1") == [2]


def test_a_struct_that_means_another_column_on_each_side_is_refused(sky, stored):
    places = {"id": [1, 2], "ra": [1.0, 2.0], "dec": [0.0, 0.0]}
    left = stored(places | {"right_phot": [{"g": 25}, {"g": 15}], "left_own": [{"g": 1}, {"g": 2}]})
    right = stored(places | {"phot": [{"g": 10}, {"g": 10}]})

    def count(where):
        return sky.match(left, right, 1, where=where).count()

    with pytest.raises(skyweave.InvalidInput, match=r"'right.phot' or 'left.right_phot'"):
        count("right_phot.g < 20")
    assert count("right.phot.g < 20") == 2
    assert count("left.right_phot.g < 20") == count("left_own.g < 2") == 1


def test_a_side_is_not_taken_for_a_struct_of_the_same_name(sky, stored):
    places = {"id": [1, 2], "ra": [1.0, 2.0], "dec": [0.0, 0.0]}
    left = stored(places | {"right": [{"mag": 30, "flag": 0}, {"mag": 10, "flag": 1}]})
    right = stored(places | {"mag": [10, 30]})

    def ids(where):
        return sky.match(left, right, 1, where=where).to_arrow()["left_id"].to_pylist()

    assert ids("right.mag < 20") == [1]
    assert ids("left.right.mag < 20") == ids({"left": "right.mag < 20"}) == [2]
    assert ids("right.flag = 1") == [2]
    assert ids("right.mag < left.id + 15") == [1]


def test_a_name_that_means_another_column_in_the_answer_is_refused(sky, stored):
    places = {"ra": [1.0, 2.0], "dec": [0.0, 0.0]}
    right = stored(places | {"id": [1, 2]})
    left = places | {"source_id": [1, 2], "id": [2, 1], "mag": [10, 30], "left_mag": [30, 10]}

    def ids(where, left=left, own_id="source_id"):
        pairs = sky.match(left, right, 1, where=where, id=own_id)
        return pairs.to_arrow()["left_id"].to_pylist()

    with pytest.raises(skyweave.InvalidInput, match=r"'left.source_id' or 'left.id'"):
        ids("left_id = 1")
    with pytest.raises(skyweave.InvalidInput, match=r"'left.mag' or 'left.left_mag'"):
        ids("left_mag < 20")
    assert ids("left.source_id = 1") == ids("left.mag < 20") == ids("right_id = 1") == [1]
    assert ids("left.id = 1") == ids("left.left_mag < 20") == ids({"left": "left_mag < 20"}) == [2]
    assert ids("left_id = 1", places | {"left_id": [1, 2]}, "left_id") == [1]


def test_nothing_is_lost_behind_a_comment_that_ends_in_a_carriage_return(sky, stored):
    name = stored({"id": [1, 2], "ra": [1.0, 2.0], "dec": [0.0, 0.0]})
    for ask in [
        lambda end: sky.sql(f"SELECT id FROM {name} -- only one{end}WHERE id = 1"),
        lambda end: sky.search(name, where=f"id > 0 -- only one{end}AND id = 1"),
    ]:
        assert ask("\r\n").count() == 1
        with pytest.raises(skyweave.InvalidInput, match="carriage return"):
            ask("\r").count()


@pytest.mark.parametrize("kind", ["float64", "int64", "int16", "uint64"])
def test_an_answer_does_not_depend_on_whether_a_column_is_whole(sky, stored, kind):
    numbers = {"flux": [29, 11, 90, 25], "err": [5, 4, 0, 5]}
    numbers = {column: pa.array(values).cast(kind) for column, values in numbers.items()}
    stars = stored({"id": [1, 2, 3, 4], "ra": [1.0] * 4, "dec": [1.0] * 4} | numbers)
    for condition, ids in {
        "flux / err > 5": [1, 3],
        "err / flux > 0.19": [2, 4],
        "(flux + 1) / 7 > 4.28571": [1, 3],
        "floor(flux / 10) = 2": [1, 4],
        "abs(flux) / 2 = 14.5": [1],
        "err < 9 / 2": [2, 3],
        "err * (1 / 2) = 2": [2],
        "power(flux, -1) > 0.05": [2],
        "power(flux, 20) > 1e35": [3],
        "abs(atan2(err, flux) - 0.19739555984988078) < 1e-14": [4],
        "abs(log(flux) - 1.3979400086720377) < 1e-14": [4],
    }.items():
        found = sky.search(stars, where=condition).to_arrow()["id"].to_pylist()
        assert sorted(found) == ids, condition


def test_a_long_id_is_not_rounded_to_divide_it(sky, stored):
    first = 5 * 10**18
    stars = stored({"id": [first - 1, first, first + 999], "ra": [1.0] * 3, "dec": [1.0] * 3})
    with pytest.raises(skyweave.InvalidInput, match="id - id % 1000"):
        sky.search(stars, where=f"floor(id / 1000) = {first // 1000}").count()
    assert sky.search(stars, where=f"id - id % 1000 = {first}").count() == 2
    assert sky.search(stars, where="id * 1.0 / 1000 > 1e15").count() == 3


@pytest.mark.parametrize("kind", ["float32", "float64", "int64", "uint8"])
def test_a_computed_nan_exceeds_nothing(sky, stored, kind):
    numbers = {"flux": [0, 60, 6], "err": [0, 2, 3]}
    numbers = {column: pa.array(values).cast(kind) for column, values in numbers.items()}
    stars = stored({"id": [1, 2, 3], "ra": [1.0] * 3, "dec": [1.0] * 3} | numbers)
    for condition, ids in {
        "flux / err > 5": [2],
        "5 <= abs(flux / err)": [2],
        "flux / err < 5": [3],
        "flux / err NOT BETWEEN 1 AND 5": [2],
        "5 BETWEEN 1 AND flux / err": [2],
        "asin(flux / 10) > 0.5": [3],
        "isnan(flux / err)": [1],
    }.items():
        found = sky.search(stars, where=condition).to_arrow()["id"].to_pylist()
        assert sorted(found) == ids, condition


@pytest.mark.parametrize("kind", ["int64", "uint64"])
def test_rounding_keeps_every_digit_of_a_long_id(sky, stored, kind):
    first = 5 * 10**18
    stars = stored({"id": pa.array([first, first + 1], kind), "ra": [1.0] * 2, "dec": [1.0] * 2})
    for function in ["abs", "round", "floor", "ceil"]:
        assert sky.search(stars, where=f"{function}(id) = {first + 1}").count() == 1, function


@pytest.mark.parametrize(
    "where",
    ["abs(mag - right.mag) < 1", "left.mag < mag", "abs(mag - right.g) < 1", "mag < right_g"],
)
def test_a_name_that_both_sides_have_needs_its_side_beside_one_that_has(sky, stored, name, where):
    left = {"id": [1, 2], "ra": [1.0, 2.0], "dec": [0.0, 0.0], "mag": [10, 20]}
    right = stored(left | {"mag": [10, 30], "g": [12, 20]})
    with pytest.raises(skyweave.InvalidInput, match=r"'left.mag' or 'right.mag'"):
        sky.match(left, right, 1, where=where).count()
    with pytest.raises(skyweave.InvalidInput, match=r"'left.mag' or 'right.mag'"):
        sky.ingest(name, left, match={right: skyweave.Match(1, where=where)})
    for clear in ["left.mag < g", "mag < g", "mag < 25 AND right.g > 0"]:
        assert sky.match(left, right, 1, where=clear).to_arrow()["left_id"].to_pylist() == [1]


def test_an_earlier_matchs_numbers_are_not_taken_for_those_of_the_pair(sky):
    right = {"id": [1, 2], "ra": [1.0, 2.0], "dec": [0.0, 0.0002]}
    left = right | {"dec": [0.0, 0.0], "sep_arcsec": [0.9, 0.1], "sep_sigma": [0.9, 0.1]}

    def ids(where, **more):
        return sky.match(left, right, 1, where=where, **more).to_arrow()["left_id"].to_pylist()

    with pytest.raises(skyweave.InvalidInput, match=r"'pair.sep_arcsec' or 'left.sep_arcsec'"):
        ids("sep_arcsec < 0.5")
    assert ids("pair.sep_arcsec < 0.5") == ids("pair.sep_arcsec < left.sep_arcsec") == [1]
    assert ids("left.sep_arcsec < 0.5") == ids({"left": "sep_arcsec < 0.5"}) == [2]
    assert ids("sep_sigma < 0.5") == [2]
    with pytest.raises(skyweave.InvalidInput, match=r"'left.sep_sigma'"):
        ids("sep_sigma < 0.5", sigma=5, error=1, right_error=1)


@pytest.mark.parametrize("kind", ["float32", "float64"])
def test_a_magnitude_that_is_nan_passes_no_cut(sky, stored, kind):
    mags = pa.array([float("nan"), 21, 19], kind)
    places = {"id": [1, 2, 3], "ra": [1.0] * 3, "dec": [1.0] * 3}
    stars = stored(places | {"mag": mags, "phot": pa.StructArray.from_arrays([mags], ["g"])})
    for where in ["mag > 20", "20 <= phot.g", "NOT mag < 20", "mag NOT BETWEEN 0 AND 20"]:
        assert sky.search(stars, where=where).to_arrow()["id"].to_pylist() == [2], where
    assert sky.search(stars, where="mag > 20 OR isnan(mag)").count() == 2
    assert sky.sql(f"SELECT id FROM {stars} WHERE mag > 20").count() == 1


def test_a_condition_does_not_fail_on_a_row_that_its_other_terms_decide(sky, stored):
    places = {"id": range(10), "ra": [10 + row / 100 for row in range(10)], "dec": [0.0] * 10}
    stars = stored(places | {"v": [*range(1, 10), -999.0], "n": [*range(1, 10), 0]})
    for where, ids in {
        "v > 0 AND sqrt(v) < 2": [0, 1, 2],
        "sqrt(v) < 2 AND v > 0": [0, 1, 2],
        "n = 0 OR 10 % n = 0": [0, 1, 4, 9],
        "NOT (10 % n = 0 OR n = 0)": [2, 3, 5, 6, 7, 8],
        "(n <> 0 AND 10 % n = 0) OR id = 7": [0, 1, 4, 7],
    }.items():
        sums = f"SELECT a.id, (a.v + b.v) / 2 AS v, (a.n + b.n) / 2 AS n FROM {stars} a, {stars} b"
        sources = [
            stars,
            f"(SELECT id, sum(v) AS v, sum(n) AS n FROM {stars} GROUP BY id)",
            f"({sums} WHERE a.id = b.id)",
            f"({sums} WHERE a.id - b.id = 0)",
        ]
        statements = [sky.sql(f"SELECT id FROM {source} WHERE {where}") for source in sources]
        for answer in sky.search(stars, where=where), *statements:
            assert sorted(answer.to_arrow()["id"].to_pylist()) == ids, where
    assert sky.search(stars, skyweave.Cone(10, 0, 0.035), where="sqrt(v) < 2").count() == 3
    first_three = {"region": skyweave.Cone(10, 0, 0.025), "where": {"left": "sqrt(v) < 2"}}
    assert sky.match(stars, stars, 40, **first_three).count() == 3
    on_pairs = "right.n > left.id AND 10 % right.n > left.id"
    assert sky.match(places, stars, 1, where=on_pairs).count() == 0
    with pytest.raises(skyweave.InvalidInput, match="square root"):
        sky.search(stars, where="id > 0 AND sqrt(v) < 2").count()


@pytest.mark.parametrize("find", ["all", "nearest", "mutual"])
def test_a_condition_does_not_fail_on_a_row_that_is_near_no_left_row(sky, stored, name, find):
    def row(number, n):
        return {"id": [number], "ra": [10 + number / 1000], "dec": [20.0], "n": [n]}

    stars = stored(row(0, 2), *(row(number, 0) for number in range(1, 6)))
    asked = {"find": find, "where": {"right": "10 % n = 0"}}
    receipt = sky.ingest(name, row(0, 1), match={stars: skyweave.Match(1, **asked)})
    assert len(receipt.matches[stars]) == sky.match(name, stars, 1, **asked).count() == 1
    with pytest.raises(skyweave.InvalidInput, match="zero"):
        sky.match(name, stars, 5, **asked).count()


def test_a_visit_is_refused_for_a_condition_that_no_row_could_be_tested_by(sky, name):
    row = {"id": [1], "ra": [10.0], "dec": [20.0], "mjd": [61000.0]}
    sky.ingest(name, row)
    for where in [
        "mjd > '2026-01-01'",
        "id < 0 OR mjd IN ('a')",
        "left.mjd - right.mjd < '1 day'",
        "mjd IN (60000, '2026-01-01')",
        "right.mjd NOT IN (right.id, '2026-01-01')",
        "id % 0 = 1",
        "left.id < 0 OR left.id % (1 - 1) = right.id",
        "pow(0, -1) > mjd",
    ]:
        with pytest.raises(skyweave.InvalidInput, match="cannot use the condition"):
            sky.ingest(name, row, key="visit", match={name: skyweave.Match(1, where=where)})
    assert sky.receipt(name, "visit") is None
    for where in ["id % 2 = 1", "id % -1 = 0", "id < 0 OR 0 = 0 OR id % 0 = 1", "isnan(mjd % 0)"]:
        assert sky.search(name, where=where).count() == 1


def test_a_later_term_guards_a_row_that_has_no_position():
    left = {"id": [1, 2], "ra": [10.0, float("nan")], "dec": [0.0, 0.0], "v": [1.0, -999.0]}
    right = {"id": [3], "ra": [10.0], "dec": [0.0]}
    assert skyweave.match(left, right, 1, where="sqrt(v) < 2 AND v > 0").count() == 1
