"""Short statements that would take gigabytes, or hours that nothing could stop."""

import resource
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests.local_cluster import Cluster
from tests.sharing.crowd import are_nodes_idle, peak_mib
from tests.skies import crowds, knot

MOST_MIB = 1024
WORDS = "'" + "x" * 250 + "'"


def each(count, form):
    return ", ".join(form.format(n=n) for n in range(count))


def ids(rows):
    return f"(SELECT id FROM knot ORDER BY mag LIMIT {rows}) k"


ANSWERED = {
    "constants on a node": (f"SELECT {each(900, WORDS + ' c{n}')} FROM knot WHERE id < 9000", 9000),
    "constants on the gateway": (f"SELECT {each(900, WORDS + ' c{n}')} FROM {ids(9000)}", 9000),
    "a cross join": (f"SELECT s, k.id FROM fat, {ids(800)}", 2400),
    "a hash join": (f"SELECT s FROM fat JOIN {ids(2400)} ON fat.id = k.id % 3", 2400),
    "a filter after a join": (
        f"SELECT s FROM fat RIGHT JOIN {ids(2400)} ON fat.id = k.id % 3 "
        "WHERE coalesce(fat.id, k.id) >= 0",
        2400,
    ),
    "a subquery's value": (f"SELECT (SELECT max(s) FROM fat), id FROM {ids(2400)}", 2400),
    "functions of text": (
        f"SELECT {each(20, 'substr(s, {n}) c{n}')} "
        "FROM (SELECT s FROM texts ORDER BY mag LIMIT 3000)",
        3000,
    ),
    "a filter on a node": (
        f"SELECT id FROM knot WHERE greatest({each(30, f'substr({WORDS}, id % 2 + {{n}})')}) > ''",
        300_000,
    ),
    "a test on pairs": (
        "SELECT 1 FROM fat a JOIN knot b ON distance(a.ra * 0 + 1, a.dec * 0 + 1, b.ra, b.dec) < 1 "
        "AND b.id < 1000 AND substr(a.s, b.id + 1) > ''",
        3000,
    ),
    "a long value on the side that passes": (
        f"SELECT s FROM {ids(3)} JOIN fat ON fat.id = k.id % 3",
        3,
    ),
}

REFUSED = {
    "one wide row": (
        f"SELECT {each(600, 'upper(s) c{n}')} FROM (SELECT max(s) s FROM fat)",
        "single row",
    ),
    "groups": (f"SELECT {each(300, 'count(DISTINCT mag + {n})')} FROM knot", "more memory"),
    "a window's results": (
        "SELECT max(s) OVER () FROM (SELECT s FROM fat UNION ALL SELECT 'a' FROM knot)",
        "more memory",
    ),
    "a window's partitions": (
        f"SELECT {each(40, 'sum(mag + {n}) OVER (PARTITION BY id) c{n}')} FROM knot",
        "more memory",
    ),
    "sliding totals": (
        f"SELECT {each(40, 'var(mag + {n}) OVER w c{n}')} FROM knot "
        "WINDOW w AS (ORDER BY id ROWS 140000 PRECEDING)",
        "more memory",
    ),
    "a sort's keys": (
        f"SELECT id FROM {ids(800)} ORDER BY upper(substr((SELECT max(s) FROM fat), id % 2))",
        "more memory",
    ),
    "a wide frame": (
        "SELECT median(mag) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) "
        "FROM knot",
        "too long",
    ),
    "a long pattern": ("SELECT count(*) FROM fat a, texts b WHERE a.s ILIKE b.s", "too long"),
    "a window that skips nulls": ("SELECT lead(mag) IGNORE NULLS OVER () FROM knot", "cannot have"),
    "a deep type": (f"SELECT CAST(NULL AS {'ARRAY<' * 500} INT {' >' * 500})", "cannot be cast"),
}


def with_text(rows, length):
    texts = pa.array([f"{row}{'y' * length}" for row in range(rows)])
    return crowds(3, rows).append_column("s", texts)


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("costly") as folder, Cluster(folder, "--gateways=1") as cluster:
        with cluster.connect() as sky:
            sky.ingest("knot", knot(300_000))
            sky.ingest("texts", with_text(3000, 20_000))
            sky.ingest("fat", with_text(3, 1_000_000))
        yield cluster


@pytest.fixture
def sky(cluster):
    """A reader's connection. No server may come near the memory of a small machine."""
    servers = cluster.processes(role="node") + cluster.processes(role="gateway")
    for server in servers:
        resource.prlimit(server["pid"], resource.RLIMIT_DATA, (6 << 30, 6 << 30))
        # The peak starts again from what is resident now.
        Path(f"/proc/{server['pid']}/clear_refs").write_text("5")
    before_mib = np.array([peak_mib(server) for server in servers])
    with cluster.connect("eve") as sky:
        yield sky
    assert max([peak_mib(server) for server in servers] - before_mib) < MOST_MIB


@pytest.mark.parametrize("name", ANSWERED)
def test_wide_rows_are_made_a_few_at_a_time(sky, name):
    statement, rows = ANSWERED[name]
    assert sum(len(batch) for batch in sky.sql(statement, timeout=300).batches()) == rows


@pytest.mark.parametrize("name", REFUSED)
def test_what_cannot_be_done_in_slices_is_refused(sky, name):
    statement, reason = REFUSED[name]
    with pytest.raises(skyweave.InvalidInput, match=reason):
        sum(len(batch) for batch in sky.sql(statement, timeout=120).batches())


def test_a_running_median_of_a_narrow_frame_is_answered(sky):
    frame = "ORDER BY id ROWS BETWEEN 50 PRECEDING AND 50 FOLLOWING"
    statement = (
        f"SELECT median(id) OVER ({frame}) m, median(id) OVER (PARTITION BY id % 2) FROM knot"
    )
    assert sorted(sky.sql(statement).to_arrow()["m"].to_pylist())[1000] == 1000


def test_a_filter_too_slow_for_one_piece_loses_no_row(sky):
    statement = f"SELECT id FROM knot WHERE id IN (mag, {each(1000, '{n}99')})"
    assert sorted(sky.sql(statement).to_arrow()["id"].to_pylist()) == list(range(99, 100_000, 100))


def test_nodes_stop_in_the_middle_of_a_piece(cluster, sky):
    # Each piece would test half a million pairs against each item of the list.
    statement = f"""SELECT count(*) FROM knot a JOIN knot b
        ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= 10
        AND a.mag IN (b.mag, {each(35_000, "{n}")})"""
    with pytest.raises(skyweave.Unavailable):
        sky.sql(statement, timeout=3).to_arrow()
    assert any(are_nodes_idle(cluster) for _ in range(10))


@pytest.mark.parametrize("find", ["all", "nearest"])
def test_a_match_repeats_a_long_value_a_few_times_at_once(sky, find):
    # One long value among short ones, and it is the only partner of each of 2,500 rows.
    left = pa.table({"id": np.arange(2500), "ra": np.full(2500, 1.0), "dec": np.zeros(2500)})
    right = pa.table(
        {
            "id": np.arange(2000),
            "ra": 1 + np.arange(2000) / 3600,
            "dec": np.zeros(2000),
            "s": ["y" * 1_000_000] + [""] * 1999,
        }
    )
    pairs = sky.match(left, right, 0.5, find=find, columns=["s"])
    assert sum(len(batch) for batch in pairs.batches()) == 2500


def test_many_neighbours_that_are_met_farthest_first_are_found_in_seconds(cluster, sky):
    rows, k = 600_000, 65_535
    with cluster.connect() as operator:
        dec = 20 + np.arange(rows) / rows / 50
        operator.ingest("line", {"id": np.arange(rows), "ra": np.full(rows, 10.0), "dec": dec})
    targets = {"ra": np.full(16, 10.0), "dec": 20.021 + np.arange(16) / 1e5}
    found = sky.match(targets, "line", 100, find="nearest", k=k).to_arrow(timeout=60)
    assert np.array_equal(np.sort(found["right_id"]), np.repeat(np.arange(rows - k, rows), 16))


def test_nodes_stop_in_the_middle_of_a_polygon(cluster, sky):
    rows, random = 450_000, np.random.default_rng(0)
    ra, dec = 100 + random.random(rows), 20 + random.random(rows)
    with cluster.connect() as operator:
        operator.ingest("field", {"id": np.arange(rows), "ra": ra, "dec": dec})
    teeth = [(100 + tooth / 4094, 20 + (tooth % 2 == 0)) for tooth in range(4094)]
    search = sky.search("field", skyweave.Polygon([*teeth, (101, 19.9), (99.99, 19.9)]))
    with pytest.raises(skyweave.Unavailable):
        search.count(timeout=4)
    assert any(are_nodes_idle(cluster) for _ in range(10))


@pytest.mark.parametrize(
    ("columns", "radius"), [(each(20, "b.mag * {n}.5 c{n}"), 9), ("a.s", 0.1)], ids=["many", "wide"]
)
def test_one_row_may_have_more_partners_than_fit_in_a_piece(sky, columns, radius):
    one = pa.table({"id": [0], "ra": [1.0005], "dec": [1.0005], "s": ["x" * 400_000]})
    statement = f"""SELECT b.id, {columns} FROM one a JOIN knot b
        ON separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= {radius}"""
    found = [batch["id"] for batch in sky.sql(statement, tables={"one": one}).batches()]
    wanted = sky.match(one, "knot", radius).to_arrow()["right_id"]
    assert len(wanted) >= 200
    assert np.array_equal(np.sort(np.concatenate(found)), np.sort(wanted))
