"""A drop fences a sender that has heard of versions which a restore has since undone."""

import pytest

from tests.backup.late_sender import LOST_BATCHES, STAR, restored_behind_a_relay, undoes_a_drop

each_way_back = pytest.mark.parametrize("by_copying", [False, True], ids=["back-up", "copy"])


def test_the_first_batch_after_a_restore_does_not_undo_a_drop(tmp_path):
    assert not undoes_a_drop(tmp_path, has_sent_since=False, batches_after_the_drop=0)


def test_a_later_batch_does_not_though_the_store_reaches_the_old_version_meanwhile(tmp_path):
    assert not undoes_a_drop(tmp_path, has_sent_since=True, batches_after_the_drop=LOST_BATCHES)


@each_way_back
def test_nor_does_the_first_though_the_store_reaches_the_old_version(tmp_path, by_copying):
    assert not undoes_a_drop(
        tmp_path, has_sent_since=False, batches_after_the_drop=LOST_BATCHES, by_copying=by_copying
    )


@each_way_back
def test_a_sender_goes_on_with_a_store_that_has_passed_the_old_version(tmp_path, by_copying):
    with restored_behind_a_relay(tmp_path, by_copying=by_copying) as (relay, sender, sky, after):
        sender.ingest("stars", STAR)
        sky.drop("stars")
        last = sky.ingest("other", STAR).version
        assert last == 3 if by_copying else last > 2**40
        relay.redirect(after)
        assert [catalog.name for catalog in sender.catalogs()] == ["other"]

        assert [sender.ingest("stars", STAR).version - last for _ in range(2)] == [1, 2]
        assert sender.search("stars").save("copy") == last + 3
        assert sender.drop("other") == last + 4
        assert {of.name: of.rows for of in sky.catalogs()} == {"copy": 2, "stars": 2}
