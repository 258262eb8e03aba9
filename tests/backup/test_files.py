"""What a back-up's files are, and what happens when they are not what they should be."""

import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pytest

import skyweave
from tests.backup.commands import (
    CONFLICT,
    INVALID,
    NOT_FOUND,
    UNAVAILABLE,
    files_of,
    finish,
    halted_at,
    refusal,
    run,
    wait_for,
)
from tests.backup.late_sender import admin_token
from tests.embedded.snapshots import snapshot
from tests.local_cluster import BINARY
from tests.skies import crowds, rows_of, with_value
from tests.web.sites import serve


@pytest.fixture
def store(tmp_path):
    with skyweave.open(tmp_path / "store", rows_per_cell=300) as sky:
        sky.ingest("optical", crowds(1), key="first")
    return tmp_path / "store"


@pytest.fixture
def vault(store, tmp_path):
    run(store, "backup", tmp_path / "vault")
    return tmp_path / "vault"


def add_a_batch(store):
    with skyweave.open(store) as sky:
        sky.ingest("optical", crowds(2, first_id=1000))


def rows_in(store):
    with skyweave.open(store) as sky:
        return rows_of(sky, "optical") if sky.catalogs() else None


def flip(file, place):
    held = bytearray(file.read_bytes())
    held[place] ^= 1
    file.write_bytes(held)


def test_the_rows_can_be_read_without_skyweave(vault):
    table = pa.concat_tables(pa.ipc.open_stream(file).read_all() for file in files_of(vault))
    distinct = table.group_by(["id", "ra", "dec", "mag"]).aggregate([])
    assert distinct.sort_by("id").to_pylist() == crowds(1).sort_by("id").to_pylist()


def test_a_back_up_is_closed_to_the_machines_other_users(store, tmp_path):
    vault = tmp_path / "vault"
    subprocess.run([BINARY, "backup", vault, "--store", store], umask=0o022, check=True)
    assert {path.stat().st_mode & 0o777 for path in [vault, *vault.rglob("*")]} == {0o600, 0o700}


def test_a_back_up_says_how_to_get_past_the_lost_files_of_a_dropped_catalog(store, tmp_path):
    next(store.glob("segments/*.pack")).unlink()
    run(store, "drop", "optical")
    assert "skyweave expire --before 2" in refusal(UNAVAILABLE, store, "backup", tmp_path / "vault")
    run(store, "expire", "--before=2")
    run(store, "backup", tmp_path / "vault")
    run(store, "health", "--check")


@pytest.mark.skipif(os.geteuid() != 0, reason="it plays root's nightly job")
@pytest.mark.parametrize(("mode", "modes"), [(0o755, {0o600, 0o700}), (0o775, {0o660, 0o770})])
def test_a_back_up_belongs_to_those_who_own_its_place(store, tmp_path, mode, modes):
    (vault := tmp_path / "vault").mkdir()
    vault.chmod(mode)
    os.chown(vault, 65534, 100)
    run(store, "backup", vault)
    made = [path.stat() for path in vault.rglob("*")]
    assert {(file.st_uid, file.st_gid) for file in made} == {(65534, 100)}
    assert {file.st_mode & 0o777 for file in made} == modes


def test_a_second_back_up_copies_only_what_is_new_and_keeps_the_first(store, vault, tmp_path):
    first = len(files_of(vault))
    add_a_batch(store)
    report = run(store, "backup", vault)
    assert 0 < report["copied_segments"] == report["segments"] - first
    assert run(tmp_path / "newest", "restore", vault) == {"version": 2}
    assert rows_in(tmp_path / "newest") == rows_in(store)
    assert run(tmp_path / "first", "restore", vault, "--at=1") == {"version": 1}
    assert rows_in(tmp_path / "first").num_rows == 700
    assert "one of 2, 1" in refusal(NOT_FOUND, tmp_path / "third", "restore", vault, "--at=3")


@pytest.mark.parametrize(
    "harm",
    [
        lambda file: flip(file, -20),
        lambda file: file.write_bytes(file.read_bytes()[:-8]),
        Path.unlink,
    ],
    ids=["flipped", "truncated", "missing"],
)
def test_a_damaged_segment_is_named_and_the_next_back_up_mends_it(harm, store, vault, tmp_path):
    file, copy = files_of(vault)[-1], tmp_path / "copy"
    harm(file)
    assert str(file) in refusal(INVALID, copy, "restore", vault)
    assert rows_in(copy) is None
    assert run(store, "backup", vault)["copied_segments"] == 1
    run(copy, "restore", vault)
    assert rows_in(copy) == rows_in(store)


def test_a_flipped_byte_in_a_manifest_is_refused(vault, tmp_path):
    [manifest] = vault.glob("version-*")
    held = manifest.read_bytes()
    places = [held.index(b'"hash":') + 9, held.index(b'"horizon":') + 10, -1, *range(0, 60, 3)]
    for place in places:
        flip(manifest, place)
        assert f"{manifest} is damaged" in refusal(INVALID, tmp_path / "copy", "restore", vault)
        flip(manifest, place)


def test_a_newer_format_is_refused_by_name(vault, tmp_path):
    [manifest] = vault.glob("version-*")
    manifest.write_text('{"skyweave_backup_format":5,"checksum":[1,2]}\nanything')
    assert "has format 5, and this Skyweave reads only up to 4; upgrade" in refusal(
        INVALID, tmp_path / "copy", "restore", vault
    )


def test_a_back_up_in_the_first_format_can_still_be_restored(tmp_path):
    assert run(tmp_path, "restore", Path(__file__).with_name("format-1")) == {"version": 5}
    with skyweave.open(tmp_path) as sky:
        assert rows_of(sky, "stars")["id"].to_pylist() == [1]
        assert rows_of(sky, "stars", at=2)["id"].to_pylist() == [1, 2]
        assert sky.receipt("stars", "second").matches["stars"]["right_id"].to_pylist() == [1]
        assert sky.search("gone", at=4).count() == 1


def test_batches_from_before_their_ids_were_noted_are_never_passed_over(tmp_path):
    run(tmp_path, "restore", Path(__file__).with_name("format-1"))
    with skyweave.open(tmp_path) as sky:
        first = rows_of(sky, "stars")
        assert sky.ingest("stars", first, key="first").version == 1
        sky.ingest("stars", with_value(first, "id", 0, 7))
        for condition, ids in {"id = 1": [1], "id > 0": [1, 7], "id > 1": [7]}.items():
            assert rows_of(sky, "stars", where=condition)["id"].to_pylist() == ids
        assert rows_of(sky, "stars", where="id = 2", at=2)["id"].to_pylist() == [2]


def test_two_stores_never_share_a_place(vault, tmp_path):
    other = tmp_path / "other"
    add_a_batch(other)
    assert "another store" in refusal(CONFLICT, other, "backup", vault)
    run(other, "backup", tmp_path / "theirs")
    shutil.copytree(tmp_path / "theirs", vault, dirs_exist_ok=True)
    assert "two stores" in refusal(INVALID, tmp_path / "copy", "restore", vault)


def test_a_copy_of_a_store_that_went_its_own_way_does_not_replace_its_back_up(
    store, vault, tmp_path
):
    copy = shutil.copytree(store, tmp_path / "copy")
    for each in (store, copy):
        add_a_batch(each)
    run(store, "backup", vault)
    assert "another store" in refusal(CONFLICT, copy, "backup", vault)


@pytest.mark.parametrize("expires", [False, True])
def test_copies_that_differ_only_by_what_they_took_away_are_told_apart(store, tmp_path, expires):
    with skyweave.open(store) as sky:
        sky.ingest("other", crowds(2), key="only")
    copy, vault = shutil.copytree(store, tmp_path / "copy"), tmp_path / "vault"
    with skyweave.open(store) as ours, skyweave.open(copy) as theirs:
        versions = ours.drop("optical"), theirs.retract("other", "only")
        run(store, "backup", vault)
        if expires:
            ours.expire(versions[0])
            theirs.expire(versions[1])
    run(store, "backup", vault)
    assert "another store" in refusal(CONFLICT, copy, "backup", vault)
    add_a_batch(store)
    assert run(store, "backup", vault)["version"] == 4


@pytest.mark.parametrize("is_first", [True, False])
def test_a_copy_is_told_apart_though_the_other_has_forgotten_all_it_did_since(
    store, tmp_path, is_first
):
    """Otherwise a restore could give the other's rows, in place of those last backed up."""
    copy, vault = shutil.copytree(store, tmp_path / "copy"), tmp_path / "vault"
    with skyweave.open(store) as ours, skyweave.open(copy) as theirs:
        for _ in range(2):
            ours.ingest("scratch", crowds(2))
            ours.expire(ours.drop("scratch"))
        theirs.ingest("optical", crowds(3))
    first, second = (store, copy) if is_first else (copy, store)
    run(first, "backup", vault)
    assert "another store" in refusal(CONFLICT, second, "backup", vault)


def part_ways_in_a_catalog_that_expires(store, copy):
    """The store comes to version 3 and forgets its batch. The copy comes to version 2."""
    snapshot(store, copy)
    with skyweave.open(store) as ours, skyweave.open(copy) as theirs:
        ours.ingest("night", crowds(2))
        ours.expire(ours.drop("night"))
        theirs.ingest("night", crowds(3))
    return copy


def test_a_copy_that_is_behind_the_newest_back_up_is_refused(store, tmp_path):
    """It looks like the store before the drop, but a restore would not give its rows."""
    copy, vault = part_ways_in_a_catalog_that_expires(store, tmp_path / "copy"), tmp_path / "vault"
    run(store, "backup", vault)
    files = set(vault.rglob("*"))
    assert "only at version 2" in refusal(CONFLICT, copy, "backup", vault)
    assert set(vault.rglob("*")) == files


@pytest.mark.parametrize("is_served", [False, True])
def test_a_store_is_refused_though_it_has_forgotten_where_it_left_its_copy(
    store, tmp_path, is_served
):
    """Its catalogs are just what the copy's would be, had the copy dropped and expired its own."""
    copy, vault = part_ways_in_a_catalog_that_expires(store, tmp_path / "copy"), tmp_path / "vault"
    run(copy, "backup", vault)
    with skyweave.open(copy) as sky:
        sky.expire(sky.drop("night"))

    def back_up(folder):
        with ExitStack() as stack:
            where = ["--store", folder]
            if is_served:
                token = admin_token(tmp_path / "secrets")
                server = stack.enter_context(serve(folder, "--secrets", tmp_path / "secrets"))
                where = ["--url", server["url"], "--token", token]
            return subprocess.run([BINARY, "backup", vault, *where], check=False).returncode

    assert [back_up(store), back_up(copy)] == [CONFLICT, 0]


def test_fresh_mirrors_of_a_store_that_forgets_can_all_be_backed_up_to_one_place(store, tmp_path):
    """Each mirror merges the small batches by itself, so its log has an end of its own."""
    for night in range(3):
        with skyweave.open(store) as sky:
            for _ in range(12):
                add_a_star(sky, "g", key=None)
            sky.expire(sky.drop("optical"))
            sky.ingest("optical", crowds(2))
        mirror = shutil.copytree(store, tmp_path / f"mirror-{night}")
        run(mirror, "backup", tmp_path / "vault")
        merged, unmerged = ({pack.name for pack in of.rglob("*.pack")} for of in (mirror, store))
        assert merged - unmerged


@pytest.mark.parametrize("catches_up", [False, True])
def test_a_copy_is_refused_if_the_store_overtakes_its_back_up(store, vault, tmp_path, catches_up):
    copy = part_ways_in_a_catalog_that_expires(store, tmp_path / "copy")
    with halted_at(files_of(vault)[0], copy, "backup", vault) as slow:
        run(store, "backup", vault)
        if catches_up:
            add_a_batch(copy)
    assert "another place" in slow.communicate()[1]
    assert slow.returncode == CONFLICT
    assert not list(vault.glob("version-2-*"))


def test_a_back_up_that_a_later_one_of_its_own_store_overtakes_is_kept(store, vault, tmp_path):
    with skyweave.open(store) as sky:
        sky.ingest("night", crowds(2))
        with halted_at(files_of(vault)[0], store, "backup", vault) as slow:
            sky.expire(sky.drop("night"))
            assert run(store, "backup", vault)["version"] == 3
    assert finish(slow)["version"] == 2
    assert run(tmp_path / "newest", "restore", vault) == {"version": 3}
    run(tmp_path / "older", "restore", vault, "--at=2")
    with skyweave.open(tmp_path / "older") as sky:
        assert rows_of(sky, "night") == crowds(2).sort_by("id")


def test_a_store_that_has_forgotten_what_its_back_up_has_is_still_its_owner(store, vault):
    with skyweave.open(store) as sky:
        for _ in range(2):
            sky.retract("optical", sky.ingest("optical", crowds(2)).key)
            sky.search("optical").save("saved")
            run(store, "backup", vault)
            sky.drop("saved")
            sky.expire(sky.drop("optical"))
            run(store, "backup", vault)


@pytest.mark.parametrize("inside", [".", "segments", "segments/new/vault"])
def test_a_back_up_is_never_put_among_a_stores_own_files(store, tmp_path, inside):
    (tmp_path / "link").symlink_to(store)
    assert "a store's own" in refusal(INVALID, store, "backup", tmp_path / "link" / inside)
    assert not list(store.rglob("*.arrows"))


def test_a_restore_never_touches_data_and_changes_nothing_when_repeated(store, vault, tmp_path):
    assert "there is data here" in refusal(CONFLICT, store, "restore", vault)
    copy = tmp_path / "copy"
    run(copy, "restore", vault)
    add_a_batch(copy)
    assert run(copy, "restore", vault) == {"version": 1}
    assert rows_in(copy).num_rows == 1400


@pytest.mark.parametrize(
    "harm",
    [
        lambda sky: sky.drop("optical"),
        lambda sky: sky.expire(sky.drop("optical")),
        lambda sky: sky.retract("optical", "first"),
    ],
    ids=["dropped", "expired", "retracted"],
)
def test_a_restore_is_not_taken_for_a_repeat_once_its_rows_were_taken_away(harm, vault, tmp_path):
    run(tmp_path / "copy", "restore", vault)
    with skyweave.open(tmp_path / "copy") as sky:
        harm(sky)
    assert "into a new store" in refusal(CONFLICT, tmp_path / "copy", "restore", vault)


def test_a_restore_is_not_taken_for_a_repeat_of_one_from_a_copy_of_its_store(store, tmp_path):
    """Both back-ups are of the same version, of stores with the same name."""
    shutil.copytree(store, tmp_path / "twin")
    for seed, name in enumerate(["store", "twin"]):
        with skyweave.open(tmp_path / name) as sky:
            sky.ingest("optical", crowds(seed + 2), key="second")
        run(tmp_path / name, "backup", tmp_path / f"{name}-vault")
    run(tmp_path / "copy", "restore", tmp_path / "store-vault")
    message = refusal(CONFLICT, tmp_path / "copy", "restore", tmp_path / "twin-vault")
    assert "into a new store" in message


def begin_a_load(sky):
    """This takes a version, and leaves nothing in a back-up."""
    sky.ingest("optical", crowds(2), key="load", part=(0, 2))


def add_a_star(sky, column, key="star"):
    sky.ingest("star", {"id": [1], "ra": [1.0], "dec": [1.0], column: [1.0]}, key=key)


@pytest.mark.parametrize(
    "steps",
    [
        (lambda sky: sky.retract("optical", "first"), begin_a_load),
        (lambda sky: sky.ingest("optical", crowds(2)), begin_a_load),
        (lambda sky: add_a_star(sky, "g"), begin_a_load),
        (lambda sky: add_a_star(sky, "g"), lambda sky: add_a_star(sky, "r")),
    ],
    ids=["retraction", "batch", "catalog", "column"],
)
def test_a_restore_is_no_repeat_of_a_twin_that_differs_in_one_thing(steps, store, tmp_path):
    snapshot(store, tmp_path / "twin")
    for step, name in zip(steps, ["store", "twin"], strict=True):
        with skyweave.open(tmp_path / name) as sky:
            step(sky)
        run(tmp_path / name, "backup", tmp_path / f"{name}-vault")
    run(tmp_path / "copy", "restore", tmp_path / "store-vault")
    message = refusal(CONFLICT, tmp_path / "copy", "restore", tmp_path / "twin-vault")
    assert "another copy" in message


def test_a_restore_is_not_taken_for_a_repeat_once_its_files_are_lost(vault, tmp_path):
    run(tmp_path / "copy", "restore", vault)
    next((tmp_path / "copy").glob("segments/*.pack")).unlink()
    assert "into a new store" in refusal(UNAVAILABLE, tmp_path / "copy", "restore", vault)


def test_a_back_up_after_expiry_leaves_the_older_versions_in_the_place(store, tmp_path):
    vault, rows = tmp_path / "vault", rows_in(store)
    with skyweave.open(store) as sky:
        sky.ingest("other", crowds(2))
        dropped = sky.drop("optical")
        run(store, "backup", vault)
        sky.expire(dropped)
    run(store, "backup", vault)
    run(tmp_path / "copy", "restore", vault)
    with skyweave.open(tmp_path / "copy") as sky:
        assert rows_of(sky, "optical", at=1) == rows


def test_a_later_back_up_of_a_version_stands_in_for_one_that_cannot_be_mended(store, tmp_path):
    vault = tmp_path / "vault"
    with skyweave.open(store) as sky:
        sky.ingest("other", crowds(2))
        dropped = sky.drop("optical")
        run(store, "backup", vault)
        sky.expire(dropped)
    files_of(vault)[0].unlink()
    run(store, "backup", vault)
    run(tmp_path / "copy", "restore", vault)
    with skyweave.open(tmp_path / "copy") as sky:
        assert rows_of(sky, "other") == crowds(2).sort_by("id")


def test_a_damaged_manifest_is_kept_and_the_next_back_up_stands_in_for_it(store, vault, tmp_path):
    [manifest] = vault.glob("version-*")
    flip(manifest, -5)
    damaged = manifest.read_bytes()
    run(store, "backup", vault)
    run(tmp_path / "copy", "restore", vault)
    assert (rows_in(tmp_path / "copy"), manifest.read_bytes()) == (rows_in(store), damaged)


def test_a_place_is_taken_from_the_moment_that_its_first_back_up_begins(store, vault, tmp_path):
    other, file = tmp_path / "other", files_of(vault)[0]
    add_a_batch(other)
    next(vault.glob("version-*")).unlink()
    with halted_at(file, store, "backup", vault) as first:
        assert "another store" in refusal(CONFLICT, other, "backup", vault)
    finish(first)
    run(tmp_path / "copy", "restore", vault)
    assert rows_in(tmp_path / "copy") == rows_in(store)


def test_a_killed_back_up_is_not_taken_for_one_and_is_resumed(store, vault, tmp_path):
    first = files_of(vault)
    add_a_batch(store)
    with halted_at(first[-1], store, "backup", vault) as backup:
        wait_for(lambda: len(list(vault.glob("segments/*.arrows"))) > len(first))
        backup.kill()
        backup.communicate()
    assert run(tmp_path / "first", "restore", vault) == {"version": 1}
    report = run(store, "backup", vault)
    assert report["copied_segments"] < report["segments"] - len(first)
    run(tmp_path / "second", "restore", vault)
    assert rows_in(tmp_path / "second") == rows_in(store)
