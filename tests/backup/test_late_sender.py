"""A drop fences a sender that has heard of versions which a restore has since undone."""

from tests.backup.late_sender import LOST_BATCHES, undoes_a_drop


def test_the_first_batch_after_a_restore_does_not_undo_a_drop(tmp_path):
    assert not undoes_a_drop(tmp_path, has_sent_since=False, batches_after_the_drop=0)


def test_a_later_batch_does_not_though_the_store_reaches_the_old_version_meanwhile(tmp_path):
    assert not undoes_a_drop(tmp_path, has_sent_since=True, batches_after_the_drop=LOST_BATCHES)
