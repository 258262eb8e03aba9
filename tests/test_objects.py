"""Lasting object ids equal a replay of the batches in the order of their versions."""

import pickle
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy.spatial import KDTree

import skyweave
from tests.local_cluster import BINARY

FIELDS = {"seam": (0, 0), "north": (0, 90), "south": (0, -90), "corner": (90, 41.8103149)}


def vectors(ra, dec):
    ra, dec = np.radians(ra), np.radians(dec)
    return np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], axis=-1)


def visit(number, field=(10, 20), rows=40, spread_arcsec=8):
    """Rows so close together that they compete for objects."""
    scatter = np.random.default_rng(number).normal(size=(rows, 3))
    x, y, z = (vectors(*field) + scatter * np.radians(spread_arcsec / 3600)).T
    ra, dec = np.degrees(np.arctan2(y, x)) % 360, np.degrees(np.arctan2(z, np.hypot(x, y)))
    return pa.table({"id": number * 10**6 + np.arange(rows), "ra": ra, "dec": dec})


def replay(tables, radius_arcsec, leap=0):
    """The object of each row of each table. Objects are numbered from 1, oldest first.

    If a restore came just before the last table, its new objects' ids are higher by the `leap`.
    """
    objects, chord = np.empty((0, 3)), 2 * np.sin(np.radians(radius_arcsec / 3600) / 2)
    for table in tables:
        rows = vectors(table["ra"].to_numpy(), table["dec"].to_numpy())
        pairs = KDTree(rows).sparse_distance_matrix(KDTree(objects), chord, output_type="ndarray")
        found, taken = np.zeros(len(rows), dtype=np.int64), set()
        for row, old, _ in np.sort(pairs, order=["v", "j", "i"]):
            if not found[row] and old not in taken:
                found[row] = old + 1
                taken.add(old)
        is_new = found == 0
        found[is_new] = len(objects) + 1 + np.arange(is_new.sum())
        found[is_new] += leap if table is tables[-1] else 0
        objects = np.concatenate([objects, rows[is_new]])
        yield pa.table({"id": table["id"], "object_id": found})


def check(sky, name, tables, receipts, radius=1.0, leap=0):
    """Compares the receipts and the catalog with the replay, and returns that."""
    in_order = sorted(zip(tables, receipts, strict=True), key=lambda sent: sent[1].version)
    expected = list(replay([table for table, _ in in_order], radius, leap))
    for objects, (_, receipt) in zip(expected, in_order, strict=True):
        assert receipt.objects == objects
    stored = sky.search(name, columns=["id", "object_id"]).to_arrow().sort_by("id")
    expected = pa.concat_tables(expected).sort_by("id")
    assert stored.columns == expected.columns
    return expected


@pytest.mark.parametrize("field", FIELDS)
def test_thirty_racing_senders_get_the_objects_of_a_replay(sky, name, field):
    tables = [visit(number, FIELDS[field]) for number in range(120)]
    with ThreadPoolExecutor(30) as senders:
        receipts = list(senders.map(lambda rows: sky.ingest(name, rows, associate=1.0), tables))
    expected = check(sky, name, tables, receipts).to_pandas()
    count = expected.object_id.max()
    assert 40 < count < 1200
    for wanted in (1, count // 2, count):
        curve = sky.search(name, where=f"object_id = {wanted}").to_arrow()
        assert sorted(curve["id"].to_pylist()) == list(expected.id[expected.object_id == wanted])
    objects = sky.search(f"{name}@objects").to_arrow()
    assert sorted(objects["object_id"].to_pylist()) == list(range(1, count + 1))
    elsewhere = sky.match(visit(0), f"{name}@objects", 1.0, keep="left").to_arrow()
    assert elsewhere["right_id"].null_count == 40


def test_batches_that_overlap_but_begin_in_different_patches_race_safely(sky, name):
    # The first row chooses the gateway, so only the ledger can keep these apart.
    tables = [
        pa.concat_tables([visit(2 * n, (n % 12 * 30, 45), rows=2), visit(2 * n + 1, (0, 0))])
        for n in range(90)
    ]
    with ThreadPoolExecutor(30) as senders:
        receipts = list(senders.map(lambda rows: sky.ingest(name, rows, associate=1.0), tables))
    check(sky, name, tables, receipts)


def test_batches_that_share_a_field_but_seldom_an_object_race_safely(sky, name):
    # Most of these may keep their match when another is committed first, but some may not.
    tables = [
        pa.concat_tables([visit(2 * n, (n % 12 * 30, 45), 1, 600), visit(2 * n + 1, (0, 0), 8, 30)])
        for n in range(300)
    ]
    with ThreadPoolExecutor(10) as senders:
        receipts = list(senders.map(lambda rows: sky.ingest(name, rows, associate=1.0), tables))
    check(sky, name, tables, receipts)


@pytest.mark.parametrize(("radius", "rows", "spread"), [(1.0, 40_000, 300), (60.0, 3000, 3600)])
def test_large_visits_and_wide_radii(sky, name, radius, rows, spread):
    tables = [visit(number, (0, 0), rows, spread) for number in range(3)]
    receipts = [sky.ingest(name, table, associate=radius) for table in tables]
    check(sky, name, tables, receipts, radius)


def test_ties_go_to_the_older_object_and_then_to_the_earlier_row(sky, name):
    def send(ids):
        rows = {"id": ids, "ra": [5.0] * len(ids), "dec": [25.0] * len(ids)}
        return sky.ingest(name, rows, associate=1).objects["object_id"].to_pylist()

    assert send(["b", "a"]) == [2, 1]
    assert send(["e", "d", "c"]) == [3, 2, 1]


def test_a_resend_gives_the_same_table_even_while_it_races_with_itself(sky, name):
    tables = [visit(number) for number in range(10)]
    futures = [
        sky.submit(name, table, key=f"v{number}", associate=1.0)
        for number, table in enumerate(tables)
        for _ in range(3)
    ]
    receipts = [future.result() for future in futures]
    for copy in range(3):
        check(sky, name, tables, receipts[copy::3])
    again = sky.ingest(name, tables[9], key="v9", associate=1.0)
    for other in (again, sky.receipt(name, "v9"), pickle.loads(pickle.dumps(again))):
        assert other.objects == receipts[-1].objects
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, tables[0], key="v9", associate=1.0)


def test_a_version_has_only_the_objects_of_the_batches_up_to_it(sky, name):
    def send(number):
        # Every third batch founds nothing.
        row = {"id": [number], "ra": [10 + number * 2 // 3 / 1000], "dec": [0.0]}
        radius = {objects: 200} if number else {}
        return sky.submit(name, row, associate=1, radius=radius)

    objects, known = f"{name}@objects", {1}
    send(0).result()
    receipts = [future.result() for future in [send(number) for number in range(1, 30)]]
    for earlier, receipt in enumerate(sorted(receipts, key=lambda of: of.version), start=1):
        known.update(receipt.objects["object_id"].to_pylist())
        stored = sky.search(objects, at=receipt.version).to_arrow()
        assert sorted(stored["object_id"].to_pylist()) == sorted(known)
        assert sorted(receipt.matches[objects]["right_id"].to_pylist()) == sorted(known)
        assert sky.search(name, at=receipt.version).count() == earlier + 1
        assert sky.receipt(name, receipt.key).version == receipt.version


def history(sky, name, versions):
    """How many objects and detections each version has."""
    tables = f"{name}@objects", name
    return [tuple(sky.search(table, at=at).count() for table in tables) for at in versions]


@pytest.mark.parametrize("rows", [2, 20_000])
def test_a_batch_and_its_objects_make_one_version(sky, name, rows):
    def send(number, **options):
        table = visit(number, (10 + number, 20), rows, 100)
        return sky.submit(name, table, key=f"v{number}", associate=1, **options)

    first = send(0).result().version
    for table in (name, f"{name}@objects"):
        with pytest.raises(skyweave.NotFound):
            sky.search(table, at=first - 1).count()
    together = [future.result().version for future in [send(number) for number in range(1, 6)]]
    versions = [first, *sorted(together), sky.retract(name, "v1")]
    versions.append(send(6, replaces="v2").result().version)
    assert versions == list(range(first, first + 8))
    expected = [(n, n) for n in range(1, 7)] + [(6, 5), (7, 5)]
    assert history(sky, name, versions) == [(rows * a, rows * b) for a, b in expected]
    followed = [event.version for event in islice(sky.follow(name, since=first - 1), 9)]
    assert followed == [*versions, versions[-1]]


def test_a_restore_has_each_batch_in_one_version_with_its_objects(tmp_path):
    def run(*words):
        subprocess.run([BINARY, *words], cwd=tmp_path, check=True)

    with skyweave.open(tmp_path / "first") as sky:
        for number in range(2):
            sky.ingest("night", visit(number, (number, 0)), associate=1)
    run("backup", "vault", "--store", "first")
    run("restore", "vault", "--store", "second")
    with skyweave.open(tmp_path / "second") as sky:
        last = sky.ingest("night", visit(2), associate=1).version
        assert history(sky, "night", [1, 2, last]) == [(40, 40), (80, 80), (120, 120)]


@pytest.mark.parametrize("is_in_back_up", [True, False])
def test_no_id_names_two_stars_however_often_a_back_up_is_restored(tmp_path, is_in_back_up):
    def run(*words):
        subprocess.run([BINARY, *words], cwd=tmp_path, check=True)

    def found(store, ra):
        with skyweave.open(tmp_path / store) as sky:
            star = {"id": [ra], "ra": [float(ra)], "dec": [0.0]}
            id_ = sky.ingest("night", star, associate=1).objects["object_id"][0].as_py()
        with skyweave.open(tmp_path / store) as sky:
            for table in "night", "night@objects":
                rows = sky.search(table, where=f"object_id = {id_}").to_arrow()
                assert set(rows["ra"].to_pylist()) == {ra}
        return id_

    with skyweave.open(tmp_path / "lost") as sky:
        sky.ingest("other", visit(0))
    ids = [found("lost", 10)] if is_in_back_up else []
    run("backup", "vault", "--store", "lost")
    ids.append(found("lost", 20))
    for store, ra in ("second", 30), ("third", 40):
        run("restore", "vault", "--store", store)
        ids += [found(store, ra), found(store, 20)]
    run("backup", "later", "--store", "third")
    ids.append(found("third", 50))
    run("restore", "later", "--store", "fourth")
    ids.append(found("fourth", 60))
    assert ids == sorted(set(ids))
    assert ids[0] == 1
    assert ids[-1] < 2**53
    assert found("fourth", 40) == ids[-4]


def test_a_store_is_backed_up_again_once_it_has_forgotten_a_catalog_with_objects(tmp_path):
    back_up = [BINARY, "backup", "vault", "--store", "sky"]
    with skyweave.open(tmp_path / "sky") as sky:
        sky.ingest("night", visit(0), associate=1)
    subprocess.run(back_up, cwd=tmp_path, check=True)
    with skyweave.open(tmp_path / "sky") as sky:
        sky.expire(sky.drop("night"))
    subprocess.run(back_up, cwd=tmp_path, check=True)


def test_objects_outlive_retraction_but_not_their_catalog(sky, name):
    tables = [visit(number) for number in range(3)]
    expected = list(replay(tables, 1.0))
    sky.ingest(name, tables[0], key="first", associate=1)
    sky.retract(name, "first")
    assert sky.ingest(name, tables[1], key="second", associate=1).objects == expected[1]
    assert sky.ingest(name, tables[2], replaces="second", associate=1).objects == expected[2]
    assert sky.receipt(name, "first").objects == expected[0]
    with pytest.raises(skyweave.InvalidInput, match="last until"):
        sky.drop(f"{name}@objects")
    with pytest.raises(skyweave.InvalidInput):
        sky.retract(f"{name}@objects", "from-1")
    unread = sky.receipt(name, "second")
    sky.drop(name)
    check(sky, name, tables[2:], [sky.ingest(name, tables[2], key="second", associate=1)])
    with pytest.raises(skyweave.NotFound, match="dropped"):
        assert unread.objects


def test_objects_go_with_new_columns_matches_and_empty_batches(sky, name):
    tables = [visit(0, rows=0), visit(1), visit(2), visit(3, rows=0), visit(4)]
    tables[2] = tables[2].add_column(0, "flux", pa.array(np.ones(40)))
    match = {name: skyweave.Match(2.0, columns=["object_id"])}
    receipts = [sky.ingest(name, rows, associate=1, evolve=True, match=match) for rows in tables]
    of_id = dict(zip(*check(sky, name, tables, receipts).to_pydict().values(), strict=True))
    pairs = [pair for receipt in receipts for pair in receipt.matches[name].to_pylist()]
    assert len(pairs) > 50
    for pair in pairs:
        assert pair["left_object_id"] == of_id[pair["left_id"]]
        assert pair["right_object_id"] == of_id[pair["right_id"]]


def test_what_cannot_have_objects_is_refused_by_name(sky, name):
    def refuse(words, catalog, table, **options):
        with pytest.raises(skyweave.InvalidInput, match=words):
            sky.ingest(catalog, table, **options)

    refuse("load in parts", name, visit(0), key="load", part=(0, 2), associate=1)
    refuse("up to 300", name, visit(0), associate=301)
    refuse("rename", name, visit(0).append_column("object_id", visit(0)["id"]), associate=1)
    sky.ingest(name, visit(0), associate=1)
    refuse("set associate", name, visit(1), evolve=True)
    for evolve in (False, True, False, True):  # The later ones may go straight to the nodes.
        refuse("set associate", name, visit(1, rows=5000), evolve=evolve)
    assert sky.ingest(f"{name}_plain", visit(0)).objects is None
    refuse("rows without objects", f"{name}_plain", visit(1), associate=1)


def test_objects_last_through_flushes_expiry_and_a_restore(tmp_path):
    def run(*words):
        subprocess.run([BINARY, *words], cwd=tmp_path, check=True)

    tables = [visit(number, spread_arcsec=20) for number in range(71)]
    with skyweave.open(tmp_path / "first") as sky:
        sent = [sky.ingest("night", table, associate=1) for table in tables[:-1]]
        check(sky, "night", tables[:-1], sent)
        sky.expire(sky.retract("night", sent[0].key))
    run("backup", "vault", "--store", "first")
    files = [pa.ipc.open_stream(path).read_all() for path in tmp_path.glob("vault/segments/*")]
    assert min(min(rows["object_id"].to_pylist()) for rows in files) == 1
    run("restore", "vault", "--store", "second")
    pq.write_table(tables[-1], tmp_path / "in.parquet")
    run("ingest", "night", "in.parquet", "--store=second", "--associate=1", "--objects=out.parquet")
    with skyweave.open(tmp_path / "second") as sky:
        stored = (result := sky.sql("SELECT id, object_id FROM night ORDER BY id")).to_arrow()
        expected = list(replay(tables, 1.0, leap=result.version - 1))
    assert pq.read_table(tmp_path / "out.parquet").sort_by("id").columns == expected[-1].columns
    assert stored.columns == pa.concat_tables(expected[1:]).columns


def test_the_limit_on_a_batchs_size_counts_only_what_was_sent(sky, name):
    def table_of(columns):
        values = np.random.default_rng(0).random((columns, 1_000_000), dtype=np.float32)
        names = ["ra", "dec", *(f"flux_{number}" for number in range(columns - 2))]
        return pa.table([np.arange(1_000_000, dtype=np.int32), *(3 * values)], ["id", *names])

    within = table_of(15).append_column("flags", [np.zeros(1_000_000, np.int16)])
    assert 62 << 20 < within.nbytes < 64 << 20
    assert sky.ingest(name, within, associate=0.01, timeout=300).rows == 1_000_000
    assert sky.search(name, where="object_id > 0").count() == 1_000_000
    with pytest.raises(skyweave.InvalidInput, match="64 MiB"):
        sky.ingest(f"{name}_wide", table_of(17), associate=0.01, timeout=300)
    sky.drop(name)
