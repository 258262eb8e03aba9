"""What a direct visit holds comes back bit for bit, and means what it would through a gateway."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import skyweave
from tests.audit import reference
from tests.audit.direct.patches import Patches
from tests.audit.record import Record
from tests.audit.recorder import Recorder
from tests.local_cluster import Cluster, eventually

ROW_COUNT = 3000
INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
SPANS = [0, 1, *(2**bits + step for bits in (7, 8, 15, 16, 31, 32, 63) for step in (-1, 0)), 2**64]
ODD_FLOATS = [0.0, -0.0, np.nan, np.inf, -np.inf, 5e-324, 1e-40, 0.1, 2**24 + 1, 2**53, 1e300]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("values"), "--nodes=5", "--rows-per-cell=20000") as up:
        yield up


@pytest.fixture
def sky(cluster):
    with cluster.connect() as sky:
        yield sky


def integers(random, name, span):
    """Both ends of a span that lies at one end of the type's range, or across its middle."""
    limits = np.iinfo(name)
    span = min(span, limits.max - limits.min)
    starts = [limits.min, limits.max - span, (limits.min + limits.max + 1 - span) // 2]
    start = starts[random.integers(3)]
    return random.choice(np.array([start, start + span // 3, start + span], name), ROW_COUNT)


def visit(random, patches, number, span, id_type):
    rows = patches.visit(random, ROW_COUNT)
    rows["id"] = number * ROW_COUNT + np.arange(ROW_COUNT)
    columns = {"id": integers(random, id_type, span), "ra": rows["ra"], "dec": rows["dec"]}
    columns["row"] = rows["id"]
    nulls = random.random(ROW_COUNT) < random.choice([0, 0.3, 1])
    for name in INTEGERS:
        columns[f"an_{name}"] = pa.array(integers(random, name, span), mask=nulls)
    columns["instant"] = pa.array(integers(random, "int64", span), pa.timestamp("ns"), mask=nulls)
    columns["list"] = pa.array(integers(random, "int64", span)[:, None].tolist())
    odd = float(ODD_FLOATS[number % len(ODD_FLOATS)])
    columns["odd"] = np.where(random.random(ROW_COUNT) < 0.1, odd, random.integers(2, size=1))
    columns["bits"] = integers(random, "uint64", span).view(np.float64)
    return rows, pa.table(columns)


def open_the_route(sky, catalog, table):
    """A connection's first few visits are relayed. These are all retracted."""

    def goes_directly():
        receipt = sky.ingest(catalog, table)
        sky.retract(catalog, receipt.key)
        return "route" in receipt.timings

    eventually(goes_directly)


def as_table(rows):
    return pa.table({name: rows[name] for name in rows.dtype.names})


def assert_same_bits(got, expected):
    assert got.column_names == expected.column_names
    for name in expected.column_names:
        one, other = (each.sort_by("row")[name].combine_chunks() for each in (got, expected))
        if pa.types.is_float64(other.type):
            one, other = one.view(pa.uint64()), other.view(pa.uint64())
        assert one.cast(other.type) == other, name


@pytest.mark.parametrize("id_type", ["int64", "uint64", "int32"])
def test_every_value_and_every_repeated_id_survives_a_direct_visit(sky, id_type):
    random, name = np.random.default_rng(1), f"values_{id_type}"
    patches, sent, direct_count = Patches(random), [], 0
    stars = patches.everywhere(random, 60_000)
    stars["id"] = -1 - np.arange(len(stars))
    sky.ingest(f"stars_{id_type}", {each: stars[each] for each in ("id", "ra", "dec")})
    for number, span in enumerate(SPANS * 2):
        rows, table = visit(random, patches, number, span, id_type)
        receipt = sky.ingest(name, table, match=f"stars_{id_type}", radius=2)
        assert not receipt.unread
        direct_count += "route" in receipt.timings
        pairs, got = reference.pairs_within(rows, stars, 2), receipt.matches[f"stars_{id_type}"]
        ids = table["id"].take(pairs["left_id"] - number * ROW_COUNT).to_pylist()
        expected = Counter(zip(ids, pairs["right_id"].tolist(), strict=True))
        got = zip(got["left_id"].to_pylist(), got["right_id"].to_pylist(), strict=True)
        assert Counter(got) == expected
        sent.append(table)
    assert direct_count > len(SPANS)
    everything = pa.concat_tables(sent)
    assert_same_bits(sky.search(name).to_arrow(), everything)
    sky.search(name).save(f"saved_{id_type}")
    assert_same_bits(sky.search(f"saved_{id_type}").to_arrow(), everything)
    for bound in pc.unique(everything["id"]):
        for operator, holds in [("=", pc.equal), (">", pc.greater), ("<=", pc.less_equal)]:
            count = sky.search(name, where=f"id {operator} {bound}").count()
            assert count == pc.sum(holds(everything["id"], bound)).as_py(), (operator, bound)


def test_a_receipt_has_a_route_just_when_the_gateways_count_a_direct_visit(cluster, sky):
    random = np.random.default_rng(2)
    patches, recorder = Patches(random), Recorder(sky, Record())
    open_the_route(sky, "counted", as_table(patches.everywhere(random, 5000)))
    before = cluster.counter("skyweave_direct_visits_total", gateways=True)
    for count in (5000, 999, 1000, 50_000):
        recorder.ingest(catalog="counted", key=str(count), rows=patches.visit(random, count))
    routes = [call.is_direct for call in recorder.record.calls]
    assert routes == [True, False, True, True]
    assert cluster.counter("skyweave_direct_visits_total", gateways=True) == before + sum(routes)


@pytest.mark.parametrize("radius_arcsec", [10.0, 10.001, 600.0, 3600.0])
def test_a_direct_visit_is_matched_exactly_at_any_radius(sky, name, radius_arcsec):
    random = np.random.default_rng(3)
    patches, recorder = Patches(random), Recorder(sky, Record())
    stars = patches.everywhere(random, 3000)
    recorder.ingest(catalog=name, key="first", rows=stars)
    open_the_route(sky, name, as_table(stars))
    rows, radii = patches.visit(random, 1500), {name: radius_arcsec}
    call = recorder.ingest(catalog=name, key="second", rows=rows, radii_arcsec=radii)
    inside = reference.once_each(reference.pairs_within(rows, rows, radius_arcsec))
    expected = np.concatenate([reference.pairs_within(rows, stars, radius_arcsec), inside])
    assert call.is_direct
    assert reference.difference(call.matches[name], expected) is None


def test_a_key_means_the_same_values_by_either_route_and_however_chunked(cluster, sky, name):
    random = np.random.default_rng(4)
    patches = Patches(random)
    first, second = (visit(random, patches, number, 2**16, "int64")[1] for number in (2, 13))
    second = second.set_column(1, "ra", pc.subtract(second["ra"], 360))
    sky.ingest(name, first)
    open_the_route(sky, name, second)
    receipt = sky.ingest(name, second, key="second", match=name, radius=5)
    assert "route" in receipt.timings
    chunked = pa.Table.from_batches(second.to_batches(max_chunksize=7))
    other = second.set_column(3, "row", pc.add(second["row"], 1))
    bad = second.set_column(2, "dec", [[*second["dec"].to_pylist()[1:], 90.001]])
    for connection in (lambda: sky, cluster.connect):
        again = connection().ingest(name, chunked, key="second", match=name, radius=5)
        assert again.version == receipt.version
        assert not again.unread and not receipt.unread
        assert len(again.matches[name]) == len(receipt.matches[name])
        with pytest.raises(skyweave.Conflict):
            connection().ingest(name, other, key="second")
        with pytest.raises(skyweave.InvalidInput, match=f"{ROW_COUNT - 1}|{ROW_COUNT - 1:,}"):
            connection().ingest(name, bad)
    assert sky.search(name).count() == 2 * ROW_COUNT
