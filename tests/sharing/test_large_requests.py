"""One user's many calls, each as large as it may be, must leave a gateway within its memory."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
import requests

import skyweave
from tests.brute_force import assert_same, match
from tests.local_cluster import Cluster
from tests.sharing.crowd import STARS, peak_mib, preloadable
from tests.skies import all_sky

MIB = 1 << 20
MOST_MIB = 1024


def field(rows, **columns):
    places = 40 + np.arange(rows) / 1e6
    return pa.table({"id": np.arange(rows), "ra": places, "dec": places, **columns})


def at_once(count, call):
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(call, range(count)))


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("large") as folder, Cluster(folder, "--gateways=1") as cluster:
        with cluster.connect() as sky:
            sky.ingest("stars", STARS)
        yield cluster


@pytest.fixture
def most_mib():
    return MOST_MIB


@pytest.fixture
def sky(cluster, most_mib):
    """A connection without the admin right, whose calls may not make the gateway grow much."""
    [gateway] = cluster.processes(role="gateway")
    Path(f"/proc/{gateway['pid']}/clear_refs").write_text("5")
    before_mib = peak_mib(gateway)
    token = cluster.token("eve", "read,ingest")
    with skyweave.connect(cluster.description["url"], token=token, timeout=300) as sky:
        yield sky
    assert peak_mib(gateway) - before_mib < most_mib


def bytes_read(cluster, path, **parameters):
    with requests.Session() as session:
        session.trust_env = False
        session.headers["Authorization"] = f"Bearer {cluster.token('eve')}"
        response = session.get(cluster.description["http"] + path, params=parameters, stream=True)
        response.raise_for_status()
        return sum(map(len, response.iter_content(MIB)))


def test_a_flood_of_large_batches_is_taken_a_few_at_a_time(sky):
    random = np.random.default_rng(0)
    table = field(3, x=[random.bytes(7 * MIB) for _ in range(3)])
    sky.ingest("flood", table, key="once")
    assert at_once(120, lambda _: sky.ingest("flood", table, key="once").rows) == [3] * 120


@pytest.mark.parametrize("form", ["dictionary", "view", "list of views", "notes"])
def test_a_table_whose_batches_share_something_large_is_sent_in_small_messages(sky, form):
    texts = pa.array([f"{row}{'x' * 50_000}" for row in range(1000)])
    views = texts.cast(pa.string_view())
    column = {
        "dictionary": texts.dictionary_encode(),
        "view": views,
        "list of views": pa.ListArray.from_arrays(np.arange(1001, dtype=np.int32), views),
        "notes": texts,
    }[form]
    notes = {"pandas": "p" * 40 * MIB} if form == "notes" else None
    table = field(1000, x=column).replace_schema_metadata(notes)
    name = form.replace(" ", "_")
    sky.ingest(name, table)
    for found in [sky.search(name), sky.sql("SELECT * FROM t", tables={"t": table})]:
        assert found.to_arrow().sort_by("id")["x"].to_pylist() == column.to_pylist()


@pytest.mark.parametrize("use", ["ingest", "statement"])
def test_small_batches_do_not_each_keep_their_whole_message(sky, use):
    """Each row is sent with all of its dictionary, which has 7 MB."""
    random, rows = np.random.default_rng(0), 200
    words = pa.array([random.bytes(100) for _ in range(rows)] + [bytes(7_000_000)])
    table = field(rows, word=pa.DictionaryArray.from_arrays(np.arange(rows, dtype=np.int32), words))
    table = pa.Table.from_batches(table.to_batches(1))
    if use == "ingest":
        sky.ingest("words", table)
    tables = {"words": table} if use == "statement" else None
    found = sky.sql("SELECT word FROM words ORDER BY id", tables=tables).to_arrow()
    assert found["word"].to_pylist() == words[:rows].to_pylist()


def test_a_message_that_is_too_large_is_refused_with_the_remedy(sky):
    with pytest.raises(skyweave.InvalidInput, match="over 32 MiB; send smaller"):
        sky.ingest("long", field(1, **{"n" * 33 * MIB: [1]}))


def test_a_large_moc_is_not_copied_into_every_request(sky):
    sky.ingest("everywhere", all_sky(1, 3_000_000))
    starts = np.arange(1_000_000) * (12 * 4**29 // 1_000_000)
    region = skyweave.MOC(np.stack([starts, starts + 1], axis=1).tolist())
    count = sky.match("everywhere", "everywhere", 1, region=region).count
    assert at_once(12, lambda _: count()) == [0] * 12


def test_wide_rows_are_written_as_xml_a_few_at_a_time(cluster, sky):
    sky.ingest("quotes", field(2, x=['"' * 7 * MIB] * 2))
    sizes = at_once(30, lambda _: bytes_read(cluster, "/scs/quotes", RA=40, DEC=40, SR=1))
    assert min(sizes) > 2 * 7 * MIB * len("&quot;")


def test_the_list_of_tables_is_written_as_it_is_read(cluster, sky):
    table = field(1, **{f"c{number}": [1] for number in range(100)})
    metadata = {"description": '"' * 16_000}
    table = table.cast(pa.schema(column.with_metadata(metadata) for column in table.schema))
    for number in range(12):
        sky.ingest(f"described{number}", table)
    sizes = at_once(24, lambda _: bytes_read(cluster, "/tap/tables"))
    assert min(sizes) > 12 * 100 * 16_000 * len("&quot;")


def match_large_upload(sky, side, options):
    """It has 1.2 GB, which is more than one message may have."""
    random = np.random.default_rng(0)

    def scattered(rows):
        ra, dec = 40 + random.random((2, rows)) / 100
        return pa.table({"id": np.arange(rows), "ra": ra, "dec": dec})

    stored, places = scattered(5), scattered(1200)
    sky.ingest("few", stored, key="once")
    images = pa.chunked_array([pa.array([random.bytes(MIB)] * 10)] * 120)
    upload = places.append_column("image", images)
    sides, truth = ("few", upload), (stored, places)
    if side == "left":
        sides, truth = sides[::-1], truth[::-1]
    found = sky.match(*sides, 11, where={side: "image IS NOT NULL"}, **options).to_arrow()
    assert_same(found, match(*truth, 11, **options))


# A gateway builds segments on all its cores at once, and on 32 has grown by up to 1.8 GiB.
# One that loads the whole upload into a request takes 5 GiB.
@pytest.mark.parametrize("most_mib", [2048 + 256])
@pytest.mark.parametrize(
    ("side", "options"),
    [
        ("right", {}),
        ("right", {"find": "nearest", "k": 3, "keep": "left"}),
        ("left", {"find": "mutual"}),
    ],
)
def test_an_upload_that_is_all_within_reach_of_one_cell_is_matched(sky, side, options):
    match_large_upload(sky, side, options)


def test_a_gateway_of_one_core_never_holds_all_of_such_an_upload(tmp_path):
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(allowed)])
    with Cluster(tmp_path, "--gateways=1") as cluster:
        os.sched_setaffinity(0, allowed)
        [gateway] = cluster.processes(role="gateway")
        before_mib = peak_mib(gateway)
        match_large_upload(cluster.connect(), "right", {})
        assert peak_mib(gateway) - before_mib < 1200


def test_nor_does_a_gateway_of_many_cores(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", preloadable("many_cores", tmp_path))
        # Freed memory goes back at once, as it does in a gateway that is short of it.
        patch.setenv("MIMALLOC_PURGE_DELAY", "0")
        with Cluster(tmp_path / "cluster", "--gateways=1") as cluster:
            [gateway] = cluster.processes(role="gateway")
            before_mib = peak_mib(gateway)
            match_large_upload(cluster.connect(), "right", {})
            assert peak_mib(gateway) - before_mib < MOST_MIB
