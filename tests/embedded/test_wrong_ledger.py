"""A store whose ledger is another's, is old or is damaged deletes nothing, and misleads nobody."""

import fcntl
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager, suppress

import pyarrow as pa
import pytest

import skyweave
from tests.embedded.snapshots import snapshot
from tests.skies import all_sky, rows_of

STAR = {"id": [1], "ra": [10.0], "dec": [20.0]}


def fill(store, batches):
    with skyweave.open(store) as sky:
        for seed in range(batches):
            sky.ingest("stars", all_sky(seed, 100))


@contextmanager
def freeing_nothing(store):
    """Another user of the store, which has work that began in the first epoch."""
    with skyweave.open(store), (store / "lock.users").open() as leases:
        fcntl.lockf(leases, fcntl.LOCK_SH, 1)
        yield


def count(store):
    with skyweave.open(store) as sky:
        return sky.search("stars").count()


def edit(store, statement):
    with closing(sqlite3.connect(store / "ledger.sqlite")) as ledger, ledger:
        assert ledger.execute(statement).rowcount == 1


def assert_refused_and_unharmed(store, spoil, reason):
    """Opens the store twice after its ledger is spoiled, and then puts the right one back."""
    ledger, rows = store / "ledger.sqlite", count(store)
    right = ledger.read_bytes()
    spoil(ledger)
    for _ in range(2):
        with pytest.raises(skyweave.Unavailable, match=reason):
            skyweave.open(store)
    ledger.write_bytes(right)
    with skyweave.open(store) as sky:
        assert sky.search("stars").to_arrow().num_rows == rows


@pytest.mark.parametrize("has_last_entry", [True, False])
@pytest.mark.parametrize("is_labelled", [True, False])
def test_another_stores_ledger_is_refused(tmp_path, is_labelled, has_last_entry):
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    fill(ours, 2)
    fill(theirs, 10)

    def swap(ledger):
        shutil.copy(theirs / "ledger.sqlite", ledger)
        if not is_labelled:
            next(ours.glob("segments/cluster-*")).unlink()
        if not has_last_entry:
            shutil.rmtree(ours / "segments/last-entry")

    assert_refused_and_unharmed(ours, swap, "were not stored under")


def test_no_new_ledger_is_begun_beside_old_segments(tmp_path):
    def lose(ledger):
        ledger.unlink()
        (tmp_path / "segments/highest-position").unlink()
        shutil.rmtree(tmp_path / "segments/last-entry")

    fill(tmp_path, 2)
    assert_refused_and_unharmed(tmp_path, lose, "were not stored under")


def test_a_ledger_from_before_a_merge_is_refused(tmp_path):
    fill(tmp_path, 60)
    older = (tmp_path / "ledger.sqlite").read_bytes()
    skyweave.open(tmp_path).close()
    merged = (tmp_path / "ledger.sqlite").read_bytes()
    assert merged != older
    (tmp_path / "ledger.sqlite").write_bytes(older)
    with pytest.raises(skyweave.Unavailable, match="has seen"):
        skyweave.open(tmp_path)
    (tmp_path / "ledger.sqlite").write_bytes(merged)
    assert count(tmp_path) == 6000


def test_the_ledger_of_a_copy_that_has_gone_its_own_way_deletes_nothing(tmp_path):
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    fill(ours, 1)
    shutil.copytree(ours, copy)
    fill(ours, 1)
    fill(copy, 3)
    packs = set(ours.glob("segments/*.pack"))
    shutil.copy(copy / "ledger.sqlite", ours)
    with suppress(skyweave.Unavailable):
        skyweave.open(ours).close()
    assert packs <= set(ours.glob("segments/*.pack"))


def test_the_ledger_of_a_copy_that_has_only_taken_rows_away_is_refused(tmp_path):
    """It is further on than ours, and names no segment that is not here."""
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    with skyweave.open(ours) as sky:
        for seed, key in enumerate("abcde"):
            sky.ingest("stars", all_sky(seed, 100), key=key)
    shutil.copytree(ours, copy)
    fill(ours, 1)
    with skyweave.open(copy) as sky:
        for key in "abcd":
            sky.retract("stars", key)
    assert_refused_and_unharmed(
        ours, lambda ledger: shutil.copy(copy / "ledger.sqlite", ledger), "gone its own way"
    )


def parted(tmp_path):
    """A store and its copy, which have five batches in common. The store has one more."""
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    with skyweave.open(ours) as sky:
        for key in "abcde":
            sky.ingest("stars", STAR, key=key)
        snapshot(ours, copy)
        sky.ingest("stars", STAR, key="later")
    return ours, copy


def ask(store, statement):
    with closing(sqlite3.connect(store / "ledger.sqlite")) as ledger:
        return ledger.execute(statement).fetchone()


def test_the_ledger_of_a_copy_is_refused_though_it_ends_in_the_same_entry(tmp_path):
    ours, copy = parted(tmp_path)
    for store, keys in [(ours, "b"), (copy, "ab")]:
        with skyweave.open(store) as sky:
            for key in keys:
                sky.retract("stars", key)
    last = "SELECT position, entry FROM log ORDER BY position DESC"
    # Each call has a random name, which is all that the two last entries differ in.
    position, entry = ask(ours, last)
    edit(copy, f"UPDATE log SET entry = x'{entry.hex()}' WHERE position = {position}")
    assert ask(ours, last) == ask(copy, last)
    assert_refused_and_unharmed(
        ours, lambda ledger: shutil.copy(copy / "ledger.sqlite", ledger), "gone its own way"
    )


def test_the_ledger_of_a_copy_is_refused_though_it_has_folded_away_where_they_parted(tmp_path):
    ours, copy = parted(tmp_path)
    for _ in range(2):
        with skyweave.open(copy) as sky:
            for _ in range(6):
                sky.ingest("wide", described(300_000))
                sky.expire(sky.drop("wide"))
    count(copy)
    assert ask(copy, "SELECT min(position) FROM log") > ask(ours, "SELECT max(position) FROM log")
    assert_refused_and_unharmed(
        ours, lambda ledger: shutil.copy(copy / "ledger.sqlite", ledger), "gone its own way"
    )


def test_the_ledger_of_a_copy_is_refused_by_a_store_that_is_open(tmp_path):
    ours, copy = parted(tmp_path)
    with skyweave.open(copy) as sky:
        for key in "abcd":
            sky.retract("stars", key)
    with skyweave.open(ours) as sky:
        shutil.copy(copy / "ledger.sqlite", ours)
        with pytest.raises(skyweave.Unavailable, match="gone its own way"):
            sky.retract("stars", "e")


def go_on(store, retractions):
    with skyweave.open(store) as sky:
        for key in "abcd"[:retractions]:
            sky.retract("stars", key)


@pytest.mark.parametrize("retractions", [0, 1, 4], ids=["older", "as long", "longer"])
def test_a_copy_that_is_copied_over_its_store_is_refused_and_deletes_nothing(tmp_path, retractions):
    """That replaces the ledger and all else of the same name, and leaves the later packs."""
    ours, copy = parted(tmp_path)
    go_on(copy, retractions)
    right = (ours / "ledger.sqlite").read_bytes()
    shutil.copytree(copy, ours, dirs_exist_ok=True)
    for _ in range(2):
        with pytest.raises(skyweave.Unavailable, match="older or has gone its own way"):
            skyweave.open(ours)

    # This is how docs/operating/embedded.md says to undo it.
    (ours / "ledger.sqlite").write_bytes(right)
    (ours / "segments/highest-position").unlink()
    shutil.rmtree(ours / "segments/last-entry")
    with skyweave.open(ours) as sky:
        assert sky.search("stars").to_arrow().num_rows == 6


def test_a_copy_that_is_copied_over_a_store_in_use_is_refused(tmp_path):
    ours, copy = parted(tmp_path)
    go_on(copy, 4)
    with skyweave.open(ours) as sky:
        shutil.copytree(copy, ours, dirs_exist_ok=True)
        with pytest.raises(skyweave.Unavailable, match="gone its own way"):
            sky.search("stars", timeout=60).count()


def test_another_store_that_is_copied_over_this_one_is_refused_and_deletes_nothing(tmp_path):
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    fill(ours, 2)
    fill(theirs, 3)
    shutil.copytree(theirs, ours, dirs_exist_ok=True)
    packs = set(ours.glob("segments/*.pack"))
    with pytest.raises(skyweave.InvalidInput, match="mixes the files of several disks"):
        skyweave.open(ours)
    assert set(ours.glob("segments/*.pack")) == packs


def test_a_store_may_be_copied_over_its_own_earlier_copies(tmp_path):
    ours, mirror = tmp_path / "ours", tmp_path / "mirror"
    for copies in range(1, 4):
        fill(ours, 2)
        shutil.copytree(ours, mirror, dirs_exist_ok=True)
        assert count(mirror) == 200 * copies
    fill(mirror, 1)
    assert len(list(mirror.glob("segments/last-entry/*"))) == 1


def merged_on_opening(store):
    """Opens a store that has many small batches, and gives its number of rows."""
    packs = len(list(store.glob("segments/*.pack")))
    rows = count(store)
    assert len(list(store.glob("segments/*.pack"))) < packs
    return rows


def test_a_mirror_that_has_merged_may_be_copied_over_again(tmp_path):
    ours, mirror, rows = tmp_path / "ours", tmp_path / "mirror", 0
    # A store that is in use leaves some merging undone, so its mirror has that to do each time.
    with skyweave.open(ours) as sky:
        for batches in 60, 0, 1, 60:
            for _ in range(batches):
                rows += sky.ingest("stars", all_sky(rows, 100, first_id=rows)).rows
            shutil.copytree(ours, mirror, dirs_exist_ok=True)
            assert merged_on_opening(mirror) == rows
    assert merged_on_opening(ours) == rows
    shutil.copytree(ours, mirror, dirs_exist_ok=True)
    with skyweave.open(ours) as sky, skyweave.open(mirror) as mirrored:
        assert rows_of(mirrored, "stars") == rows_of(sky, "stars")


def test_a_merge_does_not_hide_the_batch_before_it_from_an_older_copy(tmp_path):
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    with skyweave.open(ours) as sky:
        fill(ours, 60)
        shutil.copytree(ours, copy)
        sky.ingest("stars", all_sky(60, 100))
    assert merged_on_opening(ours) == 6100
    fill(copy, 30)
    shutil.copytree(copy, ours, dirs_exist_ok=True)
    with pytest.raises(skyweave.Unavailable, match="gone its own way"):
        skyweave.open(ours)


def test_a_batch_that_follows_a_merge_is_not_taken_for_tidying(tmp_path):
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    fill(ours, 60)
    shutil.copytree(ours, copy)
    fill(ours, 1)
    shutil.copytree(copy, ours, dirs_exist_ok=True)
    with pytest.raises(skyweave.Unavailable, match="gone its own way"):
        skyweave.open(ours)


def test_a_ledger_that_lacks_a_merge_is_refused_without_its_segments(tmp_path):
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    fill(ours, 60)
    shutil.copytree(ours, copy)
    fill(copy, 30)
    assert_refused_and_unharmed(
        ours, lambda ledger: shutil.copy(copy / "ledger.sqlite", ledger), "gone its own way"
    )


def test_a_mirror_that_has_merged_is_refused_to_a_process_that_had_it_open(tmp_path):
    """It would apply the original's later entries to a state that has the mirror's merges."""
    ours, mirror = tmp_path / "ours", tmp_path / "mirror"
    fill(ours, 60)
    shutil.copytree(ours, mirror)
    fill(ours, 30)
    with skyweave.open(mirror) as sky:
        shutil.copytree(ours, mirror, dirs_exist_ok=True)
        with pytest.raises(skyweave.Unavailable, match="gone its own way"):
            skyweave.open(mirror)
        with pytest.raises(skyweave.Unavailable, match="gone its own way"):
            sky.search("stars", timeout=60).count()


def test_a_mirror_is_accepted_though_its_reader_died_before_it_noted_a_merge(tmp_path):
    ours, mirror = tmp_path / "ours", tmp_path / "mirror"
    fill(ours, 60)
    shutil.copytree(ours, mirror)
    merged_on_opening(mirror)
    shutil.rmtree(mirror / "segments/last-entry")
    shutil.copytree(ours / "segments/last-entry", mirror / "segments/last-entry")
    assert count(mirror) == 6000
    shutil.copytree(ours, mirror, dirs_exist_ok=True)
    assert count(mirror) == 6000


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_store_that_is_deleted_while_it_is_open_vouches_for_nothing(tmp_path, is_replaced):
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    fill(ours, 1)
    shutil.copytree(ours, copy)
    with skyweave.open(ours) as sky:
        sky.ingest("stars", all_sky(1, 100), key="later")
        shutil.rmtree(ours)
        if is_replaced:
            shutil.copytree(copy, ours)
        with pytest.raises(skyweave.OutcomeUnknown, match="open the store again"):
            sky.ingest("stars", all_sky(1, 100), key="later")
        with pytest.raises(skyweave.Unavailable):
            sky.ingest("stars", all_sky(1, 100))
        with pytest.raises(skyweave.Unavailable, match="open the store again"):
            sky.catalogs()
    assert not is_replaced or count(ours) == 100


def test_no_batch_is_acknowledged_into_segments_that_have_been_moved_aside(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", STAR)
        (tmp_path / "segments").rename(tmp_path / "aside")
        shutil.copytree(tmp_path / "aside", tmp_path / "segments")
        with pytest.raises(skyweave.Unavailable, match="open the store again"):
            sky.ingest("stars", STAR)
    assert count(tmp_path) == 1


def as_of_an_earlier_build(store):
    shutil.rmtree(store / "segments/last-entry")
    (store / "ledger.spare").unlink()
    with closing(sqlite3.connect(store / "ledger.sqlite")) as ledger:
        ledger.execute("DROP TABLE writers")


def test_copies_that_parted_under_an_earlier_build_are_told_apart(tmp_path):
    ours, copy = parted(tmp_path)
    go_on(copy, 4)
    for store in ours, copy:
        as_of_an_earlier_build(store)
    assert_refused_and_unharmed(
        ours, lambda ledger: shutil.copy(copy / "ledger.sqlite", ledger), "gone its own way"
    )


def test_such_a_copy_is_refused_too_if_it_has_folded_away_the_entry_that_would_tell(tmp_path):
    ours, copy = parted(tmp_path)
    # Each of these openings writes a checkpoint, and the second trims what the first covers.
    for numbers in range(4), range(4, 12):
        with skyweave.open(copy) as sky:
            for number in numbers:
                sky.ingest(f"wide{number}", described(300_000))
        count(copy)
    for store in ours, copy:
        as_of_an_earlier_build(store)
    assert count(ours) == 6
    packs = set(ours.glob("segments/*.pack"))
    shutil.copytree(copy, ours, dirs_exist_ok=True)
    with pytest.raises(skyweave.Unavailable, match="older or has gone its own way"):
        skyweave.open(ours)
    assert packs <= set(ours.glob("segments/*.pack"))


def test_a_store_remembers_its_last_entry_once_it_has_been_opened(tmp_path):
    """An earlier build's store does not, and this build may never add an entry to it."""
    ours, copy = parted(tmp_path)
    for store in ours, copy:
        as_of_an_earlier_build(store)
    assert count(ours) == 6
    shutil.copytree(copy, ours, dirs_exist_ok=True)
    with pytest.raises(skyweave.Unavailable, match="older or has gone its own way"):
        skyweave.open(ours)


def fold_twice(store):
    for numbers in range(4), range(4, 12):
        with skyweave.open(store) as sky:
            for number in numbers:
                sky.ingest(f"wide{number}", described(300_000))
        count(store)


@pytest.mark.parametrize("is_whole_folder", [True, False])
def test_such_a_copy_is_refused_though_it_ends_in_the_same_entry(tmp_path, is_whole_folder):
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    fill(ours, 1)
    snapshot(ours, copy)
    for seed, store in enumerate([ours, copy]):
        with skyweave.open(store) as sky:
            sky.ingest("stars", all_sky(seed, 5))
            sky.expire(1)
        as_of_an_earlier_build(store)
    # That build's entries did not name their calls, so these two would have been the same.
    with closing(sqlite3.connect(ours / "ledger.sqlite")) as ledger:
        position, entry = ledger.execute("SELECT max(position), entry FROM log").fetchone()
    edit(copy, f"UPDATE log SET entry = x'{entry.hex()}' WHERE position = {position}")
    assert [count(ours), count(copy)] == [105, 105]
    packs, right = set(ours.glob("segments/*.pack")), (ours / "ledger.sqlite").read_bytes()
    if is_whole_folder:
        shutil.copytree(copy, ours, dirs_exist_ok=True)
    else:
        shutil.copy(copy / "ledger.sqlite", ours)
    with pytest.raises(skyweave.Unavailable, match="had other rows at version 2"):
        skyweave.open(ours)
    assert packs <= set(ours.glob("segments/*.pack"))
    (ours / "ledger.sqlite").write_bytes(right)
    shutil.rmtree(ours / "segments/old-digests")
    assert count(ours) == 105


def test_a_mirror_is_refreshed_though_an_earlier_build_has_trimmed_its_last_entry(tmp_path):
    original, mirror = tmp_path / "original", tmp_path / "mirror"
    fill(original, 1)
    shutil.copytree(original, mirror)
    fold_twice(original)
    for store in original, mirror:
        as_of_an_earlier_build(store)
        assert count(store) == 100
    fill(original, 1)
    shutil.copytree(original, mirror, dirs_exist_ok=True)
    assert count(mirror) == 200


def test_a_store_is_accepted_though_it_has_folded_away_the_old_entry_that_it_remembers(tmp_path):
    """That is how a store looks if its note could never be replaced."""
    ours, notes = tmp_path / "ours", tmp_path / "ours/segments/last-entry"
    fill(ours, 1)
    as_of_an_earlier_build(ours)
    count(ours)
    (stale,) = notes.iterdir()
    fold_twice(ours)
    with closing(sqlite3.connect(ours / "ledger.sqlite")) as ledger:
        (first,) = ledger.execute("SELECT min(position) FROM log").fetchone()
    assert first > int(stale.name.split("-")[0])
    as_of_an_earlier_build(ours)
    notes.mkdir()
    stale.touch()
    assert count(ours) == 100


ADD_WITHOUT_PRIVILEGES = f"""
import ctypes, sys
# Root could write anywhere, so this gives up all its capabilities before any thread starts.
assert ctypes.CDLL(None).capset((ctypes.c_uint32 * 2)(0x20080522, 0), bytes(24)) == 0
import skyweave
with skyweave.open(sys.argv[1]) as sky:
    sky.ingest("later", {STAR})
"""


def test_a_store_is_still_guarded_after_another_user_was_the_first_to_open_it(tmp_path):
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    fill(ours, 1)
    as_of_an_earlier_build(ours)
    count(ours)
    shutil.copytree(ours, copy)
    # This is how the folder looks to the store's owner when it is another user's.
    (ours / "segments/last-entry").chmod(0o555)
    subprocess.run([sys.executable, "-c", ADD_WITHOUT_PRIVILEGES, ours], check=True)
    fill(copy, 5)
    shutil.copytree(copy, ours, dirs_exist_ok=True)
    with pytest.raises(skyweave.Unavailable, match="gone its own way"):
        skyweave.open(ours)


def test_a_checkpoint_under_the_wrong_position_is_mended_or_else_refused(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", STAR)
        # A megabyte of entries makes the next opening write a checkpoint.
        for number in range(4):
            sky.ingest(f"wide{number}", described(300_000))
    count(tmp_path)
    with skyweave.open(tmp_path) as sky:
        for _ in range(3):
            sky.ingest("stars", STAR)
    flip = "UPDATE checkpoints SET position = position + 2"
    edit(tmp_path, flip)
    assert count(tmp_path) == 4

    def flip_with_no_spare(_):
        edit(tmp_path, flip)
        (tmp_path / "ledger.spare").unlink()

    assert_refused_and_unharmed(tmp_path, flip_with_no_spare, "is filed under")


def described(text_bytes):
    """A star with columns whose descriptions come to about this much."""
    about = {"description": "x" * 15_000}
    table = pa.table(STAR)
    for number in range(text_bytes // 15_000):
        table = table.append_column(pa.field(f"c{number}", pa.int64(), metadata=about), [[1]])
    return table


def test_a_retraction_that_vanishes_from_the_ledger_is_missed_by_every_process(tmp_path):
    with skyweave.open(tmp_path) as sky, skyweave.open(tmp_path) as other:
        sky.ingest("stars", STAR, key="bad")
        assert other.search("stars").count() == 1
        sky.retract("stars", "bad")
        edit(tmp_path, "DELETE FROM log WHERE position = (SELECT max(position) FROM log)")
        with pytest.raises(skyweave.Unavailable, match="has seen"):
            other.search("stars").count()
    with pytest.raises(skyweave.Unavailable, match="has seen"):
        skyweave.open(tmp_path)


def test_nobody_is_told_of_anothers_commit_until_it_has_been_synced(tmp_path):
    """The process that committed may have been killed before it synced SQLite's journal."""
    with skyweave.open(tmp_path) as sky, skyweave.open(tmp_path) as other:
        sky.ingest("stars", STAR, key="first")
        other.catalogs()
        receipt = sky.ingest("stars", STAR, key="second")
        # This reads as an empty journal, and cannot be synced.
        journal = tmp_path / "ledger.sqlite-journal"
        journal.unlink()
        journal.symlink_to("/proc/self/cmdline")
        with pytest.raises(skyweave.Unavailable, match="cannot sync"):
            other.receipt("stars", "second")
        journal.unlink()
        assert other.ingest("stars", STAR, key="second").version == receipt.version
