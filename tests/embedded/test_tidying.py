"""An embedded store merges as it takes batches and frees as it is opened, and no answer changes."""

import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.backup.commands import run
from tests.brute_force import assert_same, id_pairs
from tests.embedded.test_wrong_ledger import freeing_nothing
from tests.skies import all_sky, crowds, knot, rows_of, with_column

# Ids repeat from batch to batch, so that only a row's version can break a tie.
VISITS = [crowds(seed, 30) for seed in range(60)]


def packs(folder):
    return list(folder.rglob("*.pack"))


def stored_bytes(folder):
    return sum(pack.stat().st_size for pack in packs(folder))


def answers(sky, version):
    ask = {"radius": 4, "at": version, "columns": "mag"}
    tables = [
        sky.match("night", "night", find=find, **ask) for find in ("all", "nearest", "mutual")
    ]
    tables += [sky.match("night", "night", **ask | {"radius": 15}), sky.search("night", at=version)]
    return [sorted(map(str, table.to_arrow().to_pylist())) for table in tables]


def test_merged_batches_keep_their_versions_receipts_and_retractions(tmp_path):
    with freeing_nothing(tmp_path), skyweave.open(tmp_path) as sky:
        send = {"match": "night", "radius": 4}
        receipts = [sky.ingest("night", visit, **send) for visit in VISITS]
        versions = [
            receipts[0].version,
            receipts[20].version,
            sky.retract("night", receipts[7].key),
        ]
        before = [answers(sky, version) for version in versions]
    assert len(packs(tmp_path)) >= len(VISITS)
    with skyweave.open(tmp_path) as sky:
        assert len(packs(tmp_path)) < 5
        assert [answers(sky, version) for version in versions] == before
        for receipt in receipts[5:10]:
            again = sky.receipt("night", receipt.key).matches["night"]
            assert id_pairs(again) == id_pairs(receipt.matches["night"]) != {}


def test_a_condition_is_not_tried_on_rows_of_another_version(tmp_path):
    with skyweave.open(tmp_path) as sky:
        for visit in VISITS:
            version = sky.ingest("night", with_column(visit, "id", range(1, 31))).version
        sky.ingest("night", VISITS[0])
    with skyweave.open(tmp_path) as sky:
        assert sky.search("night", where="30 % id >= 0", at=version).count() == 30 * len(VISITS)


def test_expired_versions_are_refused_and_their_space_is_freed(tmp_path):
    stars, bad = crowds(1), all_sky(2, 50_000, first_id=1000)
    with skyweave.open(tmp_path) as sky:
        first = sky.ingest("stars", stars, key="first", match="stars", radius=2)
        sky.retract("stars", sky.ingest("stars", bad).key)
        sky.ingest("other", bad)
        version = sky.drop("other")
    full_bytes = stored_bytes(tmp_path)
    with skyweave.open(tmp_path) as sky:
        assert sky.search("other", at=version - 1).count() == len(bad)
        with pytest.raises(skyweave.NotFound, match="no version"):
            sky.expire(before=version + 1)
        assert sky.expire(before=version) == version
        with pytest.raises(skyweave.NotFound, match="expired"):
            sky.search("stars", at=version - 1)
    with skyweave.open(tmp_path) as sky:
        assert stored_bytes(tmp_path) < full_bytes / 20
        again = sky.ingest("stars", stars, key="first", match="stars", radius=2)
        assert (again, again.expired, again.matches) == (first, True, {})
        assert rows_of(sky, "stars") == pa.table(stars).sort_by("id")
        assert_same(sky.match("stars", "stars", 2).to_arrow(), brute_force.match(stars, stars, 2))


def test_a_catalog_that_another_process_dropped_is_made_anew(tmp_path):
    with skyweave.open(tmp_path) as ours, skyweave.open(tmp_path) as theirs:
        ours.ingest("stars", VISITS[0], key="first")
        theirs.drop("stars")
        ours.ingest("stars", VISITS[0], key="first")
        assert theirs.search("stars").count() == len(VISITS[0])


@pytest.mark.parametrize("rows", [30, 1500])
def test_a_store_that_stays_open_keeps_few_segments_and_older_results_stay_readable(tmp_path, rows):
    with skyweave.open(tmp_path) as sky, skyweave.open(tmp_path) as other:
        for number in range(300):
            sky.ingest("night", knot(rows), key=str(number))
            if number == 20:
                early = other.search("night")
                assert early.count() == 21 * rows
        assert run(tmp_path, "health")["segments"] < 80
        assert len(early.to_arrow()) == 21 * rows
        assert len(other.search("night").to_arrow()) == 300 * rows
