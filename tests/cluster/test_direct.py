"""A visit that goes straight to the nodes ends just as one that a gateway relays."""

import itertools
import signal
import subprocess
import sys
from functools import partial

import numpy as np
import pyarrow as pa
import pytest
from astropy.table import Table

import skyweave
from tests import brute_force
from tests.local_cluster import Cluster, eventually
from tests.moving_skies import FIELDS, MOTION, found, seen, stars
from tests.skies import crowds, rows_of, with_column, with_value

STARS = crowds(1, spread_arcsec=60)
VISIT = crowds(2, rows=12_000, first_id=10_000, spread_arcsec=60)


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("direct") as folder, Cluster(folder, "--nodes=5") as cluster:
        with cluster.connect() as sky:
            sky.ingest("stars", STARS)
        yield cluster


def is_direct(receipt):
    return "route" in receipt.timings


def prepare(sky, catalog, table):
    """Leaves `catalog` empty, with the columns of `table`, and `sky` with its chart."""

    def goes_directly():
        receipt = sky.ingest(catalog, table)
        sky.retract(catalog, receipt.key)
        return is_direct(receipt)

    eventually(goes_directly)


def relayed(cluster, *arguments, **options):
    """A connection's first visit always is."""
    with cluster.connect() as sky:
        receipt = sky.ingest(*arguments, **options)
    assert not is_direct(receipt)
    return receipt


def pairs(receipt):
    order = [("left_id", "ascending"), ("right_id", "ascending")]
    return [table.sort_by(order) for table in receipt.matches.values()]


def test_a_visit_takes_fewer_bytes_on_each_disk_than_it_does_in_memory(cluster):
    def written():
        counts = cluster.counts("skyweave_bytes_written_total")
        return sum(count for labels, count in counts.items() if "ingest" in labels)

    # One field, with next to no rows in margins.
    ra, dec = np.random.default_rng(85).uniform((200, 31), (200.5, 31.5), (12_000, 2)).T
    visit = pa.table({"id": np.arange(len(ra)), "ra": ra, "dec": dec})
    with cluster.connect() as sky:
        prepare(sky, "trimmed", visit)

        # A copy that a busy machine makes twice is no part of this.
        def is_stored_thrice_in_few_bytes():
            before = written()
            is_stored = is_direct(sky.ingest("trimmed", visit))
            # Each row has a key and a place besides, so it would take 40 bytes as it is.
            return is_stored and 0 < written() - before < 3 * 30 * len(visit)

        eventually(is_stored_thrice_in_few_bytes)


def with_text_ids(table):
    return with_column(table, "id", [f"é{number}" for number in table["id"].to_pylist()])


def with_odd_columns(table):
    rows = range(len(table))
    columns = {
        "text": [None if row % 3 else "x" * (row % 40) for row in rows],
        "band": pa.array(["ugriz"[row % 5] for row in rows]).dictionary_encode(),
        "flag": [None if row % 5 == 0 else row % 2 == 0 for row in rows],
        "curve": [None if row % 7 == 0 else [row, None][: row % 3] for row in rows],
        "shape": [None if row % 4 == 0 else {"a": row, "b": [str(row)]} for row in rows],
        "nothing": pa.nulls(len(table)),
    }
    return pa.table({**dict(zip(table.column_names, table.columns, strict=True)), **columns})


def pile(seed, rows):
    ra, dec = np.random.default_rng(seed).uniform(1, 1.0001, (2, rows))
    return pa.table({"id": np.arange(rows), "ra": ra, "dec": dec, "mag": ra})


CASES = {
    "poles, the seam and corners": (VISIT, STARS, 3),
    "the whole margin": (VISIT, STARS, 10),
    "wider than the margin": (VISIT, STARS, 40),
    "text ids": (with_text_ids(VISIT), with_text_ids(STARS), 3),
    "nulls and nested columns": (with_odd_columns(VISIT), with_odd_columns(STARS), 3),
    "RA beyond 360": (with_column(VISIT, "ra", VISIT["ra"].to_numpy() + 360), STARS, 3),
    "more pairs than a piece": (pile(3, 1200), pile(4, 1200), 1),
}


@pytest.mark.parametrize(("visit", "stars", "radius"), CASES.values(), ids=CASES)
def test_the_receipt_and_the_rows_are_those_of_a_relayed_visit(
    cluster, sky, name, visit, stars, radius
):
    sky.ingest(f"{name}-stars", stars)
    send = {"key": "visit", "match": f"{name}-stars", "radius": radius}
    prepare(sky, name, visit)
    before = cluster.counter("skyweave_direct_visits_total", gateways=True)
    receipt = sky.ingest(name, visit, **send)
    assert is_direct(receipt)
    assert cluster.counter("skyweave_direct_visits_total", gateways=True) > before

    assert len(pairs(receipt)[0]) > 500
    assert pairs(receipt) == pairs(relayed(cluster, f"{name}-relayed", visit, **send))
    assert rows_of(sky, name) == rows_of(sky, f"{name}-relayed")
    for again in (
        sky.receipt(name, "visit"),
        sky.ingest(name, visit, **send),
        relayed(cluster, name, visit, **send),
    ):
        assert (again, pairs(again)) == (receipt, pairs(receipt))
    assert sky.search(name).count() == len(visit)


def test_no_row_is_met_that_has_been_withdrawn_or_upserted(sky, name):
    right, stars = f"{name}-stars", STARS.sort_by("id")
    edits = crowds(3, rows=100, spread_arcsec=60).sort_by("id")
    sky.ingest(right, stars.slice(0, 300))
    sky.ingest(right, edits, upsert=True)
    sky.withdraw(right, range(50, 200))
    prepare(sky, name, VISIT)
    receipt = sky.ingest(name, VISIT, radius={right: 3})
    assert is_direct(receipt)
    shown = pa.concat_tables([edits.slice(0, 50), stars.slice(200, 100)])
    brute_force.assert_same(receipt.matches[right], brute_force.match(VISIT, shown, 3))


def test_its_margins_are_stored_too(sky, name):
    prepare(sky, name, VISIT)
    assert is_direct(sky.ingest(name, VISIT))
    found = sky.match("stars", name, radius=10).to_arrow()
    brute_force.assert_same(found, brute_force.match(STARS, VISIT, 10))


def test_a_match_with_its_own_catalog_stands_beside_the_others(cluster, sky, name):
    earlier = crowds(3, first_id=50_000, spread_arcsec=60)
    prepare(sky, name, VISIT)
    receipts = []
    for catalog, send in [(name, sky.ingest), (f"{name}-relayed", partial(relayed, cluster))]:
        sky.ingest(catalog, earlier)
        receipts.append(send(catalog, VISIT, radius={catalog: 2, "stars": 3}))
    assert is_direct(receipts[0])
    assert pairs(receipts[0]) == pairs(receipts[1])
    brute_force.assert_same(receipts[0].matches["stars"], brute_force.match(VISIT, STARS, 3))


def test_a_key_with_other_rows_is_a_conflict(sky, name):
    prepare(sky, name, VISIT)
    assert is_direct(sky.ingest(name, VISIT, key="visit"))
    with pytest.raises(skyweave.Conflict, match="visit"):
        sky.ingest(name, with_value(VISIT, "mag", 7, 0.0), key="visit")
    assert rows_of(sky, name) == VISIT.sort_by("id")


@pytest.mark.parametrize("anew", [VISIT, VISIT.drop_columns("mag")], ids=["same", "other"])
def test_a_catalog_may_be_dropped_and_made_anew_with_any_columns(cluster, sky, name, anew):
    prepare(sky, name, VISIT)
    with cluster.connect() as other:
        other.drop(name)
        other.ingest(name, anew[:10])
    sky.ingest(name, anew[10:])
    assert rows_of(sky, name) == anew.sort_by("id")
    prepare(sky, name, anew)


def test_a_sender_that_reaches_the_nodes_needs_no_visit_to_learn_of_a_catalog(sky, name):
    prepare(sky, name, VISIT)
    catalogs = (f"{name}-{number}" for number in itertools.count())

    def goes_directly():
        sky.ingest(catalog := next(catalogs), VISIT[:10])
        return is_direct(sky.ingest(catalog, VISIT))

    eventually(goes_directly)


def test_a_match_that_is_not_found_does_not_send_the_next_visit_through_a_gateway(sky, name):
    prepare(sky, name, VISIT)

    def goes_directly():
        with pytest.raises(skyweave.NotFound):
            sky.ingest(name, VISIT, match="nowhere", radius=1)
        return is_direct(sky.ingest(name, VISIT))

    eventually(goes_directly)


def test_a_saved_result_takes_no_visits(sky, name):
    sky.search("stars").save(name)
    for _ in range(20):
        with pytest.raises(skyweave.InvalidInput, match="saved result"):
            sky.ingest(name, VISIT)


BAD = {
    "a declination": (with_value(VISIT, "dec", 11_111, 91.0), {}),
    "an id": (with_value(VISIT, "id", 5, None), {}),
    "a column": (VISIT.drop_columns("mag"), {}),
    "a type": (with_column(VISIT, "mag", ["bright"] * len(VISIT)), {}),
    "a key": (VISIT, {"key": ""}),
    "a match": (VISIT, {"match": "nowhere", "radius": 1}),
}


@pytest.mark.parametrize(("table", "options"), BAD.values(), ids=BAD)
def test_a_bad_visit_gets_the_error_that_a_gateway_gives(cluster, sky, name, table, options):
    prepare(sky, name, VISIT)
    with pytest.raises((skyweave.InvalidInput, skyweave.NotFound)) as expected:
        relayed(cluster, name, table, **options)
    with pytest.raises(expected.type) as raised:
        sky.ingest(name, table, **options)
    assert str(raised.value) == str(expected.value)
    assert sky.search(name).count() == 0


def test_rights_hold_for_a_sender_that_knows_the_nodes(cluster, name):
    url, token = cluster.description["url"], cluster.token("mallory", "ingest")
    with skyweave.connect(url, token=token) as sky:
        eventually(lambda: is_direct(sky.ingest(name, VISIT)))
        with pytest.raises(skyweave.Denied, match="read"):
            sky.ingest(name, VISIT, match="stars", radius=3)
        relayed(cluster, name, VISIT, key="another's", match="stars", radius=3)
        assert sky.ingest(name, VISIT, key="another's").matches == {}
        (cluster.folder / "secrets/gateway/revoked").write_text("mallory")
        with pytest.raises(skyweave.Denied, match="revoked"):
            sky.ingest(name, VISIT)


def test_a_sender_who_may_not_read_can_send_a_table_with_units(cluster, name):
    url, token = cluster.description["url"], cluster.token("camera", "ingest")
    table = Table({"id": [1], "ra": [np.pi], "dec": [0.0]}, units={"ra": "rad", "dec": "rad"})
    with skyweave.connect(url, token=token) as camera, cluster.connect() as sky:
        camera.ingest(name, table)
        camera.ingest(name, table, ra="ra", dec="dec")
        camera.ingest(name, Table({"id": [2], "ra": [180.0], "dec": [0.0]}, units={"ra": "deg"}))
        assert sky.search(name).to_arrow()["ra"].to_pylist() == [180, 180, 180]


def test_such_a_sender_converts_the_catalogs_positions_and_no_others(cluster, name):
    url, token = cluster.description["url"], cluster.token("camera", "ingest")
    columns = {"id": [1], "ra": [1.0], "dec": [1.0], "host_ra": [np.pi], "host_dec": [0.0]}
    table = Table(columns, units=dict.fromkeys(["ra", "dec", "host_ra", "host_dec"], "rad"))
    with skyweave.connect(url, token=token) as camera, cluster.connect() as sky:
        camera.ingest(name, table, key="first", ra="host_ra", dec="host_dec")
        camera.ingest(name, table, key="second")
        stored = sky.search(name).to_arrow().to_pydict()
    assert (stored["host_ra"], stored["ra"]) == ([180, 180], [1, 1])


SENDER_WITH_FEW_FILES = """
import os, resource, sys
import numpy as np
import skyweave

resource.setrlimit(resource.RLIMIT_NOFILE, (96, 96))
sky, random, direct = skyweave.connect(sys.argv[1], token=sys.argv[2]), np.random.default_rng(5), 0
for number in range(60):
    # Twelve fields, which between them reach far more nodes than there are files for.
    ra, dec = random.uniform(0, 2, (2, 5000)) + [[30 * (number % 12)], [10 * (number % 12) - 60]]
    receipt = sky.ingest("night", {"id": np.arange(5000), "ra": ra, "dec": dec}, key=str(number))
    direct += "route" in receipt.timings
    for file in [open(os.devnull) for _ in range(24)]:
        file.close()
assert direct > 0 and sky.search("night").count() == 60 * 5000
"""


def test_a_sender_leaves_its_program_some_files_however_many_nodes_there_are(tmp_path):
    with Cluster(tmp_path, "--nodes=40") as cluster:
        program = [
            sys.executable,
            "-c",
            SENDER_WITH_FEW_FILES,
            *map(cluster.description.get, ["url", "token"]),
        ]
        subprocess.run(program, check=True)


def test_gateways_that_relay_visits_let_none_go_directly(tmp_path):
    with Cluster(tmp_path, "--nodes=5", "--relay-visits") as cluster, cluster.connect() as sky:
        assert not any(is_direct(sky.ingest("night", VISIT)) for _ in range(20))
        assert cluster.counter("skyweave_direct_visits_total", gateways=True) == 0


@pytest.mark.parametrize(("racks", "paused"), [(3, 1), (4, 2)])
def test_a_paused_node_sends_no_visit_through_a_gateway_when_racks_are_few(tmp_path, racks, paused):
    """There are fewer racks to spare than nodes to replace, and no gateway knows of them yet."""
    options = [f"--nodes={3 * racks}", f"--racks={racks}", "--accept-weaker-promise"]
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", STARS)
        prepare(sky, "night", VISIT)
        send = {"match": "stars", "radius": 5}
        expected = pairs(relayed(cluster, "relayed", VISIT, **send))
        one_of_each_rack = {node["rack"]: node for node in cluster.processes(role="node")}
        away = list(one_of_each_rack.values())[:paused]

        cluster.send(away, signal.SIGSTOP)
        receipt = sky.ingest("night", VISIT, **send)
        cluster.send(away)
        assert is_direct(receipt)
        assert pairs(receipt) == expected
        assert sky.search("night").count() == len(VISIT)


def test_a_visit_may_respell_a_unit_but_not_change_it(sky, name):
    def visit_in(unit):
        position = VISIT.schema.get_field_index("mag")
        field = VISIT.field(position).with_metadata({"unit": unit})
        return VISIT.cast(VISIT.schema.set(position, field))

    prepare(sky, name, visit_in("Jy / sr"))
    assert is_direct(sky.ingest(name, visit_in("Jy sr-1")))
    with pytest.raises(skyweave.InvalidInput, match="'mag' is in 'mJy / sr'"):
        sky.ingest(name, visit_in("mJy / sr"))


def test_a_visit_whose_matches_have_megabytes_of_descriptions_is_relayed(sky, name):
    """Its orders would repeat them all, and a gateway makes orders among everybody's visits."""
    notes = {"description": "x" * 16_000}
    columns = [pa.field(f"c{number}", pa.float32(), metadata=notes) for number in range(120)]
    wide = [f"{name}-{number}" for number in range(3)]
    for catalog in wide:
        sky.ingest(catalog, pa.schema([*STARS.schema, *columns]).empty_table())
    prepare(sky, name, VISIT)
    eventually(lambda: is_direct(sky.ingest(name, VISIT, match=wide[:2], radius=1)))
    receipt = sky.ingest(name, VISIT, match=wide, radius=1)
    assert not is_direct(receipt) and sorted(receipt.matches) == wide


def test_visits_with_older_columns_still_go_directly_and_are_known_again(cluster, name):
    old = VISIT.append_column("flags", pa.array([1] * len(VISIT), pa.int16()))
    old = old.append_column("late", pa.nulls(len(old), pa.float64()))
    new = with_column(VISIT.slice(0, 2000), "id", range(2000))
    new = new.append_column("band", pa.array(["g"] * 2000))
    new = new.append_column("flags", pa.array([2**40] * 2000))
    with cluster.connect() as sky:
        prepare(sky, name, old)
        send = partial(sky.ingest, name, match="stars", radius=2, evolve=True)
        before = send(old, key="before")
        relayed(cluster, name, new, evolve=True)
        after = send(old, key="after")
        assert is_direct(before) and is_direct(after)
        for receipt in [before, after]:
            again = send(old, key=receipt.key)
            assert (again.version, pairs(again)) == (receipt.version, pairs(before))
        with pytest.raises(skyweave.InvalidInput, match="no column 'band'"):
            sky.ingest(name, old)
        assert sky.search(name, where="flags = 1 AND band IS NULL").count() == 2 * len(old)

        # The nodes report the first values of a column, so it cannot take another type afterwards.
        assert is_direct(send(VISIT.append_column("late", pa.array([0.5] * len(VISIT)))))
        with pytest.raises(skyweave.InvalidInput, match="column 'late'"):
            send(VISIT.append_column("late", pa.array(["text"] * len(VISIT))))


def test_a_visit_finds_its_moving_stars_even_if_its_epoch_is_new_to_its_catalog(cluster, name):
    """The nodes match it as if it were like the earlier visits, which is then checked."""
    table = stars(20, 12_000, speed=10, spread_arcsec=1500, fast=[10_400] * 9, fields=FIELDS[4:])
    table, reference, years = table[:-2], f"{name}_stars", itertools.count(2020, 10)
    with cluster.connect() as sky:
        sky.ingest(reference, table, **MOTION)

        def goes_directly(year):
            receipt = sky.ingest(name, seen(table, year), epoch=year, radius={reference: 1e-5})
            assert found(receipt.matches[reference]).keys() == {
                (row, row) for row in table["id"].to_pylist()
            }
            return is_direct(receipt)

        eventually(partial(goes_directly, 2010))
        eventually(lambda: goes_directly(next(years)))
