"""A catalog's batches can be listed, followed as they come, and read one at a time."""

import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest

import skyweave
from skyweave import Batch, Change
from tests.local_cluster import BINARY, eventually
from tests.skies import crowds

PATIENCE_SECONDS = 120
VISITS = [crowds(seed, rows=40 + seed, first_id=1000 * seed) for seed in range(4)]


def follow(sky, catalog, since=None):
    return sky.follow(catalog, since=since, timeout=PATIENCE_SECONDS)


def take(changes, count):
    return list(islice(changes, count))


def arrival(receipt):
    return Change(receipt.key, receipt.version, receipt.rows, False, True)


def rows(result):
    return result.to_arrow().sort_by("id")


@pytest.fixture
def own(tmp_path):
    """A store in which a test may expire versions."""
    with skyweave.open(tmp_path / "own", rows_per_cell=20) as sky:
        yield sky


def test_batches_are_listed_by_version_and_not_by_key(sky, stored, name):
    z, a = (sky.ingest(name, visit, key=key) for key, visit in zip("za", VISITS, strict=False))
    stored(VISITS[0])
    gone = sky.retract(name, "z")
    m = sky.ingest(name, VISITS[2][:0], key="m")
    listed = [
        Batch("z", z.version, 40, True, gone),
        Batch("a", a.version, 41, False, None),
        Batch("m", m.version, 0, False, None),
    ]
    assert sky.batches(name) == sky.batches(name, since=0) == listed
    assert sky.batches(name, since=z.version) == listed[1:]
    assert sky.batches(name, since=m.version) == []


def test_a_load_is_one_batch_at_the_version_of_its_last_part(sky, name):
    changes = follow(sky, name)
    sky.ingest(name, VISITS[0], key="load", part=(1, 2))
    sky.ingest(name, VISITS[0], key="given up", part=(0, 2))
    sky.retract(name, "given up")
    with pytest.raises(skyweave.NotFound, match=name):
        sky.batches(name)
    whole = sky.ingest(name, VISITS[1], key="load", part=(0, 2))
    assert next(changes) == Change("load", whole.version, 81, False, True)
    assert sky.batches(name) == [Batch("load", whole.version, 81, False, None)]


def test_a_follower_gets_the_past_and_then_each_change_as_it_comes(sky, stored, name):
    first, second = (sky.ingest(name, visit) for visit in VISITS[:2])
    retraction = Change(first.key, sky.retract(name, first.key), 40, True, True)
    assert take(follow(sky, name), 3) == [arrival(first), arrival(second), retraction]
    changes = follow(sky, name, since=second.version)
    assert next(changes) == retraction
    with ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(next, changes)
        stored(VISITS[0])
        sky.ingest(name, VISITS[1], key=second.key)
        sky.retract(name, first.key)
        third = sky.ingest(name, VISITS[2])
        assert waiting.result() == arrival(third)


def test_followers_get_each_batch_of_many_senders_once_and_in_order(sky, name):
    with ThreadPoolExecutor(11) as threads:
        followers = [threads.submit(take, follow(sky, name), 60) for _ in range(3)]
        receipts = list(threads.map(lambda _: sky.ingest(name, VISITS[0]), range(60)))
    expected = [arrival(receipt) for receipt in sorted(receipts, key=lambda of: of.version)]
    assert [follower.result() for follower in followers] == [expected] * 3


def test_a_follower_is_told_of_a_drop_after_all_that_came_before_it(sky, name):
    old = [sky.ingest(name, VISITS[0], key="a"), sky.ingest(name, VISITS[1], key="b")]
    early = follow(sky, name)
    dropped = sky.drop(name)
    between = follow(sky, name)
    new = sky.ingest(name, VISITS[2], key="b")
    for changes, owed in [(early, old), (follow(sky, name, since=old[0].version), old[1:])]:
        assert take(changes, len(owed)) == [arrival(receipt) for receipt in owed]
        for _ in range(2):
            with pytest.raises(skyweave.NotFound, match=f"dropped at version {dropped}"):
                next(changes)
    for changes in (between, follow(sky, name), follow(sky, name, since=dropped)):
        assert next(changes) == arrival(new)
    assert [batch.version for batch in sky.batches(name, since=0)] == [new.version]
    assert rows(sky.search(name, batch="b", at=old[1].version)) == VISITS[1].sort_by("id")
    assert rows(sky.search(name, batch="b")) == VISITS[2].sort_by("id")


def test_a_follower_goes_on_after_a_timeout(sky, name):
    changes = sky.follow(name, since=sky.ingest(name, VISITS[0]).version, timeout=3)
    with pytest.raises(skyweave.Unavailable, match="ask again"):
        next(changes)
    receipt = sky.ingest(name, VISITS[1])
    assert next(changes) == arrival(receipt)


def test_a_follower_goes_on_after_ctrl_c_and_after_its_store_is_closed(tmp_path):
    with skyweave.open(tmp_path) as sky:
        changes = follow(sky, "night")
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
            next(changes)
    finally:
        signal.signal(signal.SIGINT, before)
    with skyweave.open(tmp_path) as other:
        receipt = other.ingest("night", VISITS[0])
    assert next(changes) == arrival(receipt)


def test_what_cannot_be_followed_is_refused_at_once(sky, name):
    version = sky.ingest(name, VISITS[0]).version
    for ask in (sky.follow, sky.batches):
        with pytest.raises(skyweave.NotFound, match="no version"):
            ask(name, since=version + 10**9)
        with pytest.raises(skyweave.InvalidInput, match="since"):
            ask(name, since=-1)
        with pytest.raises(skyweave.InvalidInput, match="cannot name a catalog"):
            ask("data/night.parquet")


def test_only_a_follower_that_begins_at_an_expired_version_is_refused(own):
    first = own.ingest("night", VISITS[0])
    running = follow(own, "night", since=first.version)
    later = [own.ingest("night", visit) for visit in VISITS[1:]]
    own.expire(before=later[-1].version)
    with pytest.raises(skyweave.NotFound, match="version 1 has expired"):
        own.follow("night", since=first.version)
    assert take(running, 3) == [arrival(receipt) for receipt in later]
    assert take(follow(own, "night"), 4) == [arrival(receipt) for receipt in [first, *later]]
    assert [batch.key for batch in own.batches("night", since=1)] == [of.key for of in later]


@pytest.mark.parametrize("had_begun", [True, False])
def test_a_follower_never_passes_over_a_catalog_that_has_been_forgotten(own, had_begun):
    own.ingest("night" if had_begun else "other", VISITS[0])
    changes = follow(own, "night", since=1)
    own.ingest("night", VISITS[1])
    own.expire(before=own.drop("night"))
    own.ingest("night", VISITS[2])
    with pytest.raises(skyweave.NotFound, match="expired"):
        next(changes)


def test_a_history_of_many_pages_is_whole_after_reopening_and_in_a_restored_store(tmp_path):
    keys = [f"visit-{number}" for number in range(1200)]
    with skyweave.open(tmp_path / "store") as sky:
        for key in keys:
            sky.ingest("night", VISITS[0][:0], key=key)
        sky.retract("night", keys[0])
    for line in ["backup copy --store store", "restore copy --store restored"]:
        subprocess.run([BINARY, *line.split()], cwd=tmp_path, check=True, capture_output=True)
    for folder in ("store", "restored"):
        with skyweave.open(tmp_path / folder) as sky:
            listed = [(batch.key, batch.retracted) for batch in sky.batches("night")]
            assert listed == [(key, key == keys[0]) for key in keys]
            changes = take(follow(sky, "night"), 1201)
            assert [change.key for change in changes] == [*keys, keys[0]]
            assert [change.version for change in changes] == list(range(1, 1202))


def test_a_search_of_one_batch_has_its_rows_alone_even_after_its_retraction(sky, name):
    receipts = [sky.ingest(name, visit) for visit in VISITS]
    sky.retract(name, receipts[1].key)
    for visit, receipt in zip(VISITS, receipts, strict=True):
        found = sky.search(name, batch=receipt.key)
        assert (found.version, found.count()) == (receipt.version, len(visit))
        assert rows(found) == visit.sort_by("id")
    some = sky.search(name, batch=receipts[2].key, where="id % 2 = 0", columns=["id"])
    assert rows(some)["id"].to_pylist() == sorted(
        i for i in VISITS[2]["id"].to_pylist() if i % 2 == 0
    )
    north = sky.search(name, skyweave.Cone(0, 90, 70), batch=receipts[2].key)
    assert 0 < north.count() == sum(dec >= 20 for dec in VISITS[2]["dec"].to_pylist())


def test_a_batch_is_not_found_at_a_version_that_lacks_it(sky, name):
    before, _, after = (sky.ingest(name, VISITS[0], key=key).version for key in "abc")
    gone = sky.retract(name, "b")
    assert sky.search(name, batch="b", at=after).count() == 40
    for key, at, why in [
        ("b", before, "came at"),
        ("b", gone, "retracted"),
        ("x", None, "no batch"),
    ]:
        with pytest.raises(skyweave.NotFound, match=why):
            sky.search(name, batch=key, at=at)


def test_a_batch_can_be_searched_after_its_version_has_expired_and_it_has_been_merged(tmp_path):
    with skyweave.open(tmp_path) as sky:
        for number in range(40):
            sky.ingest("night", VISITS[number % 4], key=str(number))
        sky.expire(before=sky.retract("night", "0"))
        sky.retract("night", "1")
    with skyweave.open(tmp_path) as sky:
        assert rows(sky.search("night", batch="1")) == VISITS[1].sort_by("id")
        assert rows(sky.search("night", batch="6")) == VISITS[2].sort_by("id")
        with pytest.raises(skyweave.NotFound, match="have expired"):
            sky.search("night", batch="0")


def test_a_follower_keeps_to_its_catalog_when_an_older_table_takes_the_name(sky, stored, name):
    saved = sky.search(stored(VISITS[0])).save(f"{name}_vetted")
    first, second = (sky.ingest(name, visit) for visit in VISITS[:2])
    dropped = sky.drop(name)
    sky.rename(f"{name}_vetted", name)
    changes = follow(sky, name, since=first.version)
    assert next(changes) == arrival(second)
    with pytest.raises(skyweave.NotFound, match=f"dropped at version {dropped}"):
        next(changes)
    with pytest.raises(skyweave.NotFound, match="renamed"):
        next(follow(sky, f"{name}_vetted", since=saved))


def test_changes_come_with_their_rows_and_receipts_as_they_were(sky, stored, name):
    stars = stored(VISITS[0])
    sent = [sky.ingest(name, VISITS[n], key=f"v{n}", radius={stars: 600}) for n in range(2)]
    sky.withdraw(name, ids=[0])
    sky.retract(name, "v1")
    sky.ingest(stars, VISITS[1])
    changes = sky.follow(name, rows=True, receipts=True, timeout=PATIENCE_SECONDS)
    *batches, withdrawal, retraction = take(changes, 4)
    for change, receipt in zip(batches, sent, strict=True):
        assert change == arrival(receipt) and change.receipt == receipt
        assert change.table.sort_by("id") == rows(sky.search(name, batch=change.key))
        assert len(change.receipt.matches[stars]) == len(receipt.matches[stars])
    assert len(batches[0].table) == 40 and len(batches[0].receipt.matches[stars]) >= 40
    assert (len(withdrawal.table), withdrawal.receipt.version) == (0, withdrawal.version)
    assert retraction.table is retraction.receipt is next(follow(sky, name)).table is None


def test_a_change_is_never_given_the_receipt_of_a_later_catalog(sky, name):
    first = sky.ingest(name, VISITS[0], key="same")
    both, only_rows = (sky.follow(name, rows=True, receipts=wanted) for wanted in (True, False))
    sky.drop(name)
    sky.ingest(name, VISITS[1], key="same")
    assert len(next(only_rows).table) == first.rows
    for _ in range(2):
        with pytest.raises(skyweave.NotFound, match="dropped"):
            next(both)


def test_an_expired_batch_is_followed_as_it_was_stored_or_not_at_all(own):
    def first_table(name):
        return next(own.follow(name, rows=True, timeout=PATIENCE_SECONDS)).table

    for name in "other", "withdrawn", "merged":
        own.ingest(name, VISITS[0], key="first", associate=0.001)
        own.ingest(name, VISITS[1], key="second", associate=0.001)
    own.withdraw("other", [1000])
    own.withdraw("withdrawn", [0])
    own.expire(before=(last := own.merge_objects("merged", {2: 1})))
    assert len(first_table("other")) == len(VISITS[0])
    for name in "withdrawn", "merged":
        with pytest.raises(skyweave.NotFound, match=f"ask for version {last}"):
            first_table(name)
    assert own.search("withdrawn", batch="first", at=last).count() == len(VISITS[0]) - 1


def test_a_saved_result_is_followed_with_its_rows_under_any_of_its_names(sky, name):
    sky.ingest(name, VISITS[0])
    sky.search(name).save(f"{name}_draft")
    for called in f"{name}_draft", f"{name}_final":
        change = next(sky.follow(called, rows=True, timeout=PATIENCE_SECONDS))
        assert change.table.sort_by("id") == rows(sky.search(name))
        sky.rename(called, f"{name}_final" if called.endswith("draft") else f"{name}_last")


def test_a_retraction_counts_only_the_rows_that_it_takes(own):
    for key, visit in zip("abc", VISITS, strict=False):
        own.ingest("night", visit, key=key)
    own.withdraw("night", [0, 1000, 1001, 2000, 2001, 2002])
    own.retract("night", "a")
    own.ingest("night", VISITS[3], key="d", replaces=["b"])
    own.retain("night", days=1e-9)
    eventually(lambda: all(batch.retracted for batch in own.batches("night")))
    count = 0
    for change in take(follow(own, "night"), 10):
        count += -change.rows if change.retracted else change.rows - len(change.withdrawn)
        if change.ends_version:
            assert count == own.search("night", at=change.version).count()
    assert count == 0


def test_the_version_at_which_a_batch_came_of_age_stays_once_it_has_expired(own):
    for number in range(3):
        own.ingest("night", VISITS[number], key=str(number))
        own.retain("night", days=1e-9)
        eventually(lambda: own.batches("night")[-1].retracted)

    def told():
        listed = [[each.retracted_at for each in own.batches("night", since)] for since in (0, 3)]
        return listed, own.receipt("night", "0").retracted_at, take(follow(own, "night"), 6)

    before = told()
    own.expire(before=own.ingest("other", VISITS[0]).version)
    assert told() == before
