"""A condition on ids spares the batches that it rules out, and loses no row by that."""

import operator
import re
from collections import Counter

import pyarrow as pa
import pytest

import skyweave
from tests.backup.commands import files_of, run
from tests.local_cluster import Cluster
from tests.skies import all_sky, crowds

COMPARISONS = {
    "<": operator.lt,
    "<=": operator.le,
    "=": operator.eq,
    "<>": operator.ne,
    ">=": operator.ge,
    ">": operator.gt,
}

# One batch lies inside another's range, and the batches are not in order of id.
BATCHES = {
    "int64": [[10, 11], [-(2**63), -5], [0, 30], [2**63 - 1], [20, 21]],
    "uint64": [[10, 11], [2**63 + 5, 2**64 - 1], [0, 30], [2**63 - 1], [20, 21]],
}


def with_ids(ids):
    rows = len(ids)
    return pa.table({"id": ids, "ra": [10.0] * rows, "dec": [20.0] * rows, "mag": [100] * rows})


@pytest.mark.parametrize("kind", BATCHES)
def test_every_comparison_keeps_the_ids_at_the_ends_of_a_batch(sky, stored, kind):
    stars = stored(*(with_ids(pa.array(ids, kind)) for ids in BATCHES[kind]))
    ids = [each for batch in BATCHES[kind] for each in batch]
    for value in ids:
        for sign, holds in COMPARISONS.items():
            expected = sum(holds(each, value) for each in ids)
            assert sky.search(stars, where=f"id {sign} {value}").count() == expected
            assert sky.sql(f"select id from {stars} where id {sign} {value}").count() == expected
            reverse = sum(holds(value, each) for each in ids)
            assert sky.search(stars, where=f"{value} {sign} id").count() == reverse


def test_alternatives_other_columns_and_the_other_side_rule_nothing_out(sky, stored):
    stars, others = stored(*map(with_ids, [[1], [2], [3]])), stored(with_ids([7]), with_ids([8]))
    for condition, rows in {
        "id = 1 or id = 3": 2,
        "id = 1 or mag = 100": 3,
        "mag > 99": 3,
        "id not between 2 and 2": 2,
        "id > 2 and id < 2": 0,
    }.items():
        assert sky.search(stars, where=condition).count() == rows
    assert sky.match(stars, others, 1, where="left_id < 3 and right_id = 8").count() == 2


def test_ids_that_are_text_are_compared_as_text(sky, stored):
    stars = stored(with_ids(["10"]), with_ids(["9"]))
    assert sky.search(stars, where="id < '5'").to_arrow()["id"].to_pylist() == ["10"]


@pytest.fixture(scope="module")
def merged(tmp_path_factory):
    """Twelve visits of 1,000 ids each, merged, with the id again as `twin`, which has no range."""
    folder = tmp_path_factory.mktemp("merged")
    with skyweave.open(folder / "store", rows_per_cell=100) as sky:
        for number in range(12):
            first = 1000 * number
            parts = [crowds(number, 60, first), all_sky(number, 300, first + 500)]
            for index, part in enumerate(parts):
                rows = part.append_column("twin", part["id"])
                sky.ingest("seen", rows, key=str(number), part=(index, 2))
        sky.retract("seen", "4")
    with skyweave.open(folder / "store") as sky:
        run(folder / "store", "backup", folder / "vault")
        assert any(b"_version" in file.read_bytes() for file in files_of(folder / "vault"))
        yield sky


def assert_as_by_twin(ask, *conditions):
    by_id, by_twin = (
        Counter(tuple(row.values()) for row in ask(*each).to_arrow().to_pylist())
        for each in (conditions, [condition.replace("id", "twin") for condition in conditions])
    )
    assert by_id == by_twin
    return by_id.total()


SIDES = [
    ("id >= 3030 and id < 6030", "id >= 5030 and id < 9030"),
    ("id < 2000", "id = 7001 or id = 10600"),
    ("not (id < 8000)", "id > 99000"),
    ("id between 4000 and 5010", "not (id > 1000 and id < 11000)"),
]


@pytest.mark.parametrize("at", [None, 14])
def test_merged_retracted_and_parted_batches_are_searched_as_by_any_column(merged, at):
    def search(condition):
        return merged.search("seen", where=condition, at=at)

    assert sum(assert_as_by_twin(search, each) for sides in SIDES for each in sides)


@pytest.mark.parametrize("radius", [5, 30])
@pytest.mark.parametrize("keep", ["matched", "left", "unmatched"])
@pytest.mark.parametrize("find", ["all", "nearest", "mutual"])
def test_sides_with_different_ranges_are_matched_as_by_any_column(merged, find, keep, radius):
    def match(left, right):
        where = {"left": left, "right": right}
        return merged.match("seen", "seen", radius, find=find, keep=keep, where=where)

    assert sum(assert_as_by_twin(match, *sides) for sides in SIDES)


@pytest.mark.parametrize("kind", ["inner", "left", "right", "full"])
@pytest.mark.parametrize("word", ["and", "where"])
def test_outer_joins_keep_the_rows_that_a_range_rules_out(merged, kind, word):
    def join(left, right):
        return merged.sql(
            f"""select a.id, b.id as other from seen a {kind} join seen b
                on separation_arcsec(a.ra, a.dec, b.ra, b.dec) < 5
                {word} ({qualified(left, "a")}) and ({qualified(right, "b")})"""
        )

    def qualified(condition, table):
        return re.sub(r"\b(id|twin)\b", rf"{table}.\1", condition)

    assert sum(assert_as_by_twin(join, *sides) for sides in SIDES)


def test_a_batch_that_is_ruled_out_is_not_read(tmp_path):
    # With more nodes, a unit that is slow to be answered would be asked of a second one.
    options = "--nodes=1", "--accept-weaker-promise"
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", with_ids(range(1000)))
        sky.ingest("stars", with_ids([5000]))
        for answer, units in [
            (sky.search("stars", where="id >= 5000"), 1),
            (sky.sql("select id from stars where id between 4000 and 6000"), 1),
            (sky.search("stars", where="id >= 5000 or mag = 0"), 2),
        ]:
            before = cluster.counter("skyweave_units_total")
            assert answer.count() == 1
            assert cluster.counter("skyweave_units_total") == before + units
