"""Merely reading or checking one user's question must not keep a server from everybody else."""

import itertools
import struct
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pytest

from tests.local_cluster import Cluster
from tests.sharing.by_hand import field, parcel, sized, variant, varint
from tests.sharing.crowd import processor_seconds
from tests.sharing.test_gate import (
    MIB,
    SMALL,
    STAR,
    growing_less_than,
    ingest_note,
    link_to_gateway,
    one,
)


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("questions") as folder, Cluster(folder, *SMALL, "--pin") as cluster:
        with cluster.connect() as sky:
            sky.ingest("stars", STAR)
        yield cluster


def prepare_note(region=b"\0", columns=b"\0", conditions=b"\0", uploads=b"\0"):
    """The note that asks a gateway to check a search of `stars`."""
    left, uncertainty = variant(0, sized(b"stars")), sized(bytes(2))
    query = left + bytes(3) + uncertainty + region + columns + conditions + b"\0"
    return variant(6, sized(variant(0, sized(query)) + bytes(11)) + uploads)


def polygon(ra, dec, middle):
    corners = b"".join(struct.pack("<2d", *corner) for corner in zip(ra, dec, strict=True))
    return b"\1" + variant(2, varint(len(ra)) + corners + struct.pack("<3d", *middle))


@contextmanager
def computing_less_than(most_seconds, process):
    before = processor_seconds(process)
    yield
    assert processor_seconds(process) - before < most_seconds


def test_conditions_that_are_slow_to_compile_hold_up_only_their_own_user(cluster):
    # Each of these takes a second or more.
    note = prepare_note(conditions=b"\1" + sized(sized(b"id" + b"+1" * 250 + b">0") + b"\0"))
    with cluster.connect("vera") as vera, link_to_gateway(cluster, "ada") as link:
        protocol = link.protocol()
        calls = [link.start("DoExchange", parcel(protocol, note)) for _ in range(24)]
        while not link.ended & set(calls):
            link.take()
        assert vera.search("stars").count() == 1
        # The replies that have been sent are read on the way to one more.
        link.protocol()
        assert len(link.ended & set(calls)) <= len(calls) / 2


def test_a_catalog_of_ten_thousand_columns_can_be_searched(cluster):
    names = [f"c{number:05}" for number in range(9900)]
    with cluster.connect() as sky:
        sky.ingest("wide", {**STAR.to_pydict(), **{name: [1] for name in names}})
        with computing_less_than(20, one(cluster, "gateway")):
            where = " and ".join(f"{name} = 1" for name in names[:10])
            assert sky.search("wide", where=where).count(timeout=120) == 1
            found = sky.search("wide", columns=["*"] * 1000).to_arrow(timeout=120)
            assert found.num_columns == 9903


def short_spellings():
    gaps = itertools.product(range(20), repeat=3)
    return ["_" * a + "r" + "_" * b + "a" + "_" * c for a, b, c in gaps]


def long_spellings():
    words = itertools.product(["radeg", "decj2000"], range(1, 990))
    return ["_" * gap + word[0] + "_" * (1000 - gap) + word[1:] for word, gap in words]


@pytest.mark.parametrize("spellings", [short_spellings, long_spellings])
def test_thousands_of_spellings_of_ra_are_soon_refused(cluster, spellings):
    names = spellings()
    schema = pa.schema([(name, pa.string()) for name in ["id", *names]]).serialize().to_pybytes()
    note = ingest_note("a", schema).replace(b"stars", b"other", 1)
    with (
        computing_less_than(2, one(cluster, "gateway")),
        link_to_gateway(cluster, "eve", "ingest", is_for_visits=True) as link,
    ):
        refusal = link.ask(parcel(link.protocol(), note))
        assert b"no column 'dec'" in refusal or b"name both ra and dec" in refusal


def test_a_polygon_is_quick_to_read_and_is_still_checked(cluster):
    equator = np.linspace(0, 360, 4000, endpoint=False), np.zeros(4000)
    with link_to_gateway(cluster, "eve") as link:
        protocol = link.protocol()

        def ask(*shape):
            return link.ask(parcel(protocol, prepare_note(region=polygon(*shape))))

        assert b"dec" in ask([0, 1, 1, 0], [0, 0, 1, 1], (1, 0, 0))
        assert b"crosses or touches itself" in ask([0, 1, 0, 1], [0, 0, 1, 1], (1, 0, 0))
        # It takes a second to find that this one fits in no hemisphere.
        with computing_less_than(3, one(cluster, "gateway")):
            for _ in range(20):
                assert b"garbled" in ask(*equator, (0, 0, 1))


def test_a_long_list_of_empty_names_is_not_read(cluster):
    with link_to_gateway(cluster, "eve") as link:
        protocol = link.protocol()
        assert b"no column ''" in link.ask(parcel(protocol, prepare_note(columns=b"\1\0")))
        with growing_less_than(256, one(cluster, "gateway")):
            note = prepare_note(columns=varint(31 * MIB) + bytes(31 * MIB))
            assert b"garbled" in link.ask(parcel(protocol, note))


@pytest.mark.parametrize(("command", "number"), [(b"GetTables", 3), (b"GetDbSchemas", 2)])
def test_a_long_pattern_of_names_is_not_compiled(cluster, command, number):
    def ask(pattern):
        kind = field(1, b"type.googleapis.com/arrow.flight.protocol.sql.Command" + command)
        return link.finish(link.start("DoGet", field(1, kind + field(2, field(number, pattern)))))

    with link_to_gateway(cluster, "eve") as link, growing_less_than(100, one(cluster, "gateway")):
        assert b"db_schema_name" in ask(b"%a_" * 100)
        assert ask(b"%a_" * MIB) == b""
