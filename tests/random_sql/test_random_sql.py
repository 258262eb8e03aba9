"""Random statements give the rows that brute force does, also while nodes are killed."""

import itertools

import pyarrow as pa
import pytest

import skyweave
from tests.local_cluster import Cluster
from tests.random_sql import campaign
from tests.random_sql.checker import Checker, Wrong, compare
from tests.random_sql.expressions import double
from tests.random_sql.faults import Faults
from tests.random_sql.oracle import Oracle, rows_of
from tests.random_sql.richer import RicherWorld
from tests.random_sql.statements import Statement
from tests.random_sql.world import World


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("store"), rows_per_cell=100) as sky:
        yield World(sky, seed=0)


def test_random_statements_give_the_rows_of_brute_force(world):
    tally, failures = campaign.run(world.sky, world, range(400))
    assert not failures
    assert tally["right"] > 380
    assert tally["right, and not empty"] > 200
    assert tally["right, with count"] and tally["right, with save"]


def test_so_they_do_with_decimals_structs_and_names_in_mixed_case(tmp_path):
    with skyweave.open(tmp_path, rows_per_cell=100) as sky:
        tally, failures = campaign.run(sky, RicherWorld(sky, seed=0), range(120), patience_s=3)
    assert not failures
    assert tally["right"] > 100


def test_so_they_do_while_nodes_are_killed(tmp_path):
    with Cluster(tmp_path, "--nodes=10", "--rows-per-cell=100") as up, up.connect() as sky:
        world = World(sky, seed=1)
        with Faults(up, seed=1, excess_every=3) as faults:
            seeds = itertools.takewhile(lambda _: faults.outages < 5, itertools.cycle(range(150)))
            tally, failures = campaign.run(sky, world, seeds, faults=faults)
    assert not failures
    assert tally["under kills: right"]
    assert faults.excesses


@pytest.mark.parametrize(
    "measure",
    ["separation_arcsec({})", "distance({})", "distance({}) * 3600", "separation_arcsec({}) / 60"],
)
@pytest.mark.parametrize(
    ("source", "position"),
    [
        ("stars a JOIN Deep b ON", "b.ra, b.dec"),
        ("stars a JOIN targets b ON", "b.ra, b.dec"),
        ("stars a WHERE", "123.4, 56.7"),
    ],
)
def test_a_bound_at_a_reported_separation_holds_it_only_if_inclusive(
    world, measure, source, position
):
    def separations(condition):
        value = measure.format(f"a.ra, a.dec, {position}")
        text = f"SELECT {value} FROM {source} {condition.format(value)}"
        return text, sorted(rows_of(world.sky.sql(text, tables=world.uploads).to_arrow()))

    text, reported = separations(f"separation_arcsec(a.ra, a.dec, {position}) < 40")
    compare(reported, Oracle(60).rows(text, world.snapshots[-1].tables))
    assert len(reported) > 10
    for bound in reported[:: len(reported) // 10]:
        within = [each for each in reported if each <= bound]
        assert separations(f"{{}} <= {double(*bound)}")[1] == within
        assert separations(f"{{}} < {double(*bound)}")[1] == within[: within.index(bound)]


@pytest.mark.parametrize(
    "falsify",
    [
        lambda rows: rows[1:],
        lambda rows: pa.concat_tables([rows, rows[:1]]),
        lambda rows: pa.concat_tables([rows[:1], rows[:-1]]),
        lambda rows: rows[::-1],
        lambda rows: rows.set_column(1, "ra", pa.array(rows["ra"].to_numpy() + 1e-5)),
    ],
    ids=["lost", "repeated", "replaced", "reversed", "nudged"],
)
def test_a_falsified_answer_is_caught(world, monkeypatch, falsify):
    checker, honest = Checker(world.sky, world), skyweave.Result.to_arrow
    text = "SELECT id, ra FROM stars ORDER BY id"
    statement = Statement(text, world.snapshots[-1], set(), is_ordered=True, any_rows=None)
    assert checker.check(statement, seed=0).kind == "right"
    monkeypatch.setattr(skyweave.Result, "to_arrow", lambda result: falsify(honest(result)))
    assert checker.check(statement, seed=0).kind == "wrong"


def test_a_limit_may_give_any_rows_but_only_real_ones():
    compare([(2,)], [(1,), (2,)], any_rows=1)
    for found in ([], [(3,)], [(1,), (2,)]):
        with pytest.raises(Wrong):
            compare(found, [(1,), (2,)], any_rows=1)
