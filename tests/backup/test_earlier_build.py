"""What an earlier build wrote still opens, with the same answers, keys and receipts.

Commit 5aa71dc made `written-by-5aa71dc.tar.xz`. It has a `store`, opened with `rows_per_cell=1000`
and filled by `history.live`, and a back-up of that in `vault`. It also made the store in
`folded-by-5aa71dc.tar.xz`, by `live_past_a_checkpoint`.

Commit 9d90355 made the same three, which are all in `written-by-9d90355.tar.xz`.

Commit bff7e6a made the same `vault`, in `written-by-bff7e6a.tar.xz`. Its stores cannot be opened.
"""

import shutil
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

import skyweave
from tests.backup import history
from tests.backup.commands import finish, halted_at, run
from tests.backup.exact_skies import all_sky
from tests.embedded.test_wrong_ledger import described
from tests.local_cluster import Cluster
from tests.skies import rows_of
from tests.test_old_keys import FILLERS, fill, unfiled_keys


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    """The version and the answers of the same history, lived by this build."""
    with skyweave.open(tmp_path_factory.mktemp("new")) as sky:
        version = history.live(sky)
        return version, history.answers(sky, version)


@pytest.fixture(params=["5aa71dc", "9d90355"])
def earlier(request, tmp_path):
    for archive in Path(__file__).parent.glob(f"*-by-{request.param}.tar.xz"):
        subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    return tmp_path


def assert_same_and_goes_on(store, expected, *, was_restored=True):
    version, answers = expected
    with skyweave.open(store) as sky:
        assert history.answers(sky, version) == answers
        history.assert_goes_on_from(sky, version, was_restored=was_restored)
    with skyweave.open(store) as sky:
        assert history.answers(sky, version) == answers


def test_its_store_opens(earlier, expected):
    assert_same_and_goes_on(earlier / "store", expected, was_restored=False)


@pytest.mark.parametrize("earlier", ["bff7e6a", "5aa71dc", "9d90355"], indirect=True)
def test_its_back_up_is_restored(earlier, expected):
    run(earlier / "copy", "restore", earlier / "vault")
    assert_same_and_goes_on(earlier / "copy", expected)


@pytest.mark.parametrize("earlier", ["bff7e6a", "5aa71dc", "9d90355"], indirect=True)
def test_its_back_up_is_restored_into_a_cluster(earlier, expected):
    version, answers = expected
    with Cluster(earlier / "cluster", "--nodes=5", "--racks=5", "--gateways=1") as cluster:
        run(cluster, "restore", earlier / "vault")
        with cluster.connect() as sky:
            assert history.answers(sky, version) == answers
            history.assert_goes_on_from(sky, version)


def test_its_place_takes_another_back_up(earlier, expected):
    run(earlier / "store", "backup", earlier / "vault")
    run(earlier / "copy", "restore", earlier / "vault")
    assert_same_and_goes_on(earlier / "copy", expected)


@pytest.mark.parametrize("earlier", ["5aa71dc"], indirect=True)
def test_its_packs_are_rewritten_so_that_they_say_whose_they_are(earlier):
    segments = earlier / "store" / "segments"
    shutil.copytree(segments, earlier / "before")
    run(earlier / "store", "upgrade", "finish")
    skyweave.open(earlier / "store").close()
    formats = [
        {pack.read_bytes()[-2] for pack in folder.glob("*.pack")}
        for folder in (earlier / "before", segments)
    ]
    assert formats == [{2}, {4}]
    # That build cannot read such packs, and refuses a folder whose label it does not know.
    assert [label.name[:7] for label in segments.glob("disk-*")] == ["disk-v4"]


def test_its_catalogs_can_change_and_still_know_their_old_batches(earlier, expected):
    version, answers = expected
    with skyweave.open(earlier / "store") as sky:
        new = history.NAMES.slice(0, 1).drop_columns("nothing").append_column("nothing", [[1.5]])
        sky.ingest("names", new.append_column("added", [[1]]), evolve=True)
        sky.ingest("seen", visit(1).drop_columns("mag"), replaces="visit-1", evolve=True)
        assert rows_of(sky, "names")["nothing"].null_count == 2
        assert history.send(sky, "visit-3", history.VISITS["visit-3"]).version < version
        assert history.answers(sky, version)["names", version] == answers["names", version]


def visit(number):
    return all_sky(number, 5, first_id=10 * number)


def live_past_a_checkpoint(store):
    """Leaves merged segments and a checkpoint, with retractions and parts on both sides of it."""
    with skyweave.open(store) as sky:
        for number in range(60):
            sky.ingest("stars", visit(number), key=str(number))
        sky.retract("stars", "7")
        sky.ingest("stars", visit(70), key="load", part=(0, 3))
        for number in range(4):
            sky.ingest(f"wide{number}", described(300_000))
    with skyweave.open(store) as sky:
        sky.retract("stars", "8")
        sky.ingest("stars", visit(71), key="load", part=(1, 3))


def test_its_checkpoint_is_read(earlier):
    def answers(store):
        with skyweave.open(store) as sky:
            last = sky.ingest("stars", visit(72), key="load", part=(2, 3))
            repeats = [sky.ingest("stars", visit(number), key=str(number)) for number in range(9)]
            return last, repeats, [rows_of(sky, "stars", at=at + 1) for at in range(last.version)]

    with closing(sqlite3.connect(earlier / "folded" / "ledger.sqlite")) as ledger:
        assert ledger.execute("SELECT count(*) FROM checkpoints").fetchall() == [(1,)]
    live_past_a_checkpoint(earlier / "new")
    assert answers(earlier / "folded") == answers(earlier / "new")


@pytest.mark.parametrize("earlier", ["5aa71dc"], indirect=True)
def test_a_back_up_goes_on_beside_a_drop_though_the_last_one_has_no_mark(earlier):
    store, vault = earlier / "store", earlier / "vault"
    with skyweave.open(store) as sky:
        fill(sky, "seen", next(iter(history.VISITS.values())))
        [manifest] = vault.glob("version-*")
        with halted_at(manifest, store, "backup", vault, then=manifest.read_bytes()) as slow:
            dropped = sky.drop("names")
    assert finish(slow)["version"] == dropped - 1


def test_its_keys_still_get_their_receipts_once_they_are_filed(earlier):
    with skyweave.open(earlier / "store") as sky:
        batches = sky.batches("seen")
        first = {key: history.send(sky, key, visit) for key, visit in history.VISITS.items()}
        fill(sky, "seen", next(iter(history.VISITS.values())))
        assert not first.keys() & unfiled_keys(earlier / "store", earlier / "new vault")
        for key, visit in history.VISITS.items():
            again = history.send(sky, key, visit)
            assert (again.version, again.retracted) == (first[key].version, first[key].retracted)
        assert sky.batches("seen")[:-FILLERS] == batches
