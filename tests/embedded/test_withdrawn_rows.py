"""An embedded store puts hidden rows apart as it merges, and frees them once they have expired."""

import numpy as np
import pytest

import skyweave
from tests.changing_rows import Replay, assert_has
from tests.embedded.test_freeing import is_in_a_pack, rows_with_notes
from tests.skies import all_sky, crowds, with_column


def bytes_of_packs(folder):
    return sum(pack.stat().st_size for pack in folder.rglob("*.pack"))


def test_the_space_of_withdrawn_rows_comes_back_once_they_have_expired(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", all_sky(1, 100_000))
        whole = bytes_of_packs(tmp_path)
        version = sky.withdraw("stars", range(5000, 100_000))
    with skyweave.open(tmp_path) as sky:
        assert sky.search("stars", at=version - 1).count() == 100_000
        sky.expire(version)
    with skyweave.open(tmp_path) as sky:
        assert sorted(sky.search("stars").to_arrow()["id"].to_pylist()) == list(range(5000))
        assert bytes_of_packs(tmp_path) < whole / 10


def test_no_byte_of_a_withdrawn_row_outlasts_the_opening_after_it_has_expired(tmp_path):
    random = np.random.default_rng(1)
    notes = [random.bytes(8192), *(random.bytes(24) for _ in range(3000))]
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", rows_with_notes(notes, 1))
        sky.expire(sky.withdraw("stars", [0]))
    assert is_in_a_pack(notes[0][:24], tmp_path)
    with skyweave.open(tmp_path) as sky:
        assert not is_in_a_pack(notes[0][:24], tmp_path)
        assert len(sky.search("stars").to_arrow()) == 3000


def test_every_version_stays_as_it_was_while_many_edits_are_merged(tmp_path):
    replay, versions, random = Replay(), {}, np.random.default_rng(2)
    with skyweave.open(tmp_path, rows_per_cell=200) as sky:
        for number in range(150):
            ids = random.choice(300, 60, replace=False)
            edits = with_column(crowds(number, rows=60, spread_arcsec=20), "id", ids)
            replay.ingest(number, edits, upsert=True)
            versions[sky.ingest("watched", edits, upsert=True).version] = replay.rows()
        kept = sorted(versions)[75]
        sky.expire(kept)
    with skyweave.open(tmp_path) as sky:
        for version in sorted(versions)[75::6]:
            assert_has(sky, "watched", versions[version], version)


def test_the_objects_of_an_expired_receipt_are_refused_once_they_may_have_changed(tmp_path):
    with skyweave.open(tmp_path) as sky:
        for name, change in [("withdrawn", sky.withdraw), ("merged", sky.merge_objects)]:
            sky.ingest(name, all_sky(1, 3), key="visit", associate=1.0)
            sky.expire(sky.ingest(name, all_sky(2, 1, first_id=3), associate=1.0).version)
            assert len(sky.receipt(name, "visit").objects) == 3
            change(name, [2] if name == "withdrawn" else {2: 1})
            with pytest.raises(skyweave.NotFound, match="has expired"):
                _ = sky.receipt(name, "visit").objects


@pytest.mark.parametrize("name", ["stars", "stars@objects"])
def test_a_later_withdrawal_does_not_keep_an_expired_one_on_the_disk(tmp_path, name):
    random = np.random.default_rng(1)
    notes = [random.bytes(8192), *(random.bytes(24) for _ in range(20_000))]
    with skyweave.open(tmp_path) as sky:
        sky.ingest(name, rows_with_notes(notes, 1))
        version = sky.withdraw(name, [0])
        sky.withdraw(name, [1])
        sky.expire(version)
    assert is_in_a_pack(notes[0][:24], tmp_path)
    with skyweave.open(tmp_path) as sky:
        assert not is_in_a_pack(notes[0][:24], tmp_path)
        assert sky.search(name, at=version).count() == 20_000


def test_no_position_of_a_withdrawn_row_stays_in_its_tombstone(tmp_path):
    rows = all_sky(1, 3000)
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", rows)
        for first in range(0, 60, 3):
            version = sky.withdraw("stars", range(first, first + 3))
        sky.expire(version)
    positions = [each.tobytes() for each in rows["ra"].to_numpy()[:60]]
    assert any(is_in_a_pack(each, tmp_path) for each in positions)
    with skyweave.open(tmp_path):
        assert not any(is_in_a_pack(each, tmp_path) for each in positions)
